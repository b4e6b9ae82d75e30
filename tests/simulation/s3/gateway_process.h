#pragma once

#include <memory>
#include <string>

#include "gateway/legacy/conversion_pass.h"
#include "gateway/lifecycle/delayed_cursors.h"
#include "gateway/multipart/early_collector.h"
#include "gateway/s3_service.h"
#include "simulation/s3/cluster_model.h"
#include "support/gateway/released_gateway.h"

namespace kaskade::simulation::s3 {

inline constexpr std::string_view kAccessKey = "access";
inline constexpr std::string_view kSecretKey = "secret";

// One life of a gateway: the product's S3 service and background jobs, with their native client, thread and clocks.
//
// After a crash its native requests fail without effect, so its coroutines end by themselves and change nothing.
class GatewayProcess final : public Client, public gateway::Executor, public FeedSource {
 public:
  GatewayProcess(Environment& environment, ClusterModel& cluster, uint32_t id, bool is_released);

  gateway::S3Service& GetService() { return service_; }
  // Requires: `is_released`, and IsSentToReleasedGateways(request).
  Task<Response> RunReleasedRequest(const Request& request);
  // Runs all background jobs at once. Does nothing while an earlier call for this process runs.
  Task<> RunSweep();

  void Crash();
  void Pause(Duration duration);
  void StepClock();
  bool HasCrashed() const { return has_crashed_; }
  // Returns the number of native reads that have failed through a fault.
  uint64_t GetFailedReadCount() const { return failed_read_count_; }

  void Post(std::coroutine_handle<> coroutine) override;
  Clock ReadClock() override;
  std::string GenerateRandomHex(size_t byte_count) override;

  void Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) override;
  void Get(std::string key, ByteRange range, Callback<Result<Object>> done) override;
  void Head(std::string key, Callback<Result<ObjectInfo>> done) override;
  void Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) override;
  void List(ListOptions options, Callback<Result<ListPage>> done) override;
  void ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) override;
  std::shared_ptr<Upload> StartUpload(std::string key) override;
  void StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) override;
  void Schedule(TimePoint time, std::function<void()> task) override;
  void Locate(std::string key, Callback<Result<KeyLocation>> done) override;
  void ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) override;
  void ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) override;

  const uint32_t id;
  const bool is_released;  // It runs the multipart protocol of release 0.2.0.

 private:
  Task<gateway::DelayedRules> LoadRules();
  Task<> RunEarlyCollection();
  void StartWrite(ClusterModel::Write write, Callback<Result<Version>> done);
  // Returns true, and fails `done`, if the process has crashed or the active scope is cancelled. Otherwise a later
  // cancellation of that scope fails `done` with `code`, while the request continues in the cluster.
  template <typename T>
  bool CheckCancellation(Callback<Result<T>>& done, StatusCode code = StatusCode::kCancelled);

  Environment& environment_;
  ClusterModel& cluster_;
  const Duration uptime_at_start_;  // Monotonic clocks of different machines are unrelated.
  Duration clock_error_;
  TimePoint pause_end_;
  bool has_crashed_ = false;
  bool is_sweeping_ = false;
  uint64_t failed_read_count_ = 0;
  uint64_t seen_refusal_count_ = 0;
  TimePoint shortage_end_;
  gateway::SharedState shared_state_;
  gateway::S3Service service_;
  gateway::Storage storage_;
  gateway::BucketCatalog buckets_{storage_};
  gateway::BucketSweeper sweeper_;
  gateway::legacy::ConversionPass conversion_;
  gateway::DelayedCursors cursors_;
  gateway::EarlyCollector early_collector_{storage_, *this, shared_state_.space_refusal_count};
  gateway::BucketCatalog released_buckets_{storage_};
  gateway::legacy::ReleasedGateway released_gateway_{storage_, released_buckets_};
};

// Whether release 0.2.0 has a model for `request`, and knows its upload.
bool IsSentToReleasedGateways(const Request& request);

}  // namespace kaskade::simulation::s3

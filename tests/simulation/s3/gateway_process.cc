#include "simulation/s3/gateway_process.h"

#include "base/cancellation.h"
#include "base/instrumentation.h"
#include "base/text.h"
#include "gateway/lifecycle/bucket_lifecycle.h"
#include "gateway/lifecycle/leftover_rules.h"
#include "gateway/multipart/garbage_collector.h"
#include "simulation/s3/history.h"
#include "simulation/s3/http_codec.h"
#include "wire/common_prefix.h"

namespace kaskade::simulation::s3 {
namespace {

constexpr uint64_t kMinPartSize = 1;

template <typename T>
class CancellableCallback final : public Cancellable {
 public:
  CancellableCallback(Callback<Result<T>> done, StatusCode code) : done_(std::move(done)), code_(code) {}

  void Complete(Result<T> result) {
    LeaveScope();
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }
  void Cancel(const Status& cause) override {
    KASKADE_COVER("s3_native_request_cancelled");
    Complete(Status(code_, cause.message()));
  }

 private:
  Callback<Result<T>> done_;
  const StatusCode code_;
};

class BufferedUpload final : public Upload {
 public:
  BufferedUpload(Client& client, std::string key) : client_(client), key_(std::move(key)) {}

  void Write(Bytes data, Callback<Status> done) override {
    if (!data_.empty()) KASKADE_COVER("s3_streamed_write");
    data_ += data.view();
    client_.Schedule(TimePoint(), [done] { done({}); });
  }
  void Prepare(Callback<Status> done) override {
    client_.Schedule(TimePoint(), [done] { done({}); });
  }
  void Finish(PutOptions options, Callback<Result<Version>> done) override {
    client_.Put(key_, Bytes::FromString(std::move(data_)), std::move(options), std::move(done));
  }

 private:
  Client& client_;
  const std::string key_;
  std::string data_;
};

class BufferedDownload final : public Download {
 public:
  BufferedDownload(Client& client, Object object, size_t chunk_count)
      : client_(client), object_(std::move(object)), chunk_size_(object_.data.size() / chunk_count + 1) {}

  const ObjectInfo& GetInfo() const override { return object_.info; }
  void Read(Callback<Result<Bytes>> done) override {
    const Bytes chunk = object_.data.Slice(offset_, std::min(chunk_size_, object_.data.size() - offset_));
    offset_ += chunk.size();
    client_.Schedule(TimePoint(), [done, chunk] { done(chunk); });
  }

 private:
  Client& client_;
  const Object object_;
  const size_t chunk_size_;
  size_t offset_ = 0;
};

}  // namespace

GatewayProcess::GatewayProcess(Environment& environment, ClusterModel& cluster, uint32_t id, bool is_released)
    : id(id),
      is_released(is_released),
      environment_(environment),
      cluster_(cluster),
      uptime_at_start_(environment.random.DrawDuration(1s, 1000h)),
      clock_error_(environment.random.DrawFlag(0.5) ? environment.DrawClockError() : 0s),
      service_(*this, *this, {{std::string(kAccessKey), {std::string(kSecretKey), false}}}, shared_state_,
               kMinPartSize),
      storage_(*this, *this),
      sweeper_(storage_, environment.scenario.sweep),
      conversion_(storage_, environment.scenario.sweep.reader_grace_period),
      cursors_(storage_, *this,
               {.interval = environment.scenario.sweep.interval,
                .page_size = environment.scenario.max_page_size,
                .range_count = environment.scenario.range_count},
               [this] { return LoadRules(); }) {
  if (const Scenario& scenario = environment.scenario; scenario.cache_size != 0) {
    shared_state_.cache = std::make_unique<gateway::ObjectCache>(scenario.cache_size, scenario.cache_block_size);
  }
  KASKADE_TRACE(environment_, "g{}{} starts with a clock error of {} s", id, is_released ? " of release 0.2.0" : "",
                ToSeconds(clock_error_));
}

Task<> GatewayProcess::RunSweep() {
  if (std::exchange(is_sweeping_, true)) co_return;
  const auto run_job = [&](size_t index) -> Task<> {
    try {
      if (is_released) co_return co_await released_gateway_.Sweep();
      if (index == 0) co_await sweeper_.RunPassIfDue();
      if (index == 1) co_await conversion_.RunIfDue();
      for (bool has_backlog = index == 2; has_backlog && !has_crashed_;) has_backlog = co_await cursors_.RunPassIfDue();
      if (index == 3) co_await RunEarlyCollection();
    } catch (const gateway::S3Error& error) {
      KASKADE_TRACE(environment_, "g{} ends job {}: {}", id, index, error.what());
    }
  };
  co_await gateway::RunConcurrently(*this, is_released ? 1 : 4, run_job);
  is_sweeping_ = false;
}

Task<> GatewayProcess::RunEarlyCollection() {
  const TimePoint start_time = environment_.GetTime();
  const uint64_t refusal_count = shared_state_.space_refusal_count;
  if (std::exchange(seen_refusal_count_, refusal_count) != refusal_count) shortage_end_ = start_time + 1min;
  ++environment_.early_collection_count;
  try {
    co_await early_collector_.RunPassIfDue();
  } catch (const gateway::S3Error& error) {
    KASKADE_TRACE(environment_, "g{} ends its early collection: {}", id, error.what());
  }
  --environment_.early_collection_count;
  if (shared_state_.space_refusal_count != refusal_count) shortage_end_ = environment_.GetTime() + 1min;
  if (start_time < std::max(shortage_end_, cluster_.full_end))
    environment_.early_collection_end = environment_.GetTime();
}

Task<gateway::DelayedRules> GatewayProcess::LoadRules() {
  const gateway::SweepOptions& options = environment_.scenario.sweep;
  const Duration day_length = environment_.scenario.day_length;
  gateway::DelayedRules rules{MakeUploadRules(storage_, options.reader_grace_period, options.upload_lifetime)};
  if (day_length != Duration::zero()) rules = co_await LoadDelayedRules(storage_, buckets_, options, day_length);
  co_return AddLeftoverRules(std::move(rules), storage_, *this, options);
}

bool IsSentToReleasedGateways(const Request& request) {
  using enum Action;
  const Action action = request.action;
  return action == kCreateUpload || (gateway::legacy::IsUploadId(request.upload_id) &&
                                     (action == kUploadPart || action == kCompleteUpload || action == kAbortUpload));
}

Task<Response> GatewayProcess::RunReleasedRequest(const Request& request) {
  const gateway::ObjectName name{GetBucketName(GetBucketIndex(request.object)), GetKeyName(request.object)};
  Response response{.etag = request.etag};
  try {
    if (request.action == Action::kCreateUpload) {
      const std::vector<gateway::Field> headers = {{std::string(kTagHeader), std::to_string(request.tag)}};
      response.upload_id = co_await released_gateway_.Create(name, headers);
    } else if (request.action == Action::kUploadPart) {
      co_await released_gateway_.WritePart(name, request.upload_id, request.part_number, request.data);
    } else if (request.action == Action::kAbortUpload) {
      co_await released_gateway_.Abort(name, request.upload_id);
    } else {
      gateway::CompletionRequest completion;
      for (const auto& [number, etag] : request.part_etags) completion.parts.push_back({number, etag});
      if (!request.if_match.empty()) completion.condition.if_match = request.if_match;
      if (request.if_none_match) completion.condition.if_none_match = "*";
      co_await released_gateway_.Complete(name, request.upload_id, completion);
    }
  } catch (const gateway::S3Error& error) {
    response = {std::string(error.code().name), error.what()};
  }
  // The converter may have moved the result of a completion. It waits until the nodes refuse this release.
  if (request.action == Action::kCompleteUpload && response.error == "NoSuchUpload") response.error = "SlowDown";
  co_return response;
}

void GatewayProcess::Crash() {
  if (!std::exchange(has_crashed_, true)) KASKADE_TRACE(environment_, "FAULT g{} crashes", id);
  pause_end_ = TimePoint();
}

void GatewayProcess::Pause(Duration duration) {
  KASKADE_TRACE(environment_, "FAULT g{} pauses for {} s", id, ToSeconds(duration));
  pause_end_ = environment_.GetTime() + duration;
}

void GatewayProcess::StepClock() {
  clock_error_ = environment_.DrawClockError();
  KASKADE_TRACE(environment_, "FAULT g{} has a clock error of {} s", id, ToSeconds(clock_error_));
}

void GatewayProcess::Post(std::coroutine_handle<> coroutine) {
  environment_.ScheduleAt(pause_end_, [coroutine] { coroutine.resume(); });
}

Clock GatewayProcess::ReadClock() {
  return {environment_.GetTime() + uptime_at_start_, environment_.GetUnixMicroseconds(clock_error_)};
}

std::string GatewayProcess::GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(environment_.random.DrawBits());
  return EncodeHex(bytes);
}

void GatewayProcess::Schedule(TimePoint time, std::function<void()> task) {
  environment_.ScheduleAt(time - uptime_at_start_, std::move(task));
}

template <typename T>
bool GatewayProcess::CheckCancellation(Callback<Result<T>>& done, StatusCode code) {
  const std::shared_ptr<CancellationScope> scope = CancellationScope::GetActive();
  if (has_crashed_ || (scope && scope->IsCancelled())) {
    environment_.Schedule(0s, [done] { done(Status(StatusCode::kCancelled, "crashed or cancelled")); });
    return true;
  }
  if (!scope) return false;
  const auto callback = std::make_shared<CancellableCallback<T>>(std::move(done), code);
  scope->Add(*callback);
  done = [callback](Result<T> result) { callback->Complete(std::move(result)); };
  return false;
}

void GatewayProcess::StartWrite(ClusterModel::Write write, Callback<Result<Version>> done) {
  if (environment_.DrawFault(environment_.scenario.crash_probability)) Crash();
  if (CheckCancellation(done, StatusCode::kOutcomeUnknown)) return;
  cluster_.StartWrite(id, std::move(write), std::move(done));
  if (environment_.DrawFault(environment_.scenario.crash_probability)) Crash();
}

// A write that names no rule fence counts as that of a request, so the checks find an action that omits it.
bool IsExpiry(const Batch& batch) {
  const std::string prefix = fmt::format("{}{}", kGroupLocalKeyPrefix, gateway::kRuleFenceNamePrefix);
  return std::ranges::any_of(batch.conditions, [&](const KeyCondition& item) { return item.key.starts_with(prefix); });
}

void GatewayProcess::Put(std::string key, Bytes data, PutOptions options, Callback<Result<Version>> done) {
  const bool is_expiry = IsExpiry(options.batch);
  StartWrite({std::move(key), std::move(data), std::move(options), is_expiry}, std::move(done));
}

void GatewayProcess::Delete(std::string key, Condition condition, Batch batch, Callback<Result<Version>> done) {
  const bool is_expiry = IsExpiry(batch);
  StartWrite({std::move(key), std::nullopt, {.condition = condition, .batch = std::move(batch)}, is_expiry},
             std::move(done));
}

void GatewayProcess::Get(std::string key, ByteRange range, Callback<Result<Object>> done) {
  if (CheckCancellation(done)) return;
  cluster_.StartRead(id, std::move(key), [this, range, done = std::move(done)](Result<Object> object) {
    if (object.code() == StatusCode::kUnavailable) ++failed_read_count_;
    if (object.ok()) {
      const size_t offset = std::min(range.offset, object->data.size());
      object->data = object->data.Slice(offset, std::min(range.length, object->data.size() - offset));
    }
    done(std::move(object));
  });
}

void GatewayProcess::Head(std::string key, Callback<Result<ObjectInfo>> done) {
  Get(std::move(key), {}, [done = std::move(done)](Result<Object> object) {
    object.ok() ? done(std::move(object->info)) : done(object.status());
  });
}

void GatewayProcess::List(ListOptions options, Callback<Result<ListPage>> done) {
  if (!CheckCancellation(done)) cluster_.StartListing(id, std::move(options), std::move(done));
}

void GatewayProcess::ListDelimited(ListOptions options, std::string delimiter, Callback<Result<ListPage>> done) {
  options.start_after = CommonPrefixRule{options.prefix, delimiter}.MakeLastKeyOfEntry(options.start_after);
  List(options, [prefix = options.prefix, delimiter, done = std::move(done)](Result<ListPage> page) {
    const auto get_name = [&](const ObjectInfo& info) {
      return CommonPrefixRule{prefix, delimiter}.GetEntryName(info.key);
    };
    if (page.ok()) page->objects.erase(std::ranges::unique(page->objects, {}, get_name).begin(), page->objects.end());
    done(std::move(page));
  });
}

void GatewayProcess::Locate(std::string key, Callback<Result<KeyLocation>> done) {
  environment_.Schedule(0s, [done = std::move(done), location = cluster_.Locate(key)] { done(location); });
}

void GatewayProcess::ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) {
  std::vector<FeedGroup> groups;
  for (const GroupId group : cluster_.ListLeaves(range)) {
    const HashRange group_range = cluster_.groups[group].range;
    if (range.Contains({group_range.first, group_range.first}))
      groups.push_back({group, group_range, cluster_.IsFull()});
  }
  environment_.Schedule(0s, [done = std::move(done), groups] { done(groups); });
}

void GatewayProcess::ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) {
  if (!CheckCancellation(done)) cluster_.StartFeedRead(query, limit, filter, done);
}

std::shared_ptr<Upload> GatewayProcess::StartUpload(std::string key) {
  return std::make_shared<BufferedUpload>(*this, std::move(key));
}

void GatewayProcess::StartDownload(std::string key, ByteRange range, Callback<Result<std::shared_ptr<Download>>> done) {
  Get(std::move(key), range, [this, done = std::move(done)](Result<Object> object) {
    if (!object.ok()) return done(object.status());
    const size_t chunk_count = environment_.random.DrawInteger(1, 2);
    done(std::shared_ptr<Download>(std::make_shared<BufferedDownload>(*this, *std::move(object), chunk_count)));
  });
}

}  // namespace kaskade::simulation::s3

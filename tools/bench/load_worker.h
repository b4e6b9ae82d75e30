#pragma once

#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <random>
#include <vector>

#include "bench/key_space.h"
#include "bench/listing_recorder.h"
#include "bench/population.h"
#include "bench/request_runner.h"
#include "bench/size_hints.h"
#include "bench/workload.h"
#include "kaskade/client.h"

namespace kaskade {

// What the workers of one generator share.
struct LoadContext {
  const Load& load;
  const KeySpace keys;
  SizeHints size_hints;
  std::atomic<uint64_t> start_ns = 0;
  std::atomic<uint64_t> end_ns = 0;   // May be lowered to end the load early.
  alignas(64) Population population;  // Its writes must not evict the fields above, which every request reads.
  ListingRecorder listings{population};
};

// Generates requests on the thread of one client. Its methods may be called from any thread. A Run method returns a
// future that is ready when all its requests are complete; only then may the next one be called.
class LoadWorker {
 public:
  // `runner` works on the thread of `client`, and `writer` is unique in the run. `context` must outlive this object.
  LoadWorker(std::unique_ptr<Client> client, std::unique_ptr<RequestRunner> runner, LoadContext& context,
             uint32_t writer);

  // Puts (kPreload), gets (kFinalRead) or lists from (kFinalListing) each of `keys`. Gives up on the rest when many
  // requests have failed.
  std::future<void> RunBatch(Sample::Purpose purpose, std::vector<uint32_t> keys, uint32_t concurrency);

  // Runs the load in the context's interval: `rate_share` of an open loop's rate, or `concurrency` closed loops.
  std::future<void> RunLoad(double rate_share, uint32_t concurrency);

  // Runs `order` at most until the end of the load. Extends a probe of its group that is running.
  void ProbeGroup(const ProbeOrder& order);
  // Writes one of `keys` now, unless the load has ended.
  void ProbeWriteOnce(const ProbeKeys& keys);

  // Requires: no Run method is in progress.
  void MoveResults(RunRecord& record);

 private:
  struct Probe : ProbeOrder {
    size_t count = 0;
  };

  std::future<void> StartRun(uint64_t start_ns, std::function<void()> start);
  void FinishRunIfIdle();
  void HandleCompletion(const Sample& sample);
  void SubmitBatchRequest(Sample::Purpose purpose);
  void SubmitDueArrivals();
  void DrawNextArrival();
  void SubmitLoadRequest(uint64_t scheduled_ns);
  std::optional<uint32_t> ChooseReadKey();
  void SubmitRangeRead(uint64_t scheduled_ns);
  void SubmitProbe(GroupId group);

  LoadContext& context_;
  RandomEngine random_;
  ZipfSampler zipf_;
  std::discrete_distribution<int> mix_;
  std::discrete_distribution<size_t> size_classes_;

  std::optional<std::promise<void>> run_done_;
  bool arrivals_pending_ = false;
  bool is_overloaded_ = false;
  std::vector<uint32_t> batch_keys_;  // Not yet submitted.
  size_t batch_failure_count_ = 0;
  double rate_share_ = 0;
  double next_arrival_s_ = 0;  // Since the start of the load.
  std::map<GroupId, Probe> probes_;

  std::unique_ptr<RequestRunner> runner_;
  std::unique_ptr<Client> client_;  // Last, so that its thread ends first.
};

}  // namespace kaskade

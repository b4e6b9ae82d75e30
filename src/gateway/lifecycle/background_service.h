#pragma once

#include <future>

#include "gateway/buckets/bucket_sweeper.h"
#include "gateway/legacy/conversion_pass.h"
#include "gateway/lifecycle/delayed_cursors.h"
#include "gateway/multipart/early_collector.h"
#include "gateway/runtime/loop_executor.h"
#include "net/metrics/metrics.h"

namespace kaskade::gateway {

// Runs a gateway's delayed cursors, sweeper, converter and early collector on the thread of `client`, which must be
// destroyed first. That client serves no requests, so that they never wait in its queues behind these jobs.
class BackgroundService final {
 public:
  BackgroundService(Client& client, const SweepOptions& sweep_options, const DelayedCursorOptions& cursor_options,
                    const std::atomic<uint64_t>& space_refusal_count);

  void Start();
  // Cancels the running passes, and waits for their end. Call it once, from another thread.
  void Stop();

  // Thread-safe.
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  enum class Job : uint8_t { kSweeper, kConversion, kCursors, kEarlyCollection };

  Task<DelayedRules> LoadRules(Duration day_length);
  void SchedulePass(Job job, Duration delay);
  Task<> RunPass(Job job);
  // Returns whether work is left.
  Task<bool> RunJob(Job job);

  const SweepOptions sweep_options_;
  const std::shared_ptr<RequestScope> scope_ = std::make_shared<RequestScope>();
  LoopExecutor executor_;
  Storage storage_;
  FeedSource& feed_;
  BucketCatalog buckets_{storage_};
  BucketSweeper sweeper_;
  legacy::ConversionPass conversion_;
  DelayedCursors cursors_;
  EarlyCollector early_collector_;
  size_t running_count_ = 0;
  std::promise<void> stopped_;
  std::future<void> stopped_future_ = stopped_.get_future();
};

}  // namespace kaskade::gateway

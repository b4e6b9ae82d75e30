#include "gateway/lifecycle/background_service.h"

#include "base/log.h"
#include "client/library/client_loop.h"
#include "gateway/lifecycle/bucket_lifecycle.h"
#include "gateway/lifecycle/leftover_rules.h"

namespace kaskade::gateway {

BackgroundService::BackgroundService(Client& client, const SweepOptions& sweep_options,
                                     const DelayedCursorOptions& cursor_options,
                                     const std::atomic<uint64_t>& space_refusal_count)
    : sweep_options_(sweep_options),
      executor_(GetClientLoop(client)),
      storage_(client, executor_),
      feed_(GetFeedSource(client)),
      sweeper_(storage_, sweep_options),
      conversion_(storage_, sweep_options.reader_grace_period),
      cursors_(storage_, feed_, cursor_options,
               [this, day_length = cursor_options.day_length] { return LoadRules(day_length); }),
      early_collector_(storage_, feed_, space_refusal_count) {}

void BackgroundService::Start() {
  for (const Job job : {Job::kSweeper, Job::kConversion, Job::kCursors, Job::kEarlyCollection})
    SchedulePass(job, Duration::zero());
}

void BackgroundService::Stop() {
  executor_.GetLoop().Post([this] {
    scope_->Cancel("the gateway is stopping");
    if (running_count_ == 0) stopped_.set_value();
  });
  stopped_future_.wait();
}

void BackgroundService::WriteMetrics(MetricsWriter& writer) const {
  writer.AddCounter("kaskade_s3_swept_keys_total", "Parts and other native objects that background jobs deleted",
                    static_cast<double>(storage_.GetDeletedKeyCount()));
  const DelayedCursorCounters& counters = cursors_.GetCounters();
  writer.AddCounter("kaskade_s3_lifecycle_turns_total", "Turns of collection and expiry on a hash range",
                    static_cast<double>(counters.turn_count));
  writer.AddCounter("kaskade_s3_lifecycle_pages_total", "Pages of the feed that collection and expiry requested",
                    static_cast<double>(counters.page_count));
  writer.AddCounter("kaskade_s3_lifecycle_actions_total", "Objects and uploads that collection and expiry handled",
                    static_cast<double>(counters.action_count));
  writer.AddCounter("kaskade_s3_lifecycle_failures_total", "Failed steps of collection and expiry; each is repeated",
                    static_cast<double>(counters.failure_count));
}

Task<DelayedRules> BackgroundService::LoadRules(Duration day_length) {
  DelayedRules rules = co_await LoadDelayedRules(storage_, buckets_, sweep_options_, day_length);
  co_return AddLeftoverRules(std::move(rules), storage_, feed_, sweep_options_);
}

void BackgroundService::SchedulePass(Job job, Duration delay) {
  storage_.Schedule(delay, [this, job] {
    if (scope_->IsCancelled()) return;
    Task<> pass = RunPass(job);
    pass.SetScope(scope_.get());
    StartDetached(std::move(pass));
  });
}

Task<> BackgroundService::RunPass(Job job) {
  ++running_count_;
  bool has_backlog = false;
  try {
    has_backlog = co_await RunJob(job);
  } catch (const std::exception& error) {
    if (!scope_->IsCancelled()) spdlog::warn("S3 sweep: {}", EscapeText(error.what()));
  }
  if (--running_count_ == 0 && scope_->IsCancelled()) stopped_.set_value();
  const Duration interval = job == Job::kEarlyCollection ? EarlyCollector::kInterval : sweep_options_.interval;
  if (!scope_->IsCancelled()) SchedulePass(job, has_backlog ? Duration::zero() : interval);
}

Task<bool> BackgroundService::RunJob(Job job) {
  const bool supports_batches = co_await storage_.CheckBatchSupport();
  if (!supports_batches) co_return false;
  if (job == Job::kCursors) co_return co_await cursors_.RunPassIfDue();
  Task<> pass = job == Job::kSweeper      ? sweeper_.RunPassIfDue()
                : job == Job::kConversion ? conversion_.RunIfDue()
                                          : early_collector_.RunPassIfDue();
  co_await pass;
  co_return false;
}

}  // namespace kaskade::gateway

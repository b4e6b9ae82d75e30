#include "gateway/lifecycle/background_service.h"

#include "client/library/client_loop.h"

namespace kaskade::gateway {

BackgroundService::BackgroundService(Client& client, const SweepOptions& sweep_options,
                                     const DelayedCursorOptions& cursor_options)
    : sweep_options_(sweep_options),
      executor_(GetClientLoop(client)),
      storage_(client, executor_),
      sweeper_(storage_, sweep_options),
      cursors_(storage_, GetFeedSource(client), cursor_options, [this] { return LoadRules(); }) {}

void BackgroundService::Start() {
  for (const Job job : {Job::kSweeper, Job::kCursors}) SchedulePass(job, Duration::zero());
}

void BackgroundService::Stop() {
  executor_.GetLoop().Post([this] {
    scope_->Cancel("the gateway is stopping");
    if (running_count_ == 0) stopped_.set_value();
  });
  stopped_future_.wait();
}

void BackgroundService::WriteMetrics(MetricsWriter& writer) const {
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
  if (job == Job::kSweeper) {
    co_await sweeper_.RunPassIfDue();
  } else {
    has_backlog = co_await cursors_.RunPassIfDue();
  }
  if (--running_count_ == 0 && scope_->IsCancelled()) stopped_.set_value();
  if (!scope_->IsCancelled()) SchedulePass(job, has_backlog ? Duration::zero() : sweep_options_.interval);
}

Task<DelayedRules> BackgroundService::LoadRules() { co_return DelayedRules(); }

}  // namespace kaskade::gateway

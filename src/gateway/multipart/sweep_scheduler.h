#pragma once

#include <future>

#include "client/library/client_loop.h"
#include "gateway/multipart/sweeper.h"
#include "gateway/runtime/loop_executor.h"
#include "gateway/runtime/request_scope.h"

namespace kaskade::gateway {

// Runs the sweeper on the thread of `client`, which must be destroyed first.
class SweepScheduler final {
 public:
  SweepScheduler(Client& client, const SweepOptions& options)
      : interval_(options.interval),
        executor_(GetClientLoop(client)),
        storage_(client, executor_),
        sweeper_(storage_, options) {}

  void Start() { SchedulePass(Duration::zero()); }

  // Cancels the running pass, if any, and waits for its end. Call it once, from another thread.
  void Stop() {
    executor_.GetLoop().Post([this] {
      scope_->Cancel("the gateway is stopping");
      if (!is_running_) stopped_.set_value();
    });
    stopped_future_.wait();
  }

  const Sweeper& GetSweeper() const { return sweeper_; }

 private:
  void SchedulePass(Duration delay) {
    storage_.Schedule(delay, [this] {
      if (scope_->IsCancelled()) return;
      Task<> pass = RunPass();
      pass.SetScope(scope_.get());
      StartDetached(std::move(pass));
    });
  }

  Task<> RunPass() {
    is_running_ = true;
    co_await sweeper_.RunPassIfDue();
    is_running_ = false;
    scope_->IsCancelled() ? stopped_.set_value() : SchedulePass(interval_);
  }

  const Duration interval_;
  const std::shared_ptr<RequestScope> scope_ = std::make_shared<RequestScope>();
  LoopExecutor executor_;
  Storage storage_;
  Sweeper sweeper_;
  bool is_running_ = false;
  std::promise<void> stopped_;
  std::future<void> stopped_future_ = stopped_.get_future();
};

}  // namespace kaskade::gateway

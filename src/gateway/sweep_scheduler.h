#pragma once

#include "gateway/loop_executor.h"
#include "gateway/sweeper.h"

namespace kaskade::gateway {

// Runs the sweeper on the main thread's loop, and stops the loop when no pass is running.
class SweepScheduler final {
 public:
  SweepScheduler(EventLoop& loop, Client& client, const SweepOptions& options)
      : loop_(loop),
        interval_(options.interval),
        executor_(loop),
        storage_(client, executor_),
        sweeper_(storage_, options) {
    SchedulePass(Duration::zero());
  }

  void StopLoop() {
    stopping_ = true;
    sweeper_.Stop();
    if (!running_) loop_.Stop();
  }

  const Sweeper& GetSweeper() const { return sweeper_; }

 private:
  void SchedulePass(Duration delay) {
    loop_.Schedule(std::chrono::steady_clock::now() + delay, [this] {
      if (!stopping_) StartDetached(RunPass());
    });
  }

  Task<> RunPass() {
    running_ = true;
    co_await sweeper_.RunPassIfDue();
    running_ = false;
    stopping_ ? loop_.Stop() : SchedulePass(interval_);
  }

  EventLoop& loop_;
  const Duration interval_;
  LoopExecutor executor_;
  Storage storage_;
  Sweeper sweeper_;
  bool running_ = false;
  bool stopping_ = false;
};

}  // namespace kaskade::gateway

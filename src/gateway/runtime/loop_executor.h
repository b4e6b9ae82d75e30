#pragma once

#include "base/random.h"
#include "base/worker_pool.h"
#include "gateway/runtime/task.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

class LoopExecutor : public Executor {
 public:
  explicit LoopExecutor(EventLoop& loop, WorkerPool* background_threads = nullptr)
      : loop_(loop), background_threads_(background_threads) {}

  void Post(std::coroutine_handle<> coroutine) override {
    loop_.Post([coroutine] { coroutine.resume(); });
  }
  void RunInBackground(std::function<void()> task) override {
    background_threads_ != nullptr ? background_threads_->Submit(std::move(task)) : task();
  }
  Clock ReadClock() override { return ReadSystemClock(); }
  std::string GenerateRandomHex(size_t byte_count) override { return kaskade::GenerateRandomHex(byte_count); }
  EventLoop& GetLoop() { return loop_; }

 private:
  EventLoop& loop_;
  WorkerPool* const background_threads_;
};

}  // namespace kaskade::gateway

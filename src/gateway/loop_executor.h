#pragma once

#include "gateway/task.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

class LoopExecutor : public Executor {
 public:
  explicit LoopExecutor(EventLoop& loop) : loop_(loop) {}

  void Post(std::coroutine_handle<> coroutine) override {
    loop_.Post([coroutine] { coroutine.resume(); });
  }
  EventLoop& GetLoop() { return loop_; }

 private:
  EventLoop& loop_;
};

}  // namespace kaskade::gateway

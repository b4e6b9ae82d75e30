#pragma once

#include "base/random.h"
#include "gateway/runtime/task.h"
#include "net/event_loop.h"

namespace kaskade::gateway {

class LoopExecutor : public Executor {
 public:
  explicit LoopExecutor(EventLoop& loop, HashPool* hash_pool = nullptr) : loop_(loop), hash_pool_(hash_pool) {}

  void Post(std::coroutine_handle<> coroutine) override {
    loop_.Post([coroutine] { coroutine.resume(); });
  }
  HashPool* GetHashPool() override { return hash_pool_; }
  Clock ReadClock() override { return ReadSystemClock(); }
  std::string GenerateRandomHex(size_t byte_count) override { return kaskade::GenerateRandomHex(byte_count); }
  EventLoop& GetLoop() { return loop_; }

 private:
  EventLoop& loop_;
  HashPool* const hash_pool_;
};

}  // namespace kaskade::gateway

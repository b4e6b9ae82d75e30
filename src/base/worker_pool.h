#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"

namespace kaskade {

// Runs tasks on threads. The first exists as long as the pool, so a later limit on threads only delays tasks. The
// others start on demand, and end after `idle_timeout` without a task. A pool of one thread keeps the tasks' order.
class WorkerPool {
 public:
  static constexpr Duration kNoIdleTimeout = std::chrono::years(100);

  WorkerPool(const char* thread_name, size_t max_thread_count, Duration idle_timeout = 5s);
  ~WorkerPool() { Stop(); }

  void Submit(std::function<void()> task);
  // Returns how long the oldest running task has run.
  Duration GetLongestTaskTime() const;
  // Waits for the running tasks, and drops the queued and all later ones.
  void Stop();

 private:
  struct Slot {
    std::thread thread;
    bool running = false;
    TimePoint task_start_time = kNever;
  };

  // Requires: `mutex_` is locked, and `slot` is not running. It stays so if no thread can be created.
  void StartThread(Slot& slot);
  void RunTasks(Slot& slot);

  const char* const thread_name_;
  const Duration idle_timeout_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  std::vector<Slot> slots_;
  size_t idle_count_ = 0;
  bool stopped_ = false;
};

}  // namespace kaskade

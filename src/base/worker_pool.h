#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"

namespace kaskade {

// Runs tasks on threads that start on demand, and end after `idle_timeout` without a task. A pool of one thread keeps
// the tasks' order. A pool that can start no thread borrows the process's reserve thread, so a limit on threads only
// delays tasks. A task must therefore not wait for a task of another pool without a timeout.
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

  // Creates the reserve, whose one thread exists as long as it does.
  WorkerPool();
  static std::shared_ptr<WorkerPool> GetReserve();

  // These require that `mutex_` is locked. The first also requires that `slot` is not running, and leaves it so if no
  // thread can be created.
  void StartThread(Slot& slot);
  void BorrowReserveThread();
  void RunNextTask(Slot& slot, std::unique_lock<std::mutex>& lock);

  void RunTasks(Slot& slot);
  void RunOnReserveThread();

  const char* const thread_name_;
  const Duration idle_timeout_;
  const std::shared_ptr<WorkerPool> reserve_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  std::vector<Slot> slots_;
  size_t idle_count_ = 0;
  bool has_reserve_thread_ = false;  // `slots_[0]` runs on it.
  bool stopped_ = false;
};

}  // namespace kaskade

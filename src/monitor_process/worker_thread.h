#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace kaskade {

// Runs tasks in order on its own thread. The destructor waits for the running task and drops the others.
class WorkerThread {
 public:
  void Post(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    has_task_.notify_one();
  }

 private:
  void Run(const std::stop_token& stop_token) {
    while (true) {
      std::unique_lock lock(mutex_);
      has_task_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
      if (stop_token.stop_requested()) return;
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { Run(stop_token); }};
};

}  // namespace kaskade

#include "base/worker_pool.h"

#include <pthread.h>

#include <algorithm>

#include "base/background_thread.h"
#include "base/check.h"

namespace kaskade {

WorkerPool::WorkerPool(const char* thread_name, size_t max_thread_count, Duration idle_timeout)
    : thread_name_(thread_name), idle_timeout_(idle_timeout), slots_(max_thread_count) {
  const std::lock_guard lock(mutex_);
  StartThread(slots_.at(0));
  const bool is_below_thread_limit = slots_[0].running;
  KASKADE_CHECK(is_below_thread_limit);
}

void WorkerPool::Submit(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    tasks_.push_back(std::move(task));
    const auto slot = std::ranges::find(slots_, false, &Slot::running);
    if (tasks_.size() > idle_count_ && slot != slots_.end()) StartThread(*slot);
  }
  condition_.notify_one();
}

Duration WorkerPool::GetLongestTaskTime() const {
  const std::lock_guard lock(mutex_);
  const TimePoint start_time = std::ranges::min_element(slots_, {}, &Slot::task_start_time)->task_start_time;
  return start_time == kNever ? Duration() : std::chrono::steady_clock::now() - start_time;
}

void WorkerPool::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
  }
  condition_.notify_all();
  for (Slot& slot : slots_) {
    if (slot.thread.joinable()) slot.thread.join();
  }
  tasks_.clear();
}

void WorkerPool::StartThread(Slot& slot) {
  if (slot.thread.joinable()) slot.thread.join();
  std::optional<std::thread> thread = StartBackgroundThread([this, &slot] { RunTasks(slot); });
  if (!thread) return;
  slot = {std::move(*thread), /*running=*/true};
  ++idle_count_;
}

void WorkerPool::RunTasks(Slot& slot) {
  ::pthread_setname_np(::pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return stopped_ || !tasks_.empty(); };
  while (true) {
    if (&slot == slots_.data()) {
      condition_.wait(lock, has_work);
    } else {
      condition_.wait_for(lock, idle_timeout_, has_work);
    }
    --idle_count_;
    if (stopped_ || tasks_.empty()) break;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    slot.task_start_time = std::chrono::steady_clock::now();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    slot.task_start_time = kNever;
    ++idle_count_;
  }
  slot.running = false;
}

}  // namespace kaskade

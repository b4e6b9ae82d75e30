#include "base/worker_pool.h"

#include <pthread.h>

#include <algorithm>

#include "base/background_thread.h"
#include "base/check.h"

namespace kaskade {

WorkerPool::WorkerPool(const char* thread_name, size_t max_thread_count, Duration idle_timeout)
    : thread_name_(thread_name), idle_timeout_(idle_timeout), reserve_(GetReserve()), slots_(max_thread_count) {}

WorkerPool::WorkerPool() : thread_name_("reserve"), idle_timeout_(kNoIdleTimeout), slots_(1) {
  const std::lock_guard lock(mutex_);
  StartThread(slots_[0]);
  const bool is_below_thread_limit = slots_[0].running;
  KASKADE_CHECK(is_below_thread_limit);
}

std::shared_ptr<WorkerPool> WorkerPool::GetReserve() {
  static std::mutex mutex;
  static std::weak_ptr<WorkerPool> current;
  const std::lock_guard lock(mutex);
  std::shared_ptr<WorkerPool> reserve = current.lock();
  if (!reserve) reserve.reset(new WorkerPool());
  current = reserve;
  return reserve;
}

void WorkerPool::Submit(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    tasks_.push_back(std::move(task));
    const auto slot = std::ranges::find(slots_, false, &Slot::running);
    if (tasks_.size() > idle_count_ && slot != slots_.end()) StartThread(*slot);
    if (std::ranges::none_of(slots_, &Slot::running)) BorrowReserveThread();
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
    std::unique_lock lock(mutex_);
    stopped_ = true;
    condition_.notify_all();
    condition_.wait(lock, [this] { return !has_reserve_thread_; });
  }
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

void WorkerPool::BorrowReserveThread() {
  has_reserve_thread_ = slots_[0].running = true;
  reserve_->Submit([this] { RunOnReserveThread(); });
}

void WorkerPool::RunNextTask(Slot& slot, std::unique_lock<std::mutex>& lock) {
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  slot.task_start_time = std::chrono::steady_clock::now();
  lock.unlock();
  task();
  task = nullptr;
  lock.lock();
  slot.task_start_time = kNever;
}

void WorkerPool::RunTasks(Slot& slot) {
  ::pthread_setname_np(::pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (condition_.wait_for(lock, idle_timeout_, [this] { return stopped_ || !tasks_.empty(); }) && !stopped_) {
    --idle_count_;
    RunNextTask(slot, lock);
    ++idle_count_;
  }
  --idle_count_;
  slot.running = false;
}

// One task at a time, so that the pools take turns.
void WorkerPool::RunOnReserveThread() {
  std::unique_lock lock(mutex_);
  if (!stopped_ && !tasks_.empty()) RunNextTask(slots_[0], lock);
  has_reserve_thread_ = slots_[0].running = false;
  if (stopped_) return condition_.notify_all();
  if (tasks_.empty()) return;
  StartThread(slots_[0]);
  if (!slots_[0].running) BorrowReserveThread();
}

}  // namespace kaskade

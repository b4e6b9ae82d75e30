#include "base/worker_pool.h"

#include <pthread.h>

#include <algorithm>

namespace kaskade {

void WorkerPool::Submit(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    tasks_.push_back(std::move(task));
    const auto slot = std::ranges::find(slots_, false, &Slot::running);
    if (tasks_.size() > idle_count_ && slot != slots_.end()) {
      if (slot->thread.joinable()) slot->thread.join();
      slot->running = true;
      slot->thread = std::thread([this, slot] { RunTasks(*slot); });
    }
  }
  condition_.notify_one();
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

void WorkerPool::RunTasks(Slot& slot) {
  ::pthread_setname_np(::pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_count_;
    condition_.wait_for(lock, idle_timeout_, [this] { return stopped_ || !tasks_.empty(); });
    --idle_count_;
    if (stopped_ || tasks_.empty()) break;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
  slot.running = false;
}

}  // namespace kaskade

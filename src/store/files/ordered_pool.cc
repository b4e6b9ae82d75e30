#include "store/files/ordered_pool.h"

#include <utility>

namespace kaskade {

void OrderedPool::Submit(RequestId blob, std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const auto [queue, is_new] = queues_.try_emplace(blob);
  queue->second.push_back(std::move(task));
  lock.unlock();
  if (is_new) workers_.Submit([this, blob] { RunQueuedTasks(blob); });
}

// Tasks that arrive meanwhile queue behind those of other blobs, so that a long upload does not keep its thread.
void OrderedPool::RunQueuedTasks(RequestId blob) {
  std::unique_lock lock(mutex_);
  const auto queue = queues_.find(blob);
  std::vector<std::function<void()>> tasks = std::exchange(queue->second, {});
  lock.unlock();
  for (std::function<void()>& task : tasks) std::exchange(task, nullptr)();
  lock.lock();
  if (queue->second.empty()) {
    queues_.erase(queue);
    return;
  }
  lock.unlock();
  workers_.Submit([this, blob] { RunQueuedTasks(blob); });
}

}  // namespace kaskade

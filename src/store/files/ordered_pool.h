#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "base/types.h"
#include "base/worker_pool.h"

namespace kaskade {

// Runs the tasks of one blob in order, and those of different blobs in parallel. Thread-safe.
class OrderedPool {
 public:
  OrderedPool(const char* thread_name, size_t max_thread_count) : workers_(thread_name, max_thread_count) {}

  void Submit(RequestId blob, std::function<void()> task);
  // As WorkerPool::Stop.
  void Stop() { workers_.Stop(); }

 private:
  void RunQueuedTasks(RequestId blob);

  std::mutex mutex_;
  std::map<RequestId, std::vector<std::function<void()>>> queues_;  // Of each blob that `workers_` has a task for.
  WorkerPool workers_;
};

}  // namespace kaskade

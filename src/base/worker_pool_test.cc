#include "base/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>
#include <numeric>

namespace kaskade {
namespace {

// Makes pthread_create fail, as it does at a limit on threads.
class ScopedThreadLimit {
 public:
  ScopedThreadLimit() {
    ::pthread_getattr_default_np(&previous_attributes_);
    pthread_attr_t attributes;
    ::pthread_attr_init(&attributes);
    ::pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    ::pthread_setattr_default_np(&attributes);
    ::pthread_attr_destroy(&attributes);
  }
  ~ScopedThreadLimit() {
    ::pthread_setattr_default_np(&previous_attributes_);
    ::pthread_attr_destroy(&previous_attributes_);
  }

 private:
  pthread_attr_t previous_attributes_{};
};

// Runs 100 tasks, checks their order, and returns the thread of the last.
std::thread::id RunOrderedTasks(WorkerPool& pool) {
  std::vector<int> expected_order(100);
  std::iota(expected_order.begin(), expected_order.end(), 0);
  std::vector<int> order;
  for (const int index : expected_order) pool.Submit([&order, index] { order.push_back(index); });
  const auto last_thread = std::make_shared<std::promise<std::thread::id>>();
  pool.Submit([last_thread] { last_thread->set_value(std::this_thread::get_id()); });
  const std::thread::id thread = last_thread->get_future().get();
  EXPECT_EQ(order, expected_order);
  return thread;
}

TEST(WorkerPoolTest, KeepsOrderWhileItsThreadEndsAndRestarts) {
  WorkerPool pool("test", 1, /*idle_timeout=*/0s);
  for (int round = 0; round < 50; ++round) RunOrderedTasks(pool);
}

TEST(WorkerPoolTest, PoolsShareReserveThreadAtLimitOnThreads) {
  WorkerPool first_pool("first", 1);
  WorkerPool second_pool("second", 1);
  const ScopedThreadLimit limit;
  EXPECT_EQ(RunOrderedTasks(first_pool), RunOrderedTasks(second_pool));
}

}  // namespace
}  // namespace kaskade

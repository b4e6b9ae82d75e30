#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/file_descriptor.h"

namespace kaskade {
namespace {

TEST(EventLoopTest, RunsTimersInOrderAndNeverEarly) {
  const auto loop = *EventLoop::Create();
  std::vector<int> order;
  const TimePoint start = loop->GetClock().now;
  for (const int delay_ms : {3, 1, 2}) {
    loop->Schedule(start + (delay_ms * 1ms), [&, delay_ms] {
      EXPECT_GE(loop->GetClock().now - start, delay_ms * 1ms);
      order.push_back(delay_ms);
      if (order.size() == 3) loop->Stop();
    });
  }
  loop->Run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST(EventLoopTest, RunsPollersAfterTasksAndAgainAtTheirDeadline) {
  const auto loop = *EventLoop::Create();
  std::string order;
  loop->AddPoller([&] {
    order += 'a';
    return loop->GetClock().now + 1ms;
  });
  loop->AddPoller([&] {
    order += 'b';
    if (order.size() > 3) loop->Stop();
    return kNever;
  });
  loop->Post([&] { order += 't'; });
  loop->Run();
  EXPECT_EQ(order, "tabab");
}

TEST(EventLoopTest, WakesForEveryTaskFromOtherThreads) {
  const auto loop = *EventLoop::Create();
  std::jthread runner([&] { loop->Run(); });
  int task_count = 0;
  std::vector<std::jthread> posters(3);
  for (std::jthread& poster : posters) {
    poster = std::jthread([&] {
      for (int count = 0; count < 500; ++count) {
        const auto on_loop_thread = std::make_shared<std::promise<bool>>();
        std::future<bool> result = on_loop_thread->get_future();
        loop->Post([&, on_loop_thread] {
          ++task_count;
          on_loop_thread->set_value(loop->IsLoopThread());
        });
        EXPECT_TRUE(result.get());
      }
    });
  }
  posters.clear();
  EXPECT_FALSE(loop->IsLoopThread());
  loop->Stop();
  runner.join();
  EXPECT_EQ(task_count, 1500);
}

TEST(EventLoopTest, DeliversSignals) {
  const auto loop = *EventLoop::Create();
  bool delivered = false;
  loop->WatchSignal(SIGUSR1, [&] {
    delivered = true;
    loop->Stop();
  });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  loop->Run();
  EXPECT_TRUE(delivered);
}

TEST(EventLoopTest, DropsPendingEventsOfAnUnwatchedDescriptor) {
  struct Handler : DescriptorHandler {
    void HandleEvents(uint32_t /*events*/) override { on_event(); }
    FileDescriptor event{::eventfd(1, EFD_CLOEXEC)};
    std::function<void()> on_event;
  };
  const auto loop = *EventLoop::Create();
  std::array<Handler, 2> handlers;
  int call_count = 0;
  for (Handler& handler : handlers) {
    handler.on_event = [&] {
      ++call_count;
      for (const Handler& other : handlers) loop->UnwatchDescriptor(other.event.get());
      loop->Stop();
    };
    ASSERT_TRUE(loop->WatchDescriptor(handler.event.get(), EPOLLIN, handler).ok());
  }
  loop->Run();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, RunsBatchesWhileABlockingTaskWaits) {
  const auto loop = *EventLoop::Create(EventLoop::Mode::kWithBlockingTasks);
  std::promise<void> timer_fired;
  std::string order;
  loop->Schedule(loop->GetClock().now + 5ms, [&] {
    // Both threads wait in epoll by now, so this thread runs the task and the other one must take the timer.
    loop->PostBlocking([&] {
      EXPECT_FALSE(loop->IsLoopThread());
      timer_fired.get_future().wait();
      loop->Post([&] {
        order += 'b';
        loop->Stop();
      });
    });
    loop->Schedule(loop->GetClock().now + 2ms, [&] {
      order += 'a';
      timer_fired.set_value();
    });
  });
  loop->Run();
  EXPECT_EQ(order, "ab");
}

TEST(EventLoopTest, KeepsBatchesAndBlockingTasksSerialAndInOrder) {
  constexpr int kTaskCount = 3000;
  const auto loop = *EventLoop::Create(EventLoop::Mode::kWithBlockingTasks);
  // Neither counter is atomic, so that the thread sanitizer finds overlapping batches or tasks.
  int blocking_count = 0;
  int completed_count = 0;
  const auto run_task = [&](int index) {
    EXPECT_EQ(blocking_count++, index);
    if (index % 7 == 0) std::this_thread::sleep_for(150us);
    loop->Post([&, index] {
      EXPECT_TRUE(loop->IsLoopThread());
      EXPECT_EQ(completed_count++, index);
      if (completed_count == kTaskCount) loop->Stop();
    });
  };
  const std::jthread producer([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      const auto post_task = [&, index] { loop->PostBlocking([&, index] { run_task(index); }); };
      loop->Post(post_task);
      if (index % 5 == 0) std::this_thread::sleep_for(index % 3 * 100us);
    }
  });
  loop->Run();
  EXPECT_EQ(completed_count, kTaskCount);
}

TEST(EventLoopTest, StopsWhileABlockingTaskFromAnotherThreadRuns) {
  std::promise<void> has_returned;
  std::atomic<bool> has_task_ended = false;
  const auto loop = *EventLoop::Create(EventLoop::Mode::kWithBlockingTasks);
  const std::jthread poster([&] {
    std::this_thread::sleep_for(2ms);
    loop->PostBlocking([&, returned = has_returned.get_future().share()] {
      loop->Stop();
      has_task_ended = returned.wait_for(60s) == std::future_status::timeout;
    });
  });
  loop->Run();
  EXPECT_FALSE(has_task_ended);
  has_returned.set_value();
}

}  // namespace
}  // namespace kaskade

#include "client/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

namespace kaskade {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  // Fills the window, and queues the requests 1 to 3.
  AdmissionQueueTest() {
    for (int count = 0; count < 2; ++count) tickets_.push_back(queue_.TryAdmit().value_or(Ticket{}));
    EXPECT_FALSE(queue_.TryAdmit());
    for (int request = 1; request <= 3; ++request) queue_.Push(request, clock_.now + options_.client.timeout);
  }

  std::vector<int> PopAll() {
    std::vector<int> requests;
    while (const auto popped = queue_.Pop()) requests.push_back(popped->first);
    return requests;
  }

  using Ticket = AdmissionQueue<int>::Ticket;

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_{.max_running_requests = 2};
  AdmissionQueue<int> queue_{clock_, options_};
  std::vector<Ticket> tickets_;
};

TEST_F(AdmissionQueueTest, GivesAFreedSlotToTheNewestRequest) {
  EXPECT_TRUE(PopAll().empty());
  queue_.Release(tickets_[0], std::nullopt);
  EXPECT_EQ(PopAll(), std::vector{3});
}

TEST_F(AdmissionQueueTest, DrainsTheBacklogThroughItsOwnWindowWhileNewRequestsArrive) {
  clock_.now += options_.backlog_age;
  for (const Ticket ticket : tickets_) queue_.Release(ticket, std::nullopt);
  EXPECT_TRUE(queue_.TryAdmit());
  EXPECT_FALSE(queue_.TryAdmit());
  EXPECT_EQ(PopAll(), std::vector{1});
}

TEST_F(AdmissionQueueTest, GivesTheWholeWindowToTheBacklogWithoutNewRequests) {
  clock_.now += options_.backlog_age;
  for (const Ticket ticket : tickets_) queue_.Release(ticket, std::nullopt);
  EXPECT_EQ(PopAll(), (std::vector{1, 2}));
}

TEST_F(AdmissionQueueTest, StuckRequestsStopCounting) {
  clock_.now += options_.resend_interval;
  EXPECT_FALSE(queue_.TryAdmit());
  clock_.now += options_.resend_interval;
  EXPECT_TRUE(queue_.TryAdmit());
  for (const Ticket ticket : tickets_) queue_.Release(ticket, std::nullopt);
  EXPECT_EQ(PopAll(), std::vector{1});
  EXPECT_FALSE(queue_.TryAdmit());
}

TEST_F(AdmissionQueueTest, ExpiresRequestsThatWouldTimeOutInFlight) {
  clock_.now += options_.client.timeout - 2 * options_.resend_interval;
  EXPECT_FALSE(queue_.PopExpired());
  clock_.now += options_.resend_interval;
  EXPECT_EQ(queue_.PopExpired(), 1);
}

TEST_F(AdmissionQueueTest, ExpiresTheOldestRequestOfAFullQueue) {
  options_.max_queued_requests = 2;
  EXPECT_EQ(queue_.PopExpired(), 1);
  EXPECT_FALSE(queue_.PopExpired());
}

// The queue in front of a model of a cluster: one FIFO server, then a fixed delay. Time is simulated in steps of 1 ms.
class OverloadModelTest : public testing::Test {
 protected:
  static constexpr int kCapacity = 20;  // Requests in each step.

  // Of the requests that completed during one call of Run.
  struct Summary {
    int completed_count = 0;
    Duration max_flight_time{};
    Duration max_new_wait{};  // Of those that also arrived during that call.
  };

  Summary Run(Duration duration, int arrivals_per_step) {
    Summary summary;
    for (const TimePoint start = clock_.now; clock_.now < start + duration; clock_.now += 1ms) {
      for (; !replies_.empty() && replies_.front().reply_time <= clock_.now; replies_.pop_front()) {
        const Request& request = replies_.front();
        queue_.Release(request.ticket, RequestKind::kRead);
        ++summary.completed_count;
        summary.max_flight_time = std::max(summary.max_flight_time, clock_.now - request.ticket.start_time);
        if (request.arrival_time >= start)
          summary.max_new_wait = std::max(summary.max_new_wait, clock_.now - request.arrival_time);
      }
      for (int count = 0; count < arrivals_per_step; ++count) {
        if (const auto ticket = queue_.TryAdmit()) {
          Send(clock_.now, *ticket);
        } else {
          queue_.Push(clock_.now, clock_.now + options_.client.timeout);
        }
      }
      while (queue_.PopExpired()) ++expired_count_;
      while (const auto popped = queue_.Pop()) Send(popped->first, popped->second);
      if (clock_.now < start + stall_time_) continue;
      for (int count = 0; count < capacity_ && !server_queue_.empty(); ++count, server_queue_.pop_front()) {
        replies_.emplace_back(server_queue_.front()).reply_time = clock_.now + delay_;
      }
    }
    return summary;
  }

  bool IsQueueEmpty() const { return queue_.GetNextTime() == kNever; }

  int capacity_ = kCapacity;
  Duration delay_ = 4ms;
  Duration stall_time_{};  // The server does nothing for this time at the start of each Run.
  int loss_period_ = 0;    // If not 0, one of this many requests is never answered.
  int expired_count_ = 0;

 private:
  using Queue = AdmissionQueue<TimePoint>;
  struct Request {
    TimePoint arrival_time;
    Queue::Ticket ticket;
    TimePoint reply_time;
  };

  void Send(TimePoint arrival_time, Queue::Ticket ticket) {
    if (loss_period_ == 0 || ++send_count_ % loss_period_ != 0) server_queue_.push_back({arrival_time, ticket});
  }

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_{.client = {.timeout = 60s}};
  Queue queue_{clock_, options_};
  std::deque<Request> server_queue_;
  std::deque<Request> replies_;
  int send_count_ = 0;
};

TEST_F(OverloadModelTest, NewRequestsAreFastWhileTheBacklogDrains) {
  Run(2s, kCapacity * 4 / 10);
  EXPECT_GE(Run(10s, 2 * kCapacity).completed_count, 10'000 * kCapacity * 99 / 100);
  Run(2s, kCapacity * 4 / 10);
  EXPECT_FALSE(IsQueueEmpty());
  EXPECT_LE(Run(20s, kCapacity * 4 / 10).max_new_wait, 2 * delay_);
  EXPECT_TRUE(IsQueueEmpty());
  EXPECT_EQ(expired_count_, 0);
}

TEST_F(OverloadModelTest, BacklogMeetsItsDeadlineAlthoughLatencyStaysHigh) {
  Run(2s, kCapacity / 2);
  Run(10s, 2 * kCapacity);
  delay_ *= 4;
  Run(55s, kCapacity / 2);
  EXPECT_TRUE(IsQueueEmpty());
  EXPECT_EQ(expired_count_, 0);
}

TEST_F(OverloadModelTest, SustainedOverloadOfASlowClusterCausesNoResends) {
  capacity_ = 2;
  Run(2s, 1);
  Run(10s, kCapacity);
  const Summary summary = Run(300s, kCapacity);
  EXPECT_LE(summary.max_flight_time, ClientCoreOptions().resend_interval / 2);
  EXPECT_GE(summary.completed_count, 300'000 * capacity_ * 99 / 100);
}

TEST_F(OverloadModelTest, BacklogIsNotSentAtOnceWhenNewRequestsStop) {
  capacity_ = 2;
  Run(2s, 1);
  Run(5s, 4);
  Run(4s, 1);
  EXPECT_FALSE(IsQueueEmpty());
  EXPECT_LE(Run(10s, 0).max_flight_time, ClientCoreOptions().resend_interval / 2);
  EXPECT_TRUE(IsQueueEmpty());
}

TEST_F(OverloadModelTest, ShortStallDoesNotQueueNewRequestsBehindTheBacklog) {
  Run(2s, kCapacity / 4);
  Run(10s, 2 * kCapacity);
  Run(4s, kCapacity / 4);
  stall_time_ = 300ms;
  const Summary summary = Run(30s, kCapacity / 4);
  EXPECT_TRUE(IsQueueEmpty());
  EXPECT_LE(summary.max_new_wait, 1s);
}

TEST_F(OverloadModelTest, ShortStallDoesNotLowerTheLimit) {
  Run(2s, kCapacity / 2);
  capacity_ = 0;
  Run(200ms, kCapacity / 2);
  capacity_ = kCapacity;
  for (int step = 0; step < 100; ++step) {
    Run(10ms, kCapacity / 2);
    ASSERT_TRUE(IsQueueEmpty());
  }
}

TEST_F(OverloadModelTest, LimitRecoversBesideUnavailableGroups) {
  Run(2s, kCapacity / 4);
  loss_period_ = 4;
  Run(3s, 2 * kCapacity);
  Run(20s, kCapacity / 4);
  EXPECT_TRUE(IsQueueEmpty());
}

TEST_F(OverloadModelTest, PermanentlyHigherLatencyBecomesNormal) {
  Run(2s, kCapacity / 2);
  delay_ = 100ms;
  Run(180s, kCapacity / 2);
  EXPECT_EQ(Run(10s, kCapacity / 2).max_new_wait, delay_);
}

}  // namespace
}  // namespace kaskade

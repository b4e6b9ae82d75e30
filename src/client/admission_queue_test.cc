#include "client/admission_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace kaskade {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  // Fills the window, and queues the requests 1 to 3.
  AdmissionQueueTest() {
    for (int count = 0; count < 2; ++count) tickets_.push_back(queue_.TryAdmit().value_or(Ticket{}));
    EXPECT_FALSE(queue_.TryAdmit());
    for (int request = 1; request <= 3; ++request) queue_.Push(request);
  }

  std::vector<int> PopAll() {
    std::vector<int> requests;
    while (const auto popped = queue_.Pop()) requests.push_back(popped->first);
    return requests;
  }

  using Ticket = AdmissionQueue<int>::Ticket;

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_{.max_running_requests = 2, .max_running_backlog = 1};
  AdmissionQueue<int> queue_{clock_, options_};
  std::vector<Ticket> tickets_;
};

TEST_F(AdmissionQueueTest, GivesAFreedSlotToTheNewestRequest) {
  EXPECT_TRUE(PopAll().empty());
  queue_.Release(tickets_[0]);
  EXPECT_EQ(PopAll(), std::vector{3});
}

TEST_F(AdmissionQueueTest, DrainsTheBacklogThroughItsOwnWindowWhileNewRequestsArrive) {
  clock_.now += options_.backlog_age;
  for (const Ticket ticket : tickets_) queue_.Release(ticket);
  EXPECT_TRUE(queue_.TryAdmit());
  EXPECT_EQ(PopAll(), std::vector{1});
  EXPECT_TRUE(queue_.TryAdmit());
}

TEST_F(AdmissionQueueTest, GivesTheWholeWindowToTheBacklogWithoutNewRequests) {
  clock_.now += options_.backlog_age;
  for (const Ticket ticket : tickets_) queue_.Release(ticket);
  EXPECT_EQ(PopAll(), (std::vector{1, 2, 3}));
}

TEST_F(AdmissionQueueTest, StuckRequestsStopCounting) {
  clock_.now += options_.resend_interval;
  EXPECT_FALSE(queue_.TryAdmit());
  clock_.now += options_.resend_interval;
  EXPECT_TRUE(queue_.TryAdmit());
  for (const Ticket ticket : tickets_) queue_.Release(ticket);
  EXPECT_TRUE(queue_.TryAdmit());
  EXPECT_FALSE(queue_.TryAdmit());
}

}  // namespace
}  // namespace kaskade

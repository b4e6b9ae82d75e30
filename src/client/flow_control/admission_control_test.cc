#include "client/flow_control/admission_control.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <random>
#include <vector>

namespace kaskade {
namespace {

class AdmissionControlTest : public testing::Test {
 protected:
  AdmissionTicket& Submit(RequestDescription request = {}) {
    admission_.Submit(tickets_.emplace_back(), request);
    return tickets_.back();
  }

  // Returns indexes into `tickets_`.
  std::vector<int> AdmitAll() {
    std::vector<int> indexes;
    while (const AdmissionTicket* ticket = admission_.AdmitNext()) {
      const auto found = std::ranges::find_if(tickets_, [&](const AdmissionTicket& other) { return &other == ticket; });
      indexes.push_back(static_cast<int>(found - tickets_.begin()));
    }
    return indexes;
  }

  Clock clock_{TimePoint(1h)};
  ClientCoreOptions options_{.max_running_requests = 8, .max_group_write_span = 4};
  ClientMemory memory_{SIZE_MAX};
  AdmissionControl admission_{clock_, options_, memory_};
  std::deque<AdmissionTicket> tickets_;
};

TEST_F(AdmissionControlTest, ServesAShortQueueInOrder) {
  for (int count = 0; count < 11; ++count) Submit();
  EXPECT_TRUE(AdmitAll().empty());
  admission_.Remove(tickets_[0], true);
  EXPECT_TRUE(Submit().IsQueued());
  EXPECT_EQ(AdmitAll(), std::vector{8});
}

TEST_F(AdmissionControlTest, BacklogAndNewestRequestsEachGetHalfOfTheWindow) {
  for (int count = 0; count < 18; ++count) Submit();
  clock_.now += options_.backlog_age;
  for (int count = 0; count < 10; ++count) Submit();
  for (int index = 0; index < 8; ++index) admission_.Remove(tickets_[index], false);
  EXPECT_EQ(AdmitAll(), (std::vector{8, 9, 10, 11, 27, 26, 25, 24}));
}

TEST_F(AdmissionControlTest, ReadsAndDeletesPassAQueueOfPuts) {
  for (GroupId group = 0; group < 20; ++group) Submit({.kind = RequestKind::kWrite, .group = group});
  Submit({.kind = RequestKind::kWrite, .group = 20, .is_delete = true});
  Submit();
  for (int index = 0; index < 3; ++index) admission_.Remove(tickets_[index], false);
  EXPECT_EQ(AdmitAll(), (std::vector{21, 20, 8}));
}

TEST_F(AdmissionControlTest, FloodOfDeletesShedsNoReads) {
  for (GroupId group = 0; group < 20; ++group) Submit({.kind = RequestKind::kWrite, .group = group, .is_delete = true});
  for (int count = 0; count < 20; ++count) {
    clock_.now += 1s;
    admission_.RecordBusyTime(1s);
  }
  EXPECT_TRUE(admission_.RefuseNewRequest(RequestCategory::kDelete));
  EXPECT_FALSE(admission_.RefuseNewRequest(RequestCategory::kRead));
}

TEST_F(AdmissionControlTest, PauseOfTheClientEndsNoLease) {
  AdmissionTicket& ticket = Submit();
  admission_.GetPauseMeter().RecordPollDeadline(clock_.now + 10ms);
  clock_.now += 1s;
  admission_.ExtendOrEndLease(ticket);
  EXPECT_FALSE(ticket.IsQueued());
  admission_.GetPauseMeter().RecordPollDeadline(ticket.GetLeaseEnd());
  clock_.now = ticket.GetLeaseEnd();
  admission_.ExtendOrEndLease(ticket);
  EXPECT_TRUE(ticket.IsQueued());
}

TEST_F(AdmissionControlTest, LatencyOfRefusedRequestsIsNoCongestion) {
  for (int count = 0; count < 20; ++count) {
    AdmissionTicket& ticket = Submit();
    if (count != 0) admission_.RecordRefusal(ticket);
    clock_.now += count == 0 ? 1ms : 300ms;
    admission_.Remove(ticket, true);
    clock_.now += options_.window_update_interval;
  }
  EXPECT_FALSE(admission_.IsCongested());
}

TEST_F(AdmissionControlTest, CountsPayloads) {
  EXPECT_FALSE(Submit({.payload_size = 128 * 1024}).IsQueued());
  EXPECT_TRUE(Submit().IsQueued());
  EXPECT_FALSE(Submit({.is_urgent = true}).IsQueued());
}

TEST_F(AdmissionControlTest, QueuedReadsCostWhatRecentOnesReturned) {
  for (int count = 0; count < 6; ++count) Submit({.payload_size = 1 << 20});
  EXPECT_EQ(admission_.GetQueuedCount(), 5);
  admission_.RecordReadSize(48 * 1024);
  admission_.Remove(tickets_[0], true);
  EXPECT_EQ(AdmitAll(), (std::vector{1, 2}));
}

TEST_F(AdmissionControlTest, StalledLaneTakesNoSlotsAndResumesAfterAProbe) {
  for (int count = 0; count < 8; ++count) Submit();
  clock_.now = tickets_[0].GetLeaseEnd();
  admission_.ExtendOrEndLease(tickets_[0]);
  EXPECT_TRUE(Submit().IsQueued());
  EXPECT_EQ(AdmitAll(), (std::vector{8, 0, 1, 2}));
  EXPECT_FALSE(Submit({.kind = RequestKind::kWrite}).IsQueued());
  for (int count = 0; count < 7; ++count) EXPECT_FALSE(Submit({.group = 1}).IsQueued());
  for (size_t index = 9; index < tickets_.size(); ++index) admission_.Remove(tickets_[index], true);
  admission_.Remove(tickets_[1], true);
  EXPECT_EQ(AdmitAll(), (std::vector{3, 4, 5, 6, 7}));
}

TEST_F(AdmissionControlTest, ChangedGroupIsProbedAheadOfTheOtherStalledOnes) {
  for (GroupId group = 0; group < 100; ++group) Submit({.group = group, .lacks_quorum = true});
  ASSERT_EQ(AdmitAll(), (std::vector{0, 1, 2, 3}));
  admission_.PrioritizeProbes(99);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(AdmitAll(), std::vector{99});
    clock_.now = tickets_[99].GetLeaseEnd();
    admission_.ExtendOrEndLease(tickets_[99]);
  }
  EXPECT_TRUE(AdmitAll().empty());
  admission_.Remove(tickets_[0], false);
  EXPECT_EQ(AdmitAll(), std::vector{4});
}

TEST_F(AdmissionControlTest, GroupWithoutAQuorumFreesItsSlotsAtOnce) {
  for (int count = 0; count < 8; ++count) Submit();
  EXPECT_TRUE(Submit({.lacks_quorum = true}).IsQueued());
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(Submit({.group = 1}).IsQueued());
}

TEST_F(AdmissionControlTest, HighLatencyExtendsOnlyTheLeasesOfUnansweredRequests) {
  for (const Duration latency : {1ms, 200ms}) {
    AdmissionTicket& sample = Submit({.group = 2});
    clock_.now += latency;
    admission_.Remove(sample, true);
    clock_.now += options_.window_update_interval;
    AdmitAll();
  }
  AdmissionTicket& unanswered = Submit();
  AdmissionTicket& refused = Submit({.group = 1});
  admission_.RecordRefusal(refused);
  clock_.now = refused.GetLeaseEnd();
  admission_.ExtendOrEndLease(unanswered);
  admission_.ExtendOrEndLease(refused);
  EXPECT_FALSE(unanswered.IsQueued());
  EXPECT_TRUE(refused.IsQueued());
}

TEST_F(AdmissionControlTest, OneStuckRequestDoesNotStallItsLane) {
  Submit();
  admission_.Remove(Submit(), true);
  clock_.now = tickets_[0].GetLeaseEnd();
  admission_.ExtendOrEndLease(tickets_[0]);
  EXPECT_FALSE(admission_.IsStalled(tickets_[0]));
  EXPECT_EQ(AdmitAll(), std::vector{0});
}

TEST_F(AdmissionControlTest, SuspendedRequestGoesBeforeTheBacklog) {
  for (int count = 0; count < 10; ++count) Submit({.group = 1});
  clock_.now += 1ms;
  admission_.Remove(tickets_[0], true);
  ASSERT_EQ(AdmitAll(), std::vector{8});
  admission_.Remove(tickets_[1], true);
  ASSERT_EQ(AdmitAll(), std::vector{9});
  Submit({.group = 1});
  clock_.now = tickets_[9].GetLeaseEnd();
  admission_.ExtendOrEndLease(tickets_[9]);
  EXPECT_EQ(AdmitAll(), std::vector{9});
}

TEST_F(AdmissionControlTest, RefusedWriteResumesAlthoughTheWindowIsFull) {
  AdmissionTicket& write = Submit({.kind = RequestKind::kWrite});
  admission_.Remove(Submit({.kind = RequestKind::kWrite}), true);
  clock_.now = write.GetLeaseEnd();
  admission_.ExtendOrEndLease(write);
  Submit({.group = 1, .payload_size = 1 << 20});
  EXPECT_TRUE(AdmitAll().empty());
  admission_.RecordRefusal(write);
  EXPECT_EQ(AdmitAll(), std::vector{0});
}

TEST_F(AdmissionControlTest, FewWritesOvertakeARunningOneOfTheirGroup) {
  for (int count = 0; count < 6; ++count) Submit({.kind = RequestKind::kWrite});
  for (int index = 1; index < 4; ++index) admission_.Remove(tickets_[index], true);
  EXPECT_TRUE(AdmitAll().empty());
  EXPECT_FALSE(Submit({.kind = RequestKind::kWrite, .group = 1}).IsQueued());
  admission_.Remove(tickets_[0], true);
  EXPECT_EQ(AdmitAll(), (std::vector{4, 5}));
}

TEST_F(AdmissionControlTest, RefusalsOfOneRoundTripHalveTheWritesOfALane) {
  options_.min_running_requests = 1;
  for (int count = 0; count < 8; ++count) Submit({.kind = RequestKind::kWrite});
  for (int index = 0; index < 4; ++index) admission_.RecordOverload(tickets_[index]);
  for (int index = 0; index < 4; ++index) admission_.Remove(tickets_[index], false);
  EXPECT_EQ(AdmitAll(), (std::vector{4, 5}));
}

TEST_F(AdmissionControlTest, FullQueueGivesUpItsOldestRequest) {
  options_.max_queued_requests = 2;
  for (int count = 0; count < 10; ++count) Submit();
  EXPECT_EQ(admission_.FindExcessRequest(), nullptr);
  Submit();
  EXPECT_EQ(admission_.FindExcessRequest(), &tickets_[8]);
}

TEST_F(AdmissionControlTest, FullQueueGivesUpTheRequestsOfAnUnavailableGroupFirst) {
  options_.max_queued_requests = 5;
  for (int count = 0; count < 5; ++count) Submit({.group = 1, .lacks_quorum = true});
  for (int count = 0; count < 9; ++count) Submit();
  EXPECT_EQ(admission_.FindExcessRequest(), &tickets_[0]);
}

// Clients in front of a model of a cluster: one FIFO server, then a fixed delay. Arrivals are random. Each lease sends
// its request once more, and an unavailable group drops it. Time is simulated in steps of 1 ms.
class AdmissionModelTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr int kCapacity = 20;  // Requests in each step.
  static constexpr GroupId kGroupCount = 96;

  // Of one call of Run.
  struct Summary {
    Duration GetNewWait(double quantile) {
      std::ranges::sort(new_waits);
      return new_waits.at(static_cast<size_t>(quantile * static_cast<double>(new_waits.size() - 1)));
    }

    int completed_count = 0;
    int dropped_count = 0;
    int refused_count = 0;
    Duration max_flight_time{};
    Duration max_wait_after_outage{};  // Since the request's arrival, or since its group returned.
    Duration max_ideal_wait{};
    std::vector<Duration> new_waits;  // Of the requests that arrived and completed.
  };

  AdmissionModelTest() {
    for (size_t count = 0; count < GetParam(); ++count)
      clients_.emplace_back(clocks_.emplace_back(clock_), options_, memory_);
  }

  // `load` is a multiple of kCapacity.
  Summary Run(Duration duration, double load) {
    summary_ = {};
    std::poisson_distribution<int> arrivals(std::max(load * kCapacity, 1e-9));
    for (const TimePoint start = clock_.now; clock_.now < start + duration; clock_.now += 1ms) {
      for (size_t index = 0; index < clocks_.size(); ++index) {
        clocks_[index] = {clock_.now,
                          static_cast<uint64_t>(ToMicroseconds(clock_.now - TimePoint() + (index * clock_skew_)))};
      }
      arrival_times_.insert(arrival_times_.end(), arrivals(random_), clock_.now);
      const bool is_paused = DrawPause();
      if (!is_paused) RunClients(start);
      RunIdealQueue(is_paused);
      for (int count = 0; count < capacity_ && !server_queue_.empty(); ++count, server_queue_.pop_front()) {
        replies_.emplace_back(clock_.now + delay_, server_queue_.front());
      }
    }
    return std::move(summary_);
  }

  size_t CountQueued() const {
    size_t count = 0;
    for (const AdmissionControl& client : clients_) count += client.GetQueuedCount();
    return count;
  }

  // Runs until nothing is queued, and returns the share of the spare capacity that the backlog used.
  double Drain(double load) {
    const auto backlog_size = static_cast<double>(CountQueued());
    int step_count = 0;
    for (; CountQueued() > 0 && step_count < 60'000; step_count += 50) Run(50ms, load);
    return backlog_size / (step_count * (capacity_ - load * kCapacity));
  }

  void StartOutage(GroupId group_count, Duration duration) {
    std::fill_n(outage_ends_.begin(), group_count, clock_.now + duration);
  }

  ClientCoreOptions options_;
  int capacity_ = kCapacity;
  Duration delay_ = 4ms;
  Duration busy_time_{};     // Of each client's thread in each step.
  double paused_share_ = 0;  // Of the time, for all clients at once.
  Duration mean_pause_ = 60ms;
  Duration clock_skew_ = 1ms;  // Between the wall clocks of two successive clients.

 private:
  struct Request : AdmissionTicket {
    AdmissionControl* client = nullptr;
    TimePoint arrival_time;
    TimePoint send_time;
  };

  bool DrawPause() {
    if (paused_share_ == 0) return false;
    const double end_probability = 1ms / std::chrono::duration<double>(mean_pause_);
    const double start_probability = end_probability * paused_share_ / (1 - paused_share_);
    is_paused_ ^= std::bernoulli_distribution(is_paused_ ? end_probability : start_probability)(random_);
    return is_paused_;
  }

  void RunClients(TimePoint start) {
    DeliverReplies(start);
    EndLeases();
    for (AdmissionControl& client : clients_) client.RecordBusyTime(busy_time_);
    for (const TimePoint time : arrival_times_) StartRequest(time);
    for (AdmissionControl& client : clients_) {
      while (AdmissionTicket* ticket = client.AdmitNext()) Send(static_cast<Request&>(*ticket));
      client.GetPauseMeter().RecordPollDeadline(clock_.now + 1ms);
    }
  }

  // The same arrivals and pauses, for a client without a window in front of a server of its own.
  void RunIdealQueue(bool is_paused) {
    if (!is_paused) {
      for (; !ideal_replies_.empty() && ideal_replies_.front().first <= clock_.now; ideal_replies_.pop_front()) {
        summary_.max_ideal_wait = std::max(summary_.max_ideal_wait, clock_.now - ideal_replies_.front().second);
      }
      for (const TimePoint time : std::exchange(arrival_times_, {})) ideal_queue_.push_back(time);
    }
    for (int count = 0; count < capacity_ && !ideal_queue_.empty(); ++count, ideal_queue_.pop_front()) {
      ideal_replies_.emplace_back(clock_.now + delay_, ideal_queue_.front());
    }
  }

  void StartRequest(TimePoint arrival_time) {
    AdmissionControl& client = clients_[random_() % clients_.size()];
    if (client.RefuseNewRequest(RequestCategory::kRead)) return void(++summary_.refused_count);
    Request& request = requests_.emplace_back();
    request.client = &client;
    request.arrival_time = arrival_time;
    request.client->Submit(request, {.group = static_cast<GroupId>(random_() % kGroupCount)});
    if (!request.IsQueued()) Send(request);
  }

  void Send(Request& request) {
    request.send_time = clock_.now;
    leases_[request.GetLeaseEnd()].push_back(&request);
    if (clock_.now >= outage_ends_[request.GetGroup()]) return server_queue_.push_back(&request);
    ++summary_.dropped_count;
  }

  void EndLeases() {
    for (; !leases_.empty() && leases_.begin()->first <= clock_.now; leases_.erase(leases_.begin())) {
      for (Request* request : leases_.begin()->second) {
        if (!request->IsSubmitted() || request->IsQueued() || request->GetLeaseEnd() > clock_.now) continue;
        request->client->ExtendOrEndLease(*request);
        if (!request->IsQueued()) leases_[request->GetLeaseEnd()].push_back(request);
      }
    }
  }

  void DeliverReplies(TimePoint start) {
    for (; !replies_.empty() && replies_.front().first <= clock_.now; replies_.pop_front()) {
      Request& request = *replies_.front().second;
      if (!request.IsSubmitted()) continue;
      request.client->Remove(request, true);
      ++summary_.completed_count;
      summary_.max_flight_time = std::max(summary_.max_flight_time, clock_.now - request.send_time);
      const Duration wait = clock_.now - std::max(request.arrival_time, outage_ends_[request.GetGroup()]);
      summary_.max_wait_after_outage = std::max(summary_.max_wait_after_outage, wait);
      if (request.arrival_time >= start) summary_.new_waits.push_back(clock_.now - request.arrival_time);
    }
  }

  Clock clock_{TimePoint(1h)};
  ClientMemory memory_{SIZE_MAX};
  std::mt19937_64 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::deque<Clock> clocks_;
  std::deque<AdmissionControl> clients_;
  std::deque<Request> requests_;
  std::map<TimePoint, std::vector<Request*>> leases_;
  std::deque<Request*> server_queue_;
  std::deque<std::pair<TimePoint, Request*>> replies_;
  std::vector<TimePoint> outage_ends_ = std::vector<TimePoint>(kGroupCount);
  bool is_paused_ = false;
  std::vector<TimePoint> arrival_times_;  // Of the requests that the clients have not seen yet.
  std::deque<TimePoint> ideal_queue_;
  std::deque<std::pair<TimePoint, TimePoint>> ideal_replies_;  // The times of each reply, and of its request's arrival.
  Summary summary_;
};

INSTANTIATE_TEST_SUITE_P(ClientCounts, AdmissionModelTest, testing::Values(1, 8));

TEST_P(AdmissionModelTest, NewRequestsPassTheBacklogWhileItDrains) {
  Run(2s, 0.4);
  EXPECT_GE(Run(10s, 2).completed_count, 10'000 * kCapacity * 99 / 100);
  Run(2s, 0.4);
  Summary summary = Run(5s, 0.4);
  EXPECT_GT(CountQueued(), 0);
  EXPECT_LE(summary.GetNewWait(0.5), delay_ + (3 * options_.max_queueing_delay / 2));
  EXPECT_LE(summary.GetNewWait(1), options_.backlog_age);
  EXPECT_GE(Drain(0.4), 0.9);
}

TEST_P(AdmissionModelTest, BacklogDrainsAlthoughLatencyStaysHigh) {
  Run(2s, 0.5);
  Run(10s, 2);
  delay_ *= 4;
  EXPECT_GE(Drain(0.5), 0.8);
}

TEST_P(AdmissionModelTest, BacklogOfADisturbanceDrainsAtTheRestoredCapacity) {
  Run(2s, 0.5);
  capacity_ = kCapacity / 10;
  Run(10s, 0.5);
  capacity_ = kCapacity;
  delay_ *= 2;
  EXPECT_GE(Drain(0.5), 0.8);
}

TEST_P(AdmissionModelTest, BacklogOfAnOutageDrainsAlsoIfSomeGroupsReturnLate) {
  Run(2s, 0.25);
  StartOutage(kGroupCount, 10s);
  StartOutage(kGroupCount / 4, 25s);
  delay_ *= 3;
  EXPECT_LE(Run(35s, 0.25).max_wait_after_outage, 4s);
  EXPECT_EQ(CountQueued(), 0);
}

TEST_P(AdmissionModelTest, PausedClientWaitsAboutAsLongAsAnIdealQueue) {
  delay_ = 10ms;
  capacity_ = 5 * kCapacity;
  Run(2s, 0.5);
  for (const Duration mean_pause : {20ms, 60ms, 200ms}) {
    for (const double paused_share : {0.2, 0.5, 0.8}) {
      mean_pause_ = mean_pause;
      paused_share_ = paused_share;
      const Summary summary = Run(20s, 2.5 * (1 - paused_share));
      EXPECT_LE(summary.max_wait_after_outage, 3 * summary.max_ideal_wait / 2) << paused_share;
    }
  }
}

TEST_P(AdmissionModelTest, BacklogWaitsAboutAsLongAsInAnIdealQueueAfterCapacityAndLatencyRise) {
  Run(2s, 0.5);
  Run(10s, 4);
  capacity_ = 5 * kCapacity;
  delay_ *= 3;
  const Summary summary = Run(30s, 1.3);
  EXPECT_LE(summary.max_wait_after_outage, 3 * summary.max_ideal_wait / 2);
  EXPECT_EQ(CountQueued(), 0);
}

TEST_P(AdmissionModelTest, ClientThatSeldomRunsStillNoticesCongestion) {
  capacity_ = 2;
  paused_share_ = 0.9;
  mean_pause_ = 30ms;
  Run(2s, 0.05);
  EXPECT_LE(Run(5s, 0.2).max_flight_time, 1500ms);
}

TEST_P(AdmissionModelTest, BusyThreadShedsOnlyWhatCannotStartBeforeItsTimeout) {
  options_.client.timeout = 10s;
  Run(2s, 0.4);
  busy_time_ = 1ms;
  EXPECT_EQ(Run(8s, 2).refused_count, 0);
  Run(4s, 2);
  const Summary summary = Run(10s, 2);
  EXPECT_GE(summary.completed_count, 10'000 * kCapacity * 99 / 100);
  EXPECT_GT(summary.refused_count, 0);
  EXPECT_LT(CountQueued(), 10'500 * kCapacity);
  Run(3s, 0.4);
  EXPECT_EQ(Run(5s, 0.4).refused_count, 0);
}

TEST_P(AdmissionModelTest, NeitherAnOutageNorAnOverloadedClusterCausesRefusals) {
  Run(2s, 0.4);
  EXPECT_EQ(Run(8s, 2).refused_count, 0);
  Drain(0.1);
  busy_time_ = 1ms;
  for (const Duration duration : {200ms, 10'000ms}) {
    StartOutage(kGroupCount, duration);
    EXPECT_EQ(Run(duration + 5s, 0.7).refused_count, 0);
  }
}

TEST_P(AdmissionModelTest, UnavailableGroupsDelayNoOthers) {
  const Duration normal_wait = Run(2s, 0.8).GetNewWait(0.99);
  StartOutage(kGroupCount / 2, 1h);
  Run(2s, 0.8);
  Summary summary = Run(20s, 0.8);
  EXPECT_LE(summary.GetNewWait(1), normal_wait);
  EXPECT_LE(summary.dropped_count, 20 * 10 * GetParam() * kGroupCount / 2);
}

TEST_P(AdmissionModelTest, SustainedOverloadOfASlowClusterCausesNoResends) {
  capacity_ = 2;
  Run(2s, 0.05);
  Run(10s, 1);
  // The minimum windows of several clients add up.
  const Summary summary = Run(60s, 0.5);
  EXPECT_LE(summary.max_flight_time, ClientCoreOptions().resend_interval * (GetParam() == 1 ? 2 : 3) / 4);
  EXPECT_GE(summary.completed_count, 60'000 * capacity_ * 99 / 100);
  const Summary later_summary = Run(240s, 0.15);
  EXPECT_LE(later_summary.max_flight_time, ClientCoreOptions().resend_interval * (GetParam() == 1 ? 2 : 3) / 4);
  EXPECT_GE(later_summary.completed_count, 240'000 * capacity_ * 99 / 100);
}

TEST_P(AdmissionModelTest, QueueOfASustainedOverloadIsBoundedAlsoIfClocksDiffer) {
  clock_skew_ = 250ms;
  capacity_ = 2;
  Run(2s, 0.05);
  const Summary summary = Run(300s, 0.15);
  EXPECT_LE(summary.max_flight_time, 1s);
  EXPECT_GE(summary.completed_count, 300'000 * capacity_ * 99 / 100);
}

TEST_P(AdmissionModelTest, BacklogIsNotSentAtOnceWhenNewRequestsStop) {
  capacity_ = 2;
  Run(2s, 0.05);
  Run(5s, 0.2);
  Run(4s, 0.05);
  EXPECT_GT(CountQueued(), 0);
  EXPECT_LE(Run(10s, 0).max_flight_time, ClientCoreOptions().resend_interval / 2);
  EXPECT_EQ(CountQueued(), 0);
}

TEST_P(AdmissionModelTest, ShortStallDoesNotQueueNewRequestsBehindTheBacklog) {
  Run(2s, 0.25);
  Run(10s, 2);
  Run(4s, 0.25);
  capacity_ = 0;
  Run(300ms, 0.25);
  capacity_ = kCapacity;
  EXPECT_LE(Run(30s, 0.25).GetNewWait(1), 1s);
  EXPECT_EQ(CountQueued(), 0);
}

TEST_P(AdmissionModelTest, ShortStallDoesNotLowerTheLimit) {
  Run(2s, 0.5);
  capacity_ = 0;
  Run(200ms, 0.5);
  capacity_ = kCapacity;
  for (int step = 0; step < 100; ++step) {
    Run(10ms, 0.5);
    ASSERT_EQ(CountQueued(), 0);
  }
}

TEST_P(AdmissionModelTest, PermanentlyHigherLatencyBecomesNormal) {
  Run(2s, 0.5);
  delay_ = 100ms;
  Run(15s, 0.5);
  EXPECT_LE(Run(10s, 0.5).GetNewWait(1), delay_ + 1ms);  // The arrivals of one step can exceed kCapacity.
  EXPECT_EQ(CountQueued(), 0);
}

}  // namespace
}  // namespace kaskade

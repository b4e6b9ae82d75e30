// When a client asks for a takeover. Node 0 is the primary, node 1 its successor, and node 2 the third voter.

#include "client/routing/failure_timeout.h"
#include "client/routing/node_health.h"
#include "map/ballot.h"
#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TakeoverRequestTest : public ClientFixture {
 protected:
  TakeoverRequestTest() {
    map_.epoch = kFirstBallotEpoch;
    map_.groups = {MakeRow(kFirstBallotEpoch, 0)};
    options_.read_hedge_delay = {.initial = kHedgeDelay, .min = kHedgeDelay, .max = kHedgeDelay};
  }

  void StartPut() {
    client_->Put("key", Bytes::Copy("value"), {}, [](const Result<Version>&) {});
  }
  // Only node 0 leaves it unanswered.
  void StartHead() {
    client_->Head("key", [](const Result<ObjectInfo>&) {});
    for (const auto& sent : TakeRequests<ReadRequest>()) {
      if (sent.node != 0) Deliver(sent.node, MakeReadReply(sent));
    }
  }

  static constexpr Duration kHedgeDelay = 4ms;
};

TEST_F(TakeoverRequestTest, OverdueReadMovesAWaitingWrite) {
  StartPut();
  StartHead();
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0));
  AdvanceTime(kHedgeDelay + 1ms);
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(1));
  EXPECT_THAT(GetNodes(TakeRequests<SuspicionHint>()), ElementsAre(2));
}

TEST_F(TakeoverRequestTest, ReadsAloneAskForNoTakeover) {
  StartHead();
  AdvanceTime(kHedgeDelay + options_.hint_delay / 2);
  EXPECT_THAT(TakeRequests<SuspicionHint>(), IsEmpty());
}

TEST_F(TakeoverRequestTest, SlowNodeStaysFailedUntilItAnswersInTime) {
  StartPut();
  StartHead();
  AdvanceTime(kHedgeDelay + 1ms);
  for (const auto& sent : TakeRequests<ReadRequest>()) {
    if (sent.node != 0) Deliver(sent.node, MakeReadReply(sent, MakeRecord(1, "")));
  }
  const auto answer_ping_after = [&](Duration delay) {
    ASSERT_THAT(GetNodes(TakeRequests<MapRequest>()), testing::Contains(0));
    AdvanceTime(delay);
    Deliver(0, MapUpdate());
    TakeRequests<WriteRequest>();
    StartPut();
  };
  answer_ping_after(50ms);
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0, 1));
  answer_ping_after(1ms);
  EXPECT_THAT(GetNodes(TakeRequests<WriteRequest>()), ElementsAre(0));
}

TEST_F(TakeoverRequestTest, OnlyANodeThatRecoversAtOnceRaisesTheTimeout) {
  for (const bool stays_slow : {false, true}) {
    Clock clock{TimePoint(1h), 0};
    RecordingNetwork network;
    AdaptiveDelay delay(options_.read_hedge_delay);
    NodeHealth health(clock, network, options_, map_, delay);
    const auto answer_ping_after = [&](Duration duration) {
      health.CheckSuspect(0, map_.groups[0]);
      clock.now += duration;
      health.RecordMessage(0, MapUpdate());
    };
    health.RecordOverdue(0, clock.now - kHedgeDelay);
    answer_ping_after(20ms);
    for (int count = 0; stays_slow && count < 3; ++count) answer_ping_after(options_.probe_interval);
    answer_ping_after(1ms);
    ASSERT_FALSE(health.IsSuspect(0));
    health.RecordOverdue(1, clock.now);
    EXPECT_EQ(health.GetFailureTime(1) == clock.now + kHedgeDelay, stays_slow);
  }
}

TEST_F(TakeoverRequestTest, PingsAloneAdaptTheTimeoutToASlowNetwork) {
  Clock clock{TimePoint(1h), 0};
  RecordingNetwork network;
  AdaptiveDelay delay(ClientCoreOptions().read_hedge_delay);
  NodeHealth health(clock, network, options_, map_, delay);
  health.RecordDisconnect(0);
  for (int count = 0; count < 100 && health.CheckSuspect(0, map_.groups[0]); ++count) {
    clock.now += 30ms;
    health.RecordMessage(0, MapUpdate());
    clock.now += options_.probe_interval;
  }
  EXPECT_FALSE(health.IsSuspect(0));
}

TEST_F(TakeoverRequestTest, ClientWithoutReadsPingsWithItsWrites) {
  for (int count = 0; count < 20; ++count) StartPut();
  EXPECT_THAT(GetNodes(TakeRequests<MapRequest>()), ElementsAre(0));
  AdvanceTime(kHedgeDelay + 1ms);
  EXPECT_THAT(GetNodes(TakeRequests<SuspicionHint>()), ElementsAre(2));
}

TEST_F(TakeoverRequestTest, SlowWriteCausesAPingBeforeItIsOverdue) {
  StartPut();
  AdvanceTime(options_.write_hedge_delay.initial / 2 - 1ms);
  EXPECT_THAT(TakeRequests<MapRequest>(), IsEmpty());
  AdvanceTime(2ms);
  EXPECT_THAT(GetNodes(TakeRequests<MapRequest>()), ElementsAre(0));
  AdvanceTime(kHedgeDelay);
  EXPECT_THAT(GetNodes(TakeRequests<SuspicionHint>()), ElementsAre(2));
}

TEST_F(TakeoverRequestTest, StuckWriteAsksForATakeoverAlthoughItsPrimaryAnswers) {
  StartPut();
  const auto answer_pings_for = [&](Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end; AdvanceTime(1ms)) Deliver(0, MapUpdate());
  };
  answer_pings_for(options_.write_hedge_delay.initial - 2ms);
  EXPECT_THAT(TakeRequests<SuspicionHint>(), IsEmpty());
  answer_pings_for(4ms);
  EXPECT_THAT(GetNodes(TakeRequests<SuspicionHint>()), ElementsAre(2));
}

TEST_F(TakeoverRequestTest, TwoSilentNodesFailTheirRackUnlessItAnswers) {
  map_.nodes.resize(12, map_.nodes[0]);
  for (NodeId node = 0; node < 12; ++node) map_.nodes[node].rack = std::to_string(node / 4);
  for (const bool has_answered : {false, true}) {
    Clock clock{TimePoint(1h), 0};
    RecordingNetwork network;
    AdaptiveDelay delay(options_.read_hedge_delay);
    NodeHealth health(clock, network, options_, map_, delay);
    if (has_answered) health.RecordMessage(2, ReadReply());
    health.RecordOverdue(0, clock.now - kHedgeDelay);
    health.RecordOverdue(4, clock.now - kHedgeDelay);
    EXPECT_EQ(health.GetFailureTime(3), kNever);
    health.RecordOverdue(1, clock.now - kHedgeDelay);
    EXPECT_EQ(health.GetFailureTime(3), has_answered ? kNever : clock.now);
    EXPECT_EQ(health.GetFailureTime(5), kNever);
  }
}

TEST_F(TakeoverRequestTest, OverloadedClientReplacesOnlyASilentNode) {
  for (const bool is_congested : {false, true}) {
    Clock clock{TimePoint(1h), 0};
    RecordingNetwork network;
    AdaptiveDelay delay({.initial = kHedgeDelay, .min = kHedgeDelay, .max = 1s});
    NodeHealth health(clock, network, options_, map_, delay);
    const auto is_requested = [&] {
      network.messages.clear();
      health.RequestTakeover(map_.groups[0]);
      return !network.messages.empty();
    };
    while (!is_congested && delay.GetDelay() < 3 * kHedgeDelay) delay.AddSample(1s);  // The onset.
    health.UpdateLoad(is_congested);
    health.StartPingCheck(0);
    clock.now += 50ms;
    health.RecordMessage(0, ReadReply());
    ASSERT_LT(health.GetFailureTime(0), clock.now);
    EXPECT_FALSE(is_requested());
    clock.now += 20ms;
    EXPECT_EQ(is_requested(), !is_congested);
    clock.now += options_.probe_interval;
    EXPECT_TRUE(is_requested());
  }
}

TEST_F(TakeoverRequestTest, RowOfABallotOutlivesANewerRowOfTheMap) {
  StartPut();
  const auto sent = TakeRequests<WriteRequest>().at(0);
  const GroupRow ballot_row = MakeBallotRow(map_.groups[0], Term(kFirstBallotEpoch + 1));
  Deliver(0, WriteReply{MakeHeader(sent.request.header.tag, ReplyCode::kInterrupted, ballot_row)});
  GroupRow map_row = map_.groups[0];
  map_row.version = RowVersion(map_row.version.value() + kEpochStride);
  Deliver(0, MakeMapUpdate({.base_epoch = map_.epoch, .epoch = map_row.version.value(), .rows = {{0, map_row}}}));
  TakeRequests<WriteRequest>();
  StartPut();
  const auto next = TakeRequests<WriteRequest>().at(0);
  EXPECT_EQ(next.node, 1);
  EXPECT_EQ(next.request.header.row_version, AddToBallot(map_row.version, 1));
}

TEST(FailureTimeoutTest, FalseAlarmsRaiseItUntilTheirRateIsAllowed) {
  constexpr size_t kNodeCount = 60;
  const ClientCoreOptions options;
  const Duration allowed_interval = options.false_alarm_interval / kNodeCount;
  FailureTimeout timeout(options);
  TimePoint now = TimePoint() + 1h;
  // Two alarms stay below the limit, which would hide a further rise.
  for (int count = 0; count < 2; ++count) timeout.RecordFalseAlarm(now += allowed_interval / 100, kNodeCount);
  const double raised_factor = timeout.GetFactor(now, kNodeCount);
  EXPECT_NEAR(raised_factor, 1.25 * 1.25, 0.01);
  for (int count = 0; count < 4; ++count) timeout.RecordFalseAlarm(now += allowed_interval, kNodeCount);
  EXPECT_NEAR(timeout.GetFactor(now, kNodeCount), raised_factor, 1e-6);
  EXPECT_EQ(timeout.GetFactor(now + 5 * allowed_interval, kNodeCount), 1);
  for (int count = 0; count < 8; ++count) timeout.RecordFalseAlarm(now += allowed_interval / 100, kNodeCount);
  EXPECT_EQ(timeout.GetFactor(now, kNodeCount), 4);
}

}  // namespace
}  // namespace kaskade

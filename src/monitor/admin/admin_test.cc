// An operator's command is answered only from a map that the store has confirmed since the command arrived.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;

class AdminTest : public testing::Test {
 protected:
  AdminTest() {
    cluster_.StartAll();
    // Node 6 holds no group.
    EXPECT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", true}}).code, StatusCode::kOk);
    cluster_.StartNode(cluster_.AddNode("0"));
    cluster_.RunFor(2s);
    ExpectCommandsReturn(StatusCode::kOk);
  }

  void ExpectCommandsReturn(StatusCode code, const std::string& text = "") {
    for (const json& request :
         {json{{"command", "safe-to-destroy"}, {"nodes", {6}}}, json{{"command", "ok-to-stop"}, {"nodes", {0}}},
          json{{"command", "health"}, {"max_status_age_us", 1000000}},
          json{{"command", "maintenance"}, {"enabled", true}}, json{{"command", "rebuild-map"}}}) {
      const AdminReply reply = cluster_.CallMonitor(request);
      EXPECT_EQ(reply.code, code) << request;
      EXPECT_NE(reply.json.find(text), std::string::npos) << reply.json;
    }
  }
  json GetStatus() { return json::parse(cluster_.CallMonitor({{"command", "status"}}).json); }

  MonitorTestCluster cluster_{6, 3, 30};
};

TEST_F(AdminTest, ApprovesNothingFromTheMomentThatTheStoreHangs) {
  cluster_.is_store_hung = true;
  ExpectCommandsReturn(StatusCode::kUnavailable, "etcd has not confirmed");
  EXPECT_EQ(GetStatus().at("map_store"), "unavailable");
  EXPECT_EQ(GetStatus().at("clean"), false);
}

TEST_F(AdminTest, ApprovesNothingWhileTheStoreRefusesWrites) {
  cluster_.probe_status = {StatusCode::kNoSpace, "NOSPACE"};
  ExpectCommandsReturn(StatusCode::kUnavailable, "NOSPACE");
  EXPECT_EQ(GetStatus().at("map_store"), "no_space");
  cluster_.probe_status = {};
  ExpectCommandsReturn(StatusCode::kOk);
}

TEST_F(AdminTest, EveryMonitorNoticesAStoreThatRefusesWritesWithoutBeingAsked) {
  cluster_.probe_status = {StatusCode::kNoSpace, "NOSPACE"};
  cluster_.RunFor(2s);
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster_.GetMonitor(index).GetMapStoreHealth().state, MapStoreState::kNoSpace);
  }
}

TEST_F(AdminTest, OkToStopAwaitsTheReportOfANewTerm) {
  const GroupRow row = cluster_.map.groups[0];
  const json request = {{"command", "ok-to-stop"}, {"nodes", {6}}};
  cluster_.nodes[row.primary.node].edit_health = [](GroupHealth& health) {
    if (health.group == 0) health = {.group = 0, .row_version = health.row_version, .state = GroupState::kPeering};
  };
  cluster_.SendToMonitors(MakeNodePeer(row.primary.node), TermRequestBatch{{{0, row.term, row.primary.node}}});
  cluster_.RunFor(1s);
  ASSERT_NE(cluster_.map.groups[0].term, row.term);
  EXPECT_EQ(cluster_.CallMonitorOnce(request, 200ms).code, StatusCode::kUnavailable);
  EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kConditionFailed);
  cluster_.nodes[row.primary.node].edit_health = [](GroupHealth&) {};
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
}

TEST_F(AdminTest, AQueryOutlastsAShortLossOfTheLead) {
  ASSERT_TRUE(cluster_.GetMonitor(0).IsLeader());
  cluster_.probe_delay = 450ms;
  // Monitor 1 leads while it does not hear monitor 0, which it does for 100 ms after the request.
  const TimePoint request_time = cluster_.clock.now + 2s;
  bool has_stood_by = false;
  cluster_.is_reachable = [&](PeerId from, PeerId to) {
    const TimePoint now = cluster_.clock.now;
    has_stood_by |= now > request_time && !cluster_.GetMonitor(1).IsLeader();
    if (from.role == Role::kAdmin) return to == MakeMonitorPeer(1);
    return from != MakeMonitorPeer(0) || to != MakeMonitorPeer(1) || (now > request_time && now < request_time + 100ms);
  };
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.CallMonitorOnce({{"command", "status"}}, 1s).code, StatusCode::kOk);
  EXPECT_TRUE(has_stood_by);
}

TEST_F(AdminTest, ADeposedMonitorAnswersFromTheNewestMap) {
  cluster_.options.store_read_interval = 1h;
  cluster_.StartMonitor(0);
  cluster_.RunFor(3s);
  PeerId asked_monitor = MakeMonitorPeer(1);
  cluster_.is_reachable = [&](PeerId from, PeerId to) {
    if (from.role == Role::kAdmin) return to == asked_monitor;
    return to.role == Role::kAdmin || (from != MakeMonitorPeer(0) && to != MakeMonitorPeer(0));
  };
  cluster_.StopMonitor(2);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"added", {6}}}).code, StatusCode::kOk);
  cluster_.RunFor(2s);
  ASSERT_LT(cluster_.GetMonitor(0).GetMap().epoch, cluster_.store.head);
  asked_monitor = MakeMonitorPeer(0);
  EXPECT_EQ(cluster_.CallMonitor({{"command", "safe-to-destroy"}, {"nodes", {6}}}).code, StatusCode::kConditionFailed);
}

class AttemptTest : public AdminTest {
 protected:
  // Sends one attempt to set a throttle, and returns its reply.
  AdminReply SendAttempt(Duration lifetime) {
    const uint64_t deadline_us = ToMicroseconds((cluster_.clock.now + lifetime).time_since_epoch());
    cluster_.is_reachable = [](PeerId from, PeerId to) { return from.role != Role::kAdmin || to.id == 0; };
    const json request = {{"command", "throttle"}, {"bytes_per_s", 5}, {"deadline_us", deadline_us}};
    return cluster_.CallMonitorOnce(request, 5s);
  }
  uint64_t GetThrottle() { return cluster_.GetMonitor(0).GetMap().settings.GetRecoveryLimit(); }
};

TEST_F(AttemptTest, TakesEffectOnlyIfItArrivesBeforeItsDeadline) {
  EXPECT_EQ(SendAttempt(-1s).code, StatusCode::kUnavailable);
  EXPECT_EQ(GetThrottle(), 0);
  EXPECT_EQ(SendAttempt(1s).code, StatusCode::kOk);
  EXPECT_EQ(GetThrottle(), 5);
}

TEST_F(AttemptTest, CommitWithoutAReplyHasAnUnknownOutcome) {
  cluster_.loses_append_replies = true;
  EXPECT_EQ(SendAttempt(1s).code, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(GetThrottle(), 5);
}

TEST_F(AttemptTest, ChangeThatIsQueuedBehindASlowCommitNeverRunsAfterItsRefusal) {
  cluster_.append_delay = 20s;
  cluster_.SendToMonitors(MonitorTestCluster::kAdmin, AdminRequest{0, R"({"command":"maintenance","enabled":false})"});
  cluster_.RunFor(100ms);
  cluster_.append_delay = MonitorTestCluster::kStoreDelay;
  EXPECT_EQ(SendAttempt(1s).code, StatusCode::kUnavailable);
  cluster_.RunFor(60s);
  EXPECT_EQ(GetThrottle(), 0);
}

TEST_F(AdminTest, JudgesNoBootWhileSavedSequencesCannotBeDecoded) {
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.store.sequences[1] = "\xFF";
  cluster_.StartNode(0);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.nodes[0].status.incarnation.value(), 0);
  EXPECT_EQ(GetStatus().at("map_store"), "corrupted");
  cluster_.store.sequences.erase(1);
  cluster_.RunFor(5s);
  EXPECT_NE(cluster_.nodes[0].status.incarnation.value(), 0);
}

// Node 0 is down, and an operator has made a plan to give it up. No group needs a restart.
class StalePlanTest : public AdminTest {
 protected:
  StalePlanTest() {
    StopNode();
    MakePlan();
  }

  void StopNode() {
    cluster_.KillNode(0);
    cluster_.RunFor(2s);
  }
  void MakePlan() {
    plan_epoch_ = cluster_.map.epoch;
    plan_time_ = cluster_.clock.now;
  }
  AdminReply CommitPlan() {
    return cluster_.CallMonitorOnce({{"command", "declare-lost"},
                                     {"epoch", plan_epoch_},
                                     {"plan_age_us", ToMicroseconds(cluster_.clock.now - plan_time_)},
                                     {"nodes", {0}},
                                     {"generations", {1}},
                                     {"groups", json::array()}},
                                    1s);
  }
  void ExpectOnlyANewPlanCommits(const std::string& cause) {
    const AdminReply reply = CommitPlan();
    EXPECT_EQ(reply.code, StatusCode::kConditionFailed);
    EXPECT_NE(reply.json.find(cause), std::string::npos) << reply.json;
    EXPECT_EQ(cluster_.map.nodes[0].generation, 1);
    MakePlan();
    EXPECT_EQ(CommitPlan().code, StatusCode::kOk);
    EXPECT_EQ(cluster_.map.nodes[0].generation, 2);
  }

  Epoch plan_epoch_ = 0;
  TimePoint plan_time_;
};

TEST_F(StalePlanTest, IsRefusedIfTheNodeHasBeenUp) {
  cluster_.nodes[0].is_running = true;
  cluster_.RunFor(3s);
  ASSERT_TRUE(cluster_.map.nodes[0].up);
  StopNode();
  ExpectOnlyANewPlanCommits("node 0 has been up");
}

TEST_F(StalePlanTest, IsRefusedIfTheNodeHasRunWhileMarkedDown) {
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != MakeNodePeer(0); };
  cluster_.nodes[0].is_running = true;
  cluster_.RunFor(3s);
  ASSERT_FALSE(cluster_.map.nodes[0].up);
  StopNode();
  ExpectOnlyANewPlanCommits("node 0 is marked down, but has been running");
}

TEST_F(StalePlanTest, IsRefusedByAMonitorThatHasMissedEpochs) {
  cluster_.nodes[0].is_running = true;
  cluster_.RunFor(3s);
  StopNode();
  cluster_.store.records = {{cluster_.store.head, cluster_.GetMonitor(0).GetState().EncodeSnapshot().value}};
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.RunFor(5s);
  ExpectOnlyANewPlanCommits("epochs that the monitor has missed");
}

TEST_F(StalePlanTest, OutlivesOtherEpochsAndMayBeRepeated) {
  cluster_.RunFor(cluster_.options.eviction_delay + 2s);
  ASSERT_GT(cluster_.map.epoch, plan_epoch_);
  EXPECT_EQ(CommitPlan().code, StatusCode::kOk);
  EXPECT_EQ(CommitPlan().code, StatusCode::kOk);
}

}  // namespace
}  // namespace kaskade

// Several monitors on one store: takeover, publication and compaction.

#include <gtest/gtest.h>

#include <set>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class ReplicationTest : public testing::Test {
 protected:
  ReplicationTest() {
    cluster_.options.retained_epoch_count = 4;
    cluster_.StartAll();
    first_epoch_ = cluster_.store.head;
    second_epoch_ = GetFollowingEpoch(first_epoch_);
  }

  void RestartNode(NodeId node) {
    cluster_.KillNode(node);
    cluster_.RunFor(1s);
    cluster_.StartNode(node);
    cluster_.RunFor(1s);
  }
  void RestartMonitors() {
    for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
    cluster_.RunFor(5s);
  }

  MonitorTestCluster cluster_{30, 3, 30};
  const ClusterMap& map_ = cluster_.map;
  Epoch first_epoch_ = 0;
  Epoch second_epoch_ = 0;
};

TEST_F(ReplicationTest, AStandbyFailsOverWhenTheLeaderGoesSilentWithTheNode) {
  ASSERT_TRUE(cluster_.GetMonitor(0).IsLeader());
  cluster_.StopMonitor(0);
  cluster_.KillNode(0);
  cluster_.RunFor(cluster_.options.liveness.short_failure_timeout + 100ms);
  EXPECT_FALSE(map_.nodes[0].up);
  cluster_.StartMonitor(0);
  cluster_.RunFor(5s);
  for (uint32_t index = 0; index < 3; ++index) EXPECT_EQ(cluster_.GetMonitor(index).IsLeader(), index == 1);
}

TEST_F(ReplicationTest, AStandbyTakesOverFromALeaderThatHearsNoNode) {
  cluster_.is_reachable = [](PeerId from, PeerId to) {
    return from.role == to.role || (from != MakeMonitorPeer(0) && to != MakeMonitorPeer(0));
  };
  cluster_.KillNode(0);
  cluster_.RunFor(20s);
  EXPECT_EQ(std::ranges::count_if(map_.nodes, &NodeRecord::up), 29);
}

class CutLinkTest : public ReplicationTest {
 protected:
  // Cuts node N off from monitor N, for each N below `link_count`.
  void CutLinks(uint64_t link_count) {
    cluster_.is_reachable = [link_count](PeerId from, PeerId to) {
      return from.role == to.role || from.id != to.id || from.id >= link_count || from.role == Role::kAdmin ||
             to.role == Role::kAdmin;
    };
  }
  void PauseNodeUntilDown(NodeId node) {
    cluster_.KillNode(node);
    cluster_.RunFor(5s);
    ASSERT_FALSE(map_.nodes[node].up);
    cluster_.nodes[node].is_running = true;
  }
};

TEST_F(CutLinkTest, ALeaderThatLacksTheReportsOfANodeHandsOver) {
  CutLinks(1);
  cluster_.RunFor(30s);
  EXPECT_EQ(nlohmann::json::parse(cluster_.CallMonitor({{"command", "status"}}).json).at("clean_group_count"), 30);
}

TEST_F(CutLinkTest, OneMonitorLeadsIfEachLacksTheReportsOfANode) {
  CutLinks(3);
  cluster_.RunFor(30s);
  std::set<uint32_t> leaders;
  for (int step = 0; step < 300; ++step) {
    cluster_.RunFor(10ms);
    for (uint32_t index = 0; index < 3; ++index) {
      if (cluster_.GetMonitor(index).IsLeader()) leaders.insert(index);
    }
  }
  EXPECT_EQ(leaders.size(), 1);
}

TEST_F(CutLinkTest, AStandbyMarksANodeUpThatTheLeaderCannotHear) {
  PauseNodeUntilDown(0);
  CutLinks(1);
  cluster_.RunFor(10s);
  EXPECT_TRUE(map_.nodes[0].up);
}

TEST_F(CutLinkTest, ANodeReturnsAlthoughItsHeartbeatsReachNoMonitor) {
  PauseNodeUntilDown(0);
  cluster_.nodes[0].sends_heartbeats = false;
  cluster_.RunFor(5s);
  EXPECT_TRUE(map_.nodes[0].up);
}

// The parameter says whether the monitors still hear each other.
class SilentRacksTest : public ReplicationTest, public testing::WithParamInterface<bool> {
 protected:
  // Runs for 100 ms, in which node 0 and the nodes 1 and 2 of the other racks report each other.
  void ExchangeReports() {
    for (const NodeId node : {1, 2})
      cluster_.SendToMonitors(MakeNodePeer(node), FailureReport{{{0, Incarnation(first_epoch_)}}});
    cluster_.SendToMonitors(MakeNodePeer(0),
                            FailureReport{{{1, Incarnation(first_epoch_)}, {2, Incarnation(first_epoch_)}}});
    cluster_.RunFor(100ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Beacons, SilentRacksTest, testing::Bool());

TEST_P(SilentRacksTest, ALeaderThatReachesOnlyTheStoreAndItsRackMarksNoOtherRackDown) {
  cluster_.is_reachable = [](PeerId from, PeerId to) {
    return (GetParam() && from.role == to.role) || (from.id % 3 == 0) == (to.id % 3 == 0);
  };
  bool was_own_rack_down = false;
  for (int step = 0; step < 150; ++step) {
    ExchangeReports();
    const ClusterMap& map = cluster_.GetMonitor(1).GetMap();
    ASSERT_TRUE(map.nodes[1].up && map.nodes[2].up) << step;
    was_own_rack_down |= !map.nodes[0].up;
  }
  EXPECT_TRUE(was_own_rack_down);
}

TEST_P(SilentRacksTest, TwoRacksOfThreeThatNoMonitorHearsAreReportedDown) {
  cluster_.is_reachable = [](PeerId from, PeerId to) {
    if (from.role == Role::kAdmin || to.role == Role::kAdmin) return true;
    return from.role == to.role ? GetParam() : (from.role == Role::kNode ? from : to).id % 3 == 0;
  };
  const LivenessOptions& liveness = cluster_.options.liveness;
  const Duration timeout = GetParam() ? liveness.lone_witness_timeout : liveness.cut_off_timeout;
  for (int step = 0; step < (timeout + cluster_.options.witness_timeout) / 100ms + 15; ++step) ExchangeReports();
  const nlohmann::json status = nlohmann::json::parse(cluster_.CallMonitor({{"command", "status"}}).json);
  EXPECT_EQ(status.at("missing_witnesses").size(), 20);
  for (const NodeId node : {0, 1, 2}) EXPECT_EQ(status.at("nodes").at(node).at("up"), node == 0);
}

TEST_F(ReplicationTest, MonitorsThatAllLeadCommitEachChangeOnce) {
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from.role != to.role; };
  cluster_.RunFor(1s);
  RestartNode(0);
  cluster_.RunFor(2s);
  EXPECT_EQ(map_.epoch, GetFollowingEpoch(second_epoch_));
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(cluster_.GetMonitor(index).IsLeader());
    EXPECT_EQ(cluster_.GetMonitor(index).GetMap(), map_);
  }
}

TEST_F(ReplicationTest, ResolvesAnUnknownOutcomeByReading) {
  cluster_.loses_append_replies = true;
  RestartNode(0);
  EXPECT_EQ(cluster_.store.records.size(), 3);
  EXPECT_TRUE(map_.IsLive({0, 1}));
}

TEST_F(ReplicationTest, PublishesToAffectedNodesFirst) {
  const GroupRow row = map_.groups[0];
  cluster_.nodes[row.primary.node].status.stopping = true;
  cluster_.RunFor(480ms);
  for (NodeId node = 0; node < 30; ++node) {
    if (Contains(row.targets, node)) continue;
    EXPECT_EQ(cluster_.nodes[node].map_epoch, second_epoch_);
    EXPECT_GT(cluster_.update_times[node], cluster_.update_times[row.voters[1].node]);
  }
}

TEST_F(ReplicationTest, LoadsACompactedStore) {
  for (NodeId node = 0; node < 5; ++node) RestartNode(node);
  EXPECT_LE(cluster_.store.records.size(), 5);
  const MonitorState before = cluster_.GetMonitor(0).GetState();
  RestartMonitors();
  EXPECT_EQ(cluster_.GetMonitor(2).GetMap().nodes, before.map.nodes);
  EXPECT_EQ(cluster_.GetMonitor(2).GetMap().groups, before.map.groups);
  EXPECT_EQ(cluster_.GetMonitor(2).GetState().ledgers, before.ledgers);
}

TEST_F(ReplicationTest, MonitorsThatHaveAllRestartedSkipFarMoreEpochsThanAStandby) {
  const Epoch stride = GetFollowingEpoch(first_epoch_) - first_epoch_;
  RestartMonitors();
  const Epoch restart_epoch = cluster_.store.head;
  cluster_.StopMonitor(cluster_.GetMonitor(0).GetState().leader_index);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", 1}}).code, StatusCode::kOk);
  EXPECT_GT(cluster_.store.head - restart_epoch, stride);
  EXPECT_GT(restart_epoch - first_epoch_, 4 * (cluster_.store.head - restart_epoch));
}

}  // namespace
}  // namespace kaskade

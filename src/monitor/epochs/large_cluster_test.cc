// What changes with the size of a cluster: relays, the leader timeout and the collection of boots.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using testing::Each;
using testing::Field;

class LargeClusterTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 200;
  static constexpr uint32_t kRackCount = 5;

  LargeClusterTest() { cluster_.StartAll(); }

  MonitorTestCluster cluster_{kNodeCount, kRackCount, 400};
};

TEST_F(LargeClusterTest, FirstMapCostsMonitorsOneMessageForEachRack) {
  ASSERT_THAT(cluster_.nodes, Each(Field(&ScriptedNode::map_epoch, cluster_.store.head)));
  EXPECT_LE(cluster_.map_message_count, cluster_.options.monitor_count * kRackCount);
}

TEST_F(LargeClusterTest, FailedRelayIsReplaced) {
  const NodeId relay = cluster_.relays.back();
  cluster_.KillNode(relay);
  cluster_.RunFor(1s);
  ASSERT_FALSE(cluster_.map.nodes[relay].up);
  cluster_.relays.clear();
  cluster_.map_message_count = 0;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (node == relay) continue;
    cluster_.nodes[node].map_epoch = 0;
    cluster_.SendToMonitor(MakeNodePeer(node), 0, MapSubscription{0});
  }
  cluster_.RunFor(100ms);
  for (const ScriptedNode& node : cluster_.nodes) EXPECT_TRUE(!node.is_running || node.map_epoch == cluster_.map.epoch);
  EXPECT_THAT(cluster_.relays, testing::AllOf(testing::SizeIs(kRackCount), Each(testing::Ne(relay))));
  EXPECT_LT(cluster_.map_message_count, kNodeCount / 10);
}

TEST_F(LargeClusterTest, FailoverIsNotRelayed) {
  cluster_.relays.clear();
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  ASSERT_FALSE(cluster_.map.nodes[0].up);
  for (const ScriptedNode& node : cluster_.nodes) EXPECT_TRUE(!node.is_running || node.map_epoch == cluster_.map.epoch);
  EXPECT_TRUE(cluster_.relays.empty());
}

TEST_F(LargeClusterTest, UpdateAcrossAnOverrideIsNotRelayed) {
  const Epoch previous_epoch = cluster_.map.epoch;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (node % kRackCount >= 2) cluster_.KillNode(node);
  }
  cluster_.RunFor(5s);
  ASSERT_EQ(cluster_.OverrideQuorum(), StatusCode::kOk);
  cluster_.RunFor(1s);
  // Only an update of all rows is relayed.
  const nlohmann::json split = {{"command", "split"}, {"group_ids", cluster_.map.groups.GetIds()}, {"force", true}};
  ASSERT_EQ(cluster_.CallMonitor(split).code, StatusCode::kOk);
  cluster_.RunFor(1s);
  cluster_.relays.clear();
  for (const NodeId node : {0, int{kRackCount}}) {
    cluster_.nodes[node].map_epoch = previous_epoch;
    cluster_.SendToMonitor(MakeNodePeer(node), 0, MapSubscription{previous_epoch});
  }
  cluster_.RunFor(100ms);
  EXPECT_EQ(cluster_.nodes[0].map_epoch, cluster_.map.epoch);
  EXPECT_TRUE(cluster_.relays.empty());
}

TEST_F(LargeClusterTest, NodeThatMissedDeltaGetsItDirectly) {
  const Epoch previous_epoch = cluster_.map.epoch;
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  cluster_.relays.clear();
  for (const NodeId node : {1, 1 + int{kRackCount}}) {
    cluster_.nodes[node].map_epoch = previous_epoch;
    cluster_.SendToMonitor(MakeNodePeer(node), 0, MapSubscription{previous_epoch});
  }
  cluster_.RunFor(3ms);
  EXPECT_EQ(cluster_.nodes[1].map_epoch, cluster_.map.epoch);
  EXPECT_TRUE(cluster_.relays.empty());
}

TEST_F(LargeClusterTest, ColdStartCollectsBootsWhileTheyArrive) {
  for (NodeId node = 0; node < kNodeCount; ++node) cluster_.nodes[node].is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    cluster_.StartNode(node);
    cluster_.RunFor(10ms);
  }
  cluster_.RunFor(3s);
  EXPECT_THAT(cluster_.map.nodes, Each(Field(&NodeRecord::incarnation, cluster_.map.nodes[0].incarnation)));
  EXPECT_EQ(cluster_.nodes[0].status.incarnation, cluster_.map.nodes[0].incarnation);
}

TEST_F(LargeClusterTest, RepeatedlyLateBeaconsChangeNoLeader) {
  const auto interrupt_beacons = [&] {
    cluster_.is_reachable = [](PeerId from, PeerId /*to*/) { return from != MakeMonitorPeer(0); };
    cluster_.RunFor(300ms);
    const bool has_standby_led = cluster_.GetMonitor(1).IsLeader();
    cluster_.is_reachable = [](PeerId, PeerId) { return true; };
    cluster_.RunFor(1s);
    return has_standby_led;
  };
  EXPECT_TRUE(interrupt_beacons());
  for (int count = 0; count < 5; ++count) EXPECT_FALSE(interrupt_beacons());
}

}  // namespace
}  // namespace kaskade

// The store is replaced or damaged beneath running monitors, or the map has forked.

#include <gtest/gtest.h>

#include "monitor/epochs/map_history.h"
#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;

class ReplacedStoreTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 6;

  ReplacedStoreTest() {
    cluster_.StartAll();
    for (GroupId group = 0; group < map_.groups.size(); ++group) {
      for (const Member voter : map_.groups[group].voters) {
        cluster_.nodes[voter.node].boot.logs.push_back({.group = group, .last = {map_.epoch, 1}});
      }
    }
  }

  // Gives each node a proof file for its next boots.
  void ProveDisks() {
    for (ScriptedNode& node : cluster_.nodes) {
      node.boot.logs.push_back({kEpochMarkGroup, 0, {.index = static_cast<LogIndex>(DiskProofScope::kComplete)}});
    }
  }
  void StartMonitors() {
    cluster_.options.seed += 3;
    for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  }
  void StopNodes() {
    for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
  }
  void StartNodes(NodeId node_count = kNodeCount) {
    for (NodeId node = 0; node < node_count; ++node) cluster_.StartNode(node);
    cluster_.RunFor(5s);
  }
  void SetThrottle(uint64_t rate) {
    ASSERT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", rate}}).code, StatusCode::kOk);
    cluster_.RunFor(1s);
  }
  json RebuildMap(const json& confirmed_loss = {}, const std::vector<std::string>& destroyed = {}) {
    const AdminReply reply = cluster_.CallMonitor(
        {{"command", "rebuild-map"}, {"confirmed_loss", confirmed_loss}, {"destroyed", destroyed}});
    return reply.code == StatusCode::kOk ? json::parse(reply.json) : json{{"error", reply.json}};
  }
  void ExpectStoreState(MapStoreState state) {
    for (uint32_t index = 0; index < 3; ++index) {
      EXPECT_EQ(cluster_.GetMonitor(index).GetMapStoreHealth().state, state) << index;
    }
  }

  MonitorTestCluster cluster_{kNodeCount, 3, 12};
  const ClusterMap& map_ = cluster_.map;
};

TEST_F(ReplacedStoreTest, MonitorsThatStartedOnAnEmptyStoreWaitForEveryNodeAfterARestore) {
  const TestStoreContents snapshot = std::exchange(cluster_.store, {});
  StopNodes();
  StartMonitors();
  cluster_.RunFor(5s);
  EXPECT_TRUE(RebuildMap().contains("error"));
  cluster_.store = snapshot;
  cluster_.RunFor(5s);
  StartNodes(kNodeCount - 1);
  ExpectStoreState(MapStoreState::kUnverified);
  EXPECT_EQ(cluster_.store.head, snapshot.head);
  StartNodes();
  ExpectStoreState(MapStoreState::kOk);
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, 12);
}

// The parameter varies whether the epochs on the empty store are above or below those of the snapshot.
class RestoredSnapshotTest : public ReplacedStoreTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RestoredSnapshotTest, testing::Range(0, 8));

TEST_P(RestoredSnapshotTest, IsNotMergedWithEpochsThatWereCommittedToAnEmptyStore) {
  ProveDisks();
  SetThrottle(5);
  const ClusterMap map = std::exchange(cluster_.map, {});
  const TestStoreContents snapshot = std::exchange(cluster_.store, {});
  StopNodes();
  cluster_.options.seed = 100 * GetParam();
  StartMonitors();
  cluster_.nodes[5].boot.logs.clear();
  cluster_.nodes[5].boot.store_id = 77;
  cluster_.StartNode(5);
  cluster_.RunFor(8s);
  ASSERT_NE(cluster_.store.head, 0);
  cluster_.nodes[5].boot.logs = {{kEpochMarkGroup, 0, {.term = cluster_.store.head}}};
  cluster_.store = snapshot;
  cluster_.RunFor(3s);
  StartNodes();
  ExpectStoreState(MapStoreState::kBehind);
  EXPECT_EQ(cluster_.store.head, snapshot.head);
  const json result = RebuildMap();
  ASSERT_TRUE(result.contains("epoch")) << result;
  cluster_.RunFor(5s);
  ExpectStoreState(MapStoreState::kOk);
  EXPECT_EQ(map_.settings.recovery_bytes_per_s, 5);
  for (GroupId group = 0; group < 12; ++group) EXPECT_EQ(map_.groups.at(group).targets, map.groups[group].targets);
}

// The abandoned history has the higher epochs, and a throttle of 1. The nodes are in the other, with a throttle of 2.
// The parameter says whether the abandoned history has had a rebuild.
class ForkedMapTest : public ReplacedStoreTest, public testing::WithParamInterface<bool> {
 protected:
  ForkedMapTest() {
    const TestStoreContents snapshot = cluster_.store;
    const std::vector<ScriptedNode> nodes = cluster_.nodes;
    for (int rebuild_count = 0; GetParam() && rebuild_count < 8; ++rebuild_count) {
      cluster_.store = {};
      EXPECT_TRUE(RebuildMap().contains("epoch"));
      cluster_.RunFor(2s);
    }
    for (uint64_t rate = 8; rate > 0; --rate) {
      StartMonitors();
      SetThrottle(rate);
    }
    abandoned_store_ = cluster_.store;
    abandoned_backup_ = cluster_.GetMonitor(0).GetState().MakeSnapshot();
    cluster_.store = snapshot;
    cluster_.nodes = nodes;
    cluster_.map = {};
    StartMonitors();
    StartNodes();
    SetThrottle(2);
    current_epoch_ = map_.epoch;
    EXPECT_LT(current_epoch_, abandoned_store_.head);
    for (ScriptedNode& node : cluster_.nodes) node.boot.logs.push_back({kEpochMarkGroup, 0, {.term = current_epoch_}});
  }

  void StartMonitorWithAbandonedBackup() {
    cluster_.StartMonitor(2);
    cluster_.GetMonitor(2).SetBackup(abandoned_backup_);
  }

  void ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes(const std::string& abandoned_source) {
    cluster_.RunFor(3s);
    ExpectStoreState(MapStoreState::kBehind);
    const Epoch head = cluster_.store.head;
    const json question = RebuildMap();
    ASSERT_TRUE(question.contains("loss")) << question;
    const json& loss = question.at("loss");
    EXPECT_EQ(loss.at("continued_epoch"), current_epoch_);
    EXPECT_EQ(loss.at("abandoned_maps"), (json{{{"epoch", abandoned_store_.head}, {"source", abandoned_source}}}));
    EXPECT_EQ(cluster_.store.head, head);
    ASSERT_TRUE(RebuildMap(loss).contains("epoch"));
    cluster_.RunFor(5s);
    ExpectStoreState(MapStoreState::kOk);
    EXPECT_EQ(map_.epoch, cluster_.store.head);
    EXPECT_EQ(map_.settings.recovery_bytes_per_s, 2);
    EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, 12);
  }

  TestStoreContents abandoned_store_;
  EpochRecord abandoned_backup_;
  Epoch current_epoch_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Rebuilds, ForkedMapTest, testing::Bool());

TEST_P(ForkedMapTest, BackupOfAReturningMonitorIsNotTakenForTheNewestMap) {
  StartMonitorWithAbandonedBackup();
  ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes("the backup of monitor 2");
}

TEST_P(ForkedMapTest, BackupOfAReturningMonitorIsNotTakenWhileTheStoreIsEmpty) {
  cluster_.store = {};
  StartMonitorWithAbandonedBackup();
  ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes("the backup of monitor 2");
}

TEST_P(ForkedMapTest, BackupOfAReturningMonitorIsNotTakenAfterAStopOfAllProcesses) {
  const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
  cluster_.store = {};
  StartMonitors();
  cluster_.GetMonitor(1).SetBackup(backup);
  StartMonitorWithAbandonedBackup();
  StartNodes();
  ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes("the backup of monitor 2");
}

TEST_P(ForkedMapTest, SnapshotOfTheAbandonedHistoryIsNotPublished) {
  cluster_.store = abandoned_store_;
  cluster_.RunFor(3s);
  EXPECT_EQ(map_.epoch, current_epoch_);
  ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes("etcd");
}

TEST_P(ForkedMapTest, SnapshotOfTheAbandonedHistoryAdmitsNoNodeAfterAStopOfAllProcesses) {
  const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
  cluster_.store = abandoned_store_;
  StartMonitors();
  cluster_.GetMonitor(1).SetBackup(backup);
  StartNodes();
  ExpectRebuildAsksAndKeepsTheHistoryOfTheNodes("etcd");
}

TEST_P(ForkedMapTest, MapOfOneRunningNodeIsNotTakenWithoutAnyOtherMap) {
  cluster_.store = {};
  StartMonitors();
  cluster_.nodes[5].lost_epoch = abandoned_store_.head;
  cluster_.RunFor(3s);
  EXPECT_NE(RebuildMap().value("error", "").find("restart all nodes"), std::string::npos);
  cluster_.SendToMonitors(MakeNodePeer(5), MakeMapUpdate(abandoned_backup_.delta));
  EXPECT_NE(RebuildMap().value("error", "").find("restart all nodes"), std::string::npos);
  EXPECT_EQ(cluster_.store.head, 0);
}

TEST_F(ReplacedStoreTest, DamagedRecordIsReportedAsALostEpochAndRebuilt) {
  SetThrottle(1);
  const Epoch damaged_epoch = cluster_.store.head;
  SetThrottle(2);
  cluster_.store.records.at(damaged_epoch).clear();
  StartMonitors();
  cluster_.RunFor(3s);
  ExpectStoreState(MapStoreState::kBehind);
  ASSERT_TRUE(RebuildMap().contains("epoch"));
  StartMonitors();
  cluster_.RunFor(5s);
  ExpectStoreState(MapStoreState::kOk);
  EXPECT_EQ(cluster_.GetMonitor(0).GetMap().settings.recovery_bytes_per_s, 2);
}

TEST_F(ReplacedStoreTest, NodeThatWasMarkedOutInALostEpochReturns) {
  cluster_.KillNode(5);
  cluster_.RunFor(cluster_.options.retarget_delay + 1min);
  ASSERT_FALSE(map_.nodes[5].in);
  cluster_.nodes[5].boot.logs.push_back({kEpochMarkGroup, 0, {.term = map_.nodes[5].incarnation.value()}});
  cluster_.store = {};
  StartMonitors();
  cluster_.StartNode(5);
  cluster_.RunFor(3s);
  ASSERT_TRUE(RebuildMap().contains("epoch"));
  cluster_.RunFor(5s);
  EXPECT_TRUE(map_.nodes[5].up && map_.nodes[5].in);
}

TEST_F(ReplacedStoreTest, ClientWithAnEpochThatTheStoreLacksGetsASnapshot) {
  const MapRequest request{GetFollowingEpoch(map_.epoch)};
  cluster_.SendToMonitors({Role::kClient, 1}, request);
  cluster_.RunFor(3s);
  EXPECT_TRUE(cluster_.client_deltas.empty());
  cluster_.SendToMonitors({Role::kClient, 1}, request);
  cluster_.RunFor(10ms);
  ASSERT_EQ(cluster_.client_deltas.size(), 1);
  EXPECT_EQ(cluster_.client_deltas[0].rows.size(), 12);
  ExpectStoreState(MapStoreState::kOk);
}

// One node is destroyed, and another returns on an older copy of its disk. The parameter says whether the monitors have
// noticed that before the store is lost.
class RolledBackDiskTest : public ReplacedStoreTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Detection, RolledBackDiskTest, testing::Bool());

TEST_P(RolledBackDiskTest, RebuildListsTheGroupsThatItSharesWithADestroyedNode) {
  ProveDisks();
  const NodeId rolled_back_node = map_.groups[0].voters[0].node;
  const NodeId destroyed_node = map_.groups[0].voters[1].node;
  cluster_.KillNode(destroyed_node);
  cluster_.nodes[rolled_back_node].boot.boot_count = 0;
  if (GetParam()) cluster_.StartNode(rolled_back_node);
  cluster_.RunFor(5s);
  const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
  cluster_.store = {};
  cluster_.RunFor(5s);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (node != destroyed_node) cluster_.StartNode(node);
  }
  cluster_.RunFor(5s);
  json shared_groups = json::array();
  json lost_store_groups = json::array();
  for (GroupId group = 0; group < 12; ++group) {
    const GroupRow& row = map_.groups[group];
    // A rollback that was noticed earlier has given the node a new store.
    if (NamesNode(row, destroyed_node) || (!GetParam() && NamesNode(row, rolled_back_node)))
      lost_store_groups.push_back(group);
    if (NamesNode(row, rolled_back_node) && NamesNode(row, destroyed_node)) shared_groups.push_back(group);
  }
  const std::string selector = "node:" + std::to_string(destroyed_node);
  EXPECT_EQ(RebuildMap({}, {selector}).at("loss").at("groups"), shared_groups);

  // A backup may lack a boot of any node on another machine, so no proof file counts.
  StartMonitors();
  cluster_.GetMonitor(0).SetBackup(backup);
  cluster_.RunFor(5s);
  EXPECT_EQ(RebuildMap({}, {selector}).at("loss").at("groups"), lost_store_groups);
}

}  // namespace
}  // namespace kaskade

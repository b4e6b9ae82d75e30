// Several monitors on one store: takeover, publication, compaction, and a store that loses epochs.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "monitor/epochs/map_history.h"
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
  AdminReply RebuildMap(const std::vector<std::string>& destroyed = {}, const nlohmann::json& confirmed_loss = {}) {
    return cluster_.CallMonitor(
        {{"command", "rebuild-map"}, {"destroyed", destroyed}, {"confirmed_loss", confirmed_loss}});
  }
  // Gives each node a log of each group that it votes in.
  void FillLogs() {
    for (GroupId group = 0; group < map_.groups.size(); ++group) {
      for (const Member voter : map_.groups[group].voters) {
        cluster_.nodes[voter.node].boot.logs.push_back({.group = group, .last = {first_epoch_, 1}});
      }
    }
  }
  void ReplaceMonitors(bool keeps_backups) {
    const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
    for (uint32_t index = 0; index < 3; ++index) {
      cluster_.StartMonitor(index);
      if (keeps_backups) cluster_.GetMonitor(index).SetBackup(backup);
    }
  }
  // Stops every process, and starts the monitors and the nodes below `node_count`.
  void RestartCluster(NodeId node_count, bool keeps_backups) {
    ReplaceMonitors(keeps_backups);
    for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
    for (NodeId node = 0; node < node_count; ++node) cluster_.StartNode(node);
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

TEST_P(SilentRacksTest, TwoRacksOfThreeThatNoMonitorHearsAreMarkedDown) {
  cluster_.is_reachable = [](PeerId from, PeerId to) {
    return from.role == to.role ? GetParam() : (from.role == Role::kNode ? from : to).id % 3 == 0;
  };
  const LivenessOptions& liveness = cluster_.options.liveness;
  const Duration timeout = GetParam() ? liveness.lone_witness_timeout : liveness.cut_off_timeout;
  for (int step = 0; step < timeout / 100ms + 2; ++step) ExchangeReports();
  EXPECT_TRUE(map_.nodes[0].up);
  EXPECT_FALSE(map_.nodes[1].up || map_.nodes[2].up);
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
  EXPECT_EQ(cluster_.GetMonitor(2).GetMap(), before.map);
  EXPECT_EQ(cluster_.GetMonitor(2).GetState().ledgers, before.ledgers);
}

// The parameters say whether the store is empty or restored, and whether the monitors restart too.
class StoreLossTest : public ReplicationTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Losses, StoreLossTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(StoreLossTest, CommitsNothingUntilItIsRebuiltFromTheNewestMap) {
  const auto [is_empty, restarts_monitors] = GetParam();
  const TestStoreContents old_store = is_empty ? TestStoreContents() : cluster_.store;
  RestartNode(0);
  RestartNode(1);
  cluster_.KillNode(1);
  const GroupRow row = map_.groups[29];
  cluster_.RunFor(1s);
  const VoterSet voters = {map_.groups[29].primary, row.voters[map_.groups[29].primary == row.voters[2] ? 1 : 2]};
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {row.voters[1].node}}}).code,
            StatusCode::kOk);
  cluster_.RunFor(1s);
  cluster_.SendToMonitors(MakeNodePeer(voters[0].node), RowChangeBatch{{{29, map_.groups[29].version, voters}}});
  cluster_.RunFor(1s);
  ASSERT_EQ(map_.groups[29].voters, voters);
  const Epoch newest_epoch = map_.epoch;

  cluster_.store = old_store;
  if (restarts_monitors) RestartMonitors();
  cluster_.nodes[1].boot.logs = {{.group = kEpochMarkGroup, .last = {.term = first_epoch_}}};
  cluster_.StartNode(1);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.store.head, old_store.head);

  ASSERT_EQ(RebuildMap().code, StatusCode::kOk);
  cluster_.RunFor(3s);
  EXPECT_EQ(map_.groups[29].voters, voters);
  for (const GroupRow& rebuilt : map_.groups)
    EXPECT_GE(rebuilt.term.value(), newest_epoch + kMinEpochSkip * kEpochStride);
  // The store ID of a node that was down is known only to a monitor that kept its state, or to the snapshot.
  EXPECT_TRUE(map_.IsLive({1, restarts_monitors && is_empty ? 2U : 1U}));
  RestartNode(0);
  EXPECT_TRUE(map_.IsLive({0, 1}));
}

TEST_F(ReplicationTest, RebuildsWithASilentNodeOnlyIfItsLossIsDeclaredAndConfirmed) {
  cluster_.store = {};
  cluster_.nodes[7].is_running = false;
  cluster_.RunFor(2s);
  EXPECT_TRUE(RebuildMap().json.starts_with("1 nodes have not reported, among them 7;"));
  EXPECT_TRUE(RebuildMap({"node:7", "node:8"}).json.starts_with("node 8 is declared destroyed, but"));
  const nlohmann::json loss = nlohmann::json::parse(RebuildMap({"node:7"}).json).at("loss");
  EXPECT_EQ(loss.dump(), R"({"groups":[],"nodes":[7]})");
  EXPECT_EQ(cluster_.store.head, 0);
  EXPECT_EQ(RebuildMap({"node:7"}, loss).code, StatusCode::kOk);
  EXPECT_EQ(cluster_.GetMonitor(0).GetMap().nodes[7].generation, 2);
}

TEST_F(ReplicationTest, RebuildsOnlyFromReportsThatFollowTheCommand) {
  cluster_.store = {};
  cluster_.RunFor(5s);
  cluster_.nodes[7].is_running = false;
  EXPECT_TRUE(RebuildMap().json.starts_with("1 nodes have not reported since this command began, among them 7"));
  EXPECT_EQ(cluster_.store.head, 0);
}

TEST_F(ReplicationTest, NeverReusesAnEpochAfterARestoreThatNobodyCanNotice) {
  const TestStoreContents snapshot = cluster_.store;
  std::set<Epoch> epochs;
  for (uint64_t attempt = 1; attempt <= 20; ++attempt) {
    for (uint64_t rate = 1; rate <= 3; ++rate) {
      ASSERT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", rate}}).code, StatusCode::kOk);
      EXPECT_TRUE(epochs.insert(cluster_.store.head).second);
    }
    cluster_.store = snapshot;
    cluster_.map = {};
    cluster_.options.seed = 3 * attempt;
    RestartCluster(30, /*keeps_backups=*/false);
    cluster_.RunFor(3s);
  }
}

TEST_F(ReplicationTest, AStoppedClusterNeedsAMajorityOfItsNodesOrWithoutABackupAll) {
  for (const bool keeps_backups : {false, true}) {
    const NodeId required_count = keeps_backups ? 16 : 30;
    const Epoch head = cluster_.store.head;
    RestartCluster(required_count - 1, keeps_backups);
    cluster_.RunFor(30s);
    EXPECT_EQ(cluster_.store.head, head);
    cluster_.StartNode(required_count - 1);
    cluster_.RunFor(5s);
    EXPECT_GT(cluster_.store.head, head);
  }
}

// The store and the backups go back to a snapshot. Only node 7 has seen a newer epoch, and it is cut off.
class SoleWitnessTest : public ReplicationTest {
 protected:
  void RestartMonitorsWithoutWitness(bool keeps_backups) {
    cluster_.nodes[7].status.newest_row_version = GetFollowingEpoch(head_);
    cluster_.is_reachable = [](PeerId from, PeerId) { return from != MakeNodePeer(7); };
    ReplaceMonitors(keeps_backups);
    cluster_.StartNode(0);  // Its boot asks for a commit.
  }
  void ExpectLossIsNoticedAfter(Duration delay) {
    cluster_.RunFor(delay);
    EXPECT_FALSE(cluster_.GetMonitor(0).IsMapVerified());
    cluster_.is_reachable = [](PeerId, PeerId) { return true; };
    cluster_.RunFor(5s);
    EXPECT_FALSE(cluster_.GetMonitor(0).IsMapVerified());
    EXPECT_EQ(cluster_.store.head, head_);
  }

  const Epoch head_ = cluster_.store.head;
};

TEST_F(SoleWitnessTest, MonitorsWithoutBackupsWaitForEveryNode) {
  RestartMonitorsWithoutWitness(/*keeps_backups=*/false);
  ExpectLossIsNoticedAfter(60s);
}

TEST_F(SoleWitnessTest, MonitorsWithOldBackupsWaitForANodeThatAnswersAfterTheMajority) {
  RestartMonitorsWithoutWitness(/*keeps_backups=*/true);
  ExpectLossIsNoticedAfter(cluster_.options.witness_timeout * 3 / 4);
}

TEST_F(SoleWitnessTest, AMonitorThatHearsTheWitnessDoesNotConfirmTheMapToTheOthers) {
  cluster_.options.beacon_interval = 1ms;  // A beacon is due while the monitor reads the store to check the claim.
  cluster_.options.policy_interval = 1h;   // No relayed status reveals the claim to the others.
  RestartMonitorsWithoutWitness(/*keeps_backups=*/false);
  cluster_.RunFor(3s);
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from != MakeNodePeer(7) || to == MakeMonitorPeer(0); };
  ExpectLossIsNoticedAfter(5s);
}

TEST_F(SoleWitnessTest, GetsNoMapFromAStandbyToWhichItSubscribedBeforeTheSkip) {
  // Only monitor 2 hears the witness, which has a lost map.
  cluster_.nodes[7].reports_status = false;
  cluster_.nodes[7].map_epoch = second_epoch_;
  cluster_.is_reachable = [](PeerId from, PeerId to) { return from != MakeNodePeer(7) || to == MakeMonitorPeer(2); };
  ReplaceMonitors(/*keeps_backups=*/true);
  cluster_.StartNode(0);
  cluster_.RunFor(10s);
  ASSERT_GT(cluster_.GetMonitor(2).GetMap().epoch, second_epoch_);
  EXPECT_EQ(cluster_.nodes[7].map_epoch, second_epoch_);
}

TEST_F(ReplicationTest, RecognizesALostEpochAfterTheHistoryHasPassedIt) {
  FillLogs();
  RestartCluster(29, /*keeps_backups=*/true);
  cluster_.RunFor(5s);
  ASSERT_GT(cluster_.store.head, second_epoch_);
  for (NodeId node = 0; node < 5; ++node) RestartNode(node);  // The gap survives a compaction.
  RestartMonitors();
  const Epoch head = cluster_.store.head;
  cluster_.nodes[29].boot.logs[0].last = {second_epoch_, 5};
  cluster_.StartNode(29);
  cluster_.RunFor(5s);
  EXPECT_TRUE(RebuildMap().json.starts_with(fmt::format("node 29 has seen epoch {}, which etcd lacks", second_epoch_)));
  EXPECT_EQ(cluster_.store.head, head);

  const GroupId group = cluster_.nodes[29].boot.logs[0].group;
  for (NodeId node = 0; node < 29; ++node) {
    for (StoredLog& log : cluster_.nodes[node].boot.logs) log.last.term = log.group == group ? head : first_epoch_;
    cluster_.StartNode(node);
  }
  cluster_.RunFor(1s);
  const nlohmann::json loss = nlohmann::json::parse(RebuildMap().json).at("loss");
  EXPECT_EQ(loss.at("groups"), nlohmann::json::array({group}));
  ASSERT_EQ(RebuildMap({}, loss).code, StatusCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_TRUE(map_.IsLive({29, 1}));
  EXPECT_GT(map_.groups[group].lineage, head);
}

TEST_F(ReplicationTest, ReportsADivergedGroupIfTheLostEpochsAreAboveTheStoredOnes) {
  FillLogs();
  cluster_.KillNode(29);
  cluster_.RunFor(1s);
  const Epoch head = cluster_.store.head;
  StoredLog& log = cluster_.nodes[29].boot.logs.at(0);
  log.last = {head + kMinEpochSkip * kEpochStride, 5};
  cluster_.StartNode(29);
  cluster_.RunFor(1s);
  for (NodeId node = 0; node < 29; ++node) cluster_.StartNode(node);
  cluster_.RunFor(1s);
  EXPECT_EQ(nlohmann::json::parse(RebuildMap().json).at("loss").at("groups"), nlohmann::json::array({log.group}));
  EXPECT_EQ(cluster_.store.head, head);
}

// The cluster runs on a restored store and moves group 0. Only node 29 has seen the lost epochs, which are higher.
class DivergedMapTest : public ReplicationTest {
 protected:
  DivergedMapTest() {
    FillLogs();
    lost_state_ = cluster_.GetMonitor(0).GetState();
    const Epoch lost_epoch = map_.epoch + 1000 * kMinEpochSkip * kEpochStride;
    lost_state_.ApplyRecord({.delta = {.base_epoch = map_.epoch, .epoch = lost_epoch}});
    const GroupRow row = map_.groups[0];
    voters_ = {row.primary, row.voters[1]};
    cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {row.voters[2].node}}});
    cluster_.RunFor(1s);
    cluster_.SendToMonitors(MakeNodePeer(row.primary.node), RowChangeBatch{{{0, map_.groups[0].version, voters_}}});
    cluster_.RunFor(1s);
    EXPECT_EQ(map_.groups[0].voters, voters_);
  }

  void ExpectRebuildAfterRestartKeepsTheVoters() {
    EXPECT_NE(RebuildMap().json.find("restart all nodes"), std::string::npos);
    for (NodeId node = 0; node < 30; ++node) cluster_.StartNode(node);
    cluster_.RunFor(1s);
    EXPECT_TRUE(nlohmann::json::parse(RebuildMap().json).contains("epoch"));
    EXPECT_EQ(cluster_.GetMonitor(0).GetMap().groups[0].voters, voters_);
  }

  MonitorState lost_state_;
  VoterSet voters_;
};

TEST_F(DivergedMapTest, MapOfARunningNodeRestoresNoFormerVoters) {
  const PeerId witness = MakeNodePeer(29);
  cluster_.nodes[29].lost_epoch = lost_state_.map.epoch;
  cluster_.RunFor(1s);
  cluster_.SendToMonitors(witness, MakeMapUpdate(lost_state_.map.MakeSnapshot()));
  ExpectRebuildAfterRestartKeepsTheVoters();
}

TEST_F(DivergedMapTest, BackupOfALateMonitorRestoresNoFormerVoters) {
  cluster_.StartMonitor(0);
  cluster_.GetMonitor(0).SetBackup(lost_state_.MakeSnapshot());
  cluster_.RunFor(1s);
  const Epoch head = cluster_.store.head;
  const nlohmann::json loss = nlohmann::json::parse(RebuildMap().json).at("loss");
  EXPECT_EQ(cluster_.store.head, head);
  EXPECT_TRUE(nlohmann::json::parse(RebuildMap({}, loss).json).contains("epoch"));
  EXPECT_EQ(cluster_.GetMonitor(0).GetMap().groups[0].voters, voters_);
}

TEST_F(ReplicationTest, MonitorsThatHaveAllRestartedSkipFarMoreEpochsThanAStandby) {
  auto count_skipped_epochs = [&, rate = uint64_t{0}]() mutable {
    const Epoch head = cluster_.store.head;
    EXPECT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", ++rate}}).code, StatusCode::kOk);
    return (cluster_.store.head - head) / (GetFollowingEpoch(head) - head);
  };
  RestartMonitors();
  EXPECT_GT(count_skipped_epochs(), Epoch{1} << 32);
  cluster_.StopMonitor(cluster_.GetMonitor(0).GetState().leader_index);
  EXPECT_LT(count_skipped_epochs(), Epoch{1} << 30);
}

TEST_F(ReplicationTest, ALongerLogOfTheSameTermHasNotDiverged) {
  FillLogs();
  cluster_.KillNode(29);
  cluster_.RunFor(1s);
  std::vector<StoredLog>& logs = cluster_.nodes[29].boot.logs;
  logs.at(0).last.index = 5;
  logs.push_back({.group = kEpochMarkGroup, .last = {.term = cluster_.store.head + kMinEpochSkip * kEpochStride}});
  cluster_.StartNode(29);
  cluster_.RunFor(1s);
  for (NodeId node = 0; node < 29; ++node) cluster_.StartNode(node);
  cluster_.RunFor(1s);
  EXPECT_TRUE(nlohmann::json::parse(RebuildMap().json).contains("epoch"));
}

TEST_F(ReplicationTest, RebuildsFromTheNewestBackupOfAnyMonitor) {
  FillLogs();
  const TestStoreContents old_store = cluster_.store;
  ASSERT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", 5}}).code, StatusCode::kOk);
  const EpochRecord backup = cluster_.GetMonitor(2).GetState().MakeSnapshot();
  cluster_.store = old_store;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.GetMonitor(2).SetBackup(backup);
  for (NodeId node = 0; node < 30; ++node) cluster_.StartNode(node);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.store.head, old_store.head);
  ASSERT_EQ(RebuildMap().code, StatusCode::kOk);
  EXPECT_EQ(cluster_.GetMonitor(0).GetMap().settings.recovery_bytes_per_s, 5);
}

TEST_F(ReplicationTest, RefusesARebuildWhileTwoRestartedNodesWithoutAMarkMayKnowNewerVoters) {
  cluster_.store = {};
  cluster_.RunFor(2s);
  cluster_.StartNode(7);
  cluster_.StartNode(8);
  cluster_.RunFor(5s);
  EXPECT_TRUE(RebuildMap().json.starts_with("2 restarted nodes"));
  EXPECT_EQ(cluster_.store.head, 0);
}

TEST_F(ReplicationTest, RefusesARebuildWhileNoStoreHasReported) {
  const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
  cluster_.store = {};
  for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.GetMonitor(0).SetBackup(backup);
  cluster_.RunFor(10s);
  EXPECT_TRUE(RebuildMap().json.starts_with("30 nodes have not reported"));
  EXPECT_EQ(cluster_.store.head, 0);
}

TEST_F(ReplicationTest, PlacesNoNewGroupsOverStoresThatHoldTerms) {
  const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
  cluster_.store = {};
  FillLogs();
  cluster_.StartAll();
  EXPECT_EQ(RebuildMap().code, StatusCode::kUnavailable);
  EXPECT_EQ(cluster_.store.head, 0);

  cluster_.StartMonitor(0);
  cluster_.GetMonitor(0).SetBackup(backup);
  cluster_.RunFor(5s);
  ASSERT_EQ(RebuildMap().code, StatusCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, 30);
}

}  // namespace
}  // namespace kaskade

// Rule E: witnesses, their quorums, the repair of the store, the override and abandoned epochs.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// Each test also checks that no two certified records share a base, unless it expects a fork.
class CertificationTest : public testing::Test {
 protected:
  explicit CertificationTest(NodeId node_count = 3, uint32_t group_count = 6) : cluster_(node_count, 3, group_count) {
    cluster_.options.on_certified = [this](const EpochRecord& record) {
      const MapDelta& delta = record.delta;
      if (delta.base_epoch != 0)
        is_forked_ |= successors_.emplace(delta.base_epoch, delta.epoch).first->second != delta.epoch;
    };
    cluster_.StartAll();
  }
  void TearDown() override { EXPECT_EQ(is_forked_, expects_fork_); }

  const MonitorState& GetState() { return cluster_.GetMonitor(0).GetState(); }
  uint64_t GetRate() { return GetState().map.settings.GetRecoveryLimit(); }
  bool SetRate(uint64_t rate) {
    return cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", rate}}).code == StatusCode::kOk;
  }
  json GetStatus() { return json::parse(cluster_.CallMonitor({{"command", "status"}}).json); }
  std::vector<NodeId> ListWitnesses() {
    std::vector<NodeId> nodes;
    for (const Witness& witness : GetState().witnesses.nodes) nodes.push_back(witness.node);
    return nodes;
  }
  WitnessImage CopyWitnessFile(NodeId node) { return cluster_.nodes[node].witness_file->GetDurableImage(); }

  void RestartMonitors() {
    for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  }
  // Stops every process, and starts the monitors and `nodes`.
  void RestartSite(const std::vector<NodeId>& nodes) {
    RestartMonitors();
    for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
    for (const NodeId node : nodes) cluster_.StartNode(node);
    cluster_.RunFor(5s);
  }
  StatusCode OverrideQuorum(const std::vector<NodeId>& missing_witnesses) {
    return cluster_.CallMonitorOnce({{"command", "rebuild-map"}, {"missing_witnesses", missing_witnesses}}, 8s).code;
  }

  MonitorTestCluster cluster_;
  std::map<Epoch, Epoch> successors_;
  bool is_forked_ = false;
  bool expects_fork_ = false;
};

// The parameters say whether the store is empty or restored, and whether the monitors and the nodes restart too.
class StoreLossTest : public CertificationTest, public testing::WithParamInterface<std::tuple<bool, bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Losses, StoreLossTest, testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_P(StoreLossTest, IsRepairedWithoutACommand) {
  const auto [is_empty, restarts_monitors, restarts_nodes] = GetParam();
  const TestStoreContents snapshot = is_empty ? TestStoreContents() : cluster_.store;
  ASSERT_TRUE(SetRate(1) && SetRate(2));
  const Epoch epoch = cluster_.store.head;
  cluster_.store = snapshot;
  if (restarts_monitors) RestartMonitors();
  for (NodeId node = 0; restarts_nodes && node < 3; ++node) cluster_.StartNode(node);
  cluster_.RunFor(5s);
  EXPECT_GT(cluster_.store.head, epoch);
  EXPECT_EQ(GetStatus().at("clean"), true);
  // The store alone now yields the state.
  RestartSite({});
  EXPECT_EQ(GetRate(), 2);
}

TEST_F(CertificationTest, RecordThatOnlyTheWitnessesAcceptedSurvivesARestore) {
  const TestStoreContents snapshot = cluster_.store;
  cluster_.is_reachable = [](PeerId from, PeerId) { return from.role != Role::kNode; };
  cluster_.CallMonitorOnce({{"command", "throttle"}, {"bytes_per_s", 1}}, 100ms);
  ASSERT_NE(cluster_.store.head, snapshot.head);
  EXPECT_EQ(cluster_.map.epoch, snapshot.head);
  cluster_.store = snapshot;
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  RestartSite({0, 1, 2});
  EXPECT_EQ(GetRate(), 1);
}

TEST_F(CertificationTest, UncertifiedRecordInTheStoreIsReplaced) {
  const TestStoreContents snapshot = cluster_.store;
  cluster_.is_reachable = [](PeerId, PeerId to) { return to.role != Role::kNode; };
  cluster_.CallMonitorOnce({{"command", "throttle"}, {"bytes_per_s", 1}}, 100ms);
  const TestStoreContents uncertified = std::exchange(cluster_.store, snapshot);
  ASSERT_NE(uncertified.head, snapshot.head);
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  RestartSite({0, 1, 2});
  cluster_.store = uncertified;
  RestartSite({0, 1, 2});
  EXPECT_EQ(GetRate(), 0);
  EXPECT_EQ(cluster_.store.head, GetState().map.epoch);
}

TEST_F(CertificationTest, TwoRestartedNodesOfThreeWaitForTheHolderOfAnEpoch) {
  const TestStoreContents snapshot = cluster_.store;
  const WitnessImage image = CopyWitnessFile(1);
  cluster_.is_reachable = [](PeerId, PeerId to) { return to != MakeNodePeer(0); };
  ASSERT_TRUE(SetRate(1));
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  cluster_.store = snapshot;
  cluster_.nodes[1].ReplaceWitnessFile(image);
  RestartSite({0, 1});
  EXPECT_EQ(cluster_.store.head, snapshot.head);
  const json status = GetStatus();
  EXPECT_EQ(status.at("map_store"), "no_quorum");
  EXPECT_EQ(status.at("missing_witnesses"), json::array({2}));
  cluster_.StartNode(2);
  cluster_.RunFor(5s);
  EXPECT_EQ(GetRate(), 1);
  EXPECT_EQ(GetStatus().at("up_node_count"), 3);
}

TEST_F(CertificationTest, RestartedNodeBesideAnAbsentOneNeedsMostNamedMonitors) {
  cluster_.KillNode(2);
  cluster_.RunFor(3s);
  cluster_.StartNode(1);
  cluster_.RunFor(2s);
  EXPECT_NE(cluster_.nodes[1].status.incarnation.value(), 0);
  cluster_.StartMonitor(2);
  cluster_.StartNode(1);
  cluster_.RunFor(3s);
  EXPECT_NE(cluster_.nodes[1].status.incarnation.value(), 0);
  for (const uint32_t index : {1, 2}) cluster_.StartMonitor(index);
  cluster_.StartNode(1);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.nodes[1].status.incarnation.value(), 0);
}

// With node 2 and one monitor, the former process of node 1 may have been a certain quorum.
TEST_F(CertificationTest, RestartedNodeBesideOneThatIsNotNamedAbsentNeedsAllNamedMonitors) {
  cluster_.nodes[2].is_running = false;
  cluster_.StartMonitor(2);
  cluster_.StartNode(1);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.nodes[1].status.incarnation.value(), 0);
}

// Nodes 1 and 2 are certain, but the base names node 2 as absent.
class ReturnedWitnessTest : public CertificationTest {
 protected:
  ReturnedWitnessTest() {
    cluster_.KillNode(2);
    cluster_.RunFor(3s);
    EXPECT_TRUE(GetState().witnesses.IsAbsent(2));
    for (const uint32_t index : {1, 2}) cluster_.StopMonitor(index);
    cluster_.nodes[0].is_running = false;
    cluster_.nodes[2].is_running = true;
  }
};

TEST_F(ReturnedWitnessTest, CountsOnlyBesideHalfOfTheNamedMonitors) {
  const Epoch epoch = GetState().map.epoch;
  cluster_.RunFor(10s);
  EXPECT_EQ(GetState().map.epoch, epoch);
  cluster_.StartMonitor(1);
  EXPECT_TRUE(SetRate(1));
}

TEST_F(ReturnedWitnessTest, CountsAfterARestartOfAllMonitors) {
  RestartMonitors();
  EXPECT_TRUE(SetRate(1));
}

TEST_F(CertificationTest, SilentMonitorIsDroppedAndThenNeedsARestartQuorum) {
  cluster_.StopMonitor(0);
  cluster_.RunFor(cluster_.options.monitor_drop_delay + 2s);
  EXPECT_EQ(cluster_.GetMonitor(1).GetState().witnesses.monitors.size(), 2);
  cluster_.KillNode(2);
  cluster_.RunFor(3s);
  for (const uint32_t index : {1, 2}) cluster_.StopMonitor(index);
  cluster_.StartMonitor(0);
  EXPECT_FALSE(SetRate(1));
  cluster_.StartMonitor(1);
  EXPECT_TRUE(SetRate(2));
}

TEST_F(CertificationTest, TwoEmptyFilesAreNoRestartQuorum) {
  cluster_.nodes[0].ReplaceWitnessFile({.file_id = 1});
  RestartSite({0, 1, 2});
  EXPECT_TRUE(SetRate(1));
  for (const NodeId node : {0, 1}) cluster_.nodes[node].ReplaceWitnessFile({.file_id = 2});
  RestartSite({0, 1, 2});
  EXPECT_FALSE(SetRate(2));
  EXPECT_EQ(OverrideQuorum({}), StatusCode::kOk);
  EXPECT_EQ(GetRate(), 1);
  EXPECT_TRUE(SetRate(3));
}

TEST_F(CertificationTest, NodeWithAnUnknownFileIdIsNotNamed) {
  const auto add_node_beside = [&](NodeId rack_mate) {
    cluster_.StartNode(cluster_.AddNode(std::string(cluster_.nodes[rack_mate].boot.rack)));
    cluster_.RunFor(20s);
  };
  add_node_beside(0);  // The rack limit allows 3 or 5 witnesses, but not 4.
  cluster_.nodes[3].has_acceptor = false;
  RestartMonitors();
  add_node_beside(1);
  ASSERT_TRUE(GetState().map.GetNode(3).in && GetState().map.GetNode(4).in);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0, 1, 2));
  cluster_.nodes[3].has_acceptor = true;
  cluster_.StartNode(3);
  cluster_.RunFor(20s);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(CertificationTest, ReportedEpochThatNoWitnessSuppliesVoidsARestartQuorum) {
  const Epoch epoch = cluster_.store.head;
  cluster_.nodes[0].boot.logs = {{.group = kEpochMarkGroup, .last = {.term = GetFollowingEpoch(epoch)}}};
  RestartSite({0, 1, 2});
  EXPECT_EQ(cluster_.store.head, epoch);
  EXPECT_EQ(OverrideQuorum({}), StatusCode::kOk);
  EXPECT_EQ(cluster_.nodes[0].last_reply->outcome, BootReply::Outcome::kDiverged);
}

TEST_F(CertificationTest, PreemptedLeaderLearnsAReportedRecordThatNoStoreHolds) {
  ASSERT_TRUE(SetRate(1));
  const Epoch epoch = cluster_.store.head;
  const StateRecord record = MakeStateRecord(EpochBuilder(GetState()).MakeRecord());
  // A monitor of an earlier start has had `record` certified in a high ballot, and has published it to node 0.
  const WitnessRequest request{.kind = WitnessRequest::Kind::kAccept,
                               .history_id = GetState().witnesses.history_id,
                               .base_epoch = epoch,
                               .ballot = {100},
                               .proposal = record};
  for (ScriptedNode& node : cluster_.nodes) ASSERT_TRUE(node.acceptor->HandleRequest(request).is_granted);
  cluster_.nodes[0].boot.logs = {{.group = kEpochMarkGroup, .last = {.term = record.epoch}}};
  RestartSite({0, 1, 2});
  EXPECT_EQ(successors_[epoch], record.epoch);
  EXPECT_TRUE(SetRate(2));
}

TEST_F(CertificationTest, OverrideNamesNoWitnessWhoseDiskHangs) {
  cluster_.nodes[1].has_acceptor = false;
  cluster_.nodes[1].status.slow = true;
  cluster_.KillNode(2);
  EXPECT_EQ(cluster_.OverrideQuorum(), StatusCode::kOk);
  EXPECT_TRUE(SetRate(1));
}

TEST_F(CertificationTest, OverrideByOneNodeNeedsConfirmationAndLeavesAQuorum) {
  ASSERT_TRUE(SetRate(1));
  RestartSite({0});
  const json plan = json::parse(cluster_.CallMonitor({{"command", "rebuild-map"}, {"dry_run", true}}).json);
  EXPECT_EQ(plan.at("missing_witnesses"), json::array({1, 2}));
  EXPECT_EQ(OverrideQuorum({1}), StatusCode::kConditionFailed);
  EXPECT_EQ(OverrideQuorum({1, 2}), StatusCode::kOk);
  EXPECT_EQ(GetRate(), 1);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0));
  EXPECT_TRUE(SetRate(2));
  for (const NodeId node : {1, 2}) cluster_.StartNode(node);
  cluster_.RunFor(3s);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0, 1, 2));
}

// Node 2 alone holds an epoch that a falsely confirmed override has abandoned.
class ForkTest : public CertificationTest {
 protected:
  ForkTest() {
    const TestStoreContents snapshot = cluster_.store;
    const std::array images = {CopyWitnessFile(0), CopyWitnessFile(1)};
    EXPECT_TRUE(SetRate(1));
    cluster_.RunFor(1s);
    abandoned_store_ = std::exchange(cluster_.store, snapshot);
    abandoned_state_ = GetState();
    for (const NodeId node : {0, 1}) cluster_.nodes[node].ReplaceWitnessFile(images.at(node));
    cluster_.map = {};
    RestartSite({0, 1});
    EXPECT_EQ(OverrideQuorum({2}), StatusCode::kOk);
    EXPECT_TRUE(SetRate(2));
    expects_fork_ = true;
  }

  TestStoreContents abandoned_store_;
  MonitorState abandoned_state_;
};

TEST_F(ForkTest, ReturningNodeIsToldThatItHasDivergedAndBecomesAWitness) {
  ScriptedNode& node = cluster_.nodes[2];
  node.boot.logs = {{.group = kEpochMarkGroup, .last = {.term = abandoned_store_.head}}};
  cluster_.StartNode(2);
  cluster_.RunFor(2s);
  EXPECT_EQ(node.last_reply->outcome, BootReply::Outcome::kDiverged);
  node.boot.logs.clear();
  cluster_.RunFor(2s);
  EXPECT_NE(node.status.incarnation.value(), 0);
  EXPECT_EQ(node.acceptor->GetStatus().epoch, GetState().map.epoch);
  EXPECT_EQ(GetRate(), 2);
}

TEST_F(ForkTest, AbandonedWitnessFileIsOverwrittenDuringFrequentEpochs) {
  cluster_.StartNode(2);
  // The other witnesses certify each epoch before node 2 replies, and the leader is never idle for a retry interval.
  for (uint64_t rate = 3; rate < 13; ++rate) {
    ASSERT_EQ(cluster_.CallMonitorOnce({{"command", "throttle"}, {"bytes_per_s", rate}}, 100ms).code, StatusCode::kOk);
  }
  RestartSite({0, 1, 2});
  EXPECT_TRUE(SetRate(13));
}

TEST_F(ForkTest, TransferThatACrashHasLostIsRepeatedBeforeItsTimeout) {
  ScriptedNode& node = cluster_.nodes[2];
  const WitnessImage image = CopyWitnessFile(2);
  const auto is_overwritten = [&] { return node.acceptor->GetStatus().epoch != abandoned_store_.head; };
  cluster_.StartNode(2);
  cluster_.is_reachable = [&](PeerId from, PeerId) { return from != MakeNodePeer(2) || !is_overwritten(); };
  for (int step = 0; step < 200 && !is_overwritten(); ++step) cluster_.RunFor(10ms);
  ASSERT_TRUE(is_overwritten());
  cluster_.KillNode(2);
  node.ReplaceWitnessFile(image);
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  cluster_.StartNode(2);
  ASSERT_FALSE(is_overwritten());
  cluster_.RunFor(cluster_.options.witness_timeout / 2);
  EXPECT_TRUE(is_overwritten());
}

TEST_F(ForkTest, SiteRestartsWhileAWitnessHoldsTheAbandonedEpoch) {
  cluster_.nodes[2].boot.logs = {{.group = kEpochMarkGroup, .last = {.term = abandoned_store_.head}}};
  RestartSite({0, 1, 2});
  EXPECT_TRUE(SetRate(3));
  EXPECT_EQ(cluster_.nodes[2].last_reply->outcome, BootReply::Outcome::kDiverged);
}

TEST_F(ForkTest, LateStoreReplacesNoStateThatMostWitnessesHold) {
  cluster_.StartNode(2);
  cluster_.RunFor(3s);
  cluster_.store = abandoned_store_;
  cluster_.fails_reads = true;
  RestartSite({0, 1, 2});
  cluster_.fails_reads = false;
  cluster_.RunFor(5s);
  EXPECT_EQ(GetRate(), 2);
  EXPECT_TRUE(SetRate(3));
}

TEST_F(ForkTest, OverrideContinuesTheHistoryThatMoreWitnessesHold) {
  cluster_.store = abandoned_store_;
  RestartSite({0, 1, 2});
  EXPECT_EQ(GetRate(), 1);
  EXPECT_EQ(OverrideQuorum({0, 1}), StatusCode::kOk);
  cluster_.RunFor(2s);
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster_.GetMonitor(index).GetMap().settings.GetRecoveryLimit(), 2);
  }
}

TEST_F(ForkTest, BackupOfTheAbandonedHistoryIsIgnored) {
  cluster_.StartMonitor(0);
  cluster_.GetMonitor(0).SetBackup(abandoned_state_.MakeSnapshot());
  cluster_.RunFor(3s);
  EXPECT_EQ(GetRate(), 2);
  EXPECT_TRUE(SetRate(3));
}

TEST_F(CertificationTest, RunningNodeWithAnAbandonedEpochGetsNoMapAndStopsNothing) {
  ScriptedNode& node = cluster_.nodes[2];
  const Epoch abandoned_epoch = node.map_epoch = GetFollowingEpoch(cluster_.store.head);
  node.reports_other_epochs = true;
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetState().IsSkipped(abandoned_epoch));
  EXPECT_EQ(node.last_reply->outcome, BootReply::Outcome::kDiverged);
  EXPECT_EQ(node.last_reply->incarnation, node.status.incarnation);
  EXPECT_TRUE(SetRate(1));
  EXPECT_EQ(node.map_epoch, abandoned_epoch);
}

TEST_F(CertificationTest, BackupSuppliesTheStateWhenTheStoreAndAllWitnessesAreLost) {
  ASSERT_TRUE(SetRate(1));
  const EpochRecord backup = GetState().MakeSnapshot();
  cluster_.store = {};
  for (NodeId node = 0; node < 3; ++node) {
    cluster_.nodes[node].ReplaceWitnessFile({.file_id = 1});
    cluster_.StartNode(node);
  }
  RestartMonitors();
  cluster_.GetMonitor(2).SetBackup(backup);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.store.head, 0);
  EXPECT_EQ(OverrideQuorum({}), StatusCode::kOk);
  EXPECT_EQ(GetRate(), 1);
}

TEST_F(CertificationTest, NewHistoryNeedsAllInitialNodesAndRefusesStoresOfTheOldOne) {
  cluster_.store = {};
  cluster_.map = {};
  RestartSite({cluster_.AddNode("0"), cluster_.AddNode("1")});
  EXPECT_EQ(cluster_.store.head, 0);
  cluster_.StartNode(cluster_.AddNode("2"));
  cluster_.RunFor(3s);
  EXPECT_THAT(ListWitnesses(), ElementsAre(3, 4, 5));
  cluster_.StartNode(0);
  cluster_.RunFor(3s);
  EXPECT_THAT(cluster_.nodes[0].last_reply->reason, HasSubstr("another history"));
  EXPECT_TRUE(SetRate(1));
}

TEST_F(CertificationTest, DamagedRecordIsReplaced) {
  ASSERT_TRUE(SetRate(1) && SetRate(2));
  std::prev(cluster_.store.records.end(), 2)->second.clear();
  RestartSite({0, 1, 2});
  EXPECT_EQ(GetStatus().at("map_store"), "ok");
  RestartSite({});
  EXPECT_EQ(GetRate(), 2);
}

TEST_F(CertificationTest, ClientWithAnEpochThatTheStoreLacksGetsASnapshot) {
  const MapRequest request{GetFollowingEpoch(cluster_.store.head)};
  cluster_.SendToMonitors({Role::kClient, 1}, request);
  cluster_.RunFor(2s);
  EXPECT_TRUE(cluster_.client_deltas.empty());
  EXPECT_EQ(cluster_.denied_epoch, 0);
  cluster_.SendToMonitors({Role::kClient, 1}, request);
  cluster_.RunFor(100ms);
  ASSERT_EQ(cluster_.client_deltas.size(), 1);
  EXPECT_EQ(cluster_.client_deltas[0].base_epoch, 0);
  EXPECT_EQ(cluster_.denied_epoch, request.known_epoch);
}

TEST_F(CertificationTest, StatusShowsTheFailuresThatNoEpochCanRecord) {
  cluster_.KillNode(1);
  cluster_.RunFor(2s);
  cluster_.KillNode(2);
  cluster_.RunFor(5s);
  ASSERT_TRUE(GetState().map.nodes[2].up);
  const json status = GetStatus();
  EXPECT_EQ(status.at("up_node_count"), 1);
  EXPECT_EQ(status.at("serving_group_count"), 0);
}

TEST_F(CertificationTest, SafetyQueriesNeedAQuorum) {
  const json request = {{"command", "ok-to-stop"}, {"nodes", {0}}};
  const Epoch epoch = cluster_.store.head;
  EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
  EXPECT_GT(cluster_.store.head, epoch);
  for (const NodeId node : {0, 1}) cluster_.nodes[node].has_acceptor = false;
  EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kUnavailable);
}

class SixWitnessTest : public CertificationTest {
 protected:
  SixWitnessTest() : CertificationTest(6) {}
};

TEST_F(SixWitnessTest, HalfOfThemCertifyNothing) {
  ASSERT_EQ(ListWitnesses().size(), 6);
  for (const NodeId node : {0, 1}) cluster_.nodes[node].has_acceptor = false;
  EXPECT_TRUE(SetRate(1));
  cluster_.nodes[2].has_acceptor = false;
  EXPECT_FALSE(SetRate(2));
}

TEST_F(SixWitnessTest, ThoseThatAProposalNamesCannotCertifyIt) {
  for (const NodeId node : {0, 1, 2}) cluster_.nodes[node].has_acceptor = false;
  cluster_.CallMonitorOnce({{"command", "change-membership"}, {"drained", {0, 1, 2}}}, 5s);
  const Result<EpochRecord> proposal = DecodeEpochRecord(cluster_.store.records.rbegin()->second);
  ASSERT_EQ(proposal->witnesses.value().nodes.size(), 3);
  EXPECT_EQ(ListWitnesses().size(), 6);
}

TEST_F(SixWitnessTest, OneMoreMayFailAfterARack) {
  for (const NodeId node : {2, 5}) cluster_.KillNode(node);
  cluster_.RunFor(cluster_.options.witness_replacement_delay + 5s);
  cluster_.KillNode(0);
  EXPECT_TRUE(SetRate(1));
}

// The site returns to a snapshot without node 5, which holds the successors of that snapshot. The monitors stop as soon
// as an epoch of the new history has registered a node.
class RestoredSiteTest : public SixWitnessTest {
 protected:
  RestoredSiteTest() {
    const TestStoreContents snapshot = cluster_.store;
    std::vector<WitnessImage> images;
    for (NodeId node = 0; node < 5; ++node) images.push_back(CopyWitnessFile(node));
    EXPECT_TRUE(SetRate(1));
    cluster_.RunFor(1s);
    cluster_.store = snapshot;
    cluster_.map = {};
    cluster_.nodes[5].is_running = false;
    cluster_.options.on_certified = [this](const EpochRecord& record) {
      if (record.delta.base_epoch == 0 || record.delta.nodes.empty() || boot_epoch_ != 0) return;
      boot_epoch_ = record.delta.epoch;
      cluster_.is_reachable = [](PeerId, PeerId) { return false; };
    };
    RestartMonitors();
    for (NodeId node = 0; node < 5; ++node) {
      cluster_.nodes[node].ReplaceWitnessFile(images[node]);
      cluster_.StartNode(node);
    }
    for (int step = 0; step < 10'000 && boot_epoch_ == 0; ++step) cluster_.RunFor(1ms);
    EXPECT_NE(boot_epoch_, 0);
    RestartMonitors();
    cluster_.StartNode(5);
    // Only node 5 offers a state at first.
    cluster_.is_reachable = [](PeerId from, PeerId) { return from.role != Role::kNode || from.id == 5; };
  }

  void ExpectRestoredHistory() {
    cluster_.is_reachable = [](PeerId, PeerId) { return true; };
    cluster_.RunFor(5s);
    for (uint32_t index = 0; index < 3; ++index) {
      EXPECT_TRUE(cluster_.GetMonitor(index).GetState().MayDescendFrom(boot_epoch_));
      EXPECT_EQ(cluster_.GetMonitor(index).GetMap().settings.GetRecoveryLimit(), 0);
    }
    EXPECT_TRUE(SetRate(2));
  }

  Epoch boot_epoch_ = 0;
};

TEST_F(RestoredSiteTest, MonitorsKeepTheHistoryInWhichNodesHaveBooted) {
  cluster_.RunFor(2s);
  ExpectRestoredHistory();
}

TEST_F(RestoredSiteTest, StoreReplacesAStateThatWasOfferedDuringItsOutage) {
  cluster_.fails_reads = true;
  cluster_.RunFor(2s);
  ASSERT_EQ(GetRate(), 1);
  cluster_.fails_reads = false;
  ExpectRestoredHistory();
}

class LargeCertificationTest : public CertificationTest {
 protected:
  LargeCertificationTest() : CertificationTest(60, 1000) {}
};

TEST_F(LargeCertificationTest, SiteRestartsWithoutOneRack) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < 60; ++node) {
    if (node % 3 != 0) nodes.push_back(node);
  }
  cluster_.store = {};
  RestartSite(nodes);
  for (const NodeId node : nodes) EXPECT_NE(cluster_.nodes[node].status.incarnation.value(), 0);
}

TEST_F(LargeCertificationTest, SoleWitnessOfAnOverrideIsJoinedByAMinority) {
  RestartSite({0});
  ASSERT_EQ(cluster_.OverrideQuorum(), StatusCode::kOk);
  for (const NodeId node : {1, 2}) cluster_.StartNode(node);
  cluster_.RunFor(3s);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0, 1, 2));
  RestartSite({0, 1, 2});
  EXPECT_TRUE(SetRate(1));
}

TEST_F(LargeCertificationTest, FailedAndDrainedWitnessesAreReplacedInTheirRacks) {
  ASSERT_EQ(ListWitnesses().size(), kMaxWitnessCount);
  cluster_.KillNode(0);
  cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {1}}});
  cluster_.RunFor(1s);
  EXPECT_EQ(ListWitnesses().front(), 0);
  cluster_.RunFor(cluster_.options.witness_replacement_delay + 1s);
  EXPECT_EQ(ListWitnesses().front(), 2);
  EXPECT_EQ(ListWitnesses().back(), 31);
  EXPECT_EQ(cluster_.nodes[30].acceptor->GetStatus().epoch, GetState().map.epoch);
}

TEST_F(LargeCertificationTest, EpochsSendDeltasAndOneSyncEach) {
  ScriptedNode& node = cluster_.nodes[5];
  node.received_witness_bytes = 0;
  const Sequence sequence = node.witness_file->GetLastSequence();
  for (uint64_t rate = 1; rate <= 20; ++rate) {
    ASSERT_EQ(cluster_.CallMonitorOnce({{"command", "throttle"}, {"bytes_per_s", rate}}, 100ms).code, StatusCode::kOk);
  }
  EXPECT_LT(node.received_witness_bytes, 20 * 100);
  EXPECT_EQ(node.witness_file->GetLastSequence(), sequence + 20);
}

TEST_F(LargeCertificationTest, WitnessesKeepABoundedLog) {
  for (int step = 0; step < 30; ++step) {
    cluster_.GetMonitor(0).SubmitEdit([](EpochBuilder& builder) {
      for (const GroupId group : builder.GetGroupIds()) builder.EditRow(group);
      return Status();
    });
    cluster_.RunFor(300ms);
  }
  cluster_.RunFor(10s);
  for (const NodeId node : ListWitnesses()) EXPECT_FALSE(cluster_.nodes[node].acceptor->GetStatus().needs_snapshot);
}

// The store holds a map of release 34df209, and node 2 still runs that release.
class UpgradeTest : public CertificationTest {
 protected:
  UpgradeTest() {
    MonitorState state = GetState();
    state.witnesses = {};
    state.map.settings.encoded_version = 1;  // The mark of an upgrade from 0244dab.
    cluster_.store = {.head = state.map.epoch, .records = {{state.map.epoch, EncodeEpochRecord(state.MakeSnapshot())}}};
    for (NodeId node = 0; node < 3; ++node) cluster_.nodes[node].ReplaceWitnessFile({.file_id = 1});
    cluster_.nodes[2].has_acceptor = false;
    RestartSite({0, 1, 2});
  }
};

TEST_F(UpgradeTest, FirstWitnessesWaitForAllServers) {
  EXPECT_TRUE(SetRate(1));
  EXPECT_EQ(cluster_.store.records.rbegin()->second.front(), kEpochFormatWithoutWitnesses);
  cluster_.StopMonitor(2);
  cluster_.RunFor(2s);
  cluster_.nodes[2].has_acceptor = true;
  cluster_.StartNode(2);
  cluster_.RunFor(3s);
  EXPECT_FALSE(GetState().HasWitnesses());
  EXPECT_EQ(GetStatus().at("outdated_servers"), json::array({"monitor 2"}));
  EXPECT_EQ(cluster_.CallMonitorOnce({{"command", "finish-upgrade"}}, 5s).code, StatusCode::kConditionFailed);
  EXPECT_EQ(GetStatus().at("cluster_version"), 1);
  cluster_.StartMonitor(2);
  cluster_.RunFor(3s);
  EXPECT_EQ(GetStatus().at("cluster_version"), 2);
  EXPECT_EQ(cluster_.CallMonitorOnce({{"command", "finish-upgrade"}}, 5s).code, StatusCode::kOk);
  EXPECT_THAT(ListWitnesses(), ElementsAre(0, 1, 2));
  cluster_.store = {};
  RestartSite({0, 1, 2});
  EXPECT_EQ(GetRate(), 1);
  EXPECT_EQ(GetStatus().at("cluster_version"), 4);
}

TEST_F(UpgradeTest, Version4WaitsForEachMonitorAndForEachNodeThatIsIn) {
  cluster_.peers_without_version_4 = {MakeMonitorPeer(2), MakeNodePeer(2)};
  cluster_.nodes[2].has_acceptor = true;
  cluster_.StartNode(2);
  cluster_.RunFor(3s);
  ASSERT_TRUE(SetRate(1));
  ASSERT_EQ(cluster_.CallMonitorOnce({{"command", "finish-upgrade"}}, 5s).code, StatusCode::kOk);
  cluster_.RunFor(3s);
  EXPECT_EQ(GetStatus().at("outdated_servers"), json::array({"monitor 2", "node 2"}));
  cluster_.KillNode(2);
  cluster_.peers_without_version_4 = {MakeNodePeer(2)};
  cluster_.RunFor(3s);
  EXPECT_EQ(GetStatus().at("cluster_version"), 3);
  cluster_.peers_without_version_4.clear();
  cluster_.StartNode(2);
  cluster_.RunFor(3s);
  EXPECT_EQ(GetStatus().at("cluster_version"), 4);
  EXPECT_EQ(GetRate(), 1);
  EXPECT_EQ(GetState().map.settings.encoded_version, 3) << "clients of release 0.3.0 read this field";

  ASSERT_TRUE(SetRate(2));
  ASSERT_EQ(cluster_.CallMonitorOnce({{"command", "finish-upgrade"}}, 5s).code, StatusCode::kOk);
  EXPECT_EQ(GetStatus().at("cluster_version"), 4);
  EXPECT_EQ(GetRate(), 2);
}

TEST_F(UpgradeTest, RepairNeedsAllNodes) {
  ASSERT_TRUE(SetRate(1));
  cluster_.nodes[0].is_running = false;
  cluster_.store = {};
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.store.head, 0);
  cluster_.StartNode(0);
  EXPECT_TRUE(SetRate(2));
}

TEST_F(UpgradeTest, NewStoresConfirmTheStateOnlyOnceAllNodesHaveStarted) {
  const Epoch epoch = cluster_.store.head;
  for (const NodeId node : {0, 1}) cluster_.nodes[node].boot.store_id += 100;
  RestartSite({0, 1});
  EXPECT_EQ(cluster_.store.head, epoch);
  cluster_.StartNode(2);
  EXPECT_TRUE(SetRate(1));
}

TEST_F(UpgradeTest, LostEpochStopsTheMonitors) {
  const TestStoreContents snapshot = cluster_.store;
  ASSERT_TRUE(SetRate(1));
  cluster_.store = snapshot;
  RestartMonitors();
  EXPECT_FALSE(SetRate(2));
  EXPECT_EQ(GetStatus().at("map_store"), "behind");
  EXPECT_EQ(cluster_.store.head, snapshot.head);
}

}  // namespace
}  // namespace kaskade

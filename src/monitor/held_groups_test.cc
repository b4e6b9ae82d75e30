// Rule E.

#include "monitor/held_groups.h"

#include <gtest/gtest.h>

#include "monitor/epochs/map_history.h"
#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;

class HeldGroupsTest : public testing::Test {
 protected:
  explicit HeldGroupsTest(bool uses_takeovers = true) {
    cluster_.options.uses_takeovers = uses_takeovers;
    cluster_.StartAll();
    row_ = map_.groups[0];
    EXPECT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", true}}).code, StatusCode::kOk);
  }

  void RequestVoters(const VoterSet& voters) {
    cluster_.SendToMonitors(MakeNodePeer(row_.primary.node), RowChangeBatch{{{0, map_.groups[0].version, voters}}});
    cluster_.RunFor(1s);
  }
  void EvictThirdVoter() {
    cluster_.KillNode(row_.voters[2].node);
    cluster_.RunFor(cluster_.options.eviction_delay + 2s);
    for (GroupId group = 0; group < map_.groups.size(); ++group) {
      const GroupRow& row = map_.groups[group];
      VoterSet voters;
      std::ranges::remove_copy(row.voters, std::back_inserter(voters), row_.voters[2]);
      if (voters != row.voters)
        cluster_.SendToMonitors(MakeNodePeer(row.primary.node), RowChangeBatch{{{group, row.version, voters}}});
    }
    cluster_.RunFor(1s);
    ASSERT_EQ(map_.groups[0].voters.size(), 2);
  }
  void RestartMonitors() {
    const EpochRecord backup = cluster_.GetMonitor(0).GetState().MakeSnapshot();
    for (uint32_t index = 0; index < 3; ++index) {
      cluster_.StartMonitor(index);
      cluster_.GetMonitor(index).SetBackup(backup);
    }
  }
  // Restarts the monitors and all running nodes but `absent_node`.
  void RestartSiteWithout(NodeId absent_node) {
    RestartMonitors();
    cluster_.nodes[absent_node].is_running = false;
    for (NodeId node = 0; node < cluster_.nodes.size(); ++node) {
      if (cluster_.nodes[node].is_running) cluster_.StartNode(node);
    }
    cluster_.RunFor(10s);
  }
  json GetStatus() { return json::parse(cluster_.CallMonitor({{"command", "status"}}).json); }
  const std::set<GroupId>& GetHeldGroups() { return cluster_.GetMonitor(1).GetState().held_groups; }

  MonitorTestCluster cluster_{9, 3, 30};
  const ClusterMap& map_ = cluster_.map;
  GroupRow row_;
};

TEST_F(HeldGroupsTest, HoldsNoSettledGroupForOneNode) {
  RestartSiteWithout(row_.primary.node);
  EXPECT_TRUE(GetHeldGroups().empty());
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().serving, 30);
}

// Two voters that run but reach no monitor would take a new row from the third, whatever they did in lost epochs.
TEST_F(HeldGroupsTest, HoldsASettledGroupUntilAPairHasReported) {
  std::vector<PeerId> silent_peers = {MakeNodePeer(row_.voters[1].node), MakeNodePeer(row_.voters[2].node)};
  cluster_.is_reachable = [&](PeerId from, PeerId) { return !Contains(silent_peers, from); };
  RestartMonitors();
  cluster_.RunFor(5s);
  RequestVoters({});
  EXPECT_EQ(map_.groups[0], row_);
  silent_peers.pop_back();
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
  EXPECT_TRUE(GetStatus().at("unreported_nodes").empty());
}

TEST_F(HeldGroupsTest, HoldsOnlyTheGroupsThatASilentVoterMayHaveMoved) {
  EvictThirdVoter();
  const ClusterMap before = map_;
  RestartSiteWithout(row_.primary.node);
  for (GroupId group = 0; group < map_.groups.size(); ++group) {
    const VoterSet& voters = before.groups[group].voters;
    const bool is_held = Contains(voters, row_.primary) && Contains(before.groups[group].targets, row_.voters[2].node);
    EXPECT_EQ(GetHeldGroups().contains(group), is_held) << group;
    if (is_held) {
      EXPECT_EQ(map_.groups[group], before.groups[group]);
    }
  }
  EXPECT_EQ(GetStatus().at("unreported_nodes"), json::array({row_.primary.node}));
  EXPECT_EQ(cluster_.CallMonitor({{"command", "safe-to-destroy"}, {"nodes", json::array()}}).code,
            StatusCode::kConditionFailed);

  RestartMonitors();
  cluster_.RunFor(60s);
  EXPECT_EQ(map_.groups[0], before.groups[0]);
  cluster_.StartNode(row_.primary.node);
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
  EXPECT_GT(map_.groups[0].term.value(), before.epoch);
}

TEST_F(HeldGroupsTest, ANewSessionCausesNoEpochIfAllMonitorsReply) {
  const Epoch epoch = map_.epoch;
  ++cluster_.store.session_id;
  cluster_.RunFor(3s);
  EXPECT_EQ(map_.epoch, epoch);
}

TEST_F(HeldGroupsTest, ANewSessionWithoutAMonitorHoldsNoSettledGroupForOneNode) {
  cluster_.StopMonitor(0);
  ++cluster_.store.session_id;
  cluster_.RunFor(1s);
  cluster_.KillNode(row_.primary.node);
  cluster_.RunFor(3s);
  EXPECT_TRUE(GetHeldGroups().empty());
  EXPECT_EQ(cluster_.GetMonitor(1).CountGroups().serving, 30);
}

TEST_F(HeldGroupsTest, AStatusFromBeforeANewSessionEndsNoHold) {
  EvictThirdVoter();
  cluster_.StopMonitor(0);
  cluster_.nodes[row_.primary.node].reports_status = false;
  ++cluster_.store.session_id;
  cluster_.RunFor(3s);
  EXPECT_TRUE(GetHeldGroups().contains(0));
  cluster_.StopMonitor(2);
  cluster_.nodes[row_.primary.node].reports_status = true;
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
}

// An upgrade from release 0244dab is unfinished.
class HeldOldTermTest : public HeldGroupsTest {
 protected:
  HeldOldTermTest() : HeldGroupsTest(/*uses_takeovers=*/false) {}
};

// The parameter says whether the voter boots before the holds exist.
class ForgottenReportTest : public HeldOldTermTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Boots, ForgottenReportTest, testing::Bool());

// The restarted voter may have reported to a lost term of the silent one, whose log would win a later peering.
TEST_P(ForgottenReportTest, RestartedVoterFindsNoPrimaryUntilTheSilentOneHasReported) {
  const NodeId restarted_node = row_.voters[1].node;
  const NodeId silent_node = row_.voters[2].node;
  ASSERT_EQ(row_.primary, row_.voters[0]);
  cluster_.is_reachable = [&](PeerId from, PeerId) { return from != MakeNodePeer(silent_node); };
  cluster_.nodes[restarted_node].is_running = false;
  RestartMonitors();
  if (!GetParam()) cluster_.RunFor(5s);
  cluster_.StartNode(restarted_node);
  cluster_.RunFor(5s);
  const auto has_primary = [&] {
    return IsTermSinceBoot(map_.groups[0].term, map_.nodes[map_.groups[0].primary.node].incarnation);
  };
  ASSERT_FALSE(IsTermSinceBoot(row_.term, map_.nodes[restarted_node].incarnation));
  EXPECT_FALSE(has_primary());
  EXPECT_EQ(GetStatus().at("unreported_nodes"), json::array({silent_node}));
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  cluster_.RunFor(2s);
  EXPECT_TRUE(has_primary());
}

TEST_F(HeldOldTermTest, HoldsNoSettledGroupWhoseOtherVotersKeptRunning) {
  cluster_.is_reachable = [&](PeerId from, PeerId) { return from != MakeNodePeer(row_.voters[2].node); };
  RestartMonitors();
  cluster_.RunFor(5s);
  EXPECT_TRUE(GetHeldGroups().empty());
}

TEST_F(HeldOldTermTest, FirstBootOfAVoterAfterASkipStartsATerm) {
  RestartMonitors();
  cluster_.RunFor(5s);
  cluster_.StartNode(row_.voters[2].node);
  cluster_.RunFor(1s);
  const Term term = map_.groups[0].term;
  EXPECT_EQ(term.value(), map_.nodes[row_.voters[2].node].incarnation.value());
  EXPECT_EQ(map_.groups[0].primary, row_.primary);
  cluster_.StartNode(row_.voters[1].node);
  cluster_.RunFor(1s);
  EXPECT_EQ(map_.groups[0].term, term);
}

TEST_F(HeldOldTermTest, HeldGroupDelaysNoRatificationOfAnother) {
  EvictThirdVoter();
  cluster_.options.uses_takeovers = true;
  cluster_.options.ratifications_per_epoch = 1;
  cluster_.is_reachable = [&](PeerId from, PeerId) { return from != MakeNodePeer(row_.voters[1].node); };
  RestartMonitors();
  cluster_.RunFor(20s);
  ASSERT_TRUE(GetHeldGroups().contains(0));
  for (GroupId group = 0; group < map_.groups.size(); ++group) {
    EXPECT_EQ(AllowsBallots(map_.groups[group].term), !GetHeldGroups().contains(group)) << group;
  }
}

// The parameters say whether the primary boots before the holds exist, and whether it keeps its store ID.
class LostWitnessTest : public HeldGroupsTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

// The primary may have moved the group to any node, and then lost its disk.
TEST_P(LostWitnessTest, PassesItsHoldsToTheSilentNodes) {
  const auto [boots_early, keeps_store_id] = GetParam();
  EvictThirdVoter();
  NodeId silent_node = 0;
  while (NamesNode(map_.groups[0], silent_node)) ++silent_node;
  cluster_.nodes[silent_node].is_running = false;
  BootRequest& boot = cluster_.nodes[row_.primary.node].boot;
  if (keeps_store_id) {
    boot.logs = {{kEpochMarkGroup, kDamagedLineage}};
  } else {
    boot.store_id += 1000;
  }
  RestartSiteWithout(boots_early ? silent_node : row_.primary.node);
  if (!boots_early) cluster_.StartNode(row_.primary.node);
  cluster_.RunFor(2s);
  ASSERT_TRUE(map_.nodes[row_.primary.node].up);
  EXPECT_TRUE(GetHeldGroups().contains(0));
  EXPECT_EQ(cluster_.CallMonitor({{"command", "rebuild-map"}}).code, StatusCode::kConditionFailed);
  cluster_.StartNode(silent_node);
  cluster_.StartNode(row_.voters[2].node);
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
  EXPECT_EQ(cluster_.CallMonitor({{"command", "rebuild-map"}}).code, StatusCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Boots, LostWitnessTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(HeldGroupsTest, ReplacedDiskIsNoPartOfASettledGroupsPair) {
  cluster_.nodes[row_.voters[1].node].is_running = false;
  RestartSiteWithout(row_.primary.node);
  cluster_.nodes[row_.primary.node].boot.store_id += 1000;
  cluster_.StartNode(row_.primary.node);
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().contains(0));
  cluster_.StartNode(row_.voters[1].node);
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
}

TEST_F(HeldGroupsTest, WaitsForALearnerThatWasUp) {
  EvictThirdVoter();
  cluster_.StartNode(row_.voters[2].node);
  cluster_.RunFor(2s);
  RestartSiteWithout(row_.voters[2].node);
  EXPECT_TRUE(GetHeldGroups().contains(0));
}

TEST_F(HeldGroupsTest, ANodeThatWasOnlyCutOffEndsItsHolds) {
  EvictThirdVoter();
  cluster_.is_reachable = [&](PeerId from, PeerId) { return from != MakeNodePeer(row_.voters[1].node); };
  RestartMonitors();
  cluster_.RunFor(5s);
  ASSERT_TRUE(GetHeldGroups().contains(0));
  cluster_.is_reachable = [](PeerId, PeerId) { return true; };
  cluster_.RunFor(2s);
  EXPECT_TRUE(GetHeldGroups().empty());
}

TEST_F(HeldGroupsTest, OneRestartedMonitorHoldsNothing) {
  EvictThirdVoter();
  cluster_.KillNode(row_.voters[1].node);
  cluster_.StartMonitor(1);
  cluster_.RunFor(3s);
  cluster_.StopMonitor(0);
  cluster_.StopMonitor(2);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "throttle"}, {"bytes_per_s", 5}}).code, StatusCode::kOk);
  EXPECT_TRUE(GetHeldGroups().empty());
}

TEST_F(HeldGroupsTest, ChangesVotersOnlyUnderARowVersionThatShowsTheReason) {
  RequestVoters({row_.voters[0], row_.voters[1]});
  EXPECT_EQ(map_.groups[0].voters, row_.voters);
  cluster_.KillNode(row_.voters[2].node);
  cluster_.RunFor(cluster_.options.eviction_delay + 2s);
  ASSERT_FALSE(IsSettled(map_, map_.groups[0]));
  EXPECT_EQ(map_.groups[0].version.value(), map_.epoch);

  RequestVoters({row_.voters[0], row_.voters[1]});
  RequestVoters(row_.voters);
  EXPECT_EQ(map_.groups[0].voters.size(), 2);
  cluster_.StartNode(row_.voters[2].node);
  cluster_.RunFor(1s);
  EXPECT_GE(map_.groups[0].version.value(), map_.nodes[row_.voters[2].node].incarnation.value());
}

TEST(EpochFormatTest, UsesTheOldestFormatThatHoldsTheRecord) {
  EpochRecord record{.leader_index = 1, .delta = {.epoch = 9}, .ledgers = {{2, {1, 2, 3, 4, 5, true, false}}}};
  const auto expect_format = [&](char format) {
    const std::string encoded = EncodeEpochRecord(record);
    EXPECT_EQ(encoded.front(), format);
    EXPECT_EQ(DecodeEpochRecord(encoded)->ledgers.at(0).ledger, record.ledgers[0].ledger);
    EXPECT_EQ(DecodeEpochRecord(encoded)->gaps, record.gaps);
  };
  expect_format(1);
  record.gaps = {{1, 5}};
  expect_format(2);
  record.ledgers[0].ledger.held_groups = {7};
  expect_format(3);
}

}  // namespace
}  // namespace kaskade

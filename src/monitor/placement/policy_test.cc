// The failure policy, and rules V and X.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;

class PolicyTest : public testing::Test {
 protected:
  explicit PolicyTest(bool uses_takeovers = true) {
    cluster_.options.uses_takeovers = uses_takeovers;
    cluster_.options.retarget_delay = 100s;
    cluster_.StartAll();
    cluster_.RunFor(30s);
  }

  size_t CountLedGroups(NodeId node) const {
    return std::ranges::count_if(map_.groups, [&](const GroupRow& row) { return row.primary.node == node; });
  }
  size_t CountTargets(NodeId node) const {
    return std::ranges::count_if(map_.groups, [&](const GroupRow& row) { return Contains(row.targets, node); });
  }
  const GroupRow& GetRow() const { return map_.groups[0]; }
  void RequestChange(NodeId sender, const RowChangeRequest& request) {
    cluster_.SendToMonitors(MakeNodePeer(sender), RowChangeBatch{{request}});
    cluster_.RunFor(1s);
  }
  void RequestVoters(const VoterSet& voters) { RequestChange(GetRow().primary.node, {0, GetRow().version, voters}); }
  // Allows a change of the voters of group 0, and keeps its targets and its other voters as they are.
  void EvictThirdVoter() {
    ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", true}}).code, StatusCode::kOk);
    cluster_.KillNode(GetRow().voters[2].node);
    cluster_.RunFor(cluster_.options.eviction_delay + 2s);
  }

  MonitorTestCluster cluster_{12, 4, 120};
  const ClusterMap& map_ = cluster_.map;
};

class PolicyWithoutTakeoversTest : public PolicyTest {
 protected:
  PolicyWithoutTakeoversTest() : PolicyTest(/*uses_takeovers=*/false) {}
};

TEST_F(PolicyWithoutTakeoversTest, FailsOverARackAtOnceToTheNextVoters) {
  const ClusterMap before = map_;
  for (const NodeId node : {0, 4, 8}) cluster_.KillNode(node);
  cluster_.RunFor(2 * (MonitorTestCluster::kStoreDelay + 2ms) + 5ms);
  EXPECT_LE(map_.epoch, GetFollowingEpoch(GetFollowingEpoch(before.epoch)));
  for (const GroupId group : map_.groups.GetIds()) {
    const GroupRow& old_row = before.groups[group];
    EXPECT_EQ(map_.groups[group].primary, old_row.voters[old_row.primary.node % 4 == 0 ? 1 : 0]);
    EXPECT_EQ(map_.groups[group].term > old_row.term, old_row.primary.node % 4 == 0);
  }
}

TEST_F(PolicyTest, SkipsAVoterThatLags) {
  const GroupRow before = GetRow();
  cluster_.nodes[before.primary.node].edit_health = [&](GroupHealth& health) {
    if (health.group == 0) health.current_voters = {before.voters[0].node, before.voters[2].node};
  };
  cluster_.RunFor(1s);
  cluster_.KillNode(before.primary.node);
  cluster_.RunFor(1s);
  EXPECT_EQ(GetRow().primary, before.voters[2]);
}

TEST_F(PolicyTest, AppointsTheFirstVoterThatReturns) {
  const GroupRow before = GetRow();
  for (const Member voter : before.voters) cluster_.KillNode(voter.node);
  cluster_.RunFor(1s);
  cluster_.StartNode(before.voters[2].node);
  cluster_.RunFor(1s);
  EXPECT_EQ(GetRow().primary, before.voters[2]);
}

TEST_F(PolicyTest, ARestartOfTheMonitorsRevivesNoForgottenFlaps) {
  const auto restart_node = [&] {
    cluster_.KillNode(0);
    cluster_.RunFor(3 * cluster_.options.ratification_delay);
    cluster_.StartNode(0);
    cluster_.RunFor(1s);
  };
  for (int flap = 0; flap < 4; ++flap) restart_node();
  cluster_.RunFor(cluster_.options.flap_memory + 5s);
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.RunFor(5s);
  restart_node();
  cluster_.RunFor(cluster_.options.probation + 15s);
  EXPECT_EQ(CountLedGroups(0), 10);
}

TEST_F(PolicyTest, AFlappingNodeCausesOnePeeringAndLaterGetsItsPrimariesBack) {
  cluster_.KillNode(0);
  cluster_.RunFor(3 * cluster_.options.ratification_delay);
  const LeafTable rows = map_.groups;
  for (int flap = 0; flap < 3; ++flap) {
    cluster_.StartNode(0);
    cluster_.RunFor(19s);
    cluster_.KillNode(0);
    cluster_.RunFor(1s);
  }
  cluster_.StartNode(0);
  cluster_.RunFor(190s);
  EXPECT_EQ(map_.groups, rows);
  cluster_.RunFor(15s);
  EXPECT_EQ(CountLedGroups(0), 10);
}

TEST_F(PolicyTest, HandsPrimariesBackOnlyToACompleteMember) {
  for (ScriptedNode& node : cluster_.nodes)
    node.edit_health = [](GroupHealth& health) { health.complete_members = {}; };
  cluster_.StartNode(0);
  cluster_.RunFor(60s);
  EXPECT_EQ(CountLedGroups(0), 0);
}

TEST_F(PolicyTest, EvictsAndThenRetargetsADownNodeUntilItReturns) {
  cluster_.KillNode(0);
  cluster_.RunFor(29s);
  EXPECT_FALSE(map_.nodes[0].evicted);
  cluster_.RunFor(70s);
  EXPECT_TRUE(map_.nodes[0].evicted);
  EXPECT_EQ(CountTargets(0), 30);
  cluster_.RunFor(3s);
  EXPECT_EQ(CountTargets(0), 0);
  cluster_.StartNode(0);
  cluster_.RunFor(1s);
  EXPECT_TRUE(map_.nodes[0].in && !map_.nodes[0].evicted);
}

TEST_F(PolicyTest, MovesNoDataForManyDownNodesOrInMaintenance) {
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.RunFor(120s);
  EXPECT_EQ(CountTargets(0), 30);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", true}}).code, StatusCode::kOk);
  cluster_.StartNode(1);
  cluster_.RunFor(5s);
  EXPECT_EQ(CountTargets(0), 30);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", false}}).code, StatusCode::kOk);
  cluster_.RunFor(2s);
  EXPECT_EQ(CountTargets(0), 0);
}

TEST_F(PolicyTest, GivesALoneVoterALiveTargetAtOnce) {
  const GroupRow before = GetRow();
  EvictThirdVoter();
  RequestVoters({before.voters[0], before.voters[1]});
  ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", false}}).code, StatusCode::kOk);
  cluster_.RunFor(1s);
  ASSERT_EQ(GetRow().targets, before.targets);
  cluster_.KillNode(before.voters[1].node);
  cluster_.RunFor(1s);
  EXPECT_EQ(std::ranges::count_if(GetRow().targets, [&](NodeId node) { return map_.nodes[node].up; }), 2);
  EXPECT_TRUE(Contains(GetRow().targets, before.voters[1].node));
}

TEST_F(PolicyTest, MovesPrimariesOffStoppingSlowAndFullNodes) {
  cluster_.nodes[0].status.stopping = true;
  cluster_.nodes[1].status.slow = true;
  cluster_.nodes[2].status.space = SpaceState::kFull;
  cluster_.RunFor(2s);
  EXPECT_FALSE(map_.nodes[0].up);
  EXPECT_EQ(CountLedGroups(0) + CountLedGroups(1), 0);
  EXPECT_LT(CountLedGroups(2), 10);  // It keeps those whose other voters are nodes 0 and 1.
  EXPECT_EQ(CountTargets(1), 30);
  EXPECT_LT(CountTargets(2), 30);
  cluster_.nodes[1].status.slow = false;
  cluster_.RunFor(9s);
  EXPECT_TRUE(map_.nodes[1].slow);
  cluster_.RunFor(2s);
  EXPECT_FALSE(map_.nodes[1].slow);
}

TEST_F(PolicyTest, ADrainedPrimaryLeavesEvenIfItsSuccessorsAreFull) {
  const GroupRow before = GetRow();
  for (const size_t index : {1, 2}) cluster_.nodes[before.voters[index].node].status.space = SpaceState::kFull;
  cluster_.RunFor(1s);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {before.primary.node}}}).code,
            StatusCode::kOk);
  cluster_.RunFor(10s);
  const GroupRow after = GetRow();
  EXPECT_NE(after.primary, before.primary);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetRow().term, after.term);
}

TEST_F(PolicyTest, NeverConcludesCleanFromStaleReports) {
  for (NodeId node = 1; node < 12; ++node) cluster_.nodes[node].reports_status = false;
  cluster_.StartNode(0);
  cluster_.RunFor(1s);
  ASSERT_TRUE(map_.nodes[0].up);
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, 90);
}

TEST_F(PolicyTest, ChangesVotersOnlyForThePrimaryOfTheCurrentVersion) {
  EvictThirdVoter();
  const GroupRow before = GetRow();
  const VoterSet two = {before.voters[0], before.voters[1]};
  RequestChange(before.voters[1].node, {0, before.version, two});
  RequestChange(before.primary.node, {0, RowVersion(before.version.value() + 1), two});
  EXPECT_EQ(GetRow(), before);
  RequestVoters(two);
  EXPECT_EQ(GetRow().voters, two);
  EXPECT_EQ(GetRow().past_members, std::vector{before.voters[2]});
  EXPECT_EQ(GetRow().term, before.term);
  cluster_.StartNode(before.voters[2].node);
  cluster_.RunFor(1s);
  RequestChange(before.primary.node, {0, before.version, before.voters});
  RequestChange(before.primary.node, {0, GetRow().version, {}, /*clear_past_members=*/true});
  EXPECT_EQ(GetRow().voters, two);
  EXPECT_EQ(GetRow().past_members.size(), 1);
  RequestVoters(before.voters);
  EXPECT_EQ(GetRow().voters, before.voters);
  EXPECT_TRUE(GetRow().past_members.empty());
}

TEST_F(PolicyTest, RaisesTheVersionWhenItRefusesAVoterChange) {
  EvictThirdVoter();
  const VoterSet voters = GetRow().voters;
  NodeId non_target = 0;
  while (Contains(GetRow().targets, non_target)) ++non_target;
  for (const VoterSet& invalid : {VoterSet{voters[0]}, VoterSet{voters[1], voters[2]}, VoterSet{voters[0], voters[0]},
                                  VoterSet{voters[0], {voters[1].node, 9}}, VoterSet{voters[0], {non_target, 1}},
                                  VoterSet{voters[0], {4000, 0}}}) {
    const RowVersion version = GetRow().version;
    RequestVoters(invalid);
    EXPECT_GT(GetRow().version, version);
    EXPECT_EQ(GetRow().voters, voters);
  }
}

TEST_F(PolicyTest, DeclareLostRestartsExactlyTheGroupsWithoutABlockingSet) {
  const GroupRow row = GetRow();
  const std::vector<NodeId> lost = {row.voters[0].node, row.voters[1].node};
  json request = {{"command", "declare-lost"}, {"nodes", lost}, {"generations", {1, 1}}, {"groups", json::array()}};
  request["epoch"] = map_.epoch;
  EXPECT_EQ(cluster_.CallMonitor(request).json, "node " + std::to_string(lost[0]) + " is up");
  for (const NodeId node : lost) cluster_.KillNode(node);
  cluster_.RunFor(1s);
  request["epoch"] = map_.epoch;
  EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kConditionFailed);
  for (const GroupId group : map_.groups.GetIds()) {
    const GroupRow& planned = map_.groups[group];
    request["groups"].push_back({{"group", group},
                                 {"row_version", planned.version.value()},
                                 {"survivors", {planned.primary.node}},
                                 {"lacks_history", false}});
  }
  request["epoch"] = map_.nodes[row.voters[2].node].incarnation.value() - 1;
  EXPECT_NE(cluster_.CallMonitor(request).json.find("has changed since it was inspected"), std::string::npos);
  request["epoch"] = map_.epoch;
  const ClusterMap before = map_;
  ASSERT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
  EXPECT_EQ(map_.nodes[lost[0]].generation, 2);
  EXPECT_EQ(GetRow().lineage_source, row.voters[2]);
  for (const GroupId group : map_.groups.GetIds()) {
    const GroupRow& restarted = map_.groups[group];
    ASSERT_EQ(restarted.lineage != 0, !map_.CanEverPeer(before.groups[group]));
    if (restarted.lineage == 0) continue;
    EXPECT_EQ(restarted.term.value(), restarted.lineage);
    EXPECT_EQ(restarted.primary, restarted.lineage_source);
    ASSERT_EQ(restarted.voters.size(), 2);
    EXPECT_TRUE(map_.IsLive(restarted.voters[1]));
  }
  ASSERT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);

  // The source is destroyed too, and the operator has found that the second voter lacks the history.
  const GroupRow first_restart = GetRow();
  cluster_.KillNode(first_restart.lineage_source.node);
  cluster_.RunFor(1s);
  request.update({{"epoch", map_.epoch}, {"nodes", {first_restart.lineage_source.node}}, {"groups", json::array()}});
  for (const GroupId group : map_.groups.GetIds()) {
    request["groups"].push_back({{"group", group},
                                 {"row_version", map_.groups[group].version.value()},
                                 {"survivors", json::array()},
                                 {"lacks_history", false}});
  }
  ASSERT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
  EXPECT_GT(GetRow().lineage, first_restart.lineage);

  cluster_.StartNode(lost[0]);
  cluster_.RunFor(2s);
  EXPECT_TRUE(map_.IsLive({lost[0], 2}));
}

TEST_F(PolicyTest, DeclareLostRestartsAGroupWhoseStoresLackItsHistory) {
  const NodeId survivor = GetRow().voters[1].node;
  const json plan = {
      {"group", 0}, {"row_version", GetRow().version.value()}, {"survivors", {survivor}}, {"lacks_history", true}};
  const json request = {
      {"command", "declare-lost"}, {"nodes", json::array()}, {"epoch", map_.epoch}, {"groups", json::array({plan})}};
  ASSERT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
  EXPECT_EQ(GetRow().lineage_source, map_.GetMember(survivor));
}

TEST_F(PolicyTest, LearnerThatLosesItsTargetBecomesAPastMember) {
  const auto drain = [&](NodeId node) {
    ASSERT_EQ(
        cluster_.CallMonitor({{"command", "change-membership"}, {"added", json::array()}, {"drained", {node}}}).code,
        StatusCode::kOk);
    cluster_.RunFor(5s);
  };
  drain(GetRow().targets[2]);
  const auto learner =
      std::ranges::find_if(GetRow().targets, [&](NodeId node) { return !map_.IsVoter(GetRow(), node); });
  ASSERT_NE(learner, GetRow().targets.end());
  const Member member = map_.GetMember(*learner);
  drain(member.node);
  ASSERT_FALSE(Contains(GetRow().targets, member.node));
  EXPECT_TRUE(Contains(GetRow().past_members, member));
}

TEST_F(PolicyTest, GroupsThatRefusePutsAreNotReportedAsClean) {
  for (ScriptedNode& node : cluster_.nodes) node.status.space = SpaceState::kFull;
  cluster_.RunFor(2s);
  const json status = json::parse(cluster_.CallMonitor({{"command", "status"}}).json);
  EXPECT_EQ(status.at("full_group_count"), map_.groups.GetCount());
  EXPECT_EQ(status.at("clean"), false);
}

TEST_F(PolicyTest, RefusesMalformedAdminRequests) {
  for (const json& request : {json(5), json{{"command", "explode"}}, json{{"command", "throttle"}},
                              json{{"command", "remove"}, {"nodes", "all"}}}) {
    EXPECT_EQ(cluster_.CallMonitor(request).code, StatusCode::kInvalidArgument) << request;
  }
  EXPECT_EQ(cluster_.CallMonitor({{"command", "remove"}, {"nodes", {1ULL << 32}}}).code, StatusCode::kNotFound);
  EXPECT_EQ(cluster_.CallMonitor({{"command", "explain"}, {"group", 120}}).code, StatusCode::kNotFound);
}

TEST(SerialBaselineTest, StartsATermForEachFailureAndReturnOfAVoter) {
  MonitorTestCluster cluster(6, 3, 30);
  cluster.options.initial_settings.serial_steps = kPeerOnEveryChange;
  cluster.StartAll();
  for (const bool starts : {false, true}) {
    starts ? cluster.StartNode(0) : cluster.KillNode(0);
    cluster.RunFor(1s);
    for (const GroupRow& row : cluster.map.groups)
      EXPECT_EQ(row.term == Term(cluster.map.epoch), Contains(row.targets, 0U));
  }
}

}  // namespace
}  // namespace kaskade

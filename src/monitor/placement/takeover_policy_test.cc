// Rule T at the monitors: when they leave a failover to the voters, and when they allow ballots at all.

#include <gmock/gmock.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class TakeoverPolicyTest : public testing::Test {
 protected:
  const GroupRow& GetRow() const { return map_.groups[0]; }

  // Has the third voter of group 0 report a won ballot, and returns it. The monitor would choose the successor.
  Member WinBallot() {
    cluster_.ballots[0] = AddToBallot(GetRow().term, 2);
    return GetBallotOwner(GetRow(), cluster_.ballots[0]);
  }

  // Has `winner` report a won ballot in `group`, and waits for the next appointment.
  void LoseBallot(GroupId group, Member winner) {
    const GroupRow row = map_.groups[group];
    Term term = AddToBallot(row.term, 1);
    while (GetBallotOwner(row, term) != winner) term = AddToBallot(term, 1);
    cluster_.ballots[group] = term;
    cluster_.RunFor(3 * cluster_.options.ratification_delay);
  }

  std::vector<GroupId> ListLedGroups(NodeId node) const {
    std::vector<GroupId> groups;
    for (const GroupId group : map_.groups.GetIds()) {
      if (map_.groups[group].primary.node == node) groups.push_back(group);
    }
    return groups;
  }

  MonitorTestCluster cluster_{12, 4, 120};
  const ClusterMap& map_ = cluster_.map;
};

TEST_F(TakeoverPolicyTest, DownMarkKeepsTheTermAndReachesTheVoters) {
  cluster_.StartAll();
  const GroupRow before = GetRow();
  cluster_.KillNode(before.primary.node);
  const MonitorOptions& options = cluster_.options;
  cluster_.RunFor(2 * options.liveness.short_failure_timeout + options.unaffected_publish_spread);
  EXPECT_FALSE(map_.IsLive(before.primary));
  EXPECT_EQ(GetRow(), before);
  EXPECT_EQ(cluster_.nodes[GetThirdVoter(before).node].map_epoch, GetFollowingEpoch(before.term.value()));
  EXPECT_THAT(cluster_.GetMonitor(0).GetState().gaps, testing::ElementsAre(EpochGap{0, before.term.value()}));

  cluster_.RunFor(3 * cluster_.options.ratification_delay);
  EXPECT_EQ(GetRow().primary, GetSuccessor(before)) << "no voter has reported a ballot";
}

TEST_F(TakeoverPolicyTest, AppointsAtOnceIfAVoterCannotTakePart) {
  cluster_.StartAll();
  const GroupRow before = GetRow();
  cluster_.KillNode(GetThirdVoter(before).node);
  cluster_.RunFor(1s);
  cluster_.KillNode(before.primary.node);
  for (int step = 0; step < 1000 && map_.IsLive(before.primary); ++step) cluster_.RunFor(1ms);
  EXPECT_EQ(GetRow().primary, GetSuccessor(before));
}

TEST_F(TakeoverPolicyTest, AppointsTheWinnerOfABallotAtOnceIfThePrimaryStops) {
  cluster_.StartAll();
  const NodeId primary = GetRow().primary.node;
  const Member winner = WinBallot();
  cluster_.RunFor(cluster_.options.ratification_delay / 2);
  cluster_.nodes[primary].status.stopping = true;
  for (int step = 0; step < 400 && map_.nodes[primary].up; ++step) cluster_.RunFor(1ms);
  ASSERT_FALSE(map_.nodes[primary].up);
  EXPECT_EQ(GetRow().primary, winner);
}

TEST_F(TakeoverPolicyTest, AppointsAtOnceOnRequest) {
  cluster_.StartAll();
  const GroupRow before = GetRow();
  const auto request_term = [&](NodeId sender) {
    cluster_.SendToMonitors(MakeNodePeer(sender), TermRequestBatch{{{0, before.term, before.primary.node}}});
    cluster_.RunFor(MonitorTestCluster::kStoreDelay + 5ms);
  };
  request_term(before.primary.node);
  const GroupRow after = GetRow();
  EXPECT_GT(after.term, before.term);
  EXPECT_EQ(after.primary, before.primary);
  request_term(before.primary.node);
  EXPECT_EQ(GetRow(), after) << "the request is outdated";
}

TEST_F(TakeoverPolicyTest, RatifiesABallotAndHandsBackAfterAGrowingProbation) {
  cluster_.StartAll();
  const Member preferred = GetRow().primary;
  for (const int factor : {1, 2}) {
    const Member winner = WinBallot();
    cluster_.RunFor(cluster_.options.ratification_delay / 2);
    // The second loss hands off the node's other groups, which stay clean.
    EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, map_.groups.GetCount());
    EXPECT_EQ(GetRow().primary, preferred);
    cluster_.RunFor(factor * cluster_.options.displacement_probation - 1s);
    EXPECT_EQ(GetRow().primary, winner);
    cluster_.RunFor(2s);
    EXPECT_EQ(GetRow().primary, preferred);
  }
}

TEST_F(TakeoverPolicyTest, AppointsTheThirdVoterIfTheWinnerHasLostABallotToo) {
  cluster_.StartAll();
  const GroupRow before = GetRow();
  LoseBallot(0, GetSuccessor(before));
  ASSERT_EQ(GetRow().primary, GetSuccessor(before));
  LoseBallot(0, before.primary);
  EXPECT_EQ(GetRow().primary, GetThirdVoter(before));
}

TEST_F(TakeoverPolicyTest, ReplacesASlowWinnerThatCannotEndItsPeering) {
  cluster_.StartAll();
  const Member winner = GetSuccessor(GetRow());
  cluster_.nodes[winner.node].status.slow = true;
  cluster_.RunFor(2s);
  ASSERT_TRUE(map_.nodes[winner.node].slow);
  cluster_.nodes[winner.node].edit_health = [](GroupHealth& health) {
    health.state = GroupState::kPeering;
    health.current_voters.clear();
    health.complete_members.clear();
  };
  const Term first_term = GetRow().term;
  LoseBallot(0, winner);
  EXPECT_GT(GetRow().term, first_term);
  EXPECT_NE(GetRow().primary, winner);
}

TEST_F(TakeoverPolicyTest, NodeThatLosesBallotsInTwoPausesHandsOffItsOtherGroups) {
  cluster_.StartAll();
  const NodeId node = GetRow().primary.node;
  const std::vector<GroupId> groups = ListLedGroups(node);
  ASSERT_GT(groups.size(), 2);
  LoseBallot(groups[0], GetSuccessor(map_.groups[groups[0]]));
  EXPECT_EQ(ListLedGroups(node).size(), groups.size() - 1);
  LoseBallot(groups[1], GetSuccessor(map_.groups[groups[1]]));
  EXPECT_THAT(ListLedGroups(node), testing::IsEmpty());
  cluster_.RunFor(cluster_.options.displacement_probation);
  EXPECT_EQ(ListLedGroups(node), groups);
}

TEST_F(TakeoverPolicyTest, FailureEndsTheProbationOfALostBallot) {
  cluster_.StartAll();
  const GroupRow before = GetRow();
  LoseBallot(0, GetSuccessor(before));
  cluster_.KillNode(before.primary.node);
  cluster_.RunFor(1s);
  cluster_.StartNode(before.primary.node);
  cluster_.RunFor(cluster_.options.probation + 5s);
  EXPECT_EQ(GetRow().primary, before.primary);
}

}  // namespace
}  // namespace kaskade

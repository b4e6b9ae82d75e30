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
    EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, map_.groups.size());
    EXPECT_EQ(GetRow().primary, preferred);
    cluster_.RunFor(factor * cluster_.options.displacement_probation - 1s);
    EXPECT_EQ(GetRow().primary, winner);
    cluster_.RunFor(2s);
    EXPECT_EQ(GetRow().primary, preferred);
  }
}

class UpgradePolicyTest : public TakeoverPolicyTest, public testing::WithParamInterface<PeerId> {};

TEST_P(UpgradePolicyTest, AllowsBallotsOnlyOnceEveryProcessKnowsThem) {
  cluster_.options.initial_settings.read_lease_us = 1000;
  cluster_.old_peers = {GetParam()};
  cluster_.StartAll();
  EXPECT_FALSE(AllowsBallots(map_.epoch));
  EXPECT_EQ(GetReadLeaseMicroseconds(map_), 1000);
  EXPECT_FALSE(HasUpgradeMark(map_));

  cluster_.old_peers.clear();
  cluster_.RunFor(3s);
  EXPECT_TRUE(std::ranges::all_of(map_.groups, AllowsTakeover));
  EXPECT_EQ(GetReadLeaseMicroseconds(map_), 0);
  EXPECT_TRUE(HasUpgradeMark(map_));
  EXPECT_EQ(cluster_.store.records.rbegin()->second.front(), 3) << "release 0244dab must not read the map";

  cluster_.KillNode(5);
  cluster_.old_peers = {MakeNodePeer(5)};
  cluster_.StartNode(5);
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.nodes[5].last_reply->outcome, BootReply::Outcome::kRefused);
  EXPECT_FALSE(map_.nodes[5].up);
}

TEST_F(TakeoverPolicyTest, OldNodeThatReturnsAsBallotsStartStaysDown) {
  cluster_.options.policy_interval = 1h;
  cluster_.old_peers = {MakeMonitorPeer(2)};
  cluster_.StartAll();
  const NodeId old_node = cluster_.AddNode("0");
  cluster_.old_peers.insert(MakeNodePeer(old_node));
  cluster_.StartNode(old_node);
  cluster_.RunFor(1s);
  cluster_.KillNode(old_node);
  cluster_.RunFor(1s);
  cluster_.old_peers.erase(MakeMonitorPeer(2));
  cluster_.nodes[old_node].is_running = true;
  cluster_.RunFor(5s);
  cluster_.StartNode(0);
  cluster_.RunFor(2s);
  ASSERT_TRUE(AllowsBallots(map_.epoch));
  EXPECT_FALSE(map_.nodes[old_node].up);
}

TEST_F(TakeoverPolicyTest, NodeReturnsAsBallotsStartAlthoughNoRowChanges) {
  cluster_.old_peers = {MakeMonitorPeer(2)};
  cluster_.StartAll();
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  for (NodeId node = 1; node < cluster_.nodes.size(); ++node) cluster_.nodes[node].status.stopping = true;
  cluster_.RunFor(2s);
  ASSERT_TRUE(std::ranges::none_of(cluster_.GetMonitor(0).GetMap().nodes, &NodeRecord::up));
  cluster_.old_peers.clear();
  cluster_.nodes[0].is_running = true;
  cluster_.RunFor(5s);
  EXPECT_TRUE(map_.nodes[0].up);
}

INSTANTIATE_TEST_SUITE_P(OldPeers, UpgradePolicyTest, testing::Values(MakeNodePeer(5), MakeMonitorPeer(2)));

}  // namespace
}  // namespace kaskade

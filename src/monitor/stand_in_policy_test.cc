#include <gtest/gtest.h>

#include "monitor/test_cluster.h"

namespace kaskade {
namespace {

constexpr NodeId kNodeCount = 24;
constexpr Duration kAssignmentTime = 40s;

// Scripted primaries change no voters, so each stand-in stays a learner.
class StandInPolicyTest : public testing::Test {
 protected:
  void StartCluster(uint32_t rack_count) {
    rack_count_ = rack_count;
    cluster_.emplace(kNodeCount, rack_count, 240);
    cluster_->StartAll();
    cluster_->RunFor(30s);
  }

  void KillRack(uint32_t rack) {
    for (NodeId node = rack; node < kNodeCount; node += rack_count_) cluster_->KillNode(node);
  }

  const ClusterMap& GetMap() const { return cluster_->map; }

  // By node.
  std::map<NodeId, size_t> CountStandIns() {
    std::map<NodeId, size_t> counts;
    for (const GroupRow& row : GetMap().groups) {
      if (row.stand_in != kNoNode) ++counts[row.stand_in];
    }
    return counts;
  }

  uint32_t rack_count_ = 0;
  std::optional<MonitorTestCluster> cluster_;
};

TEST_F(StandInPolicyTest, SpreadsTheGroupsOfAFailedRackUntilItReturns) {
  StartCluster(6);
  KillRack(0);
  cluster_->RunFor(kAssignmentTime);
  for (const GroupRow& row : GetMap().groups) {
    std::set<uint32_t> racks;
    for (const NodeId target : row.targets) racks.insert(target % rack_count_);
    ASSERT_EQ(row.stand_in != kNoNode, racks.contains(0));
    EXPECT_TRUE(row.stand_in == kNoNode || !racks.contains(row.stand_in % rack_count_));
  }
  // 120 groups on 20 nodes.
  for (const auto& [node, count] : CountStandIns()) EXPECT_LE(count, 8) << "node " << node;
  for (NodeId node = 0; node < kNodeCount; node += rack_count_) cluster_->StartNode(node);
  cluster_->RunFor(5s);
  EXPECT_TRUE(CountStandIns().empty());
}

TEST_F(StandInPolicyTest, ReplacesAStandInThatFailsBeforeItVotes) {
  StartCluster(6);
  KillRack(0);
  cluster_->RunFor(kAssignmentTime);
  const auto row = std::ranges::find(GetMap().groups, 1, &GroupRow::stand_in);
  ASSERT_NE(row, GetMap().groups.end());
  const size_t group = row - GetMap().groups.begin();
  cluster_->KillNode(1);
  cluster_->RunFor(5s);
  EXPECT_TRUE(GetMap().GetNode(GetMap().groups[group].stand_in).up);
}

// Their primaries do not promote them while the group has a pair in two racks.
TEST_F(StandInPolicyTest, SpreadsTheGroupsOverTheOtherTwoOfThreeRacks) {
  StartCluster(3);
  KillRack(0);
  cluster_->RunFor(kAssignmentTime);
  for (const GroupRow& row : GetMap().groups) ASSERT_NE(row.stand_in, kNoNode);
  for (const auto& [node, count] : CountStandIns()) EXPECT_LE(count, 17) << "node " << node;  // 240 on 16 nodes.
}

TEST_F(StandInPolicyTest, LoneVoterWithAStandInKeepsItsTargets) {
  StartCluster(3);
  KillRack(0);
  cluster_->RunFor(kAssignmentTime);
  const GroupRow before = GetMap().groups[0];
  VoterSet voters;
  std::ranges::copy_if(before.voters, std::back_inserter(voters), [&](Member voter) { return GetMap().IsLive(voter); });
  cluster_->SendToMonitors(MakeNodePeer(before.primary.node), RowChangeBatch{{{0, before.version, voters}}});
  cluster_->RunFor(1s);
  ASSERT_EQ(GetMap().groups[0].voters, voters);
  cluster_->KillNode(voters[1].node);
  cluster_->RunFor(5s);
  EXPECT_EQ(GetMap().groups[0].targets, before.targets);
}

TEST_F(StandInPolicyTest, AssignsNoneWhileTwoRacksAreDown) {
  StartCluster(6);
  KillRack(0);
  KillRack(1);
  cluster_->RunFor(kAssignmentTime);
  EXPECT_TRUE(CountStandIns().empty());
}

}  // namespace
}  // namespace kaskade

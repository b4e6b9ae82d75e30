#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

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

// Rack 0 of 3 is down, and group 0 has 2 voters and a stand-in in the rack of one of them.
class LoneVoterTest : public StandInPolicyTest {
 protected:
  LoneVoterTest() {
    StartCluster(3);
    KillRack(0);
    cluster_->RunFor(kAssignmentTime);
    for (const Member voter : GetRow().voters) {
      if (!GetMap().IsLive(voter)) continue;
      (voter.node % 3 == GetRow().stand_in % 3 ? same_rack_voter_ : other_rack_voter_) = voter;
    }
    RequestVoters({same_rack_voter_, other_rack_voter_});
    EXPECT_EQ(GetRow().voters.size(), 2);
    targets_ = GetRow().targets;
  }

  const GroupRow& GetRow() const { return GetMap().groups[0]; }

  void RequestVoters(const VoterSet& voters) {
    cluster_->SendToMonitors(MakeNodePeer(GetRow().primary.node), RowChangeBatch{{{0, GetRow().version, voters}}});
    cluster_->RunFor(1s);
  }

  // Returns the racks of the targets that are up.
  std::multiset<uint32_t> ListLiveTargetRacks() const {
    std::multiset<uint32_t> racks;
    for (const NodeId target : GetRow().targets) {
      if (GetMap().GetNode(target).up) racks.insert(target % 3);
    }
    return racks;
  }

  Member same_rack_voter_;
  Member other_rack_voter_;
  TargetSet targets_;
};

TEST_F(LoneVoterTest, KeepsItsTargetsIfTheStandInIsInAnotherRack) {
  cluster_->KillNode(same_rack_voter_.node);
  cluster_->RunFor(5s);
  EXPECT_EQ(GetRow().targets, targets_);
}

TEST_F(LoneVoterTest, GetsATargetInAnotherRackIfTheStandInIsInItsOwn) {
  cluster_->KillNode(other_rack_voter_.node);
  cluster_->RunFor(5s);
  EXPECT_EQ(ListLiveTargetRacks(), (std::multiset<uint32_t>{1, 2}));
}

TEST_F(LoneVoterTest, GetsNoTargetInItsOwnRack) {
  KillRack(other_rack_voter_.node % 3);
  ASSERT_EQ(cluster_->OverrideQuorum(), StatusCode::kOk);
  cluster_->RunFor(kAssignmentTime);
  // A node of the failing rack may become a target before it is marked down itself.
  std::set<uint32_t> racks;
  for (const NodeId target : GetRow().targets) racks.insert(target % 3);
  EXPECT_EQ(racks.size(), 3);
  EXPECT_EQ(ListLiveTargetRacks(), std::multiset<uint32_t>{same_rack_voter_.node % 3});
}

TEST_F(LoneVoterTest, GetsATargetWhileMostNodesAreDown) {
  // Only the lone voter, the stand-in and one node of the other rack remain.
  const NodeId spare_node = (other_rack_voter_.node + 3) % kNodeCount;
  const std::set<NodeId> remaining_nodes = {same_rack_voter_.node, GetRow().stand_in, spare_node};
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (!remaining_nodes.contains(node) && node != other_rack_voter_.node) cluster_->KillNode(node);
  }
  cluster_->RunFor(10s);
  ASSERT_EQ(cluster_->OverrideQuorum(), StatusCode::kOk);
  cluster_->KillNode(other_rack_voter_.node);
  cluster_->RunFor(kAssignmentTime);
  EXPECT_TRUE(Contains(GetRow().targets, spare_node));
}

TEST_F(LoneVoterTest, MonitorRefusesTwoVotersInOneRack) {
  RequestVoters({same_rack_voter_, other_rack_voter_, GetMap().GetMember(GetRow().stand_in)});
  EXPECT_EQ(GetRow().voters.size(), 2);
}

TEST_F(StandInPolicyTest, AssignsNoneWhileTwoRacksAreDown) {
  StartCluster(6);
  KillRack(0);
  KillRack(1);
  ASSERT_EQ(cluster_->OverrideQuorum(), StatusCode::kOk);
  cluster_->RunFor(kAssignmentTime);
  EXPECT_TRUE(CountStandIns().empty());
}

}  // namespace
}  // namespace kaskade

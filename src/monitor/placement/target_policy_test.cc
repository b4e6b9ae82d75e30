// Placement by the sizes of disks and groups, and by hosts.

#include <gtest/gtest.h>

#include "map/domain_risks.h"
#include "monitor/placement/witness_policy.h"
#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

class TargetPolicyTest : public testing::Test {
 protected:
  static constexpr uint32_t kGroupCount = 120;

  TargetPolicyTest() {
    for (ScriptedNode& node : cluster_.nodes) node.storage.capacity_bytes = 100 * kGibibyte;
  }

  void Start() {
    cluster_.StartAll();
    cluster_.RunFor(30s);
  }

  double SumOnNode(NodeId node, const std::function<double(GroupId)>& get_size = [](GroupId) { return 1; }) const {
    double sum = 0;
    for (const GroupId group : cluster_.map.groups.GetIds())
      sum += Contains(cluster_.map.groups[group].targets, node) ? get_size(group) : 0;
    return sum;
  }

  // The groups that node 0 has now become `factor` times as large as the others, which have `bytes`.
  void EnlargeGroupsOfNode0(uint64_t bytes, uint64_t factor) {
    cluster_.count_group = [rows = cluster_.map.groups, bytes, factor](GroupId group) {
      return GroupUsage{group, Contains(rows[group].targets, 0) ? factor * bytes : bytes};
    };
  }

  StatusCode Reweight(NodeId node, uint64_t weight) {
    return cluster_.CallMonitor({{"command", "reweight"}, {"nodes", {node}}, {"weight", weight}}).code;
  }

  MonitorTestCluster cluster_{6, 3, kGroupCount};
};

TEST_F(TargetPolicyTest, FirstPlacementFollowsTheDisks) {
  cluster_.nodes[3].storage.capacity_bytes *= 4;
  cluster_.StartAll();
  EXPECT_EQ(SumOnNode(0), 24);
  EXPECT_EQ(SumOnNode(3), 96);
  EXPECT_TRUE(cluster_.map.AreTargetsLiveVoters(cluster_.map.groups[0]));
}

TEST_F(TargetPolicyTest, SmallGroupsOnLargeDisksMoveNothing) {
  Start();
  const Epoch epoch = cluster_.map.epoch;
  EnlargeGroupsOfNode0(1000, 1000);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.map.epoch, epoch);
}

TEST_F(TargetPolicyTest, LargeGroupsLeaveANodeWithinTheLimitOfItsHost) {
  Start();
  EnlargeGroupsOfNode0(kGibibyte / 4, 4);
  cluster_.RunFor(60s);
  // The scripted nodes finish no move.
  EXPECT_EQ(SumOnNode(0), kGroupCount / 2.0 - cluster_.options.moves_per_host);
  EXPECT_FALSE(cluster_.GetMonitor(0).GetHealth().is_balanced);
}

// Node 3 is the only other one in the rack of node 0, and has 60 GiB of groups.
TEST_F(TargetPolicyTest, DrainMovesOnlyWhatFits) {
  cluster_.count_group = [](GroupId group) { return GroupUsage{group, kGibibyte}; };
  Start();
  cluster_.KillNode(0);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {0}}}).code, StatusCode::kOk);
  cluster_.RunFor(10s);
  EXPECT_EQ(SumOnNode(3), 90);
  EXPECT_EQ(nlohmann::json::parse(cluster_.CallMonitor({{"command", "status"}}).json).at("unplaced_group_count"), 30);
  cluster_.nodes[3].status.available_bytes = 200 * kGibibyte;
  cluster_.RunFor(10s);
  EXPECT_EQ(SumOnNode(0), 0);
}

TEST_F(TargetPolicyTest, TombstonesKeepNoGroupOffASmallDisk) {
  constexpr uint64_t kGroupBytes = kGibibyte / 100;
  cluster_.count_group = [](GroupId group) {
    return GroupUsage{.group = group, .bytes = kGroupBytes, .tombstone_bytes = uint64_t{kGibibyte}};
  };
  Start();
  for (ScriptedNode& node : cluster_.nodes) {
    node.status.used_bytes = 60 * (kGibibyte + kGroupBytes);
    node.status.available_bytes = 20 * kGibibyte;
    node.storage.garbage_bytes = uint64_t{0};
  }
  cluster_.RunFor(10s);
  cluster_.KillNode(0);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "change-membership"}, {"drained", {0}}}).code, StatusCode::kOk);
  cluster_.RunFor(10s);
  EXPECT_EQ(SumOnNode(0), 0);
}

TEST_F(TargetPolicyTest, BalancingLeavesTheSpaceOfAnotherProgram) {
  cluster_.count_group = [](GroupId group) { return GroupUsage{group, kGibibyte}; };
  Start();
  cluster_.nodes[3].status.used_bytes = 60 * kGibibyte;
  cluster_.nodes[3].status.available_bytes = 10 * kGibibyte;
  cluster_.RunFor(10s);
  ASSERT_EQ(Reweight(3, 1000), StatusCode::kOk);
  cluster_.RunFor(10s);
  EXPECT_EQ(SumOnNode(3), 63);
}

TEST_F(TargetPolicyTest, CountsFromDifferentTimesMoveNothingDuringABulkLoad) {
  const TimePoint start_time = cluster_.clock.now;
  // Every group grows at the same rate for 60 s, and each primary counts every 5 s.
  cluster_.count_group = [&](GroupId group) {
    const int64_t phase_s = cluster_.map.groups[group].primary.node % 5;
    const int64_t elapsed_s = (cluster_.clock.now - start_time) / 1s;
    const int64_t counted_s = std::clamp<int64_t>((elapsed_s + phase_s) / 5 * 5 - phase_s - 30, 0, 60);
    return GroupUsage{group, counted_s * kGibibyte / 100};
  };
  Start();
  const Epoch epoch = cluster_.map.epoch;
  cluster_.RunFor(150s);
  EXPECT_EQ(cluster_.map.epoch, epoch);
}

TEST_F(TargetPolicyTest, SizesAreNotEvenedOutUntilTheyAreCounted) {
  cluster_.count_group = [](GroupId) { return std::nullopt; };
  Start();
  EXPECT_TRUE(cluster_.GetMonitor(0).GetHealth().is_balanced);
  ASSERT_EQ(Reweight(0, 50), StatusCode::kOk);
  cluster_.RunFor(10s);
  EXPECT_EQ(SumOnNode(0), 60);
  EXPECT_FALSE(cluster_.GetMonitor(0).GetHealth().is_balanced);
  cluster_.count_group = [](GroupId group) { return GroupUsage{group}; };
  cluster_.RunFor(3s);
  EXPECT_EQ(SumOnNode(0), 40);
}

TEST_F(TargetPolicyTest, WeightOutlastsBootsUntilTheirWeightChanges) {
  Start();
  EXPECT_EQ(Reweight(0, 0), StatusCode::kInvalidArgument);
  EXPECT_EQ(Reweight(0, uint64_t{1} << 32), StatusCode::kInvalidArgument);
  ASSERT_EQ(Reweight(0, 300), StatusCode::kOk);
  cluster_.StartNode(0);
  cluster_.RunFor(3s);
  EXPECT_EQ(cluster_.map.nodes[0].weight, 300);
  cluster_.nodes[0].boot.weight = 70;
  cluster_.StartNode(0);
  cluster_.RunFor(3s);
  EXPECT_EQ(cluster_.map.nodes[0].weight, 70);
}

TEST(HostPolicyTest, StandInsOfAFailedHostAvoidTheHostsOfTheOtherVoters) {
  MonitorTestCluster cluster(12, 2, 64);
  for (NodeId node = 0; node < 12; ++node) cluster.nodes[node].storage.host = std::to_string(node % 4);
  cluster.StartAll();
  cluster.RunFor(30s);
  for (const DomainRisk& risk : ListDomainRisks(cluster.map)) EXPECT_STREQ(risk.kind, "rack");
  for (const NodeId node : {0, 4, 8}) cluster.KillNode(node);
  cluster.RunFor(40s);
  for (const GroupRow& row : cluster.map.groups) {
    std::set<NodeId> hosts;
    for (const NodeId node : ListMemberNodes(row)) hosts.insert(node % 4);
    EXPECT_EQ(row.stand_in != kNoNode, hosts.contains(0));
    EXPECT_EQ(hosts.size(), ListMemberNodes(row).size());
  }
}

TEST(HostPolicyTest, NoHostHasOverAThirdOfTheWitnessesOfOneRack) {
  std::vector<WitnessCandidate> candidates;
  for (NodeId node = 0; node < 16; ++node) {
    const char* host = node < 12 ? "large" : (node < 14 ? "first" : "second");
    candidates.push_back({.node = node, .rack = "0", .is_running = true, .host = host});
  }
  EXPECT_EQ(SelectWitnesses(candidates), std::vector<NodeId>({0, 1, 12, 13, 14, 15}));
}

}  // namespace
}  // namespace kaskade

// Simulates the balancer on growing clusters with disks of 1:2:4, groups of uneven size, splits and moves that take
// time. It prints the figures of docs/performance.md.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <functional>
#include <numeric>
#include <random>
#include <set>

#include "map/domain_tree.h"
#include "map/placement.h"

namespace kaskade {
namespace {

constexpr size_t kGroupsPerNode = 33;
constexpr PlacementLimits kLimits{
    .max_changes = 500, .max_optional_changes = 100, .moves_per_host = 8, .max_checks = 200'000};

class SimulatedCluster {
 public:
  // Returns the rack of a node, and the node's index among those of that rack.
  using Topology = std::function<std::pair<size_t, size_t>(size_t node)>;

  SimulatedCluster(Topology topology, size_t node_count, size_t nodes_per_host = 1)
      : topology_(std::move(topology)), nodes_per_host_(nodes_per_host) {
    AddNodes(node_count);
    for (const TargetSet& targets : PlaceGroups(nodes, kGroupsPerNode * node_count, 1)) groups.push_back({targets});
    ResizeGroups(0.2);
    Rebalance();
  }

  void AddNodes(size_t node_count) {
    while (nodes.size() < node_count) {
      const auto [rack, index] = topology_(nodes.size());
      nodes.push_back({.rack = std::to_string(rack),
                       .weight = static_cast<double>(1 << (index % 3)),
                       .may_receive = true,
                       .host = std::to_string(index / nodes_per_host_)});
    }
  }

  // Multiplies each size by a random factor with the mean 1 and about this standard deviation.
  void ResizeGroups(double deviation) {
    std::lognormal_distribution<double> factor(-deviation * deviation / 2, deviation);
    for (PlacementGroup& group : groups) group.size *= factor(random_);
  }

  // Splits the largest groups into uneven halves until there are kGroupsPerNode for each node.
  void SplitGroups() {
    const auto get_size = [](const PlacementGroup& group) { return group.size; };
    std::ranges::make_heap(groups, {}, get_size);
    while (groups.size() < kGroupsPerNode * nodes.size()) {
      std::ranges::pop_heap(groups, {}, get_size);
      PlacementGroup parent = std::move(groups.back());
      groups.pop_back();
      const double lower_part = std::uniform_real_distribution(0.45, 0.55)(random_);
      for (const double part : {lower_part, 1 - lower_part}) {
        groups.push_back({.targets = parent.targets, .size = parent.size * part, .width = parent.width / 2});
        std::ranges::push_heap(groups, {}, get_size);
      }
    }
  }

  // Runs steps until nothing moves. A move takes 1 to 3 steps. Returns the moved size.
  double Rebalance() {
    double moved_size = 0;
    for (size_t step_count = 0; step_count < 5000; ++step_count) {
      StartStep();
      std::vector<PlacementGroup> planned = groups;
      const std::clock_t start_time = std::clock();
      const PlacementStep step = RebalanceGroups(nodes, planned, limits, random_());
      max_step_ms = std::max(max_step_ms, 1e3 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
      if (step.changed_groups.empty() && moves_.empty() && !step.is_cut_short) return moved_size;
      for (const size_t index : step.changed_groups) moved_size += ApplyTargets(index, planned[index].targets);
      CheckHostLimit();
    }
    ADD_FAILURE() << "the balancer does not converge";
    return moved_size;
  }

  // Returns the size of each node's replicas over its share.
  std::vector<double> ListFills() const {
    std::vector<double> fills(nodes.size());
    const std::vector<double> shares = ListShares();
    for (const PlacementGroup& group : groups) {
      for (const NodeId node : group.targets) fills[node] += group.size / shares[node];
    }
    return fills;
  }

  std::vector<double> ListShares() const {
    std::vector<double> shares = DomainTree(nodes).GetShares();
    const double total_size = GetTotalSize();
    for (double& share : shares) share *= total_size;
    return shares;
  }

  double GetTotalSize() const {
    return std::accumulate(groups.begin(), groups.end(), 0.0,
                           [](double sum, const PlacementGroup& group) { return sum + group.size; });
  }

  double GetMaxDeviation() const {
    const auto [lowest, highest] = std::ranges::minmax(ListFills());
    return std::max(highest - 1, 1 - lowest);
  }

  double GetMeanPeerCount() const {
    std::vector<std::set<NodeId>> members(nodes.size());
    for (const PlacementGroup& group : groups) {
      for (const NodeId node : group.targets) members[node].insert(group.targets.begin(), group.targets.end());
    }
    double count = 0;
    for (const std::set<NodeId>& node_members : members) count += static_cast<double>(node_members.size() - 1);
    return count / static_cast<double>(nodes.size());
  }

  // Returns the most by which the width that a node leads differs from its share, in the widest groups.
  double GetMaxPrimaryExcess() const {
    std::vector<double> excess = DomainTree(nodes).GetShares();
    double total_width = 0;
    for (const PlacementGroup& group : groups) total_width += group.width;
    for (double& value : excess) value *= -total_width / kReplicaCount;
    for (const PlacementGroup& group : groups) excess[group.targets[0]] += group.width;
    const auto [lowest, highest] = std::ranges::minmax(excess);
    return std::max(highest, -lowest) / std::ranges::max(groups, {}, &PlacementGroup::width).width;
  }

  std::vector<PlacementNode> nodes;
  std::vector<PlacementGroup> groups;
  PlacementLimits limits = kLimits;
  double max_step_ms = 0;

 private:
  struct Move {
    size_t group = 0;
    std::vector<NodeId> nodes;  // The source and the destination.
    uint64_t remaining_step_count = 0;
  };

  void StartStep() {
    for (PlacementNode& node : nodes) node.move_cost = 0;
    for (Move& move : moves_) groups[move.group].may_move = --move.remaining_step_count == 0;
    std::erase_if(moves_, [](const Move& move) { return move.remaining_step_count == 0; });
    for (const Move& move : moves_) {
      for (const NodeId node : move.nodes) ++nodes[node].move_cost;
    }
  }

  double ApplyTargets(size_t index, const TargetSet& targets) {
    PlacementGroup& group = groups[index];
    Move move{index, {}, 1 + random_() % 3};
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      if (!Contains(group.targets, targets[slot])) move.nodes.push_back(targets[slot]);
      if (!Contains(targets, group.targets[slot])) move.nodes.push_back(group.targets[slot]);
    }
    group.targets = targets;
    if (!move.nodes.empty()) moves_.push_back(move);
    return group.size * static_cast<double>(move.nodes.size()) / 2;
  }

  void CheckHostLimit() const {
    const DomainTree domains(nodes);
    std::vector<std::set<size_t>> moving_groups(domains.GetHostCount());
    for (const Move& move : moves_) {
      for (const NodeId node : move.nodes) moving_groups[domains.GetHost(node)].insert(move.group);
    }
    for (const std::set<size_t>& host_groups : moving_groups) ASSERT_LE(host_groups.size(), kLimits.moves_per_host);
  }

  const Topology topology_;
  const size_t nodes_per_host_;
  std::mt19937_64 random_{1};
  std::vector<Move> moves_;
};

SimulatedCluster::Topology MakeFixedRacks(size_t rack_count) {
  return [rack_count](size_t node) { return std::pair(node % rack_count, node / rack_count); };
}

// The first 120 nodes fill 4 racks, and each further 40 are a new rack.
std::pair<size_t, size_t> AssignToGrowingRacks(size_t node) {
  return node < 120 ? std::pair(node % 4, node / 4) : std::pair(1 + node / 40, node % 40);
}

void GrowAndCheck(SimulatedCluster& cluster, const std::vector<size_t>& node_counts) {
  for (const size_t node_count : node_counts) {
    SCOPED_TRACE(node_count);
    std::vector<double> old_shares = cluster.ListShares();
    old_shares.resize(node_count);
    cluster.AddNodes(node_count);
    const std::vector<double> shares = cluster.ListShares();
    double minimum = 0;
    for (size_t node = 0; node < node_count; ++node) minimum += std::max(shares[node] - old_shares[node], 0.0);
    cluster.SplitGroups();
    cluster.max_step_ms = 0;
    const double ratio = cluster.Rebalance() / minimum;
    std::printf("%4zu nodes, %5zu groups: moved %.3f of the minimum, fills within %.1f%%, %3.0f peers, step %.1f ms\n",
                node_count, cluster.groups.size(), ratio, 100 * cluster.GetMaxDeviation(), cluster.GetMeanPeerCount(),
                cluster.max_step_ms);
    EXPECT_LE(ratio, 1.1);
    EXPECT_LE(cluster.GetMaxDeviation(), 0.05);
    EXPECT_LE(cluster.GetMaxPrimaryExcess(), 1.5);
  }
}

TEST(PlacementGrowthTest, GrowsByRacks) {
  SimulatedCluster cluster(AssignToGrowingRacks, 12);
  GrowAndCheck(cluster, {24, 48, 120, 160, 320, 321});
}

TEST(PlacementGrowthTest, GrowsFrom12To2400Nodes) {
  SimulatedCluster cluster(AssignToGrowingRacks, 12);
  cluster.limits.max_optional_changes = SIZE_MAX;  // The monitor's limit would make the test 4 times as long.
  GrowAndCheck(cluster, {24, 48, 120, 160, 320, 600, 1200, 1240, 2400, 2401});
}

TEST(PlacementGrowthTest, GrowsInThreeRacks) {
  SimulatedCluster cluster(MakeFixedRacks(3), 12);
  GrowAndCheck(cluster, {13, 18, 36, 37, 90, 180, 300});
}

TEST(PlacementGrowthTest, GrowsInTwoRacksOfHostsWithThreeDisks) {
  SimulatedCluster cluster(MakeFixedRacks(2), 12, /*nodes_per_host=*/3);
  GrowAndCheck(cluster, {18, 24, 48, 120});
}

TEST(PlacementGrowthTest, GrowsTenfoldAtOnce) {
  SimulatedCluster cluster(MakeFixedRacks(4), 12);
  GrowAndCheck(cluster, {120});
}

TEST(PlacementGrowthTest, SizesThatOscillateMoveAlmostNothing) {
  SimulatedCluster cluster(MakeFixedRacks(6), 120);
  const std::vector<PlacementGroup> original = cluster.groups;
  double late_moved_size = 0;
  for (int round = 0; round < 200; ++round) {
    for (size_t index = 0; index < original.size(); ++index) cluster.groups[index].size = original[index].size;
    cluster.ResizeGroups(0.03);
    const double moved_size = cluster.Rebalance();
    late_moved_size += round >= 100 ? moved_size : 0;
  }
  const double moved_part = late_moved_size / (kReplicaCount * cluster.GetTotalSize());
  std::printf("the last 100 rounds moved %.3f%% of the replicas\n", 100 * moved_part);
  EXPECT_LE(moved_part, 0.005);
}

TEST(PlacementGrowthTest, GroupLargerThanAShareEndsTheMoves) {
  SimulatedCluster cluster(MakeFixedRacks(4), 48);
  cluster.groups[0].size = 2 * std::ranges::max(cluster.ListShares());
  cluster.Rebalance();
  EXPECT_EQ(cluster.Rebalance(), 0);
  for (const NodeId node : cluster.groups[0].targets) {
    const auto is_on_node = [&](const PlacementGroup& group) { return Contains(group.targets, node); };
    EXPECT_EQ(std::ranges::count_if(cluster.groups, is_on_node), 1);
  }
}

TEST(PlacementGrowthTest, StepEndsAfterItsChecks) {
  SimulatedCluster cluster(MakeFixedRacks(3), 300);
  for (PlacementNode& node : cluster.nodes) node.may_receive = node.rack != "0";
  for (size_t node = 0; node < 150; node += 3) cluster.nodes[node].weight = 0;
  const PlacementStep step = RebalanceGroups(cluster.nodes, cluster.groups, {.max_checks = 1000}, 1);
  EXPECT_TRUE(step.is_cut_short);
}

}  // namespace
}  // namespace kaskade

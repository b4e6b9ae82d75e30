#include "map/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <ranges>
#include <set>

namespace kaskade {
namespace {

std::vector<PlacementNode> MakeNodes(size_t node_count, size_t rack_count) {
  std::vector<PlacementNode> nodes;
  for (size_t node = 0; node < node_count; ++node) nodes.push_back({std::to_string(node % rack_count), 1, true});
  return nodes;
}

std::vector<double> CountInSlots(size_t node_count, const std::vector<TargetSet>& groups, size_t first, size_t last) {
  std::vector<double> counts(node_count);
  for (const TargetSet& targets : groups) {
    for (size_t slot = first; slot <= last; ++slot) ++counts[targets[slot]];
  }
  return counts;
}

// Expects replicas and primaries in proportion to the weights, within 5% or one group.
void ExpectBalanced(const std::vector<PlacementNode>& nodes, const std::vector<TargetSet>& groups) {
  double weight_sum = 0;
  for (const PlacementNode& node : nodes) weight_sum += node.weight;
  for (const size_t slot_count : {1, 3}) {
    const std::vector<double> counts = CountInSlots(nodes.size(), groups, 0, slot_count - 1);
    for (NodeId node = 0; node < nodes.size(); ++node) {
      const double share = static_cast<double>(groups.size() * slot_count) * nodes[node].weight / weight_sum;
      ASSERT_NEAR(counts[node], share, std::max(1.0, share * 0.05) + 1e-9)
          << "node " << node << ", slots " << slot_count;
    }
  }
}

void ExpectRackCount(const std::vector<PlacementNode>& nodes, const std::vector<TargetSet>& groups, size_t expected) {
  for (const TargetSet& targets : groups) {
    std::set<std::string> racks;
    for (const NodeId node : targets) racks.insert(nodes[node].rack);
    ASSERT_EQ(std::set(targets.begin(), targets.end()).size(), 3);
    ASSERT_EQ(racks.size(), expected);
  }
}

// Rebalances in steps, as a monitor does, and returns the number of replicas that were ever moved.
size_t RebalanceFully(const std::vector<PlacementNode>& nodes, std::vector<TargetSet>& targets) {
  size_t move_count = 0;
  for (uint64_t step = 0; step < 1000; ++step) {
    std::vector<PlacementGroup> groups;
    for (const TargetSet& group_targets : targets) groups.push_back({group_targets});
    const std::vector<size_t> changed = RebalanceGroups(nodes, groups, {.max_changes = 500}, step).changed_groups;
    if (changed.empty()) return move_count;
    for (const size_t group : changed) {
      for (const NodeId node : groups[group].targets) move_count += Contains(targets[group], node) ? 0 : 1;
      targets[group] = groups[group].targets;
    }
  }
  ADD_FAILURE() << "the balancer does not converge";
  return move_count;
}

struct Shape {
  size_t node_count;
  size_t rack_count;
  size_t group_count;
};

class PlacementShapeTest : public testing::TestWithParam<Shape> {};

INSTANTIATE_TEST_SUITE_P(Shapes, PlacementShapeTest,
                         testing::Values(Shape{6, 3, 24}, Shape{6, 3, 100}, Shape{12, 4, 200}, Shape{20, 5, 333},
                                         Shape{10, 10, 64}, Shape{300, 10, 5000}, Shape{1000, 25, 20000},
                                         Shape{1200, 30, 20000}));

TEST_P(PlacementShapeTest, PlacesEvenlyInDistinctRacksAndThenMovesNothing) {
  const std::vector<PlacementNode> nodes = MakeNodes(GetParam().node_count, GetParam().rack_count);
  for (uint64_t seed = 0; seed < (nodes.size() > 100 ? 2 : 50); ++seed) {
    std::vector<TargetSet> groups = PlaceGroups(nodes, GetParam().group_count, seed);
    ExpectBalanced(nodes, groups);
    ExpectRackCount(nodes, groups, 3);
    const std::vector<TargetSet> placed = groups;
    RebalanceFully(nodes, groups);
    ASSERT_EQ(groups, placed);
  }
}

TEST_P(PlacementShapeTest, MovesLittleMoreThanTheMinimum) {
  const auto [node_count, rack_count, group_count] = GetParam();
  const std::vector<PlacementNode> initial_nodes = MakeNodes(node_count, rack_count);
  const std::vector<TargetSet> initial = PlaceGroups(initial_nodes, group_count, 1);
  const std::vector<double> initial_counts = CountInSlots(node_count, initial, 0, 2);
  const auto expect_minimal = [&](const char* change, const std::vector<PlacementNode>& nodes) {
    SCOPED_TRACE(change);
    std::vector<TargetSet> groups = initial;
    const size_t move_count = RebalanceFully(nodes, groups);
    const std::vector<double> counts = CountInSlots(nodes.size(), groups, 0, 2);
    double filled = 0;
    double emptied = 0;
    for (NodeId node = 0; node < nodes.size(); ++node) {
      if (node >= node_count) filled += counts[node];
      if (nodes[node].weight > 0) continue;
      emptied += initial_counts[node];
      EXPECT_EQ(counts[node], 0);
    }
    EXPECT_GT(move_count, 0);
    EXPECT_LE(static_cast<double>(move_count), 1.2 * std::max(filled, emptied));
    ExpectRackCount(nodes, groups, 3);
    if (rack_count > 4) ExpectBalanced(nodes, groups);
    std::printf("%zu nodes, %s: %zu moves, minimum %.0f\n", node_count, change, move_count, std::max(filled, emptied));
  };
  std::vector<PlacementNode> nodes = initial_nodes;
  nodes.push_back(nodes[0]);
  expect_minimal("add a node", nodes);
  nodes[0] = {};
  expect_minimal("replace a node", nodes);
  nodes.pop_back();
  expect_minimal("drain a node", nodes);
  nodes = initial_nodes;
  nodes.insert(nodes.end(), node_count / rack_count, {"new", 1, true});
  expect_minimal("add a rack", nodes);
  for (NodeId node = 0; node < node_count; node += rack_count) nodes[node] = {};
  expect_minimal("replace a rack", nodes);
  nodes.resize(node_count);
  if (rack_count > 3) expect_minimal("drain a rack", nodes);
}

TEST(PlacementTest, BoundsPeersAndSpreadsSuccessors) {
  const std::vector<PlacementNode> nodes = MakeNodes(1000, 25);
  const std::vector<TargetSet> groups = PlaceGroups(nodes, 20000, 7);
  std::vector<std::set<NodeId>> peers(nodes.size());
  std::map<std::pair<NodeId, NodeId>, int> inherited_counts;
  for (const TargetSet& targets : groups) {
    for (const NodeId node : targets) peers[node].insert(targets.begin(), targets.end());
    EXPECT_LE(++inherited_counts[std::pair(targets[0], targets[1])], 3);
  }
  for (const std::set<NodeId>& node_peers : peers) {
    EXPECT_GE(node_peers.size(), 35);  // 20 copysets have 41 nodes at most.
    EXPECT_LE(node_peers.size(), 45);
  }
  for (const double count : CountInSlots(nodes.size(), groups, 1, 1)) EXPECT_NEAR(count, 20, 5);
}

TEST(PlacementTest, RebuildsALostNodeOnManyNodesAtOnce) {
  std::vector<PlacementNode> nodes = MakeNodes(1200, 30);
  std::vector<TargetSet> groups = PlaceGroups(nodes, 20000, 7);
  for (NodeId lost = 0; lost < 30; ++lost) {
    const std::vector<TargetSet> before = groups;
    nodes[lost].weight = 0;
    RebalanceFully(nodes, groups);
    std::map<NodeId, int> received_counts;
    std::map<NodeId, int> source_counts;  // Each of those groups has 2 sources.
    for (GroupId group = 0; group < groups.size(); ++group) {
      if (!Contains(before[group], lost)) continue;
      for (const NodeId node : groups[group]) ++(Contains(before[group], node) ? source_counts : received_counts)[node];
    }
    EXPECT_EQ(std::ranges::max(received_counts | std::views::values), 1) << lost;
    EXPECT_LE(std::ranges::max(source_counts | std::views::values), 6) << lost;
    EXPECT_GE(source_counts.size(), 28) << lost;
  }
}

TEST(PlacementTest, FollowsWeights) {
  std::vector<PlacementNode> nodes = MakeNodes(60, 6);
  for (NodeId node = 0; node < nodes.size(); ++node) nodes[node].weight = 1 + node % 4;
  ExpectBalanced(nodes, PlaceGroups(nodes, 3000, 1));
}

TEST(PlacementTest, UsesDistinctNodesAndAllRacksIfThereAreFewerThanThree) {
  for (const size_t rack_count : {1, 2}) {
    for (const size_t node_count : {4, 8}) {
      const std::vector<PlacementNode> nodes = MakeNodes(node_count, rack_count);
      const std::vector<TargetSet> groups = PlaceGroups(nodes, 100, 1);
      ExpectRackCount(nodes, groups, rack_count);
      ExpectBalanced(nodes, groups);
    }
  }
}

TEST(PlacementTest, RestoresDistinctRacksWhenAThirdRackIsAdded) {
  std::vector<PlacementNode> nodes = MakeNodes(4, 2);
  std::vector<TargetSet> groups = PlaceGroups(nodes, 90, 1);
  nodes.insert(nodes.end(), 2, {"third", 1, true});
  EXPECT_LE(RebalanceFully(nodes, groups), 108);
  ExpectRackCount(nodes, groups, 3);
  ExpectBalanced(nodes, groups);
}

// Host H is in rack H modulo `rack_count`.
std::vector<PlacementNode> MakeHosts(const std::vector<size_t>& disk_counts, size_t rack_count) {
  std::vector<PlacementNode> nodes;
  for (size_t host = 0; host < disk_counts.size(); ++host) {
    nodes.insert(
        nodes.end(), disk_counts[host],
        {.rack = std::to_string(host % rack_count), .weight = 1, .may_receive = true, .host = std::to_string(host)});
  }
  return nodes;
}

void ExpectHostCount(const std::vector<PlacementNode>& nodes, const std::vector<TargetSet>& groups, size_t expected) {
  for (const TargetSet& targets : groups) {
    ASSERT_EQ(std::set({nodes[targets[0]].host, nodes[targets[1]].host, nodes[targets[2]].host}).size(), expected);
  }
}

TEST(PlacementTest, UsesAsManyHostsAsPossible) {
  const std::vector<std::vector<size_t>> shapes = {{4},       {3, 3},       {5, 1},      {3, 3, 3},
                                                   {6, 1, 1}, {3, 3, 3, 3}, {8, 1, 2, 1}};
  for (const std::vector<size_t>& disk_counts : shapes) {
    for (size_t rack_count = 1; rack_count <= std::min<size_t>(2, disk_counts.size()); ++rack_count) {
      const std::vector<PlacementNode> nodes = MakeHosts(disk_counts, rack_count);
      std::vector<TargetSet> groups = PlaceGroups(nodes, 256, 1);
      ExpectRackCount(nodes, groups, rack_count);
      ExpectHostCount(nodes, groups, std::min<size_t>(3, disk_counts.size()));
      EXPECT_EQ(RebalanceFully(nodes, groups), 0);
    }
  }
}

TEST(PlacementTest, SeparatesReplicasOnceTheHostsAreKnown) {
  const std::vector<PlacementNode> nodes = MakeHosts({3, 3, 3, 3}, 2);
  std::vector<PlacementNode> unknown_hosts = nodes;
  for (PlacementNode& node : unknown_hosts) node.host.clear();
  std::vector<TargetSet> groups = PlaceGroups(unknown_hosts, 256, 1);
  const size_t invalid_count = std::ranges::count_if(groups, [&](const TargetSet& targets) {
    return std::set({nodes[targets[0]].host, nodes[targets[1]].host, nodes[targets[2]].host}).size() < 3;
  });
  ASSERT_GT(invalid_count, 50);
  EXPECT_LE(RebalanceFully(nodes, groups), invalid_count * 5 / 4);
  ExpectHostCount(nodes, groups, 3);
  ExpectBalanced(nodes, groups);
}

TEST(PlacementTest, FillsANodeWhoseRackMustHoldEveryGroup) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::vector<TargetSet> groups = PlaceGroups(MakeNodes(8, 4), 96, seed);
    RebalanceFully(MakeNodes(9, 4), groups);
    for (const double count : CountInSlots(9, groups, 0, 2)) ASSERT_NEAR(count, 32, 1) << seed;
  }
}

TEST(PlacementTest, KeepsReplicasThatHaveNowhereToGo) {
  std::vector<PlacementNode> nodes = MakeNodes(6, 3);
  std::vector<TargetSet> groups = PlaceGroups(nodes, 30, 1);
  nodes[0].weight = 0;
  nodes[3].may_receive = false;
  EXPECT_EQ(RebalanceFully(nodes, groups), 0);
}

}  // namespace
}  // namespace kaskade

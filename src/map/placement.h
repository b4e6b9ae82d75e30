#pragma once

// Chooses the targets of groups (journal/balancing-bytes.md). The first target of a group is its preferred primary.

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

struct PlacementNode {
  std::string rack;          // Empty if the ID is unused.
  double weight = 0;         // With 0, its replicas move to other nodes where the limits of the domains allow that.
  bool may_receive = false;  // Replicas may move to it.
  bool is_leaving = false;   // It is no part of the cluster's intended shape, but its replicas count for its domains.
  std::string host;          // Within `rack`. If it is empty, the node is a host of its own.
  bool is_failing = false;   // Replicas that must leave it do not wait for PlacementLimits::moves_per_host.
  double move_cost = 0;      // Summed over the running moves to or from it.
  // What further replicas may take of its disk. A move away adds nothing, since the copy stays until that has ended.
  double spare_bytes = std::numeric_limits<double>::infinity();
};

struct PlacementGroup {
  TargetSet targets;
  bool may_move = true;         // A replica may move only to even out the load.
  std::vector<NodeId> holders;  // Former targets that still hold a copy. A replica may always move back to them.
  double size = 1;              // Positive. Replicas are balanced by it.
  double width = 1;             // Of its hash range, in any unit. Preferred primaries are balanced by it.
  double move_cost = 1;         // The part of PlacementLimits::moves_per_host that a move of one replica takes.
  double uncertainty = 0;       // By how much `size` may be off. It widens the tolerance of the group's nodes.
  double bytes = 0;             // What a new copy takes of PlacementNode::spare_bytes.
};

struct PlacementLimits {
  size_t max_changes = SIZE_MAX;
  size_t max_optional_changes = SIZE_MAX;  // No change that only evens out follows this many of any kind.
  double moves_per_host = std::numeric_limits<double>::infinity();
  size_t max_checks = SIZE_MAX;  // Of nodes and groups in each search, which bounds the time of a step.
  bool expects_splits = false;   // No move then carries a node past its share, since halves will fit better.
  bool may_even_out = true;      // Otherwise only invalid targets are replaced.
};

struct PlacementStep {
  std::vector<size_t> changed_groups;  // Indexes, in order.
  bool has_deferred_move = false;      // It waits for running moves, or for PlacementLimits::may_even_out.
  bool is_cut_short = false;           // A step with another seed may find an invalid target that this one has not.
  // Indexes, in order. They keep an invalid target only because no node that may replace it has the space.
  std::vector<size_t> groups_without_space;
};

// Returns the targets of `group_count` new groups: in distinct racks if there are at least 3, on distinct hosts if that
// is possible, and in proportion to the weights as far as that allows. In a large cluster, up to 3 groups have the same
// targets. Requires: at least 3 `nodes` have a rack and a weight and may receive.
std::vector<TargetSet> PlaceGroups(const std::vector<PlacementNode>& nodes, size_t group_count, uint64_t seed);

// Changes the targets of some `groups`. It empties the nodes without weight, separates replicas that share a rack or a
// host, and evens out sizes and preferred primaries with the fewest moves, as far as those fit the nodes' spare bytes.
// Repeated calls converge.
PlacementStep RebalanceGroups(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups,
                              const PlacementLimits& limits, uint64_t seed);

}  // namespace kaskade

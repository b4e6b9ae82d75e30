#pragma once

// Rule V: a rack holds no more of a group's voters than the fullest rack holds of its targets, and likewise a host.
// With 3 or more racks the targets are in distinct ones, so every pair of voters spans two racks. A host name counts
// within its rack. `Map` is a ClusterMap or an EpochBuilder.

#include <algorithm>
#include <compare>

#include "base/instrumentation.h"
#include "map/cluster_map.h"

namespace kaskade {

// Numbers of nodes in one rack, and on one host.
struct DomainCounts {
  bool IsBelow(DomainCounts limits) const { return rack < limits.rack && host < limits.host; }
  auto operator<=>(const DomainCounts&) const = default;

  size_t rack = 0;
  size_t host = 0;
};

inline bool SharesHost(const NodeRecord& first, const NodeRecord& second) {
  return &first == &second || (first.host && first.host == second.host && first.rack == second.rack);
}

template <typename Map>
bool SharesRack(const Map& map, NodeId first, NodeId second) {
  return map.GetNode(first).rack == map.GetNode(second).rack;
}

// Counts those of `nodes` that are in the domains of `node`.
template <typename Map>
DomainCounts CountInDomains(const Map& map, const auto& nodes, NodeId node) {
  DomainCounts counts;
  for (const NodeId other : nodes) {
    if (!SharesRack(map, other, node)) continue;
    ++counts.rack;
    counts.host += SharesHost(map.GetNode(other), map.GetNode(node)) ? 1 : 0;
  }
  return counts;
}

// Returns the numbers of voters of `row` that one rack and one host may hold.
template <typename Map>
DomainCounts GetDomainLimits(const Map& map, const GroupRow& row) {
  DomainCounts limits{1, 1};
  for (const NodeId target : row.targets) {
    const DomainCounts counts = CountInDomains(map, row.targets, target);
    limits = {std::max(limits.rack, counts.rack), std::max(limits.host, counts.host)};
  }
  return limits;
}

// Whether `node` may be a voter of `row` beside those of `voters` that are on other nodes.
template <typename Map>
bool FitsDomainLimits(const Map& map, const GroupRow& row, const VoterSet& voters, NodeId node) {
  TargetSet others;
  for (const Member voter : voters) {
    if (voter.node != node) others.push_back(voter.node);
  }
  return CountInDomains(map, others, node).IsBelow(GetDomainLimits(map, row)) ||
         KASKADE_PLANTED_BUG("ignore_voter_racks");
}

}  // namespace kaskade

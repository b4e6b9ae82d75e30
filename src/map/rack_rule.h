#pragma once

// Rule V: a rack holds no more of a group's voters than the fullest rack holds of its targets. With 3 or more racks the
// targets are in distinct ones, so every pair of voters spans two racks. `Map` is a ClusterMap or an EpochBuilder.

#include <algorithm>

#include "base/instrumentation.h"
#include "map/cluster_map.h"

namespace kaskade {

template <typename Map>
bool SharesRack(const Map& map, NodeId first, NodeId second) {
  return map.GetNode(first).rack == map.GetNode(second).rack;
}

// Returns the number of voters of `row` that one rack may hold.
template <typename Map>
ptrdiff_t GetRackLimit(const Map& map, const GroupRow& row) {
  ptrdiff_t limit = 1;
  for (const NodeId target : row.targets) {
    limit = std::max(limit,
                     std::ranges::count_if(row.targets, [&](NodeId other) { return SharesRack(map, target, other); }));
  }
  return limit;
}

// Whether `node` may be a voter of `row` beside those of `voters` that are on other nodes.
template <typename Map>
bool FitsRackLimit(const Map& map, const GroupRow& row, const VoterSet& voters, NodeId node) {
  const auto is_in_rack = [&](Member voter) { return voter.node != node && SharesRack(map, voter.node, node); };
  return std::ranges::count_if(voters, is_in_rack) < GetRackLimit(map, row) ||
         KASKADE_PLANTED_BUG("ignore_voter_racks");
}

}  // namespace kaskade

#pragma once

// The ranges of key hashes that groups own. Feed cursors and index rows name ranges, so that they outlive a split.

#include <compare>
#include <cstdint>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// Values of the upper 32 bits of a key's hash, from `first` through `last`. The default is all of them.
struct HashRange {
  bool Contains(HashRange other) const { return first <= other.first && other.last <= last; }
  bool Overlaps(HashRange other) const { return first <= other.last && other.first <= last; }
  auto operator<=>(const HashRange&) const = default;

  uint32_t first = 0;
  uint32_t last = UINT32_MAX;
};

// Returns the range with the number `index` of `count` equal ones. Requires: `index < count <= 2^32`.
HashRange MakeEqualRange(uint64_t index, uint64_t count);

// Requires: `group` is in `map`.
HashRange GetGroupRange(const ClusterMap& map, GroupId group);

// Returns the groups whose first hash is in `range`, in hash order. Ranges that partition the hashes thus partition the
// groups, whatever their bounds.
std::vector<GroupId> ListGroupsInRange(const ClusterMap& map, HashRange range);
inline bool IsGroupInRange(const ClusterMap& map, GroupId group, HashRange range) {
  const uint32_t first = GetGroupRange(map, group).first;
  return range.Contains({first, first});
}

}  // namespace kaskade

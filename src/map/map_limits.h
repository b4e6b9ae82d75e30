#pragma once

// What a map from another process must satisfy before any of its numbers is used as an index or a size.

#include "map/cluster_map.h"

namespace kaskade {

inline constexpr NodeId kMaxNodeCount = 65536;
inline constexpr size_t kMaxNodeNameSize = 255;  // Of its address, rack and host.
// Epochs, log indexes and timestamps are below this, so that sums of them cannot overflow.
inline constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

// Whether the epochs of `row` are below kMaxCounter, its node IDs are below `node_count`, and its primary is one of at
// least 2 distinct voters.
bool IsValidRow(const GroupRow& row, size_t node_count = kMaxNodeCount);

// Returns the number of root groups that `map` has once `delta` is applied.
size_t GetRootCountAfter(const ClusterMap& map, const MapDelta& delta);

// Whether `delta` has valid node IDs and rows, gives each hash exactly one group, and keeps the root count and the
// splits of `map`. A split needs cluster version 3.
bool IsValidDelta(const ClusterMap& map, const MapDelta& delta);
// The same for a snapshot whose rows are in `groups`, which came from LeafTable::DecodePages with its root count.
bool IsValidSnapshot(const ClusterMap& map, const MapDelta& snapshot, const LeafTable& groups);

}  // namespace kaskade

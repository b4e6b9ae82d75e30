#pragma once

// Which groups each index server holds, and how many servers a cluster needs (docs/index-servers.md).

#include <algorithm>
#include <cstdint>
#include <optional>

#include "map/hash_range.h"

namespace kaskade {

// Server N holds slice N modulo this count, so each slice has two servers if the cluster has that many.
inline uint32_t GetSliceCount(uint32_t server_count) { return std::max(server_count / 2, std::min(server_count, 1U)); }

// Returns the hashes of the groups of `slice`, or nothing if it has no group.
std::optional<HashRange> GetSliceRange(const ClusterMap& map, uint32_t slice, uint32_t slice_count);

// The manual's sizing rule, as far as the numbers of nodes and groups decide it.
uint32_t GetNeededIndexServerCount(size_t node_count, size_t group_count);

}  // namespace kaskade

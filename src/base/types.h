#pragma once

#include <compare>
#include <cstdint>
#include <limits>

#include "kaskade/object.h"

namespace kaskade {

using NodeId = uint32_t;   // Small and dense: an index into ClusterMap::nodes.
using GroupId = uint32_t;  // An index into ClusterMap::groups.
using Epoch = uint64_t;    // A version of the cluster map. Terms, row versions and incarnations are epochs.
using LogIndex = uint64_t;
using Sequence = uint64_t;  // Counts a store's mutations; never decreases across restarts of an intact store.

// The (term, index) of a log entry. An object's version is the position of the entry that wrote it.
using LogPosition = Version;

inline constexpr NodeId kNoNode = std::numeric_limits<NodeId>::max();

// One store of one node. A wiped, damaged or rolled-back disk gets a new generation and is a new member.
struct Member {
  NodeId node = kNoNode;
  uint32_t generation = 0;

  auto operator<=>(const Member&) const = default;
};

// Identifies one write across retries, and the blob that it staged. `client` is random; zero means no request.
struct RequestId {
  uint64_t client = 0;
  uint64_t sequence = 0;

  auto operator<=>(const RequestId&) const = default;
};

// For boost::hash.
inline size_t hash_value(const RequestId& id) { return id.client ^ (id.sequence * 0x9E3779B97F4A7C15ULL); }

}  // namespace kaskade

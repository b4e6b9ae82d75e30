#pragma once

// Group IDs under which a store keeps the node's own records (docs/formats.md). kEpochMarkGroup and kStopRecordGroup
// have the two highest.

#include "base/types.h"

namespace kaskade {

// A store creates it, empty, when it may have lost synced mutations, and with them whole groups. It stays until the
// node has marked the absent groups as damaged.
inline constexpr GroupId kLossMarkGroup = UINT32_MAX - 2;
// Rule Q: the versions that `status` reports, and those that expire.
inline constexpr GroupId kQuarantineGroup = UINT32_MAX - 3;
inline constexpr GroupId kExpiringQuarantineGroup = UINT32_MAX - 4;
// Rule S: the versions that a salvage has found without proof of their commit.
inline constexpr GroupId kUnprovenGroup = UINT32_MAX - 5;
// Rule C: the states of the copies that are or were log-only. It exists only while there is one.
inline constexpr GroupId kLogOnlyGroup = UINT32_MAX - 6;

inline constexpr bool IsPlacementGroup(GroupId group) { return group < kLogOnlyGroup; }

}  // namespace kaskade

#pragma once

// Rule Y: what each child of a split group inherits. See Store::ForkGroup.

#include <string_view>

#include "base/records.h"
#include "map/group_tree.h"

namespace kaskade {

// Whether both children get the record of `key`: it is group-local, or the tombstone of a released blob. Such a record
// has no payload, and each child changes its own copy.
bool IsSharedKey(std::string_view key);

// Whether `key` belongs to the descendant with `range`.
bool IsKeyInRange(std::string_view key, HashRange range);

// Removes the records of other ranges from `entry`. If none remains of a put or delete, it becomes a no-op that keeps
// its position, request ID, timestamp and result. Restricting it to nested ranges equals restricting it to the last.
void RestrictEntry(LogEntry& entry, HashRange range);

}  // namespace kaskade

#pragma once

// A group's time floor is the highest time of the tombstones that its copy has purged or has never received. It
// stands for the previous time of every key without a record (docs/protocol.md, rule M).

#include <cstdint>

#include "base/clock.h"
#include "store/store.h"

namespace kaskade {

// A time that leads the wall clock by more counts as the error of an earlier clock, and so misdates no other key.
inline constexpr Duration kMaxTimeFloorLead = 15min;

// Returns 0 if `group` has no floor, or if it leads `now_unix_us` by more than kMaxTimeFloorLead.
uint64_t LoadTimeFloor(Store& store, GroupId group, uint64_t now_unix_us);
// Stores `unix_us` in one mutation if it exceeds LoadTimeFloor, and LoadTimeFloor would return it.
void RaiseTimeFloor(Store& store, GroupId group, uint64_t unix_us, uint64_t now_unix_us);
void EraseTimeFloor(Store& store, GroupId group);

inline bool IsPlausibleTimeFloor(uint64_t unix_us, uint64_t now_unix_us) {
  return unix_us <= now_unix_us + ToMicroseconds(kMaxTimeFloorLead);
}

}  // namespace kaskade

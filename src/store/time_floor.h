#pragma once

// A group's time floor is the highest time of the tombstones that its copy has purged or has never received. It
// stands for the previous time of every key without a record (docs/protocol.md, rule M).

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "store/store.h"

namespace kaskade {

// A time that leads the wall clock by more may be the error of an earlier clock. It is kept apart, as the *leading
// floor*, and so misdates no other key unless some later clock agrees with it.
inline constexpr Duration kMaxTimeFloorLead = 15min;

inline bool IsPlausibleTimeFloor(uint64_t unix_us, uint64_t now_unix_us) {
  return unix_us <= now_unix_us || unix_us - now_unix_us <= ToMicroseconds(kMaxTimeFloorLead);
}

// The highest of some times, and the highest that is plausible.
struct TombstoneTimes {
  void AddTime(uint64_t unix_us, uint64_t now_unix_us) {
    highest_unix_us = std::max(highest_unix_us, unix_us);
    if (IsPlausibleTimeFloor(unix_us, now_unix_us)) plausible_unix_us = std::max(plausible_unix_us, unix_us);
  }

  uint64_t plausible_unix_us = 0;
  uint64_t highest_unix_us = 0;
};

TombstoneTimes LoadTimeFloors(Store& store, GroupId group, uint64_t now_unix_us);
// Returns 0 if `group` has no floor that is plausible at `now_unix_us`.
inline uint64_t LoadTimeFloor(Store& store, GroupId group, uint64_t now_unix_us) {
  return LoadTimeFloors(store, group, now_unix_us).plausible_unix_us;
}
// Raises the floor, or the leading floor if `unix_us` is not plausible. Usually at most one mutation.
void RaiseTimeFloor(Store& store, GroupId group, uint64_t unix_us, uint64_t now_unix_us);
void RaiseTimeFloors(Store& store, GroupId group, TombstoneTimes times, uint64_t now_unix_us);
void EraseTimeFloor(Store& store, GroupId group);

}  // namespace kaskade

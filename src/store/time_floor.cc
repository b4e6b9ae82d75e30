#include "store/time_floor.h"

#include "store/group_mark.h"

namespace kaskade {
namespace {

constexpr GroupMark<uint64_t> kTimeFloor{kTimeFloorKind};
constexpr GroupMark<uint64_t> kLeadingTimeFloor{kLeadingTimeFloorKind};

void RaiseLeadingFloor(Store& store, GroupId group, uint64_t unix_us) {
  if (unix_us > kLeadingTimeFloor.Load(store, group).value_or(0)) kLeadingTimeFloor.Save(store, group, unix_us);
}

}  // namespace

TombstoneTimes LoadTimeFloors(Store& store, GroupId group, uint64_t now_unix_us) {
  TombstoneTimes times;
  for (const auto& mark : {kTimeFloor, kLeadingTimeFloor})
    times.AddTime(mark.Load(store, group).value_or(0), now_unix_us);
  return times;
}

void RaiseTimeFloor(Store& store, GroupId group, uint64_t unix_us, uint64_t now_unix_us) {
  if (unix_us == 0) return;
  if (!IsPlausibleTimeFloor(unix_us, now_unix_us)) return RaiseLeadingFloor(store, group, unix_us);
  if (const uint64_t stored = kTimeFloor.Load(store, group).value_or(0); stored >= unix_us) {
    if (IsPlausibleTimeFloor(stored, now_unix_us)) return;
    RaiseLeadingFloor(store, group, stored);
  }
  kTimeFloor.Save(store, group, unix_us);
}

void RaiseTimeFloors(Store& store, GroupId group, TombstoneTimes times, uint64_t now_unix_us) {
  for (const uint64_t unix_us : {times.highest_unix_us, times.plausible_unix_us})
    RaiseTimeFloor(store, group, unix_us, now_unix_us);
}

void EraseTimeFloor(Store& store, GroupId group) {
  kTimeFloor.Erase(store, group);
  kLeadingTimeFloor.Erase(store, group);
}

}  // namespace kaskade

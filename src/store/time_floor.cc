#include "store/time_floor.h"

#include "store/group_mark.h"

namespace kaskade {
namespace {

constexpr GroupMark<uint64_t> kTimeFloor{kTimeFloorKind};

}  // namespace

uint64_t LoadTimeFloor(Store& store, GroupId group, uint64_t now_unix_us) {
  const uint64_t unix_us = kTimeFloor.Load(store, group).value_or(0);
  return IsPlausibleTimeFloor(unix_us, now_unix_us) ? unix_us : 0;
}

void RaiseTimeFloor(Store& store, GroupId group, uint64_t unix_us, uint64_t now_unix_us) {
  if (!IsPlausibleTimeFloor(unix_us, now_unix_us) || unix_us <= LoadTimeFloor(store, group, now_unix_us)) return;
  kTimeFloor.Save(store, group, unix_us);
}

void EraseTimeFloor(Store& store, GroupId group) { kTimeFloor.Erase(store, group); }

}  // namespace kaskade

#include "store/time_floor.h"

#include <string>

#include "base/codec.h"
#include "store/local_record.h"

namespace kaskade {
namespace {

constexpr LogIndex kFirstRecordIndex = LogIndex{1} << 35;  // Above those of the term ends.

std::string MakeRecordKey(GroupId group) { return "time " + std::to_string(group); }

}  // namespace

uint64_t LoadTimeFloor(Store& store, GroupId group, uint64_t now_unix_us) {
  const std::optional<std::string> encoded = ReadLocalRecord(store, MakeRecordKey(group));
  const uint64_t unix_us = encoded ? Decode<uint64_t>(*encoded).value_or(0) : 0;
  return IsPlausibleTimeFloor(unix_us, now_unix_us) ? unix_us : 0;
}

void RaiseTimeFloor(Store& store, GroupId group, uint64_t unix_us, uint64_t now_unix_us) {
  if (!IsPlausibleTimeFloor(unix_us, now_unix_us) || unix_us <= LoadTimeFloor(store, group, now_unix_us)) return;
  WriteLocalRecord(store, MakeRecordKey(group), kFirstRecordIndex + group, Encode(unix_us));
}

void EraseTimeFloor(Store& store, GroupId group) { EraseLocalRecord(store, MakeRecordKey(group)); }

}  // namespace kaskade

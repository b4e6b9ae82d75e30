#pragma once

// The local records of which a node has at most one for each of its groups.

#include <optional>
#include <string>

#include "base/codec.h"
#include "store/local_record.h"
#include "store/reserved_groups.h"

namespace kaskade {

// Each change is one mutation.
struct GroupMarkKind {
  std::optional<std::string> Read(Store& store, GroupId group) const {
    return ReadLocalRecord(store, MakeKey(group), area);
  }
  void Write(Store& store, GroupId group, std::string encoded) const {
    WriteLocalRecord(store, MakeKey(group), first_index + group, std::move(encoded), area);
  }
  void Erase(Store& store, GroupId group) const { EraseLocalRecord(store, MakeKey(group), area); }
  std::string MakeKey(GroupId group) const { return std::string(name) + " " + std::to_string(group); }

  const char* name;
  LogIndex first_index;  // No other kind of local record uses the 2^32 indexes from this one on.
  GroupId area = kStopRecordGroup;
};

inline constexpr GroupMarkKind kSkipMarkKind{"skipped", 2};
inline constexpr GroupMarkKind kTermEndsKind{"terms", LogIndex{1} << 33};
inline constexpr GroupMarkKind kTimeFloorKind{"time", LogIndex{1} << 35};
inline constexpr GroupMarkKind kForkMarkKind{"forked", LogIndex{1} << 36};
inline constexpr GroupMarkKind kVerifiedRangeKind{"verified", LogIndex{1} << 40};
inline constexpr GroupMarkKind kPayloadFloorKind{"payload floor", LogIndex{1} << 41};
inline constexpr GroupMarkKind kLeadingTimeFloorKind{"time ahead", LogIndex{1} << 45};
inline constexpr GroupMarkKind kBlobLeasesKind{"leases", LogIndex{3} << 47};
inline constexpr GroupMarkKind kBlobExpiriesKind{"expiries", LogIndex{3} << 48};
inline constexpr GroupMarkKind kLogOnlyMarkKind{"log-only", 1, kLogOnlyGroup};

// Rule Y4: the children of a split group inherit these.
inline constexpr GroupMarkKind kGroupMarkKinds[] = {
    kSkipMarkKind,     kTermEndsKind,    kTimeFloorKind,        kForkMarkKind,   kVerifiedRangeKind,
    kPayloadFloorKind, kLogOnlyMarkKind, kLeadingTimeFloorKind, kBlobLeasesKind, kBlobExpiriesKind};

// A mark that holds one encodable `Value`.
template <typename Value>
struct GroupMark : GroupMarkKind {
  std::optional<Value> Load(Store& store, GroupId group) const {
    const std::optional<std::string> encoded = Read(store, group);
    return encoded ? Decode<Value>(*encoded) : std::nullopt;
  }
  void Save(Store& store, GroupId group, const Value& value) const { Write(store, group, Encode(value)); }
};

}  // namespace kaskade

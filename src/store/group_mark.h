#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "store/local_record.h"

namespace kaskade {

// A kind of local record that holds one encodable `Value` for each group. Each change is one mutation.
template <typename Value>
struct GroupMark {
  std::optional<Value> Load(Store& store, GroupId group) const {
    const std::optional<std::string> encoded = ReadLocalRecord(store, MakeKey(group), area);
    return encoded ? Decode<Value>(*encoded) : std::nullopt;
  }
  void Save(Store& store, GroupId group, const Value& value) const {
    WriteLocalRecord(store, MakeKey(group), first_index + group, Encode(value), area);
  }
  void Erase(Store& store, GroupId group) const { EraseLocalRecord(store, MakeKey(group), area); }
  std::string MakeKey(GroupId group) const { return std::string(name) + " " + std::to_string(group); }

  const char* name;
  LogIndex first_index;  // No other kind of local record uses the 2^32 indexes from this one on.
  GroupId area = kStopRecordGroup;
};

}  // namespace kaskade

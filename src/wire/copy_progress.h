#pragma once

// How far a member's copy of a group reaches. During a catch-up its records are past the end of its log, and a rebuild
// has no log at all. GroupInspection has no field for that, so the InspectReply carries it in two gauges.

#include <algorithm>
#include <string>

#include "wire/monitor_messages.h"

namespace kaskade {

inline std::string MakeNewestRecordGaugeName(GroupId group, const char* field) {
  return "group_" + std::to_string(group) + "_newest_record_" + field;
}

inline void AddNewestRecordGauges(InspectReply& reply, GroupId group, LogPosition position) {
  reply.gauges.push_back({MakeNewestRecordGaugeName(group, "term"), position.term});
  reply.gauges.push_back({MakeNewestRecordGaugeName(group, "index"), position.index});
}

// Returns `copy`, which is part of `reply`, with the position and lineage of its newest record if that is past its log.
inline GroupInspection ExtendToNewestRecord(GroupInspection copy, const InspectReply& reply, const GroupRow& row) {
  const auto get_gauge = [&](const char* field) -> uint64_t {
    const auto gauge = std::ranges::find(reply.gauges, MakeNewestRecordGaugeName(copy.group, field), &Counter::name);
    return gauge == reply.gauges.end() ? 0 : gauge->value;
  };
  copy.last = std::max(copy.last, LogPosition{get_gauge("term"), get_gauge("index")});
  if (copy.last.term >= row.lineage) copy.lineage = std::max(copy.lineage, row.lineage);
  return copy;
}

}  // namespace kaskade

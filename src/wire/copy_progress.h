#pragma once

// How far a member's copy of a group reaches. During a catch-up its records are past the end of its log, and a rebuild
// has no log at all. GroupInspection has no field for that, so the InspectReply carries it in two gauges.

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>

#include "wire/monitor_messages.h"

namespace kaskade {

inline constexpr const char* kNewestRecordGauges = "newest_record";
// The last durable entry of a log with the lineage of its row. Only a reply that has an unsynced group carries them.
inline constexpr const char* kDurableEntryGauges = "durable_entry";
// Occurs once for each requested group whose copy has diverged or is being rebuilt. Its value is the group. The
// GroupInspection shows such a copy as an empty log of lineage 0.
inline constexpr const char* kNoLineageGauge = "group_without_lineage";
// Likewise, if the copy may hold records of another history than its group's.
inline constexpr const char* kForkedCopyGauge = "group_with_forked_copy";
// Likewise, if the copy is log-only and its backfill progresses. Without progress, such a copy is shown as damaged.
inline constexpr const char* kBackfillGauge = "group_with_backfill";

inline bool HasGroupGauge(const InspectReply& reply, GroupId group, const char* name) {
  return std::ranges::any_of(reply.gauges,
                             [&](const Counter& gauge) { return gauge.value == group && gauge.name == name; });
}

// Fails if the copy of `group` in the `reply` of `node` cannot start a lineage yet, but soon will.
inline Status CheckBackfillIsComplete(NodeId node, const InspectReply& reply, GroupId group) {
  if (!HasGroupGauge(reply, group, kBackfillGauge)) return {};
  return {StatusCode::kUnavailable, "node " + std::to_string(node) + " has the newest log of group " +
                                        std::to_string(group) + ", but still copies its older records; try again"};
}

inline std::string MakePositionGaugeName(GroupId group, const char* name, const char* field) {
  return "group_" + std::to_string(group) + "_" + name + "_" + field;
}

inline void AddPositionGauges(InspectReply& reply, GroupId group, const char* name, LogPosition position) {
  reply.gauges.push_back({MakePositionGaugeName(group, name, "term"), position.term});
  reply.gauges.push_back({MakePositionGaugeName(group, name, "index"), position.index});
}

// Returns the position (0, 0) if `reply` lacks those gauges.
inline LogPosition ReadPositionGauges(const InspectReply& reply, GroupId group, const char* name) {
  const auto get_gauge = [&](const char* field) -> uint64_t {
    const auto gauge = std::ranges::find(reply.gauges, MakePositionGaugeName(group, name, field), &Counter::name);
    return gauge == reply.gauges.end() ? 0 : gauge->value;
  };
  return {get_gauge("term"), get_gauge("index")};
}

// Returns `copy`, which is part of `reply`, with the position and lineage of its newest record if that is past its log.
inline GroupInspection ExtendToNewestRecord(GroupInspection copy, const InspectReply& reply, const GroupRow& row) {
  copy.last = std::max(copy.last, ReadPositionGauges(reply, copy.group, kNewestRecordGauges));
  if (copy.last.term >= row.lineage) copy.lineage = std::max(copy.lineage, row.lineage);
  return copy;
}

// Whether a requested group waits for a sync. A crash would then shorten its log, which might no longer be the highest.
inline bool HasUnsyncedGroup(const InspectReply& reply) {
  return std::ranges::any_of(
      reply.gauges, [](const Counter& gauge) { return gauge.name == kUnsyncedGroupsGauge && gauge.value != 0; });
}

using GroupCopies = std::map<NodeId, GroupInspection>;

// Adds the copies in the `reply` of `node`. An uncommitted entry without its payload may have been acknowledged, so it
// counts as committed and missing.
inline void AddCopies(NodeId node, const InspectReply& reply, std::map<GroupId, GroupCopies>& copies_by_group) {
  std::set<uint64_t> damaged_groups;
  for (const Counter& gauge : reply.gauges) {
    if (gauge.name == kDamagedTailGauge) damaged_groups.insert(gauge.value);
  }
  for (const GroupInspection& inspection : reply.groups) {
    GroupInspection& copy = copies_by_group[inspection.group][node] = inspection;
    if (!damaged_groups.contains(copy.group)) continue;
    copy.commit_index = copy.last.index;
    ++copy.missing_count;
  }
}

// Of those `copies` of a group that are damaged or lack payloads, returns the one that lacks the fewest, unless another
// holds every object. A copy that is behind lacks objects without counting them, so it must have all that
// `earlier_copies` had committed. In a group that takes writes, that test is exact only if they were inspected before
// `copies`.
inline std::optional<GroupInspection> FindIncompleteCopy(const GroupCopies& earlier_copies, const GroupCopies& copies) {
  const auto is_behind = [](const GroupInspection& copy, const GroupInspection& other) {
    if (other.lineage == kDamagedLineage) return copy.last < other.last;
    if (copy.lineage != other.lineage) return copy.lineage < other.lineage;
    return copy.commit_index < other.commit_index &&
           (copy.last.term < other.last.term || copy.last.index < other.commit_index);
  };
  std::optional<GroupInspection> best;
  for (const GroupInspection& copy : std::views::values(copies)) {
    if (copy.missing_count > 0 || copy.lineage == kDamagedLineage) {
      if (!best || copy.missing_count < best->missing_count) best = copy;
    } else if (std::ranges::none_of(earlier_copies, [&](const auto& other) { return is_behind(copy, other.second); })) {
      return std::nullopt;
    }
  }
  return best;
}

}  // namespace kaskade

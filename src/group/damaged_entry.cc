#include "group/damaged_entry.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

DamageVerdict JudgeDamagedEntry(const Replica& replica, const std::vector<Report>& reports,
                                const VoterSet& voters_without_history, LogPosition position) {
  using enum DamageVerdict::Action;
  if (KASKADE_PLANTED_BUG("commit_damaged_entry")) return {kKeep};
  if (KASKADE_PLANTED_BUG("drop_damaged_entry")) return {kDrop};
  DamageVerdict verdict;
  size_t holder_count = replica.log.Contains(position) ? 1 : 0;
  for (const Member voter : replica.row.voters) {
    if (voter == replica.context.self || Contains(voters_without_history, voter)) continue;
    const auto report = std::ranges::find(reports, voter, [](const Report& other) { return other.header.sender; });
    if (report != reports.end()) {
      // The payload then joins the missing set.
      if (report->commit_index >= position.index) return {kKeep};
      if (report->last.index < position.index) continue;
      const auto entry = std::ranges::find(report->tail, position.index, &LogEntry::index);
      if (entry != report->tail.end()) {
        if (entry->record.position != position) continue;
        ++holder_count;
        if (!entry->payload) continue;
        KASKADE_COVER("peering: repair a damaged entry");
        return {kKeep, entry->payload};
      }
    }
    if (replica.MayReturn(voter)) {
      verdict.awaited_voters.push_back(voter);
    } else {
      ++holder_count;  // Its destroyed disk may have held the entry.
    }
  }
  if (!verdict.awaited_voters.empty()) {
    KASKADE_COVER("peering: wait for a holder of a damaged entry");
    return verdict;
  }
  if (holder_count >= 2) return {kKeep};
  KASKADE_COVER("peering: drop a damaged entry");
  return {kDrop};
}

}  // namespace kaskade

#include "group/damaged_entry.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "group/read.h"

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

std::vector<LogEntry> MakeUnknownOutcomeEntries(const GroupLog& log) {
  std::vector<LogEntry> entries;
  if (KASKADE_PLANTED_BUG("acknowledge_destroyed_payload")) return entries;
  for (const LogEntry* damaged = log.FindDamagedAfter(0); damaged != nullptr;
       damaged = log.FindDamagedAfter(damaged->index())) {
    KASKADE_COVER("peering: keep an entry whose payload no voter holds");
    entries.push_back({.record = {.kind = EntryKind::kRefusal},
                       .request = damaged->request,
                       .issued_unix_us = damaged->issued_unix_us,
                       .result = StatusCode::kOutcomeUnknown});
  }
  return entries;
}

void RepairFromRetry(Replica& replica, const WriteRequest& retry) {
  if (!retry.payload || replica.context.store.GetSpaceState() == SpaceState::kExhausted) return;
  const GroupLog& log = replica.log;
  for (const LogEntry* damaged = log.FindDamagedAfter(0); damaged != nullptr;
       damaged = log.FindDamagedAfter(damaged->index())) {
    if (damaged->request != retry.request || !IsInlinePayloadOf(damaged->record, *retry.payload)) continue;
    KASKADE_COVER("writer: repair an entry from a retry");
    const LogEntry repaired{.record = damaged->record, .payload = retry.payload};
    return replica.RepairTail({&repaired, 1});
  }
  if (replica.context.store.GetMissingCount(replica.group) == 0) return;
  const std::optional<StoredObject> stored = replica.context.store.Lookup(replica.group, retry.key);
  if (!stored || !stored->missing || !IsInlinePayloadOf(stored->record, *retry.payload)) return;
  const bool is_record_of_retry = std::ranges::any_of(log.results().results(), [&](const RequestResult& result) {
    return result.request == retry.request && result.position == stored->record.position;
  });
  if (!is_record_of_retry) return;
  KASKADE_COVER("writer: repair a record from a retry");
  replica.RepairPayload(stored->record, *retry.payload);
}

}  // namespace kaskade

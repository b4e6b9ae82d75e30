#include "replication/log/damaged_entry.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "objects/records/read.h"
#include "objects/records/write_evaluator.h"
#include "replication/log/stall_mark.h"

namespace kaskade {
namespace {

// What the state of one voter shows about an entry, if its disk is intact.
struct Evidence {
  enum class Copy : uint8_t { kUnknown, kAbsent, kUncounted, kMayHaveCounted };

  Copy copy = Copy::kUnknown;
  bool is_committed = false;
  std::optional<Bytes> payload;
};

Evidence MakeEvidence(bool may_have_counted) {
  return {may_have_counted ? Evidence::Copy::kMayHaveCounted : Evidence::Copy::kAbsent};
}

Evidence MakeHolderEvidence(bool is_behind_stall_mark) {
  return {is_behind_stall_mark ? Evidence::Copy::kUncounted : Evidence::Copy::kMayHaveCounted};
}

// Requires: `voter` is the member of `replica`, or has no history.
Evidence ExamineLocally(const Replica& replica, Member voter, LogPosition position) {
  const GroupLog& log = replica.log;
  if (voter == replica.context.self) {
    if (!log.Contains(position)) return MakeEvidence(false);
    return MakeHolderEvidence(ProvesCopyUncounted(log.GetEntry(log.last().index), voter, position));
  }
  // Only the second voter of a new lineage has never had the history. Any other has lost its copy.
  const GroupRow& row = replica.row();
  return MakeEvidence(row.lineage_source == voter || row.voters.size() > 2 ||
                      !Contains(row.voters, row.lineage_source));
}

Evidence ExamineReport(const std::vector<Report>& reports, Member voter, LogPosition position) {
  const auto report = std::ranges::find(reports, voter, [](const Report& other) { return other.header.sender; });
  if (report == reports.end()) return {};
  if (report->commit_index >= position.index) return {.is_committed = true};
  if (report->last.index < position.index) return MakeEvidence(false);
  const auto entry = std::ranges::find(report->tail, position.index, &LogEntry::index);
  if (entry == report->tail.end()) return {};
  if (entry->record.position != position) return MakeEvidence(false);
  const LogEntry& last_entry = report->tail.back();
  Evidence evidence = MakeHolderEvidence(last_entry.record.position == report->last &&
                                         ProvesCopyUncounted(last_entry, voter, position));
  evidence.payload = entry->payload;
  return evidence;
}

}  // namespace

DamageVerdict JudgeDamagedEntry(const Replica& replica, const std::vector<Report>& reports,
                                const DoubtedVoters& doubted, LogPosition position) {
  using enum DamageVerdict::Action;
  if (KASKADE_PLANTED_BUG("commit_damaged_entry")) return {kKeep};
  if (KASKADE_PLANTED_BUG("drop_damaged_entry")) return {kDrop};
  DamageVerdict verdict;
  size_t holder_count = 0;     // Of the copies that may have counted toward a commit.
  size_t untrusted_count = 0;  // Of the other voters, which may have lost such a copy.
  bool has_trusted_stall_mark = false;
  for (const Member voter : replica.row().voters) {
    const Evidence evidence = voter == replica.context.self || Contains(doubted.without_history, voter)
                                  ? ExamineLocally(replica, voter, position)
                                  : ExamineReport(reports, voter, position);
    // The payload of a committed entry joins the missing set.
    if (evidence.is_committed) return {kKeep};
    if (evidence.payload) {
      KASKADE_COVER("peering: repair a damaged entry");
      return {kKeep, evidence.payload};
    }
    // An untrusted disk may have lost the entry, or the end of a stall.
    const bool is_untrusted = Contains(doubted.untrusted, voter) && !KASKADE_PLANTED_BUG("trust_absence_of_entry");
    if (evidence.copy == Evidence::Copy::kUnknown && !replica.IsReplaced(voter)) {
      verdict.awaited_voters.push_back(voter);
    } else if (evidence.copy == Evidence::Copy::kUnknown || evidence.copy == Evidence::Copy::kMayHaveCounted) {
      ++holder_count;
    } else if (is_untrusted) {
      ++untrusted_count;
    } else if (evidence.copy == Evidence::Copy::kUncounted) {
      has_trusted_stall_mark = true;
    }
  }
  // Then a commit needed both other voters. If both have lost it, nothing shows what they committed anyway.
  if (!has_trusted_stall_mark) holder_count += untrusted_count;
  if (!verdict.awaited_voters.empty() && IsQuorum(holder_count + verdict.awaited_voters.size())) {
    KASKADE_COVER("peering: wait for a holder of a damaged entry");
    return verdict;
  }
  if (IsQuorum(holder_count)) return {kKeep};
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
  if (!retry.payload || !replica.context.store.HasCredit(SpaceUse::kPayload)) return;
  const GroupLog& log = replica.log;
  for (const LogEntry* damaged = log.FindDamagedAfter(0); damaged != nullptr;
       damaged = log.FindDamagedAfter(damaged->index())) {
    if (damaged->request != retry.request || !IsInlinePayloadOf(damaged->record, *retry.payload)) continue;
    KASKADE_COVER("writer: repair an entry from a retry");
    const LogEntry repaired{.record = damaged->record, .payload = retry.payload};
    return replica.RepairTail({&repaired, 1});
  }
  if (replica.context.store.GetMissingCount(replica.group) == 0) return;
  // The request may have a second result, which makes its outcome unknown.
  const auto result = std::ranges::find(log.results().results(), retry.request, &RequestResult::request);
  if (result == log.results().results().end()) return;
  const std::optional<StoredObject> stored =
      replica.context.store.Lookup(replica.group, GetWrittenKey(retry, result->position));
  if (!stored || !stored->missing || stored->record.position != result->position ||
      !IsInlinePayloadOf(stored->record, *retry.payload)) {
    return;
  }
  KASKADE_COVER("writer: repair a record from a retry");
  replica.RepairPayload(stored->record, *retry.payload);
}

}  // namespace kaskade

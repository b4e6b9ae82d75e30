#include "replication/log/divergence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/election/lineage.h"
#include "replication/quarantine/drop_guard.h"
#include "store/reserved_groups.h"

namespace kaskade {

bool MayHaveDiverged(const Replica& replica) {
  return replica.HasHistory() && GetTerm(replica.log.last()) != replica.row().term;
}

std::optional<ObjectRecord> FindCopiedRecord(Replica& replica) {
  if (!replica.may_have_copied_records || !replica.HasHistory()) return std::nullopt;
  std::optional<ObjectRecord> record = FindNewestRecord(replica, replica.log.commit_index());
  replica.may_have_copied_records = record.has_value();
  return record;
}

std::vector<ObjectRecord> ListCopiedTermEnds(const Replica& replica) {
  constexpr size_t kMaxTermCount = 128;
  std::vector<ObjectRecord> term_ends;
  for (LogIndex cursor = replica.log.commit_index(); term_ends.size() < kMaxTermCount;) {
    const std::vector<ObjectRecord> records = replica.context.store.ScanByIndex(replica.group, cursor, 1);
    if (records.empty()) break;
    term_ends.push_back(FindNewestRecord(replica, cursor, records.front().position.term).value_or(records.front()));
    cursor = term_ends.back().position.index;
  }
  return term_ends;
}

bool ContradictsCommits(const GroupLog& log, const std::optional<ObjectRecord>& copied_record, LogPosition position) {
  if (copied_record) {
    const LogPosition copied = copied_record->position;
    // Terms never decrease within a log, and two logs agree before a position that both hold.
    if (position.index <= copied.index && position.term > copied.term) return true;
    if (position.index >= copied.index && position.term < copied.term) return true;
    if (position.index > copied.index && log.Contains(position) && !log.Matches(copied)) return true;
  }
  if (position.index > log.commit_index()) return false;
  return position.index >= log.base().index ? !log.Contains(position) : position.term > log.base().term;
}

bool ContradictsCommits(const GroupLog& log, const std::optional<ObjectRecord>& copied_record, LogPosition previous,
                        std::span<const LogEntry> entries) {
  return ContradictsCommits(log, copied_record, previous) || std::ranges::any_of(entries, [&](const LogEntry& entry) {
           return ContradictsCommits(log, copied_record, entry.record.position);
         });
}

LogPosition GetLastRequest(const GroupLog& log) {
  return log.results().results().empty() ? LogPosition() : log.results().results().back().position;
}

RequestPresence FindRequestInHistory(const GroupSnapshot& snapshot, LogPosition position) {
  const auto next = std::ranges::lower_bound(snapshot.results, position, {}, &RequestResult::position);
  if (position.index == 0 || (next != snapshot.results.end() && next->position.term == position.term))
    return RequestPresence::kPresent;
  // The list omits no term after its first element.
  const bool covers_position = !snapshot.results.empty() && snapshot.results.front().position < position;
  return covers_position ? RequestPresence::kAbsent : RequestPresence::kUnknown;
}

void MarkDiverged(Replica& replica) {
  GroupLog& log = replica.log;
  const LogPosition applied = log.GetPosition(log.commit_index());
  spdlog::warn("group {} has continued without the entries that this store committed through term {} index {}",
               replica.group, applied.term, applied.index);
  replica.diverged_lineage = log.lineage();
  WriteForkMark(replica.context.store, replica.group);
  QuarantineForkedTail(replica);
  log.InstallSnapshot({.applied = applied, .lineage = kDamagedLineage});
  replica.ClearAcknowledgement();
}

void MarkCopiesDiverged(Store& store, std::vector<StoredGroup>& recovered_groups) {
  for (StoredGroup& stored : recovered_groups) {
    if (!IsPlacementGroup(stored.group)) continue;
    WriteForkMark(store, stored.group);
    // A damaged copy has no history either, and only that lineage keeps its unclaimed payloads.
    if (stored.snapshot.lineage == kDamagedLineage) continue;
    stored.snapshot = {.applied = stored.snapshot.applied, .lineage = kNoLineage};
    store.InstallSnapshot(stored.group, stored.snapshot);
  }
  if (std::ranges::count(recovered_groups, kLossMarkGroup, &StoredGroup::group) != 0) return;
  recovered_groups.push_back({kLossMarkGroup});
  store.PurgeTombstones(kLossMarkGroup, 0);
}

}  // namespace kaskade

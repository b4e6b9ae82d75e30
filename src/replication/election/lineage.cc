#include "replication/election/lineage.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/catch_up/skip_mark.h"
#include "replication/quarantine/drop_guard.h"

namespace kaskade {

std::optional<ObjectRecord> FindNewestRecord(const Replica& replica, LogIndex after_index, uint64_t max_term) {
  std::optional<ObjectRecord> newest;
  // The step doubles while there are records, and halves when there are none.
  for (LogIndex step = 1; step != 0;) {
    const LogIndex cursor = (newest ? newest->position.index : after_index) + step - 1;
    const std::vector<ObjectRecord> records = replica.context.store.ScanByIndex(replica.group, cursor, 1);
    const bool is_found = !records.empty() && records.front().position.term <= max_term;
    if (is_found) newest = records.front();
    step = is_found ? step * 2 : step / 2;
  }
  return newest;
}

LogIndex FindHighestIndex(const Replica& replica) {
  const std::optional<ObjectRecord> newest = FindNewestRecord(replica, replica.log.last().index);
  return (newest ? newest->position : replica.log.last()).index;
}

std::optional<LogPosition> FindRecordPastLog(const Replica& replica) {
  const std::optional<ObjectRecord> newest = FindNewestRecord(replica, replica.log.last().index);
  if (!newest) return std::nullopt;
  const std::optional<LogPosition> skipped = FindSkipMark(replica);
  if (!skipped || skipped->index > newest->position.index) return newest->position;
  const LogPosition reached{skipped->term, skipped->index - 1};
  return reached.index > replica.log.last().index ? std::optional(reached) : std::nullopt;
}

bool IsLineageKnownUnstarted(const Replica& replica) {
  const VoterSet& voters = replica.row().voters;
  const auto may_return = [&](Member voter) { return replica.MayReturn(voter); };
  return replica.IsTrusted() || (voters.size() == 2 && !std::ranges::all_of(voters, may_return));
}

bool ProvesLineageUnstarted(const GroupRow& row, const Report& report) {
  const Member sender = report.header.sender;
  return row.voters.size() == 2 && Contains(row.voters, sender) && sender != row.lineage_source &&
         !report.has_history && report.last.term + 1 < row.lineage;
}

namespace {

bool MustAdoptLineage(const Replica& replica, bool is_known_unstarted) {
  const GroupRow& row = replica.row();
  if (replica.HasHistory() || row.lineage_source != replica.context.self || !replica.IsVoter()) return false;
  if (replica.diverged_lineage == row.lineage) return false;
  // This process has run since before the lineage, so it would remember an adoption.
  if (replica.context.incarnation.value() <= row.lineage || KASKADE_PLANTED_BUG("adopt_lineage_again")) return true;
  return replica.log.lineage() != kDamagedLineage && is_known_unstarted;
}

void AdoptLineage(Replica& replica) {
  GroupLog& log = replica.log;
  KASKADE_COVER("group: start a new lineage");
  log.CommitThrough(log.last().index);
  QuarantineForkedTail(replica);  // A copy without a position cannot commit its tail.
  // A damaged or log-only copy may lack records that its results would prove to be in the history (rule Q).
  GroupSnapshot snapshot = log.MakeSnapshot(/*with_results=*/log.lineage() != kDamagedLineage && !replica.IsLogOnly());
  // Just below the first term of the lineage, and above every term before it.
  snapshot.applied = {replica.row().lineage - 1, FindHighestIndex(replica) + 1};
  snapshot.lineage = replica.row().lineage;
  // Requests in the lost part of the log may be retried, and their outcome is unknown.
  snapshot.result_horizon_unix_us = std::max(snapshot.result_horizon_unix_us, replica.context.clock.unix_us);
  // A write in the surviving part has one copy at most, so a retry of it must not be acknowledged either.
  for (RequestResult& result : snapshot.results) {
    if (result.result == StatusCode::kOk && !KASKADE_PLANTED_BUG("acknowledge_across_lineages")) {
      result.result = StatusCode::kOutcomeUnknown;
    }
  }
  log.InstallSnapshot(snapshot);
  EraseForkMark(replica.context.store, replica.group);
  EraseLogOnlyState(replica);
  replica.ClearAcknowledgement();
  replica.RequireSync();
}

// An unfinished catch-up may have left records past the log, so the copy is a record after those, and no entry.
void InstallRetainedValue(Replica& replica, LogEntry copy) {
  copy.record.position = {replica.row().lineage - 1, FindHighestIndex(replica) + 1};
  replica.context.store.InstallObject(replica.group, copy.record, /*replace_newer=*/false,
                                      copy.payload.value_or(Bytes()));
}

}  // namespace

bool LineageAdopter::Poll(bool is_known_unstarted) {
  const Epoch lineage = replica_.row().lineage;
  const bool is_pending = retainer_ && pending_lineage_ == lineage;
  if (!MustAdoptLineage(replica_, is_known_unstarted || is_pending)) return true;
  if (!is_pending) {
    retainer_ = std::make_unique<ValueRetainer>(
        replica_, [this](LogEntry copy) { InstallRetainedValue(replica_, std::move(copy)); });
  }
  pending_lineage_ = lineage;
  if (!QuarantineUnprovenVersions(replica_) || !retainer_->Poll(BlobRisk::kAll)) return false;
  retainer_.reset();
  AdoptLineage(replica_);
  return true;
}

}  // namespace kaskade

#include "replication/replica.h"

#include <algorithm>

#include "base/check.h"
#include "base/fill_limit.h"
#include "base/instrumentation.h"
#include "replication/membership/release_check.h"

namespace kaskade {

Replica::Replica(NodeContext& node_context, StoredGroup stored, GroupRow row)
    : context(node_context), group(stored.group), log(node_context, std::move(stored)), row_(std::move(row)) {
  const Term last_term = GetTerm(log.last());
  if (GetBallot(last_term) != 0 && !KASKADE_PLANTED_BUG("boot_ignores_log_term")) promised_term_ = last_term;
  LoadLogOnlyState(*this);
  payload_floor = LoadPayloadFloor(context.store, group);
  // A write that began before the restart may still need such a blob.
  if (!context.store.ListUnusedBlobs(group).empty()) upload_time = now();
}

Replica::Replica(const Replica& parent, GroupId child, GroupRow row)
    : context(parent.context),
      group(child),
      log(parent.log, child),
      blob_leases(parent.blob_leases, child),
      download_time(parent.download_time),
      upload_time(parent.upload_time),
      log_only(parent.log_only ? std::make_unique<LogOnlyState>(*parent.log_only) : nullptr),
      backfill_sequence(parent.backfill_sequence),
      has_joined_since_boot(parent.has_joined_since_boot),
      has_been_complete(parent.has_been_complete),
      payload_floor(parent.payload_floor),
      diverged_lineage(parent.diverged_lineage),
      durable_commit_indexes(parent.durable_commit_indexes),
      former_holders(parent.former_holders),
      row_(parent.row_),
      acknowledged_(parent.acknowledged_),
      has_caught_up_(parent.has_caught_up_),
      admitted_term_(parent.admitted_term_),
      promised_term_(parent.promised_term_),
      superseded_promise_(parent.superseded_promise_),
      required_sequence_(parent.required_sequence_),
      has_unsynced_repairs_(parent.has_unsynced_repairs_),
      repair_sequence_(parent.repair_sequence_) {
  if (KASKADE_PLANTED_BUG("fork_completes_log_only_copy")) log_only.reset();
  SetRow(std::move(row));
}

bool Replica::HasReachedFillLimit() const {
  const auto is_down = [&](Member member) { return !context.map.GetNode(member.node).up; };
  if (has_been_complete || std::ranges::none_of(row_.past_members, is_down)) return false;
  const StoreStatistics statistics = context.store.GetStatistics();
  return ExceedsFill(kMaxRecoveredFill, statistics.used_bytes, statistics.garbage_bytes, statistics.available_bytes);
}

bool Replica::IsAwaitingSync() const {
  return log.IsAwaitingSync() || context.store.GetDurableSequence() < std::max(required_sequence_, repair_sequence_);
}

TargetSet Replica::ListOtherLiveNodes(const VoterSet& voters) const {
  TargetSet nodes;
  for (const Member voter : voters) {
    if (voter != context.self && context.map.IsLive(voter)) nodes.push_back(voter.node);
  }
  return nodes;
}

uint64_t Replica::GetMissingCount() const {
  const uint64_t count = context.store.GetMissingCount(group);
  if (count != 0) return count;
  const bool is_durable = !has_unsynced_repairs_ && context.store.GetDurableSequence() >= repair_sequence_;
  return is_durable && !IsLogOnly() && context.store.IsAudited(group) ? 0 : 1;
}

void Replica::MergeRow(const GroupRow& row) {
  KASKADE_CHECK(AddsToRow(row_, row));
  GroupRow merged_row = row_;
  kaskade::MergeRow(merged_row, row);
  SetRow(std::move(merged_row));
}

void Replica::WinBallot(Term term) {
  KASKADE_CHECK(AllowsTakeover(row_) && GetBallotOwner(row_, term) == context.self);
  KASKADE_CHECK(term > std::max(row_.term, promised_term_) && RemoveBallot(term) == RemoveBallot(row_.term));
  SetRow(MakeBallotRow(row_, term));
}

void Replica::PromiseBallot(Term term) {
  KASKADE_CHECK(AllowsTakeover(row_) && IsVoter() && GetBallotOwner(row_, term) != context.self);
  KASKADE_CHECK(term > std::max(row_.term, promised_term_) && RemoveBallot(term) == RemoveBallot(row_.term));
  superseded_promise_ = std::exchange(promised_term_, term);
}

void Replica::MarkPendingVoters(const VoterSet& voters) {
  KASKADE_CHECK(pending_voters_.empty() && !voters.empty());
  pending_voters_ = voters;
}

void Replica::MarkAdmitted() {
  KASKADE_CHECK(!IsTermAfterBoot());
  admitted_term_ = row_.term;
}

void Replica::MarkCaughtUp() {
  if (!std::exchange(has_caught_up_, true)) context.disk_trust.MarkTrusted(group);
}

void Replica::SetAcknowledgedIndex(LogIndex index) {
  KASKADE_CHECK(!HasOpenPromise() || KASKADE_PLANTED_BUG("acknowledge_after_offer") ||
                KASKADE_PLANTED_BUG("resume_term"));
  KASKADE_CHECK(index <= log.durable_index());
  acknowledged_ = MakePosition(row_.term, index);
}

void Replica::RepairTail(std::span<const LogEntry> entries) {
  if (log.RepairEntries(entries)) RequireSync();
}

void Replica::RepairPayload(const ObjectRecord& record, const Bytes& payload) {
  LowerPayloadFloor(*this, record.position.index);
  context.store.RepairPayload(group, record.key, record.position, payload);
  CountUnsyncedRepair();
}

Sequence Replica::SyncRepairs() {
  if (std::exchange(has_unsynced_repairs_, false)) repair_sequence_ = context.store.RequestSync();
  return repair_sequence_;
}

void Replica::SetRow(GroupRow row) {
  const Term old_term = row_.term;
  KASKADE_CHECK(RemoveBallot(row.version) >= RemoveBallot(row_.version));
  KASKADE_CHECK(row.term > old_term || (row.term == old_term && row.primary == row_.primary) ||
                KASKADE_PLANTED_BUG("map_row_resets_ballot"));
  std::erase_if(durable_commit_indexes,
                [&](const auto& voter) { return row.lineage != row_.lineage || !Contains(row.voters, voter.first); });
  row_ = std::move(row);
  pending_voters_.clear();
  if (row_.term != old_term) previous_term_ = ComputePreviousTerm(old_term);
}

Term Replica::ComputePreviousTerm(Term old_term) const {
  // An earlier incarnation may have known any term. The serial baseline keeps its wait for the no-op.
  if (!has_caught_up_ || !HasHistory() || !log.HasOrdinaryTail() || context.map.settings.serial_steps != 0) return 0;
  if (promised_term_ != row_.term) return std::max(old_term, promised_term_);
  return KASKADE_PLANTED_BUG("forget_superseded_promise") ? old_term : std::max(old_term, superseded_promise_);
}

}  // namespace kaskade

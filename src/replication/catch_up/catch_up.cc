#include "replication/catch_up/catch_up.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/catch_up/skip_mark.h"
#include "replication/election/lineage.h"
#include "replication/log/divergence.h"
#include "replication/membership/release_check.h"

namespace kaskade {

using Verdict = HistoryVerifier::Verdict;

namespace {

constexpr Duration kErasureInterval = 1us;  // Ends the poll, so that other work runs between two steps.

bool IsCopyEmpty(const Replica& replica) {
  return !IsRebuilding(replica.log) && replica.log.last().index == 0 && !FindNewestRecord(replica, 0);
}

}  // namespace

CatchUp::CatchUp(Replica& replica, Member source, Incarnation source_incarnation, bool urgent)
    : replica_(replica), urgent_(urgent), reader_(std::in_place, replica, source, source_incarnation) {
  ++replica_.context.counters.catch_ups;
  if (MayJoinLog(replica_) && IsCopyEmpty(replica_)) {
    StartJoin();
  } else if (replica_.HasHistory()) {
    StartPass(verifier_.start_index());
  } else {
    StartRebuild();
  }
}

void CatchUp::HandleReply(const CatchUpReply& reply, const PackedPayloads& payloads) {
  reader_->HandleReply(reply, payloads, std::bind_front(&CatchUp::HandlePage, this));
}

void CatchUp::HandleSkipPermit(const SkipPermit& permit) {
  if (permit.is_urgent && !skip_permit_.is_urgent && is_awaiting_space()) next_request_time_ = replica_.now();
  skip_permit_ = permit;
  if (!held_snapshot_ || !permit.is_due) return held_snapshot_.reset();
  if (installer_.last_skipped().index <= permit.index || KASKADE_PLANTED_BUG("skip_records_past_permit"))
    Finish(*std::exchange(held_snapshot_, std::nullopt));
}

// The comparison of all records would take one that was replaced by a skipped one for a divergence.
SkipPermit CatchUp::GetSkipPermit() const {
  const bool may_skip = replica_.IsVoter() && replica_.HasHistory() && !needs_rebuild_ && !verifier_.IsUnproven();
  return may_skip ? skip_permit_ : SkipPermit();
}

bool CatchUp::Suspend() {
  reader_.reset();
  skip_permit_ = {};
  if (state_ == State::kErasing) state_ = State::kCopying;
  return state_ == State::kCopying && !has_skipped_records() && RewindToCheckpoint(kEndOfLog);
}

void CatchUp::Resume(Member source, Incarnation source_incarnation, bool urgent) {
  reader_.emplace(replica_, source, source_incarnation);
  urgent_ = urgent;
  installer_.SetUrgent(urgent);
  is_source_new_ = true;
}

TimePoint CatchUp::Poll() {
  NodeContext& context = replica_.context;
  if (state_ == State::kDone) return kNever;
  if (reader_->IsAwaitingPage()) return reader_->PollRequest();
  if (replica_.now() < next_request_time_) return next_request_time_;
  if (!context.store.HasCredit(SpaceUse::kDelete)) return replica_.now() + kPagePollInterval;
  if (state_ == State::kErasing) {
    if (!installer_.IsErasureReady() || context.store.IsBacklogged()) return replica_.now() + kPagePollInterval;
    HandleOutcome(installer_.ContinueErasure());
    return replica_.now() + kErasureInterval;
  }
  if (state_ == State::kAwaitingQuarantine) {
    if (context.quarantine.IsBusy()) {
      reader_->ReleaseSlot();
      return replica_.now() + kPagePollInterval;
    }
    state_ = State::kCopying;
  }
  // The eviction may come at any time of a rebuild.
  if (IsRebuilding(replica_.log) && MayJoinLog(replica_) && !std::exchange(has_tried_join_, true) &&
      MayKeepFormerRecords(replica_))
    StartJoin();
  const bool is_urgent = urgent_ || state_ == State::kJoiningLog;
  return reader_->RequestPage(cursor_, is_urgent ? PageReader::Priority::kUrgent : PageReader::ChoosePriority(replica_),
                              !is_urgent && AcceptsPayloads());
}

bool CatchUp::HandlePage(const CatchUpReply& page, const PackedPayloads& payloads) {
  const GroupLog& log = replica_.log;
  held_snapshot_.reset();
  if (state_ == State::kJoiningLog) {
    FinishJoin(page);
    return false;
  }
  state_ = State::kCopying;
  if (is_source_new_ && !AcceptNewSource(page)) return false;
  if (OmitsRecords(page)) {
    next_request_time_ = replica_.now() + replica_.options().resend_interval;
    reader_->ReleaseSlot();
    return false;
  }
  const Verdict verdict = verifier_.VerifyPage(page);
  if (verdict == Verdict::kDiverged) {
    MarkDiverged(replica_);
    StartRebuild();
    return false;
  }
  needs_rebuild_ |= verdict == Verdict::kUnproven;
  CheckPurgeHorizon(page);
  // The tail may hold one of the two copies of a committed payload, so the pages that cover it come before the rebuild.
  const bool is_past_tail = page.is_last || log.last().index <= std::max(cursor_.index, log.commit_index());
  // A rebuild that has skipped records is repeated anyway, and must go on to erase the others.
  const bool restarts_rebuild = needs_rebuild_ && !(IsRebuilding(log) && has_skipped_records());
  if (restarts_rebuild && (IsRebuilding(log) || KASKADE_PLANTED_BUG("rebuild_drops_own_tail"))) {
    StartRebuild();
    return false;
  }

  if (!page.records.empty()) copied_index_ = std::max(copied_index_, page.records.back().position.index);
  is_checkpoint_current_ = false;
  verifier_.CollectUnlistedRecords(page);
  installer_.SetSkipPermit(GetSkipPermit());
  const RecordInstaller::Outcome outcome = installer_.InstallPage(page, payloads, verifier_.verify_only_index());
  HandleOutcome(outcome);
  if (outcome != RecordInstaller::Outcome::kInstalled) return false;
  // The group waits for this primary, and the source already holds what does not fit here.
  if (urgent_ && has_skipped_records())
    replica_.context.host.RequestTerm({replica_.group, replica_.row().term, source().node});
  if (restarts_rebuild && is_past_tail) {
    MayJoinLog(replica_) && MayKeepFormerRecords(replica_) && !has_skipped_records() ? StartJoin() : StartRebuild();
    return false;
  }
  if (page.is_last && !HandleLastPage(page)) return false;
  KASKADE_COVER("catch-up: several pages");
  cursor_ = {page.records.empty() ? cursor_.index : page.records.back().position.index, page.snapshot.applied.index};
  AddCheckpoint(page.snapshot);
  return true;
}

void CatchUp::AddCheckpoint(const GroupSnapshot& snapshot) {
  // A primary that has applied its no-op has no record past its applied index.
  if (GetTerm(snapshot.applied) != replica_.row().term || snapshot.results.empty() ||
      !replica_.context.map.HasVersion(ClusterVersion::kServersAfter030))
    return;
  if (!checkpoints_.empty() && checkpoints_.back().applied_index == snapshot.applied.index) checkpoints_.pop_back();
  checkpoints_.push_back(
      {std::min(cursor_.index, snapshot.applied.index), snapshot.applied.index, snapshot.results.back().position});
  is_checkpoint_current_ = true;
}

bool CatchUp::RewindToCheckpoint(LogIndex max_applied_index) {
  const auto end = std::ranges::upper_bound(checkpoints_, max_applied_index, {}, &Checkpoint::applied_index);
  if (end == checkpoints_.begin()) return false;
  const Checkpoint& checkpoint = *std::prev(end);
  // The next source is checked only for `last_request`, which must therefore prove the records of the later pages.
  // A comparison of all records would keep what those pages did not list.
  const bool has_later_pages = end != checkpoints_.end() || !is_checkpoint_current_;
  if (has_later_pages && (copied_index_ > checkpoint.last_request.index || verifier_.IsUnproven())) return false;
  // The reply to such a cursor has the term ends.
  cursor_ = {checkpoint.index, checkpoint.index};
  checkpoints_.erase(end, checkpoints_.end());
  is_checkpoint_current_ = !has_later_pages;
  return true;
}

// The earlier pages omit the records that their source had replaced, so the new one must have applied the same entries.
bool CatchUp::AcceptNewSource(const CatchUpReply& page) {
  const GroupSnapshot& snapshot = page.snapshot;
  const Checkpoint checkpoint = checkpoints_.back();
  const bool has_reached = snapshot.applied.index >= checkpoint.applied_index;
  if ((has_reached && FindRequestInHistory(snapshot, checkpoint.last_request) == RequestPresence::kPresent) ||
      KASKADE_PLANTED_BUG("resume_from_any_source")) {
    KASKADE_COVER("catch-up: continue in a new term");
    is_source_new_ = false;
    return true;
  }
  if (!has_reached && RewindToCheckpoint(snapshot.applied.index)) {
    KASKADE_COVER("catch-up: repeat the pages that a new source is behind");
    return false;
  }
  // The no-op commits those entries, unless that needs this member.
  const bool awaits_noop = !has_reached && GetTerm(snapshot.applied) != replica_.row().term && !replica_.IsVoter() &&
                           IsQuorum(replica_.ListOtherLiveNodes(replica_.row().voters).size());
  if (awaits_noop) {
    next_request_time_ = replica_.now() + replica_.options().resend_interval / 4;
    reader_->ReleaseSlot();
  } else {
    state_ = State::kAbandoned;
  }
  return false;
}

void CatchUp::StartJoin() {
  state_ = State::kJoiningLog;
  has_tried_join_ = true;
  StartPass(kEndOfLog);
}

// A copy with records joins only a history that contains them.
void CatchUp::FinishJoin(const CatchUpReply& page) {
  if (!IsCopyEmpty(replica_)) {
    Verdict verdict = verifier_.VerifyPage(page);
    if (IsRebuilding(replica_.log)) {
      KASKADE_COVER("catch-up: join the log in a rebuild");
      if (!IsNewestRecordInHistory(replica_, page) && !KASKADE_PLANTED_BUG("join_with_unproven_rebuild"))
        verdict = Verdict::kUnproven;
    }
    if (verdict == Verdict::kDiverged) MarkDiverged(replica_);
    if (verdict != Verdict::kConsistent || !MayJoinLog(replica_) || !SecureTail(replica_, page.snapshot) ||
        page.snapshot.applied.index < FindHighestIndex(replica_)) {
      state_ = State::kCopying;
      return StartRebuild();
    }
    EraseReleaseMarks(replica_);
    ClearSkipMark(replica_);
  }
  JoinLog(replica_, page.snapshot);
  state_ = State::kDone;
}

void CatchUp::HandleOutcome(RecordInstaller::Outcome outcome) {
  state_ = State::kCopying;
  if (outcome == RecordInstaller::Outcome::kErasing) {
    state_ = State::kErasing;
    reader_->ReleaseSlot();
  } else if (outcome == RecordInstaller::Outcome::kAwaitingQuarantine) {
    state_ = State::kAwaitingQuarantine;
    // It waits for a payload that is unreadable.
    if (!replica_.context.quarantine.IsBusy()) next_request_time_ = replica_.now() + replica_.options().resend_interval;
  }
}

bool CatchUp::HandleLastPage(const CatchUpReply& page) {
  if (!has_skipped_records()) {
    switch (verifier_.FinishPass()) {
      case Verdict::kConsistent:
        Finish(page.snapshot);
        break;
      case Verdict::kUnproven:
        StartPass(verifier_.start_index());
        break;
      case Verdict::kDiverged:
        MarkDiverged(replica_);
        StartRebuild();
        break;
    }
    return false;
  }
  // No record of this pass uses them, and the skipped ones may need their space.
  if (IsRebuilding(replica_.log)) replica_.context.store.DropUnclaimedBlobs(replica_.group);
  if (!urgent_) installer_.RequestBlobReleases(page.snapshot.results);
  next_request_time_ = replica_.now() + replica_.options().sweep_interval;
  reader_->ReleaseSlot();
  // Only a new pass finds the records whose tombstones the source has purged.
  const bool is_repeat_due = needs_rebuild_ && replica_.now() >= pass_time_ + replica_.options().full_voter_timeout;
  const SkipPermit permit = GetSkipPermit();
  const LogIndex skipped_index = installer_.last_skipped().index;
  // The index of a permit advances only while the third voter follows.
  if (permit.is_due && (skipped_index <= permit.index || !permit.is_urgent) &&
      replica_.context.store.GetSpaceState() != SpaceState::kNormal)
    held_snapshot_ = page.snapshot;
  if (held_snapshot_ || (!is_repeat_due && !installer_.HasSpaceForRecord(skipped_index))) {
    state_ = State::kAwaitingSpace;
    return true;
  }
  pass_time_ = replica_.now();
  IsRebuilding(replica_.log) ? StartRebuild() : StartPass(replica_.log.commit_index());
  return false;
}

void CatchUp::CheckPurgeHorizon(const CatchUpReply& page) {
  GroupLog& log = replica_.log;
  const LogIndex purge_horizon = page.snapshot.purge_horizon;
  if (IsRebuilding(log) && page.after_index == 0) rebuild_start_index_ = page.snapshot.applied.index;
  if (purge_horizon > std::max({page.after_index, rebuild_start_index_, verifier_.verify_only_index()}) &&
      !KASKADE_PLANTED_BUG("ignore_purge_horizon")) {
    KASKADE_COVER("catch-up: behind the purge horizon");
    needs_rebuild_ = true;
  }
  // No append raises the horizon meanwhile, and the records that do not fit may need the space of those tombstones.
  if (!IsRebuilding(log)) log.RaisePurgeHorizon(std::min(purge_horizon, log.commit_index()));
}

bool CatchUp::OmitsRecords(const CatchUpReply& page) const {
  const LogIndex held_index = IsRebuilding(replica_.log) ? 0 : replica_.log.commit_index();
  return page.after_index > std::max(cursor_.index, held_index) && !KASKADE_PLANTED_BUG("catch_up_from_log_only");
}

// One pass over records and payloads costs a third of two, but delays the metadata (journal/refill.md). So the group
// must not need this member to serve, and the member must lack and want all those payloads.
bool CatchUp::AcceptsPayloads() const {
  const NodeContext& context = replica_.context;
  return replica_.ListOtherLiveNodes(replica_.row().voters).size() >= 2 &&
         Contains(replica_.row().targets, context.self.node) && context.store.GetSpaceState() == SpaceState::kNormal;
}

void CatchUp::StartPass(LogIndex after_index) {
  cursor_ = {after_index, after_index};
  checkpoints_.clear();
  is_source_new_ = false;
  installer_.StartPass();
}

// A rebuild erases records, so the member first gives up its position. That never happens to an intact voter of the
// current lineage, because the purge horizon never passes a voter's durable commit index. A damaged log claims no
// records, and stays until the last page, since peering needs its position and its tail.
void CatchUp::StartRebuild() {
  GroupLog& log = replica_.log;
  if (!IsRebuilding(log) && !replica_.HasHistory() && !IsCopyEmpty(replica_))
    WriteForkMark(replica_.context.store, replica_.group);
  if (!KASKADE_PLANTED_BUG("rebuild_drops_own_tail")) installer_.KeepTailPayloads();
  if (!IsRebuilding(log) || (log.last().index != 0 && KASKADE_PLANTED_BUG("rebuild_drops_damaged_log"))) {
    log.GiveUpPosition();
    replica_.ClearAcknowledgement();
  }
  EraseReleaseMarks(replica_);
  verifier_.Stop();
  rebuild_start_index_ = 0;
  needs_rebuild_ = false;
  StartPass(0);
}

void CatchUp::Finish(GroupSnapshot snapshot) {
  GroupLog& log = replica_.log;
  const bool was_rebuilding = IsRebuilding(log);
  // The versions that replace these entries may be skipped, so rule X could still need their payloads.
  while (has_skipped_records() && log.commit_index() < std::min(log.last().index, installer_.last_skipped().index) &&
         FindRequestInHistory(snapshot, log.GetPosition(log.commit_index() + 1)) == RequestPresence::kPresent)
    log.CommitThrough(log.commit_index() + 1);
  if (!was_rebuilding && log.Matches(snapshot.applied)) {
    log.CommitThrough(snapshot.applied.index);
  } else if (!SecureTail(replica_, snapshot)) {
    state_ = State::kAwaitingQuarantine;
    return;
  } else {
    KASKADE_COVER("catch-up: install snapshot");
    if (KASKADE_PLANTED_BUG("catch_up_without_results")) snapshot.results.clear();
    if (!was_rebuilding) snapshot.purge_horizon = std::max(snapshot.purge_horizon, log.purge_horizon());
    // The source still had the tombstones after this copy's cursor.
    if (!was_rebuilding && log.keeps_tombstones) snapshot.purge_horizon = log.purge_horizon();
    const bool has_omitted_tombstones = !was_rebuilding && installer_.PurgeOmittedTombstones(snapshot);
    has_skipped_records() ? SkipToSnapshot(replica_, snapshot, installer_.last_skipped())
                          : log.InstallSnapshot(snapshot);
    // Another member must not take that horizon while a crash can put this one behind it.
    if (has_omitted_tombstones) replica_.RequireSync();
    if (was_rebuilding) {
      EraseForkMark(replica_.context.store, replica_.group);
      EraseLogOnlyState(replica_);
    }
  }
  ClearSkipMark(replica_);
  state_ = State::kDone;
  reader_->ReleaseSlot();
  replica_.context.host.RecoverPayloads(replica_.group, nullptr);
}

}  // namespace kaskade

#include "replication/log/follower.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "map/record_metadata.h"
#include "replication/election/report.h"
#include "replication/log/divergence.h"
#include "wire/message_validation.h"

namespace kaskade {
namespace {

constexpr Duration kPausePollInterval = 5ms;

bool MayConfirmEpoch(const Replica& replica, const EpochRequest& request) {
  if (request.is_boot) return replica.KnowsBoot(request.node, Incarnation(request.epoch));
  const ClusterMap& map = replica.context.map;
  const auto is_live = [&](Member voter) { return voter.node == request.node && map.IsLive(voter); };
  return map.epoch >= request.epoch && (std::ranges::none_of(replica.row().voters, is_live) ||
                                        KASKADE_PLANTED_BUG("confirm_down_mark_by_lost_epoch"));
}

// Rule O: a renewed store may become a voter in place of its earlier generation, without rule V. It must be untrusted
// then, since a primary admits a learner without evidence that its term is the newest.
bool MayInheritVote(const Replica& replica) {
  const Member self = replica.context.self;
  return !replica.IsTrusted() && !replica.IsVoter() && std::ranges::any_of(replica.row().voters, [&](Member voter) {
    return voter.node == self.node && replica.MayReturn(voter);
  });
}

}  // namespace

Follower::Follower(Replica& replica, std::unique_ptr<CatchUp> suspended_catch_up)
    : replica_(replica), next_report_time_(replica.now()), suspended_catch_up_(std::move(suspended_catch_up)) {
  // In a term that started after the boot, the no-op follows all that earlier incarnations have acknowledged.
  if (replica.IsTermAfterBoot()) catch_up_index_ = 0;
}

void Follower::HandleAdmission(const Admission& admission) {
  if (admission.header.sender != replica_.row().primary || catch_up_index_) return;
  KASKADE_COVER("follower: admitted to an older term");
  catch_up_index_ = admission.last_index;
  replica_.MarkAdmitted();
}

bool Follower::RequireAdmission(const Append& append) {
  if (catch_up_index_) return true;
  if (KASKADE_PLANTED_BUG("trust_at_commit_index")) {
    HandleAdmission({append.header, append.commit_index});
  } else {
    replica_.Send(append.header.sender, AdmissionRequest{replica_.MakeHeader(append.header.sender_incarnation)});
  }
  return catch_up_index_.has_value();
}

void Follower::CheckCaughtUp() {
  if (replica_.HasCaughtUp() || !FollowsPrimary() || MayInheritVote(replica_)) return;
  const GroupLog& log = replica_.log;
  const LogIndex index = KASKADE_PLANTED_BUG("trust_before_sync") ? matched_index_ : GetDurableMatchedIndex();
  // An index before the base is at most the commit index, but does not show its term.
  if (index < *catch_up_index_ || index < log.base().index || GetTerm(log.GetPosition(index)) != replica_.row().term)
    return;
  replica_.MarkCaughtUp();
}

void Follower::HandleAppend(Append& append) {
  GroupLog& log = replica_.log;
  // Without the sender's row, its mark could not be kept under the right version.
  if (append.header.row_version > replica_.row().version || !AreConsecutive(append.previous, append.entries)) return;
  if (IsBoundByPromise()) {
    if (append.header.sender == replica_.row().primary) takeover_.HandleRefusedAppend();
    return;
  }
  if (!catch_up_ && replica_.HasHistory() && log.Contradicts(append.entries, matched_index_)) {
    return LogDroppedMessage(MakeNodePeer(append.header.sender.node),
                             "an append contradicts an earlier one of its term", replica_.now());
  }
  if (append.header.sender != replica_.row().primary) return HandleRelayedAppend(append);
  if (!RequireAdmission(append)) return;
  primary_incarnation_ = append.header.sender_incarnation;
  confirmation_ = std::max(confirmation_, append.confirmation);
  if (append.durable_commit_index) replica_.durable_commit_indexes[append.header.sender] = *append.durable_commit_index;
  if (append.header.row_version == replica_.row().version) AcceptMark(append.pending_voters);

  // A running catch-up checks its own pages against that record.
  const std::optional<ObjectRecord> copied_record = catch_up_ ? std::nullopt : FindCopiedRecord(replica_);
  if (MayHaveDiverged(replica_) && ContradictsCommits(log, copied_record, append.previous, append.entries)) {
    catch_up_.reset();
    suspended_catch_up_.reset();
    MarkDiverged(replica_);
  }
  const bool matches = replica_.HasHistory() &&
                       (log.Matches(append.previous) ||
                        (KASKADE_PLANTED_BUG("skip_previous_term_check") && append.previous.index <= log.last().index));
  if (matches) suspended_catch_up_.reset();
  if (!catch_up_ && !matches && (!replica_.HasHistory() || append.previous.index <= append.base_index)) StartCatchUp();
  if (catch_up_) catch_up_->RaisePurgeLimit(append.retention_index);
  if (catch_up_ && append.header.row_version == replica_.row().version) {
    catch_up_->HandleSkipPermit(append.skip_permit ? *append.skip_permit : SkipPermit());
    if (catch_up_->IsDone()) return FinishCatchUp();
  }
  if (catch_up_ || (paused_ && !matches && !append.reply_now)) return SendReply(AppendReply::State::kCatchingUp);
  if (!matches) {
    KASKADE_COVER("follower: reject an append");
    return SendReply(AppendReply::State::kMismatched, append.previous.index);
  }

  const LogEntry* damaged = log.FindDamagedAfter(std::max(matched_index_, append.commit_index));
  if (damaged != nullptr && damaged->index() <= append.previous.index &&
      !KASKADE_PLANTED_BUG("acknowledge_damaged_entry")) {
    KASKADE_COVER("follower: request a damaged entry again");
    return SendReply(AppendReply::State::kMismatched, append.previous.index);
  }

  replica_.RepairTail(append.entries);
  const size_t merged_count = MergeEntries(append);
  paused_ = merged_count < append.entries.size();
  accepted_append_ = true;
  append_time_ = replica_.now();
  matched_index_ = std::max(matched_index_, append.previous.index + merged_count);
  log.CommitThrough(std::min(append.commit_index,
                             KASKADE_PLANTED_BUG("commit_past_matched_index") ? log.last().index : matched_index_));
  log.RaisePurgeHorizon(log.purge_deferral.LimitHorizon(replica_.now(), append.purge_horizon));
  log.Trim(append.retention_index);
  // Only a catch-up can pass the puts that do not fit, and reach the deletes that free space for them.
  if (paused_ && !lacks_all_credit_ && refused_index_ <= append.commit_index) {
    paused_ = false;
    StartCatchUp();
  }
  if (paused_ || catch_up_) return SendReply(AppendReply::State::kCatchingUp);
  reply_due_ = reply_due_ || append.reply_now;
}

void Follower::StartCatchUp() {
  const Member primary = replica_.row().primary;
  catch_up_ = std::move(suspended_catch_up_);
  if (catch_up_) return catch_up_->Resume(primary, primary_incarnation_, /*urgent=*/false);
  catch_up_ = std::make_unique<CatchUp>(replica_, primary, primary_incarnation_, /*urgent=*/false);
}

void Follower::SuspendCatchUp() {
  if (std::unique_ptr<CatchUp> catch_up = std::move(catch_up_); catch_up && catch_up->Suspend())
    suspended_catch_up_ = std::move(catch_up);
}

std::unique_ptr<CatchUp> Follower::TakeCatchUp() {
  SuspendCatchUp();
  return std::move(suspended_catch_up_);
}

void Follower::AcceptMark(const VoterSet& pending_voters) {
  if (pending_voters.empty() || !replica_.pending_voters().empty()) return;
  replica_.MarkPendingVoters(pending_voters);
  replica_.RequireSync();
}

RowVersion Follower::GetMarkedRowVersion() const {
  const bool is_durable = replica_.IsRequiredSyncComplete() || KASKADE_PLANTED_BUG("acknowledge_mark_before_sync");
  return !replica_.pending_voters().empty() && is_durable ? replica_.row().version : 0;
}

void Follower::RelayTail() {
  const GroupLog& log = replica_.log;
  if (log.FindDamagedAfter(0) != nullptr || std::exchange(relayed_index_, log.last().index) == log.last().index) return;
  const LogIndex tail_after = log.FindTailStart();
  for (const Member voter : replica_.row().voters) {
    if (voter == replica_.context.self || voter == replica_.row().primary) continue;
    replica_.Send(voter, Append{.header = replica_.MakeHeader(replica_.GetIncarnation(voter)),
                                .previous = log.GetPosition(tail_after),
                                .entries = log.CopyEntriesAfter(tail_after),
                                .commit_index = log.commit_index(),
                                .pending_voters = replica_.pending_voters()});
  }
}

// The sender's log is a prefix of the primary's and its mark is at least as new as its entries, so this has the effect
// of a delayed append of the primary. Whatever would need a reply is left to the primary.
void Follower::HandleRelayedAppend(Append& append) {
  GroupLog& log = replica_.log;
  if (append.header.row_version != replica_.row().version || !Contains(replica_.row().voters, append.header.sender))
    return;
  if (!MayAnswerReads() || catch_up_ || paused_ || !CanStorePayloads() || !log.Matches(append.previous)) return;
  if (log.FindDamagedAfter(0) != nullptr) return;
  if (append.previous.index + append.entries.size() > log.last().index)
    KASKADE_COVER("follower: accept relayed entries");
  AcceptMark(append.pending_voters);
  log.Merge(append.entries);
  matched_index_ = std::max(matched_index_, append.previous.index + append.entries.size());
  log.CommitThrough(std::min(append.commit_index, matched_index_));
}

void Follower::HandleEpochRequest(const EpochRequest& request) {
  if (request.header.sender != replica_.row().primary) return;
  if (request.node != kNoNode) {
    epoch_request_ = request;
  } else if (request.epoch >= replica_.confirmed_epoch) {
    replica_.waived_term = request.header.term;
  }
}

std::optional<Member> Follower::FindSuccessor() const { return takeover_.FindSuccessor(); }

void Follower::ReplacePrimary(NodeId successor) {
  if (const std::optional<Member> owner = FindSuccessor(); owner && owner->node == successor)
    takeover_.ReplacePrimary(*owner);
}

bool Follower::IsBoundByPromise() const {
  return replica_.HasOpenPromise() && !KASKADE_PLANTED_BUG("acknowledge_after_offer");
}

void Follower::HandleReportRequest(const ReportRequest& request) {
  if (request.header.sender != replica_.row().primary || primary_incarnation_ != 0) return;
  // Round 0 only delivers the row, which has already triggered the report.
  if (request.round != 0) report_request_ = request;
}

void Follower::HandleCatchUpReply(const CatchUpReply& reply, const PackedPayloads& payloads) {
  if (!catch_up_ || IsBoundByPromise()) return;
  catch_up_->HandleReply(reply, payloads);
  if (catch_up_->IsAbandoned()) return StartCatchUp();
  if (catch_up_->IsDone()) FinishCatchUp();
}

void Follower::FinishCatchUp() {
  catch_up_.reset();
  matched_index_ = 0;
  SendReply(AppendReply::State::kMismatched);
}

void Follower::Sweep() {
  if (IsBoundByPromise()) return;
  const GroupLog& log = replica_.log;
  const GroupOptions& options = replica_.options();
  const bool tail_is_stuck = log.commit_index() < log.last().index &&
                             replica_.now() > append_time_ + options.commit_notice_delay + 2 * options.sweep_interval;
  // Rule F1: the feed waits for these entries, and only a primary can tell that they are committed.
  if (log.commit_index() < log.last().index && MayAnswerReads()) takeover_.SuspectPrimary(/*is_overdue=*/tail_is_stuck);
  const uint64_t missing_count = replica_.GetMissingCount();
  const SpaceState space = replica_.context.store.GetSpaceState();
  if (accepted_append_ && !catch_up_ && (tail_is_stuck || missing_count != 0 || space != last_reply_.space)) {
    reply_due_ = true;
  }
  // After a catch-up the primary does not repeat an append without entries, but this member needs one to serve.
  if (primary_incarnation_ != 0 && !accepted_append_ && !catch_up_ && !KASKADE_PLANTED_BUG("await_lost_first_append")) {
    SendReply(AppendReply::State::kMismatched);
  }
}

TimePoint Follower::Poll() {
  const TimePoint deadline = takeover_.Poll(primary_incarnation_, IsCatchingUp());
  if (!IsBoundByPromise()) return std::min(deadline, PollTerm());
  SuspendCatchUp();  // An offer ends this member's part in the term, as a new term does.
  return deadline;
}

TimePoint Follower::PollTerm() {
  if (epoch_request_ && catch_up_index_ && MayConfirmEpoch(replica_, *epoch_request_)) {
    const GroupHeader header = replica_.MakeHeader(epoch_request_->header.sender_incarnation);
    replica_.Send(replica_.row().primary, EpochReply{header, epoch_request_->epoch});
    replica_.confirmed_epoch = std::max(replica_.confirmed_epoch, epoch_request_->epoch);
    if (!KASKADE_PLANTED_BUG("keep_waiver_after_confirmation")) replica_.waived_term = 0;
    epoch_request_.reset();
  }
  if (catch_up_) return catch_up_->Poll();
  if (primary_incarnation_ == 0) return PollReport();
  if (paused_ && CanResume()) {
    paused_ = false;
    SendReply(AppendReply::State::kMismatched);
  }
  CheckCaughtUp();
  const bool missing_set_toggled =
      (replica_.GetMissingCount() == 0) != (last_reply_.missing_count == 0) ||
      replica_.IsLogOnlyOnDisk() != (last_reply_.missing_count >= AppendReply::kLogOnlyFlag);
  reply_due_ = reply_due_ || (accepted_append_ && GetMarkedRowVersion() > last_reply_.marked_row_version);
  if (reply_due_ || missing_set_toggled || GetDurableMatchedIndex() > last_reply_.durable_index) {
    SendReply(AppendReply::State::kMatched);
  }
  return paused_ ? replica_.now() + kPausePollInterval : kNever;
}

std::string Follower::Describe() const {
  const char* role = replica_.IsVoter() ? "voter" : "learner or past member";
  const NodeId primary = replica_.row().primary.node;
  if (replica_.HasOpenPromise()) return fmt::format("{}, waiting for term {}", role, replica_.promised_term());
  if (catch_up_) return fmt::format("{}, catching up from node {}", role, primary);
  if (paused_) return fmt::format("{}, waiting for its disk", role);
  if (!accepted_append_) return fmt::format("{}, waiting for an append from node {}", role, primary);
  return fmt::format("{}, following node {}", role, primary);
}

size_t Follower::MergeEntries(Append& append) {
  for (size_t count = 0; count < append.entries.size(); ++count) {
    LogEntry& entry = append.entries[count];
    if (!FitEntryToDisk(entry, append.commit_index)) {
      KASKADE_COVER("follower: pause for the disk");
      if (std::exchange(refused_index_, entry.index()) != entry.index()) refusal_time_ = replica_.now();
      lacks_all_credit_ = !replica_.context.store.HasCredit(SpaceUse::kDelete);
      return count;
    }
    replica_.log.Merge({&entry, 1});
  }
  return append.entries.size();
}

bool Follower::FitEntryToDisk(LogEntry& entry, LogIndex commit_index) const {
  if (CanStorePayloads() || entry.record.kind == EntryKind::kNoop || replica_.log.Matches(entry.record.position))
    return true;
  const Store& store = replica_.context.store;
  if (entry.record.kind != EntryKind::kPut) return store.HasCredit(SpaceUse::kDelete);
  const bool is_committed = entry.index() <= commit_index;
  // No other voter takes it either, and the deletes behind it wait.
  const bool is_urgent = !is_committed && commit_index < refused_index_ && replica_.IsVoter() &&
                         replica_.now() >= refusal_time_ + replica_.options().request_hold_time;
  if (is_urgent && !IsDiskBehind(store)) return store.HasCredit(SpaceUse::kUrgent);
  if (!store.HasCredit(SpaceUse::kRecord)) return false;
  if (!entry.payload || entry.payload->empty() || HasReclaimEntry(entry.record.metadata)) return true;
  if (!is_committed && !KASKADE_PLANTED_BUG("acknowledge_without_payload")) return false;
  KASKADE_COVER("follower: store a committed entry without its payload");
  entry.payload.reset();
  return true;
}

bool Follower::CanResume() const {
  return lacks_all_credit_ ? replica_.context.store.HasCredit(SpaceUse::kDelete) : CanStorePayloads();
}

bool Follower::CanStorePayloads() const {
  const Store& store = replica_.context.store;
  return !IsDiskBehind(store) && store.HasCredit(SpaceUse::kPayload);
}

LogIndex Follower::GetDurableMatchedIndex() const {
  const GroupLog& log = replica_.log;
  if (!replica_.HasHistory()) return 0;
  return std::min(log.durable_index(),
                  std::max(replica_.IsRequiredSyncComplete() ? matched_index_ : 0, log.commit_index()));
}

void Follower::SendReply(AppendReply::State state, LogIndex rejected_index) {
  KASKADE_CHECK(!IsBoundByPromise());
  const GroupLog& log = replica_.log;
  const bool has_history = replica_.HasHistory();
  // The primary sends the entries after `last`, which repairs a damaged one.
  const LogEntry* damaged = log.FindDamagedAfter(matched_index_);
  const LogIndex durable_index = GetDurableMatchedIndex();
  const bool names_previous_term = state == AppendReply::State::kMatched && durable_index >= log.base().index &&
                                   GetTerm(log.GetPosition(durable_index)) < replica_.row().term;
  last_reply_ = {
      .header = replica_.MakeHeader(primary_incarnation_),
      .state = state,
      .durable_index = durable_index,
      .last = damaged != nullptr ? log.GetPosition(damaged->index() - 1) : log.last(),
      .detail = names_previous_term ? replica_.previous_term().value() : rejected_index,
      .commit_index = has_history ? log.commit_index() : 0,
      .durable_commit_index = has_history ? log.durable_commit_index() : 0,
      .marked_row_version = GetMarkedRowVersion(),
      .confirmation = confirmation_,
      .missing_count = replica_.GetMissingCount() | (replica_.IsLogOnlyOnDisk() ? AppendReply::kLogOnlyFlag : 0),
      .space = replica_.context.store.GetSpaceState()};
  if (replica_.IsLogOnly() && replica_.context.map.HasVersion(ClusterVersion::kServersAfter030))
    last_reply_.log_only_index = replica_.GetLogOnlyIndex();
  if (accepted_append_ && MakePosition(replica_.row().term, durable_index) > replica_.acknowledged()) {
    replica_.SetAcknowledgedIndex(durable_index);
  }
  reply_due_ = false;
  replica_.Send(replica_.row().primary, last_reply_);
}

TimePoint Follower::PollReport() {
  if (!replica_.IsVoter() || !replica_.IsRequiredSyncComplete()) return kNever;
  if (report_request_) {
    SendReport(replica_, *report_request_);
    report_request_.reset();
  }
  const Member primary = replica_.row().primary;
  if (replica_.HasSerialStep(kQueryInfo) || primary == replica_.context.self) return kNever;
  if (replica_.now() >= next_report_time_) {
    SendReport(replica_, {.header = {.sender_incarnation = replica_.GetIncarnation(primary)}});
    // The primary asks for a report that it lacks, so the repetition can be slow.
    next_report_time_ = replica_.now() + 5 * replica_.options().resend_interval;
  }
  return next_report_time_;
}

}  // namespace kaskade

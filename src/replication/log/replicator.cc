#include "replication/log/replicator.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>

#include "base/check.h"
#include "base/instrumentation.h"
#include "replication/log/damaged_entry.h"
#include "replication/log/divergence.h"

namespace kaskade {
namespace {

constexpr Duration kCongestionPollInterval = 2ms;

}  // namespace

Replicator::Replicator(Replica& replica, const std::vector<Report>& reports)
    : replica_(replica), start_time_(replica.now()), has_ordinary_tail_(replica.log.HasOrdinaryTail()) {
  UpdateMembers();
  // Members nearly always hold the adopted log, so the first append carries entries instead of probing.
  for (Progress& progress : members_) progress.probing = false;
  for (const Report& report : reports) {
    Progress* progress = FindSender(report.header);
    if (progress == nullptr) continue;
    Rewind(*progress, report.last, report.commit_index);
    progress->probing = false;
  }
  // These precede the no-op, so that they commit together with the damaged entries.
  for (LogEntry& entry : MakeUnknownOutcomeEntries(replica_.log)) Append(std::move(entry));
  first_index_ = AppendBarrier();
}

LogPosition Replicator::PrepareAppend(bool has_payload) {
  KASKADE_CHECK(replica_.row().primary == replica_.context.self);
  // Peering may drop a damaged payload with all later entries, which must not make an outdated mark the last one.
  if (has_payload && stall_mark_.EndsLog()) Append({});
  return MakePosition(replica_.row().term, replica_.log.last().index + 1);
}

LogPosition Replicator::Append(LogEntry entry) {
  const LogPosition position = PrepareAppend(entry.payload.has_value());
  entry.record.position = position;
  replica_.log.Append(std::move(entry));
  return position;
}

LogIndex Replicator::AppendBarrier() {
  for (Progress& progress : members_) progress.send_now = true;
  RequireApplied(Append({}).index);
  return required_commit_index_;
}

uint64_t Replicator::RequestConfirmation() {
  confirmation_requested_ = true;
  return confirmation_ + 1;
}

void Replicator::HandleReply(const AppendReply& reply) {
  Progress* found = FindSender(reply.header);
  if (found == nullptr) return;
  Progress& progress = *found;
  if (!progress.live && MayHaveResumed(progress)) {
    KASKADE_COVER("replicator: a voter resumes without monitors");
    progress.live = progress.has_resumed = true;
  }
  // A log that ends in another term holds no entry of this one, whatever index it has committed.
  const LogIndex max_index = GetTerm(reply.last) == replica_.row().term ? replica_.log.last().index : first_index_ - 1;
  const LogIndex durable_index = std::min(reply.durable_index, max_index);
  if (durable_index > progress.durable_index || reply.confirmation > progress.confirmation) {
    progress.overdue_since = replica_.now();
  }
  progress.durable_index = std::max(progress.durable_index, durable_index);
  progress.durable_commit_index = std::max(progress.durable_commit_index, reply.durable_commit_index);
  progress.marked_row_version = std::max(progress.marked_row_version, reply.marked_row_version);
  progress.confirmation = std::max(progress.confirmation, reply.confirmation);
  const bool is_stuck = reply.space == SpaceState::kExhausted && reply.state == AppendReply::State::kCatchingUp &&
                        reply.commit_index <= progress.commit_index;
  progress.stuck_since = is_stuck ? std::min(progress.stuck_since, replica_.now()) : kNever;
  progress.received_index = reply.state == AppendReply::State::kMatched ? reply.last.index : 0;
  progress.space = reply.space;
  progress.reply_time = replica_.now();
  progress.is_disconnected = false;
  progress.has_replied = true;
  // A reordered reply must not pair an old missing count with a newer commit index.
  if (reply.commit_index >= progress.commit_index || reply.state != AppendReply::State::kMatched) {
    progress.commit_index = reply.commit_index;
    progress.missing_count = reply.missing_count & ~AppendReply::kLogOnlyFlag;
  }
  if (reply.missing_count < AppendReply::kLogOnlyFlag) {
    // It was behind its start before it became log-only.
    if (reply.commit_index >= progress.log_only_index) progress.log_only_index = 0;
  } else if (reply.log_only_index) {
    progress.log_only_index = std::max(progress.log_only_index, *reply.log_only_index);
  } else if (progress.log_only_index == 0) {
    progress.log_only_index = reply.commit_index;
  }
  if (replica_.now() >= progress.send_time + replica_.options().resend_interval) {
    progress.sent_commit_index = std::min(progress.sent_commit_index, reply.commit_index);
  }

  switch (reply.state) {
    case AppendReply::State::kMatched:
      if (reply.detail != 0) progress.previous_term = Term(reply.detail);
      progress.probing = false;
      break;
    case AppendReply::State::kMismatched:
      if (IsOutdatedRejection(progress, reply)) break;
      progress.durable_index = durable_index;
      Rewind(progress, reply.last, reply.commit_index);
      progress.rewind_index = reply.last.index;
      progress.rewind_deadline = reply.detail == 0 || progress.probing
                                     ? TimePoint::min()
                                     : replica_.now() + replica_.options().resend_interval;
      break;
    case AppendReply::State::kCatchingUp:
      progress.durable_index = durable_index;
      progress.probing = true;
      progress.overdue_since = kNever;
      break;
  }
}

void Replicator::HandleReport(const Report& report) {
  Progress* progress = FindSender(report.header);
  if (progress != nullptr && progress->probing) Rewind(*progress, report.last, report.commit_index);
}

void Replicator::AdmitMember(const GroupHeader& request) {
  Progress* progress = FindSender(request);
  if (progress == nullptr) return;
  if (progress->admission_index == 0) progress->admission_index = replica_.log.last().index;
  replica_.Send(progress->member, Admission{replica_.MakeHeader(progress->incarnation), progress->admission_index});
  progress->probing = progress->send_now = true;
}

void Replicator::HandleDisconnect(NodeId node) {
  for (Progress& progress : members_) {
    if (progress.member.node != node) continue;
    progress.probing = progress.is_disconnected = true;
    progress.reply_time = TimePoint::min();
  }
  // The member has probably crashed. While another voter follows, reconnecting at once would only add to the failover.
  const bool has_quorum = std::ranges::any_of(
      members_, [this](const Progress& progress) { return IsLiveVoter(progress) && !progress.probing; });
  for (Progress& progress : members_) {
    if (has_quorum && progress.member.node == node) progress.send_time = replica_.now();
  }
}

void Replicator::SaveDurableCommitIndexes() const {
  if (!ExpectsLogOnlyVoter() || !replica_.HasHistory()) return;
  for (const Progress& progress : members_) {
    if (!progress.has_replied || !Contains(replica_.row().voters, progress.member)) continue;
    replica_.durable_commit_indexes[progress.member] = GetWholeCommitIndex(progress);
  }
}

void Replicator::HandleVoterSwap() {
  swap_index_ = replica_.log.last().index;
  if (swap_index_ > replica_.log.commit_index()) replica_.RequireSync();
}

void Replicator::UpdateMembers() {
  const ClusterMap& map = replica_.context.map;
  boost::container::small_vector<Member, 3 * kReplicaCount> expected(replica_.row().voters.begin(),
                                                                     replica_.row().voters.end());
  expected.insert(expected.end(), replica_.pending_voters().begin(), replica_.pending_voters().end());
  for (const NodeId target : replica_.row().targets) expected.push_back(map.GetMember(target));
  if (replica_.row().stand_in != kNoNode) expected.push_back(map.GetMember(replica_.row().stand_in));

  const auto has_left = [&](const Progress& progress) { return !Contains(expected, progress.member); };
  members_.erase(std::remove_if(members_.begin(), members_.end(), has_left), members_.end());
  for (const Member member : expected) {
    if (member.node != replica_.context.self.node && FindProgress(member) == nullptr) members_.push_back({member});
  }
  for (Progress& progress : members_) {
    progress.has_resumed = progress.has_resumed && MayHaveResumed(progress);
    const bool was_live = std::exchange(progress.live, map.IsLive(progress.member) || progress.has_resumed);
    const Incarnation incarnation = replica_.GetIncarnation(progress.member);
    if (progress.live && (!was_live || incarnation > progress.incarnation)) {
      Restart(progress, std::max(incarnation, progress.incarnation));
    }
    // A voter answers reads only under the row version that the client expects.
    if (progress.row_version < replica_.row().version) progress.send_now = true;
  }
}

void Replicator::Sweep() {
  if (std::ranges::any_of(members_, &Progress::has_resumed)) UpdateMembers();
  for (Progress& progress : members_) {
    if (progress.live || !MayHaveResumed(progress)) continue;
    Restart(progress, std::max(progress.incarnation, replica_.GetIncarnation(progress.member)));
    SendAppend(progress, /*retention_index=*/0, /*with_entries=*/false, /*reply_now=*/true);
  }
  bool needs_purge = !replica_.context.store.HasCredit(SpaceUse::kRetention);
  for (Progress& progress : members_) {
    // The latest reply may have been an old one.
    if (progress.missing_count != 0 || progress.log_only_index != 0 || progress.space != SpaceState::kNormal)
      progress.send_now = true;
    needs_purge |= progress.live && progress.space != SpaceState::kNormal;
  }
  // In an idle group, only another entry makes the last commits durable, which a stuck voter needs for its permit.
  const auto awaits_durable_commits = [&](const Progress& progress) {
    const std::optional<SkipPermit> permit = IsStuck(progress) ? MakeSkipPermit(progress) : std::nullopt;
    return permit && !permit->is_urgent && permit->index < GetLastRequest(replica_.log).index;
  };
  if (replica_.log.commit_index() == replica_.log.last().index && std::ranges::any_of(members_, awaits_durable_commits))
    Append({});
  const LogIndex retention = needs_purge ? 0 : replica_.options().tombstone_retention;
  const LogIndex purge_limit = ComputePurgeLimit(nullptr);
  GroupLog& log = replica_.log;
  // Rule F3: the deferral's own limit knows only this store, but the puts are refused for the other two.
  const auto is_full_voter = [&](const Progress& voter) {
    return IsLiveVoter(voter) && voter.space != SpaceState::kNormal;
  };
  if (IsQuorum(std::ranges::count_if(members_, is_full_voter)) &&
      replica_.context.store.HasCredit(SpaceUse::kRetention))
    log.purge_deferral.Cancel();
  if (purge_limit > log.purge_horizon() + retention + retention / 8)
    log.RaisePurgeHorizon(log.purge_deferral.LimitHorizon(replica_.now(), purge_limit - retention));
}

LogIndex Replicator::ComputePurgeLimit(const Progress* ignored_member) const {
  // A power loss could make this copy log-only again, so that the other whole voter would be the only one.
  if (!replica_.pending_voters().empty() || replica_.IsLogOnlyOnDisk()) return 0;
  LogIndex limit = replica_.log.durable_commit_index();
  bool has_whole_voter = false;
  for (const Progress& progress : members_) {
    const bool is_voter = Contains(replica_.row().voters, progress.member);
    has_whole_voter |= is_voter && progress.has_replied && progress.log_only_index == 0;
    // A learner without space may never catch up, and a rebuild frees more of it than the tombstones would.
    if (&progress != ignored_member && (is_voter || (progress.live && !IsStuck(progress))))
      limit = std::min(limit, progress.durable_commit_index);
  }
  // The second whole copy may then be a past member, which must not have to give up its position when it returns.
  return has_whole_voter ? limit : 0;
}

void Replicator::AdvanceCommitIndex() {
  GroupLog& log = replica_.log;
  replica_.SetAcknowledgedIndex(stall_mark_.GetCountedIndex());
  LogIndex index = GetQuorumValue(replica_.acknowledged().index, &Progress::durable_index);
  if (KASKADE_PLANTED_BUG("acknowledge_one_copy")) index = std::max(index, log.durable_index());
  if (index < first_index_) {
    AdoptCommitIndexOfMembers();
    return CommitInheritedEntries(index);
  }
  if (log.durable_index() >= first_index_) replica_.MarkCaughtUp();
  if (index <= log.commit_index()) return;
  if (index <= swap_index_ && !replica_.IsRequiredSyncComplete() &&
      !KASKADE_PLANTED_BUG("commit_before_swap_is_durable"))
    return;
  if (!IsFirstEntryCommitted()) {
    replica_.context.counters.peering_commit_us += ToMicroseconds(replica_.now() - start_time_);
  }
  log.CommitThrough(index);
}

// A restart may have lost commits that a log-only learner has joined at. Its backfill needs a source that has applied
// them, and a lone voter commits nothing before that learner votes.
void Replicator::AdoptCommitIndexOfMembers() {
  if (KASKADE_PLANTED_BUG("ignore_commit_index_of_learner")) return;
  for (const Progress& progress : members_) {
    if (progress.log_only_index == 0 || progress.durable_index < first_index_ || progress.commit_index >= first_index_)
      continue;
    replica_.log.CommitThrough(std::min(progress.commit_index, progress.log_only_index));
  }
}

// An entry of an older term can be on 2 voters and still be replaced by one of a term between its own and this one. But
// no such term has peered if neither of the two has known one, since they meet every blocking set.
void Replicator::CommitInheritedEntries(LogIndex index) {
  GroupLog& log = replica_.log;
  if (index <= log.commit_index() || !has_ordinary_tail_ || !replica_.pending_voters().empty() ||
      !replica_.IsRequiredSyncComplete())
    return;
  const auto counts = [&](Term previous_term, LogIndex durable_index) {
    return durable_index >= index && previous_term != 0 &&
           (previous_term <= GetTerm(log.GetPosition(index)) || KASKADE_PLANTED_BUG("ignore_intermediate_terms"));
  };
  const auto holder_count = std::ranges::count_if(members_, [&](const Progress& progress) {
    return Contains(replica_.row().voters, progress.member) && counts(progress.previous_term, progress.durable_index);
  });
  if (!IsQuorum(holder_count + (counts(replica_.previous_term(), log.durable_index()) ? 1 : 0))) return;
  KASKADE_COVER("replicator: commit inherited entries before the no-op");
  log.CommitThrough(index);
}

TimePoint Replicator::Poll() {
  if (std::exchange(confirmation_requested_, false)) ++confirmation_;
  const LogIndex retention_index = GetRetentionIndex();
  TimePoint deadline = PollStallMark();
  for (Progress& progress : members_) {
    // Instead of any admission, a winner reaches only the incarnation that offered, until its no-op commits.
    if (KASKADE_PLANTED_BUG("sync_promise_with_append") && GetBallot(replica_.row().term) != 0 &&
        !IsFirstEntryCommitted() && (replica_.now() != start_time_ || progress.row_version == 0)) {
      continue;
    }
    if (progress.live) deadline = std::min(deadline, PollMember(progress, retention_index));
  }
  replica_.log.Trim(retention_index);
  return deadline;
}

uint64_t Replicator::GetConfirmation() const { return GetQuorumValue(confirmation_, &Progress::confirmation); }

LogIndex Replicator::GetReceivedIndex() const {
  return GetQuorumValue(replica_.log.last().index, &Progress::received_index);
}

const Progress* Replicator::FindProgress(Member member) const {
  const auto found = std::find_if(members_.begin(), members_.end(),
                                  [&](const Progress& progress) { return progress.member == member; });
  return found == members_.end() ? nullptr : &*found;
}

bool Replicator::IsLive(Member member) const {
  const Progress* progress = FindProgress(member);
  return member == replica_.context.self || (progress != nullptr && progress->live);
}

// With 2 voters every pair includes the primary. Older entries may have been on two followers.
bool Replicator::AreWritesHidden(std::string_view key) const {
  return replica_.row().voters.size() == 2 && replica_.pending_voters().empty() &&
         replica_.log.FindOldestUncommitted(key) > std::max(first_index_, swap_index_);
}

bool Replicator::IsFollowing(const Progress& progress) const {
  const bool is_stalled = progress.overdue_since != kNever &&
                          replica_.now() > progress.overdue_since + replica_.options().request_hold_time;
  return progress.live && !progress.probing && !is_stalled &&
         (progress.durability.IsKeepingUp() || KASKADE_PLANTED_BUG("ignore_durable_lag")) &&
         progress.durable_index >= std::max(first_index_, progress.admission_index);
}

bool Replicator::IsCurrent(const Progress& progress) const {
  return IsFollowing(progress) && std::min(progress.commit_index, progress.durable_index) >= required_commit_index_;
}

bool Replicator::IsOwnCopyComplete() const {
  return IsFirstEntryCommitted() && replica_.log.durable_index() >= first_index_ && replica_.GetMissingCount() == 0 &&
         (own_durability_.IsKeepingUp() || KASKADE_PLANTED_BUG("ignore_durable_lag"));
}

TimePoint Replicator::GetCoveredTime() const {
  TimePoint time = own_durability_.GetCoveredTime();
  for (const Progress& progress : members_) {
    if (HasCompleteCopy(progress)) time = std::min(time, progress.durability.GetCoveredTime());
  }
  return time;
}

bool Replicator::IsOverdue(Member member) const {
  const Progress* progress = FindProgress(member);
  return progress != nullptr &&
         (progress->is_disconnected || progress->overdue_since <= replica_.now() - replica_.options().suspicion_delay);
}

uint64_t Replicator::GetQuorumValue(uint64_t own_value, uint64_t Progress::* field) const {
  const auto get_quorum_value = [&](const VoterSet& voters) {
    QuorumValue quorum;
    quorum.AddVoter(own_value);  // The primary is in every set.
    for (const Progress& progress : members_) {
      if (Contains(voters, progress.member) || KASKADE_PLANTED_BUG("count_learner")) quorum.AddVoter(progress.*field);
    }
    return quorum.GetValue();
  };
  const uint64_t value = get_quorum_value(replica_.row().voters);
  if (replica_.pending_voters().empty() || KASKADE_PLANTED_BUG("no_joint_quorum")) return value;
  return std::min(value, get_quorum_value(replica_.pending_voters()));
}

Progress* Replicator::FindSender(const GroupHeader& header) {
  for (Progress& progress : members_) {
    if (progress.member != header.sender || header.sender_incarnation < progress.incarnation) continue;
    if (header.sender_incarnation > progress.incarnation) Restart(progress, header.sender_incarnation);
    progress.row_version = std::max(progress.row_version, header.row_version);
    return &progress;
  }
  return nullptr;
}

bool Replicator::MayHaveResumed(const Progress& progress) const {
  const NodeContext& context = replica_.context;
  return !context.map.IsLive(progress.member) && context.map.IsCurrent(progress.member) &&
         Contains(replica_.row().voters, progress.member) && !context.host.IsMonitored() &&
         !KASKADE_PLANTED_BUG("trust_down_mark_without_monitors");
}

// One lost append makes the member reject all later ones. Answering each rejection would send the tail that often.
bool Replicator::IsOutdatedRejection(const Progress& progress, const AppendReply& reply) const {
  if (reply.detail == 0) return false;
  if (progress.probing) return reply.detail + 1 != progress.next_index;
  return reply.last.index <= progress.rewind_index && replica_.now() < progress.rewind_deadline &&
         !KASKADE_PLANTED_BUG("resend_for_each_rejection");
}

// It keeps what the member has reported of its disk.
void Replicator::Restart(Progress& progress, Incarnation incarnation) const {
  if (KASKADE_PLANTED_BUG("restart_forgets_log_only_voter")) progress.log_only_index = 0;
  progress = {.member = progress.member,
              .incarnation = incarnation,
              .live = progress.live,
              .has_resumed = progress.has_resumed,
              .probing = true,
              .send_now = true,
              .has_replied = progress.has_replied,
              .next_index = replica_.log.last().index + 1,
              .durable_commit_index = progress.durable_commit_index,
              .log_only_index = progress.log_only_index};
}

void Replicator::Rewind(Progress& progress, LogPosition last, LogIndex commit_index) const {
  const GroupLog& log = replica_.log;
  const bool is_prefix = log.Contains(last);
  progress.next_index = (is_prefix ? last.index : std::clamp(commit_index, log.base().index, log.last().index)) + 1;
  progress.probing = !is_prefix;
  progress.send_now = true;
}

// A voter that is down may return to more records than fit.
bool Replicator::ExpectsLogOnlyVoter() const {
  return std::ranges::any_of(members_, [this](const Progress& progress) {
    if (progress.live && progress.space == SpaceState::kNormal && progress.log_only_index == 0) return false;
    return progress.log_only_index != 0 || Contains(replica_.row().voters, progress.member);
  });
}

// A voter that has failed in an earlier term never replies to this primary.
LogIndex Replicator::GetWholeCommitIndex(const Progress& voter) const {
  if (voter.has_replied) {
    if (KASKADE_PLANTED_BUG("skip_records_beside_log_only_voter")) return voter.durable_commit_index;
    return voter.log_only_index == 0 ? voter.durable_commit_index : 0;
  }
  const auto known = replica_.durable_commit_indexes.find(voter.member);
  return known != replica_.durable_commit_indexes.end() ? known->second : 0;
}

// A learner may be log-only already, and otherwise replaces one of the voters.
std::optional<SkipPermit> Replicator::MakeSkipPermit(const Progress& progress) const {
  const GroupRow& row = replica_.row();
  if (row.voters.size() != kReplicaCount || members_.size() != kReplicaCount - 1 || replica_.IsLogOnlyOnDisk() ||
      !replica_.context.map.HasVersion(ClusterVersion::kServersAfter030))
    return std::nullopt;
  const Progress& third = members_[members_[0].member == progress.member ? 1 : 0];
  const LogIndex index = std::min(replica_.log.durable_commit_index(), GetWholeCommitIndex(third));
  const bool is_urgent = !third.live || third.is_disconnected ||
                         third.overdue_since <= replica_.now() - replica_.options().request_hold_time;
  return SkipPermit{.index = index, .is_due = is_urgent || IsStuck(progress), .is_urgent = is_urgent};
}

bool Replicator::AwaitsReply(const Progress& progress) const {
  const bool is_voter = Contains(replica_.row().voters, progress.member);
  return progress.probing || progress.durable_index + 1 < progress.next_index ||
         progress.confirmation < progress.sent_confirmation ||
         progress.commit_index < std::min(required_commit_index_, progress.sent_commit_index) ||
         (is_voter && !replica_.pending_voters().empty() && progress.marked_row_version < replica_.row().version);
}

LogIndex Replicator::GetRetentionIndex() const {
  LogIndex index = replica_.log.commit_index();
  for (const Progress& progress : members_) {
    if (progress.live) index = std::min(index, progress.durable_index);
  }
  return index;
}

TimePoint Replicator::PollDurability() {
  const auto update = [&](DurabilityTracker& tracker, LogIndex durable_index) {
    return tracker.Update(durable_index, replica_.log.commit_index(), replica_.now(),
                          replica_.options().request_hold_time);
  };
  TimePoint deadline = update(own_durability_, replica_.log.durable_index());
  for (Progress& progress : members_) {
    if (progress.live) deadline = std::min(deadline, update(progress.durability, progress.durable_index));
  }
  return deadline;
}

TimePoint Replicator::PollStallMark() {
  if (!IsFirstEntryCommitted()) return kNever;
  LogIndex acknowledged_index = 0;
  for (const Progress& progress : members_) acknowledged_index = std::max(acknowledged_index, progress.durable_index);
  if (std::optional<LogEntry> entry = stall_mark_.Poll(acknowledged_index)) {
    Append(*std::move(entry));
    replica_.SetAcknowledgedIndex(stall_mark_.GetCountedIndex());  // A report must not prove the entries either.
  }
  return stall_mark_.GetDeadline();
}

TimePoint Replicator::PollMember(Progress& progress, LogIndex retention_index) {
  const GroupLog& log = replica_.log;
  const GroupOptions& options = replica_.options();
  const TimePoint now = replica_.now();
  if (progress.next_index <= log.base().index) {
    KASKADE_COVER("replicator: a member fell behind the log in memory");
    progress.next_index = log.base().index + 1;
    progress.send_now = progress.send_now || !progress.probing;
    progress.probing = true;
  }

  const bool commit_is_required = progress.commit_index < std::min(required_commit_index_, log.commit_index());
  bool reply_now = progress.send_now || progress.sent_confirmation < confirmation_ ||
                   (commit_is_required && !progress.probing && progress.sent_commit_index < log.commit_index()) ||
                   (AwaitsReply(progress) && now >= progress.send_time + options.resend_interval);
  TimePoint deadline = kNever;
  while (!progress.probing && progress.next_index <= log.last().index) {
    if (replica_.context.network.IsCongested(MakeNodePeer(progress.member.node))) {
      deadline = now + kCongestionPollInterval;
      break;
    }
    SendAppend(progress, retention_index, /*with_entries=*/true, std::exchange(reply_now, false));
  }
  const bool needs_notice =
      !progress.probing && now >= progress.send_time + options.commit_notice_delay &&
      (progress.sent_commit_index < log.commit_index() || progress.sent_retention_index < retention_index);
  // A member answers no BlobRequest until it knows this index as committed, so no later append may tell it.
  const LogIndex untracked_index = log.results().GetUntrackedIndex();
  const bool blocks_blob_requests =
      !progress.probing && progress.sent_commit_index < untracked_index && untracked_index <= log.commit_index();
  if (reply_now || needs_notice || blocks_blob_requests)
    SendAppend(progress, retention_index, /*with_entries=*/false, reply_now);

  if (!AwaitsReply(progress)) {
    progress.overdue_since = kNever;
    return deadline;
  }
  deadline = std::min(deadline, progress.send_time + options.resend_interval);
  if (progress.overdue_since == kNever) return deadline;
  const TimePoint suspicion_time =
      std::max(progress.overdue_since + options.suspicion_delay, progress.suspicion_time + options.resend_interval);
  if (now < suspicion_time) return std::min(deadline, suspicion_time);
  progress.suspicion_time = now;
  replica_.context.host.SuspectNode(progress.member.node);
  return deadline;
}

void Replicator::SendAppend(Progress& progress, LogIndex retention_index, bool with_entries, bool reply_now) {
  const GroupLog& log = replica_.log;
  KASKADE_CHECK(progress.next_index > log.base().index && progress.next_index <= log.last().index + 1);
  // Rule C: the member may need a catch-up, which can leave out the tombstones through that index.
  if (progress.probing) {
    const bool ignores_others = KASKADE_PLANTED_BUG("omit_tombstones_of_lagging_voter");
    retention_index = std::max(retention_index, ignores_others ? log.commit_index() : ComputePurgeLimit(&progress));
  }
  kaskade::Append append{
      .header = replica_.MakeHeader(progress.incarnation, /*with_row=*/progress.row_version < replica_.row().version),
      .previous = log.GetPosition(progress.next_index - 1),
      .commit_index = log.commit_index(),
      .base_index = log.base().index,
      .retention_index = retention_index,
      .purge_horizon = log.purge_horizon(),
      .pending_voters = replica_.pending_voters(),
      .confirmation = confirmation_,
      .reply_now = reply_now};
  if (progress.probing || !progress.has_replied) {
    if (const std::optional<SkipPermit> permit = MakeSkipPermit(progress)) append.skip_permit = *permit;
  }
  if (ExpectsLogOnlyVoter() && replica_.context.map.HasVersion(ClusterVersion::kServersAfter030))
    append.durable_commit_index = log.durable_commit_index();
  if (with_entries) append.entries = log.CopyEntriesAfter(append.previous.index);
  progress.next_index += append.entries.size();
  progress.send_now = false;
  progress.sent_commit_index = append.commit_index;
  progress.sent_retention_index = retention_index;
  progress.sent_confirmation = confirmation_;
  progress.send_time = replica_.now();
  progress.overdue_since = std::min(progress.overdue_since, replica_.now());
  replica_.Send(progress.member, std::move(append));
}

}  // namespace kaskade

#include "replication/membership/membership.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "map/domain_rule.h"

namespace kaskade {

Membership::Membership(Replica& replica, Replicator& replicator)
    : replica_(replica), replicator_(replicator), adopted_commit_index_(replica.log.commit_index()) {}

void Membership::HandleRowChange() {
  added_voters_.clear();
  aborting_ = false;
  is_row_new_ = true;
  next_request_time_ = {};
}

TimePoint Membership::Poll() {
  const TimePoint deadline = PollVoters();
  return std::min(deadline, TrackCommits());
}

TimePoint Membership::TrackCommits() {
  constexpr Duration kStallTimeout = 5s;
  const GroupLog& log = replica_.log;
  if (std::exchange(tracked_commit_index_, log.commit_index()) != log.commit_index()) stall_time_ = kNever;
  stall_time_ = log.commit_index() < log.last().index ? std::min(stall_time_, replica_.now() + kStallTimeout) : kNever;
  return replica_.now() < stall_time_ ? stall_time_ : kNever;
}

TimePoint Membership::PollVoters() {
  const GroupRow& row = replica_.row();
  const bool is_row_new = std::exchange(is_row_new_, false);
  // Rule T: the row of a ballot changes only once the monitors have appointed its primary.
  if (GetBallot(row.term) != 0 && !KASKADE_PLANTED_BUG("change_voters_in_ballot")) return kNever;
  if (replica_.pending_voters().empty()) {
    if (replicator_.members().size() >= row.voters.size() || !payload_copies_.empty()) TrackLearners();
    const VoterSet voters = ChooseVoters();
    if (voters == row.voters) {
      if (row.past_members.empty() || !AreVotersTheTargets()) return kNever;
      if (!AreVotersComplete() && !KASKADE_PLANTED_BUG("release_past_members_early")) return kNever;
      if (!KASKADE_PLANTED_BUG("release_past_members_unread") && !VerifyPayloadsOfPastMembers()) return kNever;
      KASKADE_COVER("membership: release past members");
      return SendRequest({.group = replica_.group, .row_version = row.version, .clear_past_members = true});
    }
    // Without a quorum of V' and a blocking set of V the change could only be aborted, which costs an epoch.
    if (!IsQuorum(CountLiveVoters(voters)) || !IsBlockingSet(CountLiveVoters(row.voters), row)) return kNever;
    if (WouldWeakenVoters(voters)) return kNever;
    // Its mark would prevent takeovers until a monitor answers.
    if (AllowsTakeover(row) && !replica_.context.host.IsMonitored()) return kNever;
    // Until a monitor ends this change, the dropped voter forms no pair with the primary. So one must just have
    // committed.
    if (!is_row_new && DropsLiveVoter(voters) && !KASKADE_PLANTED_BUG("change_voters_without_monitors")) {
      return SendRequest({replica_.group, row.version});
    }
    StartChange(voters);
  }
  if (!aborting_ && MustAbort()) {
    KASKADE_COVER("membership: abort a voter change");
    aborting_ = true;
    next_request_time_ = {};
  }
  if (aborting_) return SendRequest({replica_.group, row.version});
  if (!IsReadyToSwap() && !KASKADE_PLANTED_BUG("skip_barrier")) return change_deadline_;
  return SendRequest({replica_.group, row.version, replica_.pending_voters()});
}

void Membership::TrackLearners() {
  for (const Progress& progress : replicator_.members()) {
    if (Contains(replica_.row().voters, progress.member) || !progress.live) {
      payload_copies_.erase(progress.member.node);
    } else if (progress.log_only_index > announced_commit_index_) {
      announced_commit_index_ = progress.log_only_index;
      replicator_.AppendBarrier();
    } else if (IsPromotable(progress)) {
      PayloadCopy& copy = payload_copies_[progress.member.node];
      if (progress.missing_count < copy.min_missing_count)
        copy = {progress.missing_count, replica_.now() + replica_.options().payload_copy_timeout};
    }
  }
}

GroupHealth Membership::GetHealth() const {
  const GroupRow& row = replica_.row();
  GroupHealth health{.group = replica_.group, .row_version = row.version, .missing_count = replica_.GetMissingCount()};
  const auto add_voter = [&](NodeId node, bool is_complete) {
    health.current_voters.push_back(node);
    if (is_complete) health.complete_members.push_back(node);
  };
  add_voter(replica_.context.self.node, replicator_.IsOwnCopyComplete());
  for (const Progress& progress : replicator_.members()) {
    if (progress.live) health.missing_count += progress.missing_count;
    if (Contains(row.voters, progress.member) && replicator_.IsFollowing(progress) && progress.log_only_index == 0) {
      add_voter(progress.member.node, replicator_.HasCompleteCopy(progress));
    }
  }
  if (replicator_.IsFirstEntryCommitted()) {
    const bool is_clean = row.past_members.empty() && AreTargetsComplete();
    health.state = is_clean ? GroupState::kClean : GroupState::kDegraded;
    if (replica_.now() >= stall_time_) health.state = GroupState::kStalled;
  }
  return health;
}

// Returns the best 3 candidates that fit the rack limit, with the current voters in their order. Returns the current
// voters if fewer than 2.
VoterSet Membership::ChooseVoters() const {
  const GroupRow& row = replica_.row();
  const ClusterMap& map = replica_.context.map;
  const auto is_live_voter = [&](const Progress& progress) { return replicator_.IsLiveVoter(progress); };
  const std::span<const Progress> members = replicator_.members();
  if (std::ranges::all_of(members, is_live_voter)) return row.voters;

  VoterSet chosen = {replica_.context.self};
  const auto choose = [&](const auto& is_candidate) {
    for (const Progress& progress : members) {
      if (chosen.size() < kReplicaCount && !Contains(chosen, progress.member) && is_candidate(progress) &&
          FitsDomainLimits(map, row, chosen, progress.member.node)) {
        chosen.push_back(progress.member);
      }
    }
  };
  choose([&](const Progress& progress) { return ReplacesSlowTarget(progress); });
  choose(
      [&](const Progress& progress) { return is_live_voter(progress) && Contains(row.targets, progress.member.node); });
  const auto is_promotable = [&](const Progress& progress) {
    return !Contains(row.voters, progress.member) && IsPromotable(progress);
  };
  const auto is_promotable_target = [&](const Progress& progress) {
    return is_promotable(progress) && progress.member.node != row.stand_in;
  };
  choose([&](const Progress& progress) { return is_promotable_target(progress) && progress.missing_count == 0; });
  choose([&](const Progress& progress) { return is_promotable(progress) && ReplacesDrainedVoter(progress, chosen); });
  choose([&](const Progress& progress) { return is_live_voter(progress) && AwaitsSuccessor(progress, chosen); });
  // A full disk pulls no payloads, so a learner that lacks some replaces no live voter.
  choose([&](const Progress& progress) {
    return is_promotable_target(progress) && progress.space == SpaceState::kNormal;
  });
  choose([&](const Progress& progress) { return is_live_voter(progress) && !map.GetNode(progress.member.node).full; });
  choose([&](const Progress& progress) { return is_promotable(progress) && progress.space == SpaceState::kNormal; });
  choose(is_live_voter);
  choose(is_promotable);
  choose([&](const Progress& progress) { return Contains(row.voters, progress.member) && MayStay(progress.member); });
  if (std::ranges::any_of(members, [&](const Progress& progress) { return MayNeverLead(progress); })) {
    choose([&](const Progress& progress) {
      return Contains(row.voters, progress.member) && !replica_.IsReplaced(progress.member);
    });
  }
  if (!IsQuorum(chosen.size())) return row.voters;

  VoterSet voters;
  std::copy_if(row.voters.begin(), row.voters.end(), std::back_inserter(voters),
               [&](Member voter) { return Contains(chosen, voter); });
  std::copy_if(chosen.begin(), chosen.end(), std::back_inserter(voters),
               [&](Member member) { return !Contains(row.voters, member); });
  return voters;
}

// If this primary fails, such a voter can hand its term only to another voter, so an evicted one keeps its vote.
bool Membership::MayNeverLead(const Progress& voter) const {
  if (!replicator_.IsLiveVoter(voter) || voter.member.node == replica_.row().stand_in) return false;
  if (KASKADE_PLANTED_BUG("drop_voter_beside_log_only_target")) return false;
  return voter.log_only_index != 0 || (voter.space != SpaceState::kNormal && !replicator_.IsFollowing(voter));
}

// While a target is down, writes need both others. A stand-in in the rack of a slow one then votes in its place.
bool Membership::ReplacesSlowTarget(const Progress& progress) const {
  const GroupRow& row = replica_.row();
  const ClusterMap& map = replica_.context.map;
  if (progress.member.node != row.stand_in || map.GetNode(row.stand_in).slow) return false;
  const auto is_slow_in_rack = [&](NodeId target) {
    return map.GetNode(target).up && map.GetNode(target).slow && SharesRack(map, target, row.stand_in);
  };
  return (replicator_.IsLiveVoter(progress) || IsPromotable(progress)) &&
         std::ranges::any_of(row.targets, is_slow_in_rack) &&
         std::ranges::any_of(row.targets, [&](NodeId target) { return !map.GetNode(target).up; });
}

// A drained voter that lacks payloads, such as the previous stand-in, adds nothing that the next one would not.
bool Membership::ReplacesDrainedVoter(const Progress& progress, const VoterSet& chosen) const {
  if (progress.member.node != replica_.row().stand_in || progress.space != SpaceState::kNormal ||
      !IsQuorum(chosen.size()))
    return false;
  return std::ranges::any_of(replicator_.members(), [&](const Progress& voter) {
    return replicator_.IsLiveVoter(voter) && !Contains(chosen, voter.member) && voter.missing_count != 0 &&
           !replica_.context.map.GetNode(voter.member.node).in;
  });
}

// The barrier makes the learner's commit index durable, so no member's purge horizon is ever past a voter's.
bool Membership::IsPromotable(const Progress& progress) const {
  if (progress.space != SpaceState::kNormal && KASKADE_PLANTED_BUG("never_promote_full_learner")) return false;
  return replicator_.IsFollowing(progress) && (progress.log_only_index == 0 || HaveVotersReached(progress)) &&
         progress.commit_index >= std::max(adopted_commit_index_, replica_.log.purge_horizon());
}

// A log-only voter answers and serves only what follows its start. So every voter that may stay must have the rest,
// durably applied, and one besides the primary must have had it.
bool Membership::HaveVotersReached(const Progress& learner) const {
  if (KASKADE_PLANTED_BUG("promote_log_only_beside_lagging_voter")) return true;
  bool has_whole_voter = false;
  for (const Progress& voter : replicator_.members()) {
    if (!Contains(replica_.row().voters, voter.member)) continue;
    const bool has_reached =
        (voter.has_replied || !voter.live) && replicator_.GetWholeCommitIndex(voter) >= learner.log_only_index;
    if (!has_reached && (voter.live || MayStay(voter.member))) return false;
    has_whole_voter |= has_reached;
  }
  return has_whole_voter && replica_.log.durable_commit_index() >= learner.log_only_index;
}

// A map that is older than the row may not know the voter's generation yet.
bool Membership::MayStay(Member voter) const {
  return !replica_.context.map.GetNode(voter.node).evicted && !replica_.IsReplaced(voter);
}

// A planned move must not lower the redundancy, so a healthy voter stays while it lacks fewer payloads than the
// learners. Clients send blobs only to voters, so a learner whose missing set grows instead must vote to complete.
bool Membership::AwaitsSuccessor(const Progress& voter, const VoterSet& chosen) const {
  const GroupRow& row = replica_.row();
  if (voter.member.node == row.stand_in || voter.log_only_index != 0 || voter.space != SpaceState::kNormal ||
      replica_.context.map.GetNode(voter.member.node).slow || KASKADE_PLANTED_BUG("replace_complete_voter"))
    return false;
  return std::ranges::all_of(replicator_.members(), [&](const Progress& learner) {
    const auto copy = payload_copies_.find(learner.member.node);
    if (copy == payload_copies_.end() || Contains(chosen, learner.member) || learner.member.node == row.stand_in ||
        !IsPromotable(learner))
      return true;
    const bool is_outrun =
        replica_.now() >= copy->second.deadline && learner.missing_count > copy->second.min_missing_count;
    return learner.log_only_index != 0 || (voter.missing_count < learner.missing_count && !is_outrun);
  });
}

// The map shows a failed voter as up for a while, and a change that relies on it would make writes wait for the new
// one.
bool Membership::WouldWeakenVoters(const VoterSet& voters) const {
  bool drops_following_voter = false;
  bool keeps_lagging_voter = false;
  for (const Progress& progress : replicator_.members()) {
    if (!replicator_.IsLiveVoter(progress)) continue;
    const bool is_kept = Contains(voters, progress.member);
    drops_following_voter |= !is_kept && replicator_.IsFollowing(progress);
    keeps_lagging_voter |= is_kept && !replicator_.IsFollowing(progress);
  }
  return drops_following_voter && keeps_lagging_voter;
}

bool Membership::DropsLiveVoter(const VoterSet& voters) const {
  return std::ranges::any_of(replicator_.members(), [&](const Progress& progress) {
    return replicator_.IsLiveVoter(progress) && !Contains(voters, progress.member);
  });
}

void Membership::StartChange(const VoterSet& voters) {
  KASKADE_COVER("membership: start a voter change");
  ++replica_.context.counters.voter_changes;
  KASKADE_CHECK(IsQuorum(voters.size()) && Contains(voters, replica_.context.self));
  replica_.MarkPendingVoters(voters);
  for (const Progress& progress : replicator_.members()) {
    if (Contains(voters, progress.member) && !Contains(replica_.row().voters, progress.member)) {
      added_voters_.push_back({progress.member, progress.incarnation});
    }
  }
  barrier_index_ = replicator_.AppendBarrier();
  change_deadline_ = replica_.now() + replica_.options().voter_change_timeout;
  next_request_time_ = {};
}

size_t Membership::CountLiveVoters(const VoterSet& voters) const {
  return 1 + replica_.ListOtherLiveNodes(voters).size();  // The primary is in every set.
}

bool Membership::MustAbort() const {
  const auto has_failed = [&](const AddedVoter& added) {
    const Progress* progress = replicator_.FindProgress(added.member);
    return !progress->live || progress->incarnation != added.incarnation;
  };
  const auto may_never_lead = [&](const Progress& voter) { return MayNeverLead(voter); };
  // The change may have started before that voter's first reply.
  if (std::ranges::any_of(replicator_.members(), may_never_lead) && ChooseVoters() == replica_.row().voters)
    return true;
  return replica_.now() >= change_deadline_ || !IsQuorum(CountLiveVoters(replica_.pending_voters())) ||
         std::any_of(added_voters_.begin(), added_voters_.end(), has_failed);
}

bool Membership::IsReadyToSwap() const {
  size_t barrier_count = replica_.log.durable_index() >= barrier_index_ ? 1 : 0;
  // Rule E: like the others, the primary counts once its disk has the row's epoch.
  size_t marked_count = barrier_count;
  for (const Progress& progress : replicator_.members()) {
    const bool is_voter = Contains(replica_.row().voters, progress.member);
    if (is_voter && progress.marked_row_version == replica_.row().version) ++marked_count;
    if (!Contains(replica_.pending_voters(), progress.member)) continue;
    if (progress.durable_index >= barrier_index_) {
      ++barrier_count;
    } else if (!is_voter) {
      return false;
    }
  }
  return IsQuorum(barrier_count) && (IsBlockingSet(marked_count, replica_.row()) || KASKADE_PLANTED_BUG("skip_mark"));
}

bool Membership::AreVotersTheTargets() const {
  const GroupRow& row = replica_.row();
  return row.voters.size() == row.targets.size() &&
         std::all_of(row.voters.begin(), row.voters.end(),
                     [&](Member voter) { return Contains(row.targets, voter.node); });
}

bool Membership::AreVotersComplete() const {
  const auto is_complete = [&](const Progress& progress) { return replicator_.HasCompleteCopy(progress); };
  return replicator_.IsOwnCopyComplete() && std::ranges::all_of(replicator_.members(), is_complete);
}

// A member that is down deletes nothing now. AnswerCopyRelease verifies its payloads if it returns.
bool Membership::VerifyPayloadsOfPastMembers() {
  const GroupRow& row = replica_.row();
  bool is_verified = true;
  for (const Member past : row.past_members) {
    // The release of an earlier store of a voter's node deletes no copy.
    if (replica_.context.map.GetNode(past.node).up && std::ranges::count(row.voters, past.node, &Member::node) == 0)
      is_verified &= release_check_.VerifyPayloadsOf(past.node);
  }
  return is_verified;
}

TimePoint Membership::SendRequest(const RowChangeRequest& request) {
  if (replica_.now() >= next_request_time_) {
    replica_.context.host.RequestRowChange(request);
    next_request_time_ = replica_.now() + 2 * replica_.options().resend_interval;
  }
  return next_request_time_;
}

}  // namespace kaskade

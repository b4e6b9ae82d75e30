#include "group/membership.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

Membership::Membership(Replica& replica, Replicator& replicator)
    : replica_(replica), replicator_(replicator), adopted_commit_index_(replica.log.commit_index()) {}

void Membership::HandleRowChange() {
  added_voters_.clear();
  aborting_ = false;
  next_request_time_ = {};
}

TimePoint Membership::Poll() {
  const GroupRow& row = replica_.row;
  if (replica_.pending_voters.empty()) {
    const VoterSet voters = ChooseVoters();
    if (voters == row.voters) {
      if (row.past_members.empty() || !AreVotersTheTargets()) return kNever;
      if (!AreVotersComplete() && !KASKADE_PLANTED_BUG("release_past_members_early")) return kNever;
      KASKADE_COVER("membership: release past members");
      return SendRequest({.group = replica_.group, .row_version = row.version, .clear_past_members = true});
    }
    // Such a change could only be aborted, and each abort costs an epoch: it needs a pair of V' and a blocking set of
    // V.
    if (CountLiveVoters(voters) < 2 || CountLiveVoters(row.voters) + 1 < row.voters.size()) return kNever;
    StartChange(voters);
  }
  if (!aborting_ && MustAbort()) {
    KASKADE_COVER("membership: abort a voter change");
    aborting_ = true;
    next_request_time_ = {};
  }
  if (aborting_) return SendRequest({replica_.group, row.version});
  if (!IsReadyToSwap() && !KASKADE_PLANTED_BUG("skip_barrier")) return change_deadline_;
  return SendRequest({replica_.group, row.version, replica_.pending_voters});
}

GroupHealth Membership::GetHealth() const {
  const GroupRow& row = replica_.row;
  GroupHealth health{.group = replica_.group, .row_version = row.version, .missing_count = replica_.GetMissingCount()};
  const auto add_voter = [&](NodeId node, bool is_complete) {
    health.current_voters.push_back(node);
    if (is_complete) health.complete_members.push_back(node);
  };
  add_voter(replica_.context.self.node, health.missing_count == 0);
  for (const Progress& progress : replicator_.members()) {
    if (progress.live) health.missing_count += progress.missing_count;
    if (Contains(row.voters, progress.member) && replicator_.IsFollowing(progress)) {
      add_voter(progress.member.node,
                progress.missing_count == 0 && progress.commit_index >= replicator_.first_index());
    }
  }
  if (replicator_.IsFirstEntryCommitted()) {
    const bool is_clean = row.past_members.empty() && AreVotersTheTargets() && AreVotersComplete();
    health.state = is_clean ? GroupState::kClean : GroupState::kDegraded;
  }
  return health;
}

// Returns the best 3 candidates, with the current voters in their order. Returns the current voters if fewer than 2.
VoterSet Membership::ChooseVoters() const {
  const GroupRow& row = replica_.row;
  const ClusterMap& map = replica_.context.map;
  const auto is_live_voter = [&](const Progress& progress) { return replicator_.IsLiveVoter(progress); };
  const std::span<const Progress> members = replicator_.members();
  if (std::all_of(members.begin(), members.end(), is_live_voter)) return row.voters;

  VoterSet chosen = {replica_.context.self};
  const auto choose = [&](const auto& is_candidate) {
    for (const Progress& progress : members) {
      if (chosen.size() < kReplicaCount && !Contains(chosen, progress.member) && is_candidate(progress)) {
        chosen.push_back(progress.member);
      }
    }
  };
  choose(
      [&](const Progress& progress) { return is_live_voter(progress) && Contains(row.targets, progress.member.node); });
  const auto is_promotable = [&](const Progress& progress) {
    return !Contains(row.voters, progress.member) && IsPromotable(progress);
  };
  choose([&](const Progress& progress) { return is_promotable(progress) && progress.member.node != row.stand_in; });
  choose(is_live_voter);
  choose(is_promotable);
  choose([&](const Progress& progress) {
    const NodeRecord& record = map.GetNode(progress.member.node);
    // A map that is older than the row may not know the voter's generation yet.
    return Contains(row.voters, progress.member) && !record.evicted && record.generation <= progress.member.generation;
  });
  if (chosen.size() < 2) return row.voters;

  VoterSet voters;
  std::copy_if(row.voters.begin(), row.voters.end(), std::back_inserter(voters),
               [&](Member voter) { return Contains(chosen, voter); });
  std::copy_if(chosen.begin(), chosen.end(), std::back_inserter(voters),
               [&](Member member) { return !Contains(row.voters, member); });
  return voters;
}

// The barrier makes the learner's commit index durable, so no member's purge horizon is ever past a voter's.
bool Membership::IsPromotable(const Progress& progress) const {
  return replicator_.IsFollowing(progress) && progress.space == SpaceState::kNormal &&
         progress.commit_index >= std::max(adopted_commit_index_, replica_.log.purge_horizon());
}

void Membership::StartChange(const VoterSet& voters) {
  KASKADE_COVER("membership: start a voter change");
  ++replica_.context.counters.voter_changes;
  replica_.pending_voters = voters;
  for (const Progress& progress : replicator_.members()) {
    if (Contains(voters, progress.member) && !Contains(replica_.row.voters, progress.member)) {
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
  return replica_.now() >= change_deadline_ || CountLiveVoters(replica_.pending_voters) < 2 ||
         std::any_of(added_voters_.begin(), added_voters_.end(), has_failed);
}

bool Membership::IsReadyToSwap() const {
  size_t barrier_count = replica_.log.durable_index() >= barrier_index_ ? 1 : 0;
  size_t marked_count = 1;
  for (const Progress& progress : replicator_.members()) {
    const bool is_voter = Contains(replica_.row.voters, progress.member);
    if (is_voter && progress.marked_row_version == replica_.row.version) ++marked_count;
    if (!Contains(replica_.pending_voters, progress.member)) continue;
    if (progress.durable_index >= barrier_index_) {
      ++barrier_count;
    } else if (!is_voter) {
      return false;
    }
  }
  return barrier_count >= 2 && (marked_count + 1 >= replica_.row.voters.size() || KASKADE_PLANTED_BUG("skip_mark"));
}

bool Membership::AreVotersTheTargets() const {
  const GroupRow& row = replica_.row;
  return row.voters.size() == row.targets.size() &&
         std::all_of(row.voters.begin(), row.voters.end(),
                     [&](Member voter) { return Contains(row.targets, voter.node); });
}

bool Membership::AreVotersComplete() const {
  const std::span<const Progress> members = replicator_.members();
  return replicator_.IsFirstEntryCommitted() && replica_.log.durable_index() >= replicator_.first_index() &&
         replica_.GetMissingCount() == 0 && std::all_of(members.begin(), members.end(), [&](const Progress& progress) {
           return replicator_.IsCurrent(progress) && progress.missing_count == 0;
         });
}

TimePoint Membership::SendRequest(const RowChangeRequest& request) {
  if (replica_.now() >= next_request_time_) {
    replica_.context.host.RequestRowChange(request);
    next_request_time_ = replica_.now() + 2 * replica_.options().resend_interval;
  }
  return next_request_time_;
}

}  // namespace kaskade

#pragma once

#include <map>
#include <vector>

#include "replication/log/replicator.h"
#include "replication/membership/release_check.h"
#include "replication/replica.h"

namespace kaskade {

// Rule V: a primary's changes of its voters, one at a time and while it serves, and the release of past members.
class Membership {
 public:
  Membership(Replica& replica, Replicator& replicator);

  // Call after the row version changed, which has ended any pending change.
  void HandleRowChange();
  TimePoint Poll();

  GroupHealth GetHealth() const;
  // Whether the voters are the targets, and each has a complete copy.
  bool AreTargetsComplete() const { return AreVotersTheTargets() && AreVotersComplete(); }
  ReleaseCheck& release_check() { return release_check_; }

 private:
  struct AddedVoter {
    Member member;
    Incarnation incarnation = 0;
  };

  // The payload recovery of a learner that follows the log.
  struct PayloadCopy {
    uint64_t min_missing_count = UINT64_MAX;
    TimePoint deadline;  // For a new minimum.
  };

  TimePoint PollVoters();
  void TrackLearners();
  // Returns when the group would become stalled.
  TimePoint TrackCommits();
  VoterSet ChooseVoters() const;
  // Whether `voter` is a live one that lacks records, and may lack the space for them.
  bool MayNeverLead(const Progress& voter) const;
  bool ReplacesSlowTarget(const Progress& progress) const;
  bool ReplacesDrainedVoter(const Progress& progress, const VoterSet& chosen) const;
  bool IsPromotable(const Progress& progress) const;
  bool HaveVotersReached(const Progress& learner) const;
  // Whether `voter` keeps its vote while it is down.
  bool MayStay(Member voter) const;
  bool AwaitsSuccessor(const Progress& voter, const VoterSet& chosen) const;
  bool WouldWeakenVoters(const VoterSet& voters) const;
  bool DropsLiveVoter(const VoterSet& voters) const;
  void StartChange(const VoterSet& voters);
  size_t CountLiveVoters(const VoterSet& voters) const;
  bool MustAbort() const;
  bool IsReadyToSwap() const;
  bool AreVotersTheTargets() const;
  bool AreVotersComplete() const;
  bool VerifyPayloadsOfPastMembers();
  TimePoint SendRequest(const RowChangeRequest& request);

  Replica& replica_;
  Replicator& replicator_;
  const LogIndex adopted_commit_index_;
  LogIndex barrier_index_ = 0;
  LogIndex announced_commit_index_ = 0;  // A no-op has carried it to the voters, for HaveVotersReached.
  std::vector<AddedVoter> added_voters_;
  std::map<NodeId, PayloadCopy> payload_copies_;
  ReleaseCheck release_check_{replica_};
  bool aborting_ = false;
  bool is_row_new_ = false;  // The monitors have changed it since the last Poll.
  LogIndex tracked_commit_index_ = 0;
  TimePoint stall_time_ = kNever;  // When the entry after that index is overdue.
  TimePoint change_deadline_;
  TimePoint next_request_time_;
};

}  // namespace kaskade

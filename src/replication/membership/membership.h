#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "replication/log/replicator.h"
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

 private:
  struct AddedVoter {
    Member member;
    Incarnation incarnation = 0;
  };

  struct StandIn {
    NodeId node = kNoNode;
    LogIndex absent_through_index = 0;  // It holds no payload of a record through this index.
  };

  TimePoint PollVoters();
  // Returns when the group would become stalled.
  TimePoint TrackCommits();
  VoterSet ChooseVoters() const;
  bool ReplacesSlowTarget(const Progress& progress) const;
  bool IsPromotable(const Progress& progress) const;
  bool WouldWeakenVoters(const VoterSet& voters) const;
  bool DropsLiveVoter(const VoterSet& voters) const;
  void StartChange(const VoterSet& voters);
  size_t CountLiveVoters(const VoterSet& voters) const;
  bool MustAbort() const;
  bool IsReadyToSwap() const;
  bool AreVotersTheTargets() const;
  bool AreVotersComplete() const;
  void TrackStandIn();
  // Whether this member has just read its copies of all that past members may hold. Starts to read them if not.
  bool HasVerifiedPayloads();
  TimePoint SendRequest(const RowChangeRequest& request);

  Replica& replica_;
  Replicator& replicator_;
  const LogIndex adopted_commit_index_;
  LogIndex barrier_index_ = 0;
  std::vector<AddedVoter> added_voters_;
  std::shared_ptr<Verification> verification_;  // Before the release of past members.
  std::optional<StandIn> stand_in_;             // The latest, as long as the row names it.
  bool aborting_ = false;
  bool is_row_new_ = false;  // The monitors have changed it since the last Poll.
  LogIndex tracked_commit_index_ = 0;
  TimePoint stall_time_ = kNever;  // When the entry after that index is overdue.
  TimePoint change_deadline_;
  TimePoint next_request_time_;
};

}  // namespace kaskade

#pragma once

#include <vector>

#include "group/replica.h"
#include "group/replicator.h"

namespace kaskade {

// Rule V: a primary's changes of its voters, one at a time and while it serves, and the release of past members.
class Membership {
 public:
  Membership(Replica& replica, Replicator& replicator);

  // Call after the row version changed, which has ended any pending change.
  void HandleRowChange();
  TimePoint Poll();

  GroupHealth GetHealth() const;

 private:
  struct AddedVoter {
    Member member;
    Epoch incarnation = 0;
  };

  VoterSet ChooseVoters() const;
  bool IsPromotable(const Progress& progress) const;
  void StartChange(const VoterSet& voters);
  size_t CountLiveVoters(const VoterSet& voters) const;
  bool MustAbort() const;
  bool IsReadyToSwap() const;
  bool AreVotersTheTargets() const;
  // Whether every voter is current and lacks no payload.
  bool AreVotersComplete() const;
  TimePoint SendRequest(const RowChangeRequest& request);

  Replica& replica_;
  Replicator& replicator_;
  const LogIndex adopted_commit_index_;
  LogIndex barrier_index_ = 0;
  std::vector<AddedVoter> added_voters_;
  bool aborting_ = false;
  TimePoint change_deadline_;
  TimePoint next_request_time_;
};

}  // namespace kaskade

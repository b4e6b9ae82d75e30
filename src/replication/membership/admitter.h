#pragma once

#include <vector>

#include "replication/log/replicator.h"
#include "replication/replica.h"

namespace kaskade {

// Rule T: a primary's admission of members that restarted during its term. A voter forgets its promise in a restart, so
// the primary needs evidence that the earlier incarnation has not helped, and cannot help, a higher ballot to win.
class Admitter {
 public:
  Admitter(Replica& replica, Replicator& replicator) : replica_(replica), replicator_(replicator) { UpdateVoters(); }

  void HandleRequest(const AdmissionRequest& request);
  void HandleEpochReply(const EpochReply& reply);
  // Call after the row or a member's node record changed.
  void UpdateVoters();
  // While no monitor can mark a resumed voter up, releases the followers from the down marks that they have confirmed.
  void Sweep();
  TimePoint Poll() { return has_work_ ? PollVoters() : kNever; }

 private:
  struct Voter {
    Member member;
    Epoch confirmed_epoch = 0;  // One of its incarnations followed this term with a map of this epoch.
    Epoch down_epoch = 0;       // It has been down in every map from this one on; 0 while it is up.
    TimePoint next_request_time;
  };

  struct Applicant {
    GroupHeader header;
    TimePoint deadline;  // Then only a new term helps.
  };

  enum class Verdict : uint8_t { kAdmit, kWait, kNeedsNewTerm };

  Verdict EvaluateApplicant(const Applicant& applicant) const;
  const Applicant* FindApplicant(Member member) const;
  // Returns what `voter` must confirm, for the admission of `other` or for its own after a restart.
  EpochRequest MakeEpochRequest(const Voter& voter, const Voter& other) const;
  TimePoint PollVoters();

  Replica& replica_;
  Replicator& replicator_;
  std::vector<Voter> voters_;  // Both others if the row allows a takeover; otherwise none.
  std::vector<Applicant> applicants_;
  TimePoint next_term_request_time_;
  Epoch waived_epoch_ = 0;  // No confirmation of a down mark up to it counts.
  bool has_work_ = false;
};

}  // namespace kaskade

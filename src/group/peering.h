#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "group/catch_up.h"
#include "group/damaged_entry.h"
#include "group/replica.h"

namespace kaskade {

// Rule P: the role of an appointed primary until its log holds every committed entry. Normally that takes no message
// of its own, since the voters push their reports. ClusterSettings::serial_steps adds the exchanges of classic peering.
class Peering {
 public:
  explicit Peering(Replica& replica);

  void HandleReport(Report&& report, const TargetSet& partners);
  void HandleCatchUpReply(const CatchUpReply& reply);
  TimePoint Poll();

  bool IsDone() const { return step_ == Step::kDone; }
  const std::vector<Report>& reports() const { return reports_; }
  std::string Describe() const;

 private:
  enum class Step : uint8_t { kAdoptLog, kRepairTail, kQueryMissing, kRecordAtMonitor, kAwaitLeaseExpiry, kDone };

  // Each returns whether its step is complete, and otherwise sends what is due.
  bool AdoptLog();
  bool RepairTail();
  bool QueryMissing();
  bool RecordAtMonitor();

  bool HasBlockingSet() const;
  // Whether a restarted voter may have committed entries with `voter` alone, and lost them undetected.
  bool IsPartnerOfRestartedVoter(Member voter) const;
  // Merges the tail of `best`, and shortens it if it ends in a damaged entry. Returns false if it must wait.
  bool MergeTail(Report& best);
  // Calls JudgeDamagedEntry, and asks for the tails that it lacks.
  DamageVerdict::Action ResolveDamagedEntry(LogEntry& entry);
  void FetchTail(Report& best);
  void CommitProvenEntries();
  const Report* FindReport(Member member) const;
  // Returns whether requests are due, and if so starts a new round.
  bool StartRound();
  void EnterStep(Step step);

  Replica& replica_;
  const TimePoint start_time_;
  const LogPosition initial_last_ = replica_.log.last();
  std::optional<TimePoint> blocking_set_time_;
  Step step_ = Step::kAdoptLog;
  std::vector<Report> reports_;           // The newest of each other voter.
  std::map<Member, TargetSet> partners_;  // Of the senders of `reports_`.
  VoterSet voters_without_history_;
  uint32_t round_ = 0;
  uint32_t step_first_round_ = 0;
  bool has_sent_ = false;
  TimePoint next_request_time_;
  TimePoint lease_expiry_time_;
  Epoch recorded_row_version_ = 0;
  LogIndex repaired_index_ = 0;  // RepairTail has dealt with the entries through this index.
  VoterSet awaited_holders_;     // The voters that may hold the payload of a damaged entry.
  std::optional<CatchUp> catch_up_;
};

}  // namespace kaskade

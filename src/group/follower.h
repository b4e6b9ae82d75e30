#pragma once

#include <optional>
#include <string>

#include "group/catch_up.h"
#include "group/replica.h"

namespace kaskade {

// The role of every member but the primary during one term: reports (rule P), appends (rule W) and catch-up (rule C).
class Follower {
 public:
  explicit Follower(Replica& replica);

  void HandleAppend(Append& append);
  void HandleReportRequest(const ReportRequest& request);
  void HandleCatchUpReply(const CatchUpReply& reply, const PackedPayloads& payloads = {});
  // Sends the log tail to the other replicas, once for each last entry. Requires: MayAnswerReads().
  void RelayTail();
  // Repeats what the primary may have missed.
  void Sweep();
  TimePoint Poll();

  // Rule R. A restarted member first regains the committed entries, which a rollback may have removed (rule O).
  bool MayAnswerReads() const { return FollowsPrimary() && !replica_.restarted; }
  bool IsCatchingUp() const { return catch_up_.has_value(); }
  std::string Describe() const;

 private:
  // Whether the log is a prefix of the primary's, and the member has seen the primary's pending mark.
  bool FollowsPrimary() const { return accepted_append_ && replica_.log.last().term == replica_.row.term; }
  void HandleRelayedAppend(Append& append);
  // Removes the entries that the disk cannot take now. Returns whether there were none.
  bool FitEntriesToDisk(Append& append) const;
  bool CanStorePayloads() const;
  LogIndex GetDurableMatchedIndex() const;
  void SendReply(AppendReply::State state, LogIndex rejected_index = 0);
  void SendReport(const ReportRequest& request);
  TimePoint PollReport();

  Replica& replica_;
  Epoch primary_incarnation_ = 0;  // Set by the first append of the term.
  bool accepted_append_ = false;
  bool paused_ = false;  // Entries were dropped for lack of disk throughput or space.
  bool reply_due_ = false;
  LogIndex matched_index_ = 0;
  LogIndex relayed_index_ = 0;
  uint64_t confirmation_ = 0;
  AppendReply last_reply_;
  TimePoint append_time_;
  TimePoint next_report_time_;
  std::optional<ReportRequest> report_request_;  // Not yet answered.
  std::optional<CatchUp> catch_up_;
};

}  // namespace kaskade

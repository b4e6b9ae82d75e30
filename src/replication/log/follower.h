#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/catch_up/catch_up.h"
#include "replication/election/takeover.h"
#include "replication/replica.h"

namespace kaskade {

// The role of every member but the primary during one term: reports (rule P), appends (rule W) and catch-up (rule C).
class Follower {
 public:
  // `suspended_catch_up` is from TakeCatchUp of the previous term, if that was of the same lineage.
  explicit Follower(Replica& replica, std::unique_ptr<CatchUp> suspended_catch_up = nullptr);

  // Call at the end of the term. Returns null unless a catch-up has progress to keep.
  std::unique_ptr<CatchUp> TakeCatchUp();

  void HandleAppend(Append& append);
  void HandleAdmission(const Admission& admission);
  void HandleEpochRequest(const EpochRequest& request);
  void HandleReportRequest(const ReportRequest& request);
  void HandleCatchUpReply(const CatchUpReply& reply, const PackedPayloads& payloads = {});
  // Sends the log tail to the other replicas, once for each last entry. Requires: MayAnswerReads().
  void RelayTail();
  // Rule T. See Takeover::FindSuccessor.
  std::optional<Member> FindSuccessor() const;
  // Calls Takeover::ReplacePrimary if FindSuccessor names `successor`.
  void ReplacePrimary(NodeId successor);
  void OfferBallot(Member owner) { takeover_.OfferBallot(owner); }
  void HandleHandoverRequest(const HandoverRequest& request) { takeover_.HandleHandoverRequest(request); }
  void HandleLostOffer(const Offer& offer) { takeover_.HandleLostOffer(offer); }
  // Repeats what the primary may have missed.
  void Sweep();
  TimePoint Poll();

  // Rule R. A restarted member first regains the entries that a rollback may have removed (rule O).
  bool MayAnswerReads() const { return FollowsPrimary() && replica_.HasCaughtUp(); }
  bool IsCatchingUp() const { return catch_up_ != nullptr; }
  // Rule L. A catch-up skips releases, and each adds a tombstone to its work, unless it only waits for space.
  bool MayExpireBlobs() const { return catch_up_ ? catch_up_->is_awaiting_space() : MayAnswerReads(); }
  std::string Describe() const;

 private:
  // Whether the log is a prefix of the primary's, and the member has seen the primary's pending mark.
  bool FollowsPrimary() const { return accepted_append_ && GetTerm(replica_.log.last()) == replica_.row().term; }
  // Rule O. Returns whether the member may follow this term, and otherwise asks the sender of `append` to admit it.
  bool RequireAdmission(const Append& append);
  void CheckCaughtUp();
  void StartCatchUp();
  void SuspendCatchUp();
  void FinishCatchUp();
  // Rules V and E: the mark holds at once, and is acknowledged when the disk has the epoch of the row.
  void AcceptMark(const VoterSet& pending_voters);
  RowVersion GetMarkedRowVersion() const;
  bool IsBoundByPromise() const;
  void HandleRelayedAppend(Append& append);
  // Merges the entries of `append` until the disk cannot take one, and returns their number.
  size_t MergeEntries(Append& append);
  // Returns whether the disk takes `entry` now, and drops its payload if only that does not fit.
  bool FitEntryToDisk(LogEntry& entry, LogIndex commit_index) const;
  bool CanResume() const;
  bool CanStorePayloads() const;
  LogIndex GetDurableMatchedIndex() const;
  void SendReply(AppendReply::State state, LogIndex rejected_index = 0);
  TimePoint PollTerm();
  TimePoint PollReport();

  Replica& replica_;
  Incarnation primary_incarnation_ = 0;  // Set by the first append of the term.
  // Set once the member may follow this term. No earlier incarnation has acknowledged an entry of it after this index.
  std::optional<LogIndex> catch_up_index_;
  bool accepted_append_ = false;
  bool paused_ = false;            // Entries were dropped for lack of disk throughput or space.
  bool lacks_all_credit_ = false;  // The store then took not even a delete.
  LogIndex refused_index_ = 0;     // Of the first entry that the latest pause dropped.
  TimePoint refusal_time_;         // When that entry was first dropped.
  bool reply_due_ = false;
  LogIndex matched_index_ = 0;
  LogIndex relayed_index_ = 0;
  uint64_t confirmation_ = 0;
  AppendReply last_reply_;
  TimePoint append_time_;
  TimePoint next_report_time_;
  std::optional<ReportRequest> report_request_;  // Not yet answered.
  HeapOptional<EpochRequest> epoch_request_;     // Likewise.
  std::unique_ptr<CatchUp> catch_up_;
  std::unique_ptr<CatchUp> suspended_catch_up_;
  Takeover takeover_{replica_};
};

}  // namespace kaskade

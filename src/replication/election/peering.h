#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "objects/records/value_retainer.h"
#include "replication/catch_up/catch_up.h"
#include "replication/log/damaged_entry.h"
#include "replication/replica.h"

namespace kaskade {

// Rule P: the role of an appointed primary until its log holds every committed entry. Normally that takes no message
// of its own, since the voters push their reports. ClusterSettings::serial_steps adds the exchanges of classic peering.
class Peering {
 public:
  // `suspended_catch_up` is from TakeCatchUp of the previous role, if that was of the same lineage.
  Peering(Replica& replica, std::unique_ptr<CatchUp> suspended_catch_up);

  // Call at the end of the role. Returns null unless a catch-up has progress to keep.
  std::unique_ptr<CatchUp> TakeCatchUp();

  void HandleReport(Report&& report);
  void HandleCatchUpReply(const CatchUpReply& reply);
  void HandleBlobReply(const BlobReply& reply) { retainer_.HandleBlobReply(reply); }
  TimePoint Poll();

  bool IsDone() const { return step_ == Step::kDone; }
  bool IsCatchingUp() const { return catch_up_ != nullptr; }
  // Whether its catch-up cannot finish until the store has more space.
  bool LacksSpace() const { return catch_up_ && catch_up_->has_skipped_records(); }
  const std::vector<Report>& reports() const { return reports_; }
  // Rule O. Returns the down or damaged voters that the group waits for only because another voter is untrusted.
  TargetSet ListAwaitedNodes() const;
  // Returns a voter that can serve at once, while this one must first copy many records.
  std::optional<Member> FindBetterPrimary() const;
  // Returns the voter to which this one must offer a ballot, since it has no space to adopt that voter's log.
  std::optional<Member> FindHolderOfNewestLog() const;
  std::string Describe() const;

 private:
  enum class Step : uint8_t {
    kAdoptLog,
    kAwaitRecords,
    kRepairTail,
    kQueryMissing,
    kRecordAtMonitor,
    kRetainValues,
    kDone
  };

  struct ReportCounts {
    size_t report_count = 0;  // This member's own log included.
    size_t trusted_count = 0;
    VoterSet silent_voters;  // Those that may still report, or whose damaged copy is newer than every intact log.
  };

  // Each returns whether its step is complete, and otherwise sends what is due.
  bool AdoptLog();
  bool AwaitRecords() const;
  bool RepairTail();
  bool QueryMissing();
  bool RecordAtMonitor();

  // Asks the monitors to appoint the result of FindBetterPrimary. Returns when to repeat that.
  TimePoint RequestBetterPrimary();

  // A voter without history that has such a position has a damaged copy.
  bool IsPositionOfLineage(LogPosition last) const;
  // For a voter without history. Returns nothing unless its copy is damaged.
  std::optional<LogPosition> FindDamagedPosition(Member voter) const;
  bool HasIntactLogThrough(LogPosition position) const;
  ReportCounts CountReports() const;
  bool HasBlockingSet() const;
  // Merges the tail of `best`, and shortens it if it ends in a damaged entry. Returns false if it must wait.
  bool MergeTail(Report& best);
  // Calls JudgeDamagedEntry, and asks for the tails that it lacks.
  DamageVerdict::Action ResolveDamagedEntry(LogEntry& entry);
  BlobRisk AssessBlobRisk() const;
  void AppendRetainedValue(LogEntry copy);
  // Returns a report whose sender can supply the records that this member and the log-only sender of `best` lack.
  const Report* FindWholeSource(const Report& best) const;
  void FetchTail(const Report& newest);
  void StartCatchUp(Member source, Incarnation source_incarnation);
  void SuspendCatchUp();
  void RequestMissingReports(bool is_first_request);
  // Asks `source_` for its report in this round. If it has not answered the previous one, asks the other voters too.
  void RequestFromSource(Incarnation incarnation, std::optional<LogIndex> tail_after, bool with_row);
  // Drops the report of `source_` if it has stopped answering, and the other reports are a blocking set.
  void DropSilentSource();
  void CommitProvenEntries();
  const Report* FindReport(Member member) const;
  // Returns whether requests are due, and if so starts a new round.
  bool StartRound();
  void EnterStep(Step step);

  Replica& replica_;
  const TimePoint start_time_;
  const bool had_history_ = replica_.HasHistory();
  const LogPosition initial_last_ = replica_.log.last();
  std::optional<TimePoint> blocking_set_time_;
  Step step_ = Step::kAdoptLog;
  std::vector<Report> reports_;  // The newest of each other voter.
  std::vector<Report> damaged_reports_;
  VoterSet voters_without_history_;
  VoterSet untrusted_voters_;  // Those whose report in this term, of any kind, said so.
  uint32_t round_ = 0;
  uint32_t step_first_round_ = 0;
  bool has_sent_ = false;
  TimePoint next_request_time_;
  TimePoint next_handover_time_;
  RowVersion recorded_row_version_ = 0;
  LogIndex repaired_index_ = 0;          // RepairTail has dealt with the entries through this index.
  VoterSet awaited_holders_;             // The voters that may hold the payload of a damaged entry.
  Member source_;                        // The voter from which FetchTail last fetched.
  uint32_t unanswered_round_count_ = 0;  // Requests to `source_` since its latest answer.
  std::unique_ptr<CatchUp> catch_up_;
  std::unique_ptr<CatchUp> suspended_catch_up_;  // Any other change of the copy drops it.
  ValueRetainer retainer_{replica_, [this](LogEntry copy) { AppendRetainedValue(std::move(copy)); }};
};

}  // namespace kaskade

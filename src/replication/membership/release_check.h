#pragma once

// Rule V: a missing count says nothing about payloads that nobody has read. So a copy outside the voters is released
// only after a voter has read those of its own payloads that the copy may hold (journal/release-verification.md).

#include <map>
#include <memory>
#include <optional>

#include "replication/replica.h"

namespace kaskade {

// The primary's side. It asks the newest voter to read the records that the primary's own scrub has not covered.
class ReleaseCheck {
 public:
  explicit ReleaseCheck(Replica& replica) : replica_(replica) {}

  void HandleNotice(const PayloadFloorNotice& notice);
  void HandleReply(const VerificationReply& reply);
  // Whether the payloads that `node` may hold were read. If not, it requests that, and must be called in each sweep.
  // Requires: the voters are complete.
  bool VerifyPayloadsOf(NodeId node);

 private:
  struct Holder {
    std::optional<LogIndex> payload_floor;
    std::optional<LogPosition> through;  // The commit position when the release was first due.
    TimePoint floor_deadline = kNever;   // Without a notice by then, it may hold any payload.
    TimePoint expiry_time;
  };

  Holder& RefreshHolder(NodeId node);
  Member GetVerifier() const;
  void SendRequest(LogIndex scrubbed_index);

  Replica& replica_;
  std::map<NodeId, Holder> holders_;
  std::optional<VerificationReply> reply_;  // The latest.
  TimePoint reply_expiry_time_;
  TimePoint next_request_time_;
};

// The side of the voter that reads. Its progress outlives terms and restarts.
class CopyVerifier {
 public:
  explicit CopyVerifier(Replica& replica) : replica_(replica) {}

  void HandleRequest(const VerificationRequest& request);
  // Answers the latest request once its range is read and every damaged payload is repaired.
  void Poll() {
    if (job_) PollJob();
  }
  // Stores the progress, and ends a job that no primary asks for any more.
  void Sweep();

 private:
  struct Job {
    VerificationRequest request;
    TimePoint expiry_time;
    LogIndex after_index = 0;  // The payloads after it are read, through `verification->verified_index`.
    LogIndex saved_index = 0;
    std::shared_ptr<Verification> verification;
  };

  void PollJob();
  void SaveProgress();

  Replica& replica_;
  std::unique_ptr<Job> job_;
};

// A copy's payload floor is an index through which it holds no payload. Only a former stand-in has one above 0.
void SetPayloadFloor(Replica& replica, LogIndex index);
LogIndex LoadPayloadFloor(Store& store, GroupId group);
// Call before the payload of a record at `index` is stored. Drops the floor unless it is below `index`.
void LowerPayloadFloor(Replica& replica, LogIndex index);
// Sends the floor to the primary, if this copy is neither a voter nor a target.
void AnnouncePayloadFloor(const Replica& replica);

// Call when the copy is deleted or rebuilt.
void EraseReleaseMarks(Replica& replica);

}  // namespace kaskade

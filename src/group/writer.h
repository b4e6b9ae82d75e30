#pragma once

#include <deque>
#include <map>
#include <vector>

#include "group/replica.h"
#include "group/replicator.h"

namespace kaskade {

// A primary's handling of writes: duplicates (rule D), admission, conditions, staged blobs (rule L) and replies.
class Writer {
 public:
  Writer(Replica& replica, Replicator& replicator);

  // Requires: `request` is well formed and its payload is verified.
  void HandleWrite(PeerId client, WriteRequest&& request);
  void HandleBlobReply(const BlobReply& reply);
  void HandleBlobExpiry(const BlobExpiry& expiry);
  TimePoint Poll();

  // Answers every open request, at the end of the term.
  void Interrupt();

 private:
  struct Waiter {
    PeerId client;
    RequestHeader header;
    LogPosition position;
    StatusCode result = StatusCode::kOk;
    TimePoint deadline;
  };

  // A write whose blob is not yet known to be on enough voters.
  struct BlobWrite {
    PeerId client;
    WriteRequest request;
    Epoch row_version = 0;  // Under which the members were asked.
    uint64_t nonce = 0;
    std::vector<Member> holders;
    std::vector<Member> failed_members;
    bool has_asked = false;
    TimePoint next_request_time;
    TimePoint deadline;
  };

  // Returns whether `request` is in the log or may have been, in which case it has been dealt with.
  bool HandleDuplicate(PeerId client, const WriteRequest& request);
  ReplyCode CheckAdmission(const WriteRequest& request) const;
  StatusCode EvaluateCondition(const WriteRequest& request) const;
  void AppendWrite(PeerId client, WriteRequest&& request);
  LogPosition AppendRequest(LogEntry entry);
  void AwaitCommit(PeerId client, const RequestHeader& header, LogPosition position, StatusCode result);
  void Refuse(PeerId client, const RequestHeader& header, ReplyCode code) const;

  void StartBlobWrite(PeerId client, WriteRequest&& request);
  // Returns whether the write has been appended or refused.
  bool PollBlobWrite(BlobWrite& write);
  void SendBlobRequests(BlobWrite& write);

  Replica& replica_;
  Replicator& replicator_;
  std::deque<Waiter> waiters_;  // In index order.
  std::map<RequestId, BlobWrite> blob_writes_;
};

}  // namespace kaskade

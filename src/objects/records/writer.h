#pragma once

#include <map>
#include <set>

#include "objects/records/write_evaluator.h"
#include "replication/log/acknowledger.h"
#include "replication/log/credit_account.h"
#include "replication/log/replicator.h"
#include "replication/replica.h"

namespace kaskade {

// A primary's handling of writes: duplicates (rule D), admission, conditions and staged blobs (rule L).
class Writer {
 public:
  Writer(Replica& replica, Replicator& replicator);
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;

  // Requires: `request` is well formed and its payload is verified.
  void HandleWrite(PeerId client, WriteRequest&& request);
  void HandleBlobReply(const BlobReply& reply);
  void HandleBlobExpiry(const BlobExpiry& expiry);
  void HandleCopyReply(const CopyReply& reply) { acknowledger_.HandleReply(reply); }
  TimePoint Poll();

  // Answers every open request, at the end of the term.
  void Interrupt();

 private:
  // A write whose blob is not yet known to be on enough voters.
  struct BlobWrite {
    PeerId client;
    WriteRequest request;  // It has a payload, which is empty, only if it is a move.
    RequestId blob;        // The request's own, or that of the source of a move.
    BlobDigest digest;
    RowVersion row_version = 0;  // Under which the members were asked.
    uint64_t nonce = 0;
    Acknowledger::Confirmations holders;
    std::set<Member> failed_members;
    bool has_asked = false;
    TimePoint next_request_time;
    TimePoint deadline;
  };

  // Returns whether `request` is in the log or may have been, in which case it has been dealt with.
  bool HandleDuplicate(PeerId client, const WriteRequest& request);
  ReplyCode CheckAdmission(const WriteRequest& request);
  bool IsBlobReleased(RequestId blob) const;
  void AppendWrite(PeerId client, WriteRequest&& request, std::optional<RequestId> blob = std::nullopt,
                   Acknowledger::Confirmations blob_holders = {});
  bool AreAllMembersFollowing() const;
  // Has the client repeat an abandoned inline put until every member holds its refusal at `index`. Returns whether so.
  bool DeferAbandonment(PeerId client, const WriteRequest& request, StatusCode result, LogIndex index) const;
  void AppendRequest(LogEntry entry);
  void Refuse(PeerId client, const RequestHeader& header, ReplyCode code) const;

  void StartBlobWrite(PeerId client, WriteRequest&& request, RequestId blob, BlobDigest digest);
  // Returns whether the write has been appended or refused.
  bool PollBlobWrite(BlobWrite& write);
  // Returns the refusal of a write whose blob too many voters have denied.
  ReplyCode ExplainFailedCopies(const BlobWrite& write);
  void SendBlobRequests(BlobWrite& write);

  Replica& replica_;
  Replicator& replicator_;
  WriteEvaluator evaluator_{replica_};
  Acknowledger acknowledger_{replica_, replicator_};
  std::map<RequestId, BlobWrite> blob_writes_;
  CreditAccount credit_account_{replica_, replicator_};
};

}  // namespace kaskade

#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "client/client_context.h"

namespace kaskade {

// Rules W and D: gets one put or delete committed, exactly once.
//
// The write goes to the primary. If that is overdue or disconnected, the write also goes to the other voters in
// succession order, which hold it and run it if they become the primary. A failure is reported as "not applied" only
// if every attempt was answered as having no effect.
class WriteOperation final : public ClientOperation {
 public:
  // The operation sets the header, timestamp, hold flag and timeout of `request`.
  WriteOperation(ClientContext& context, TimePoint deadline, WriteRequest&& request, Callback<Result<Version>>&& done);

  // For the upload of its blob, which goes on until two voters hold that. The first restarts the timeout.
  void RecordCopyProgress();
  void SetBlobHolders(const TargetSet& holders) { request_.blob_holders = holders; }

  void HandleReply(WriteReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  // The last step of an upload must not wait while its staged blob ages.
  std::optional<RequestDescription> DescribeRequest() const override {
    return RequestDescription{.kind = RequestKind::kWrite,
                              .group = context_.map.GetGroupOfKey(request_.key),
                              .payload_size = request_.payload ? request_.payload->size() : 0,
                              .is_urgent = request_.kind == EntryKind::kPut && !request_.payload,
                              .is_delete = request_.kind == EntryKind::kDelete};
  }
  // Rule Y7: the request ID, the timestamp and the uncertain attempts stay. The child's term makes Advance send again.
  void HandleSplit() override { request_.header.group = context_.map.GetGroupOfKey(request_.key); }
  void Advance() override;
  void Fail(const Status& cause) override;

 private:
  // The state of the exchange with one node.
  struct Target {
    NodeId node = kNoNode;
    uint64_t tag = 0;  // Of the latest attempt, while a reply to it can be expected.
    bool held = false;
    bool is_unbooted = false;  // Its latest reply came from a process that has not booted.
    Term term = 0;             // Of the client's row at the latest attempt.
    uint32_t attempt_count = 0;
    TimePoint send_time;
    TimePoint next_send_time = TimePoint::min();
  };

  struct Attempt {
    uint64_t tag = 0;
    NodeId node = kNoNode;
  };

  const GroupRow& GetRow() const { return context_.map.groups[request_.header.group]; }
  bool MayHaveEffect() const { return interrupted_ || !unanswered_attempts_.empty(); }
  bool IsBeingServed() const override;
  Target& GetTarget(NodeId node);
  void ExtendDeadlineBehindChunks();
  void StartTerm();
  bool ResolveStaleTimestamp();
  void UpdateHedgeCount();
  void SendAttemptIfDue(NodeId node, bool hold);
  void RecordPossibleHolders();
  bool IsRefusalFinal() const;
  // Whether the primary has lately answered that the group does not serve. The write then waits for no link.
  bool IsGroupNotServing() const;
  void HandleRefusal(const WriteReply& reply, NodeId node);
  void Finish(const WriteReply& reply);

  WriteRequest request_;
  Callback<Result<Version>> done_;
  TimePoint start_time_;
  Term term_ = 0;  // The newest seen; 0 before the first Advance.
  TimePoint hedge_time_ = kNever;
  size_t hedge_count_ = 0;  // How many voters after the primary get the write in this term.
  boost::container::small_vector<Target, kReplicaCount> targets_;
  boost::container::small_vector<Attempt, kReplicaCount> unanswered_attempts_;
  // The members of the rows under which attempts were sent, since the first that may have had an effect.
  boost::container::small_vector<Member, kReplicaCount> possible_holders_;
  bool is_abandoned_ = false;
  TimePoint copy_progress_time_ = TimePoint::min();
  bool was_holder_down_ = false;  // Since the refusals began. If not, the blob is gone for good.
  bool interrupted_ = false;
  bool has_link_drained_ = false;
  TimePoint refusal_deadline_ = kNever;  // Set by the first refusal that retries may not cure.
  std::optional<Status> refusal_;
  TimePoint not_serving_time_ = TimePoint::min();  // Of the latest kNotServing from the primary of `term_`.
  Status abandon_cause_{StatusCode::kUnavailable, "abandoned"};  // The refusal that set `is_abandoned_`.
  TimePoint stale_deadline_ = kNever;  // Set while a kStaleRequest waits for the replies to other attempts.
};

}  // namespace kaskade

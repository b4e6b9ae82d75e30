#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/client_context.h"

namespace kaskade {

// The newest committed put of a key.
struct ReadOutcome {
  std::string key;
  GroupId group = 0;
  ObjectRecord record;
  std::optional<Bytes> data;  // The requested range, verified. Unset if no reply carried it.
  NodeId source = kNoNode;    // A voter that reported `record`.
  TimePoint start_time;       // Of its first request.
};

// Rule R: finds the newest committed version of a key, by a pair read or a primary read.
//
// It first asks two voters. If one of them is overdue or fails, or if their replies prove nothing, the read is
// escalated: it keeps asking all voters until some pair of replies decides it.
class ReadOperation : public ClientOperation {
 public:
  // Requires: `key` is valid, and `range.length` is at most kMaxChunkSize. With `may_omit_blob`, the outcome lacks the
  // bytes of a blob that would take long on the link.
  ReadOperation(ClientContext& context, TimePoint deadline, std::string key, ByteRange range, bool may_omit_blob);

  void HandleReply(ReadReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  std::optional<RequestDescription> DescribeRequest() const override {
    return RequestDescription{RequestKind::kRead, context_.map.GetGroupOfKey(key_), range_.length};
  }
  void HandleSplit() override { group_ = context_.map.GetGroupOfKey(key_); }
  void Advance() override;
  void Fail(const Status& cause) override;

 protected:
  // Runs once. An absent key yields kNotFound.
  virtual void Complete(Result<ReadOutcome>&& outcome) = 0;

 private:
  struct Voter {
    explicit Voter(Member voter) : member(voter) {}  // An aggregate would also zero the storage of `reply`.

    Member member;
    uint64_t tag = 0;  // Of the latest request, while it is unanswered.
    ReadPath path = ReadPath::kPair;
    bool asked_for_payload = false;
    bool is_ahead = false;  // It has reported an unproven entry that another replica lacks.
    uint32_t request_count = 0;
    RowVersion request_row_version = 0;
    TimePoint send_time;
    TimePoint next_send_time = TimePoint::min();
    std::optional<ReadReply> reply;  // The latest with code kOk.
  };

  using VoterList = boost::container::static_vector<Voter*, kReplicaCount>;

  const GroupRow& GetRow() const { return context_.map.groups[group_]; }
  bool IsOmitted(const ObjectRecord& record) const {
    return IsPayloadOmitted(record, range_.offset, range_.length, context_.map.settings.inline_limit);
  }
  void UpdateVoters();
  bool IsHealthy(const Voter& voter);
  void RemoveBusyVoter(VoterList& candidates) const;
  void SendFirstRequests();
  bool ShouldEscalate();
  void SendEscalatedRequests();
  bool DeferRepeatedRequest(Voter& replica);
  void SendRequest(Voter& voter, ReadPath path, bool with_payload);
  void TryDecide(Voter& replied);
  bool DiscardIfPending(Voter& voter);
  void RequestRelayIfAhead(Voter& voter, const Voter& other);
  std::optional<Bytes> TakeData(ReadReply& reply, const ObjectRecord& record) const;
  // Returns whether the read starts again, with the primary as the source of the payload.
  bool RestartAtPrimary();
  void Finish(ReadReply& winner);

  std::string key_;
  ByteRange range_;
  GroupId group_ = 0;
  RowVersion row_version_ = 0;  // Of the row that `voters_` reflects; 0 before the first Advance.
  TimePoint start_time_;
  TimePoint hedge_time_ = kNever;
  uint8_t pending_reply_count_ = 0;  // Replies of the primary that were discarded for their `pending_index`.
  bool may_omit_blob_;
  bool has_restarted_ = false;
  bool escalated_ = false;
  NodeId payload_replica_ = kNoNode;  // The replica that was first asked for the payload, if not the primary.
  boost::container::static_vector<Voter, kReplicaCount> voters_;
};

// Starts a ReadOperation that calls `done(Result<ReadOutcome>&&)`. `done` is stored without an allocation of its own.
template <typename Done>
void StartRead(ClientContext& context, TimePoint deadline, std::string key, ByteRange range, Done done,
               bool may_omit_blob = false) {
  class Read final : public ReadOperation {
   public:
    Read(ClientContext& context, TimePoint deadline, std::string&& key, ByteRange range, bool may_omit_blob,
         Done&& done)
        : ReadOperation(context, deadline, std::move(key), range, may_omit_blob), done_(std::move(done)) {}

   private:
    void Complete(Result<ReadOutcome>&& outcome) override { done_(std::move(outcome)); }
    Done done_;
  };
  context.StartOperation(
      std::make_shared<Read>(context, deadline, std::move(key), range, may_omit_blob, std::move(done)));
}

}  // namespace kaskade

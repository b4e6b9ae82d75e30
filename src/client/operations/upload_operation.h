#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "client/operations/transfer_operation.h"

namespace kaskade {

class WriteOperation;

// Rule L: streams a payload to the live voters as a blob. Once two current voters hold it, or no further one answers,
// it starts a WriteOperation. Until that ends, it copies the blob whenever fewer than two hold it. A payload that ends
// within the inline limit is written without a blob.
//
// A chunk is kept until every holder has acknowledged it, and at most a window of chunks is kept. The holders forward
// it to each other (upload_routes.cc). A holder that keeps the window from moving is dropped, so its failure never
// restarts the upload. A voter that is no holder is a candidate: it gets the bytes before the window from a holder, and
// then becomes one (upload_candidates.cc).
class UploadOperation final : public TransferOperation, public std::enable_shared_from_this<UploadOperation> {
 public:
  // If the upload `is_replayable`, its caller calls Write once, and starts again after kUnavailable.
  UploadOperation(ClientContext& context, std::string key, bool is_replayable);

  // As in `Upload`. The caller must then advance the operation.
  void Write(Bytes data, Callback<Status> done);
  void Prepare(Callback<Status> done);
  void Finish(const PutOptions& options, Callback<Result<Version>> done);
  // Stops the upload unless Finish was called.
  void Abandon();

  void HandleReply(StageReply&& reply) override;
  void HandleReply(PayloadReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;
  void DropCallbacks() override {
    write_done_ = nullptr;
    finish_done_ = nullptr;
  }

 private:
  using Path = boost::container::static_vector<NodeId, kReplicaCount>;

  // In ascending order. What the client has just seen counts more than the map's mark, which may be outdated.
  enum class VoterSpeed : uint8_t { kLagging, kMarkedSlow, kNormal };

  struct Holder {
    void ResetBarrier() {
      barrier_tag = 0;
      has_passed_barrier = false;
    }

    Member member;
    Path path;                                     // The holders that forward its chunks, in that order.
    uint64_t rank = 0;                             // Holders with a lower one forward to it.
    TimePoint direct_end_time = TimePoint::min();  // Until then its path is empty.
    uint64_t direct_size = 0;                      // So it is until it has staged this size.
    uint64_t tag = 0;                              // Shared by the chunks sent since the last rewind.
    uint64_t final_tag = 0;                        // Of the last chunk.
    uint64_t query_tag = 0;                        // Of a size query that no chunk has followed.
    uint64_t barrier_tag = 0;                      // Of the unanswered barriers behind its overdue chunks.
    bool has_passed_barrier = false;               // Then those chunks are lost, or wait for its disk.
    uint64_t sent_size = 0;
    uint64_t staged_size = 0;
    bool complete = false;
    bool has_repeated_chunks = false;  // Then a quick reply may belong to a chunk that was sent long ago.
    bool is_full = false;              // Its latest reply was kNoSpace.
    bool may_have_restarted = false;   // Its connection has closed since its latest reply to a size query.
    uint32_t failure_count = 0;        // Since its last progress.
    TimePoint progress_time;           // Of its last progress, or since when it has had chunks to acknowledge.
    TimePoint next_send_time = TimePoint::min();
    TimePoint wait_time;  // Since when it owes its next reply.
    TimePoint query_time = TimePoint::min();
  };

  struct LeasedChunk {
    uint64_t end_offset = 0;
    std::unique_ptr<ChunkLease> lease;
    TimePoint send_time;
    TimePoint first_hop_time = kNever;  // When the holders without a forwarder had it.
  };

  // Has one request in flight at a time: a size query, or one step in the copy of a chunk from a holder.
  struct Candidate {
    Member member;
    std::optional<uint64_t> staged_size;  // Unset until a size query is answered.
    uint64_t tag = 0;
    NodeId awaited_node = kNoNode;
    NodeId source = kNoNode;     // Of the latest step.
    uint32_t failure_count = 0;  // Since its last progress.
    bool is_full = false;        // Its latest reply to a chunk was kNoSpace.
    uint32_t copy_size = 0;      // Of the next step. It follows `copy_time`, since the client cannot see that link.
    Duration copy_time{};        // Of the latest step.
    TimePoint send_time;
    TimePoint next_send_time = TimePoint::min();   // With a `tag`, the timeout.
    TimePoint direct_end_time = TimePoint::min();  // Until then chunks are copied through the client.
  };

  uint64_t GetPendingSize() const { return digest_.size - chunked_size_; }
  TransferScheduler& GetScheduler() const { return context_.GetTransferScheduler(RequestKind::kWrite); }
  // Returns the holders that lack the chunk that ends at `end_offset`.
  ChunkNodes ListReceivers(uint64_t end_offset) const;
  bool IsBeingServed() const override;
  bool IsIdle(const Holder& holder) const;
  void ReportError(const Status& error);
  Bytes TakePendingBytes(size_t size);
  VoterSpeed GetVoterSpeed(NodeId node);
  bool ShouldSkipSlowVoter(const Member& voter);
  void AddHolders();
  // Whether `holder` has acknowledged a chunk of another upload that was sent after the oldest one that it owes.
  bool IsOvertaken(const Holder& holder) const;
  bool ShouldDropLaggingHolder(const Holder& holder, bool is_last_spare);
  void DropHolders();
  void ReplaceFailedPrimary();
  void CompleteLeases();
  void ChooseChunkSize();
  void MoveWindow();
  // Whether the window and the write wait, so that the loss of the only holder cannot end the upload.
  bool IsAwaitingSecondHolder();
  // Whether `voter` answers, and half the timeout has not passed without progress. After that the write
  // starts anyway, since other nodes may reach a voter that this client does not.
  bool ShouldAwaitVoter(const Member& voter, bool is_full);
  bool IsHalfTimeoutDue();
  // Whether a holder has the complete blob, but no two current voters have.
  bool NeedsCopies() const;
  bool LacksSpace();
  void QueryIdleHolders();
  void UpdateLease();
  void SendSizeQuery(Holder& holder);
  void SampleChunkDelay(const Holder& holder, uint64_t size);
  void RecordStagedSize(Holder& holder, uint64_t staged_size);
  bool HasLeftGroup(const Holder& holder, const ReplyHeader& reply) const;
  void RecordProgress();
  void DiscardStagedBytes();
  TargetSet ListCompleteHolders() const;
  void StartWrite();

  bool AcceptsForwarding(NodeId node) const;
  bool NeedsConnection(const Holder& holder) const;
  static bool HasChunksInFlight(const Holder& holder);
  // Whether the node before `holder` has not acknowledged the chunk that `holder` needs next.
  bool IsWaitingForForwarder(const Holder& holder) const;
  void SendDirectly(Holder& holder);
  void PingHolders();
  TimePoint GetSendProgressTime(TimePoint wait_time) const;
  bool ShouldBypass(const Holder& forwarder);
  void OrderHolders();
  Duration GetHopTimeout() const;
  void PlanPaths();
  uint64_t GetResumeOffset(const Holder& holder) const;
  bool ConnectToHolders();
  bool HasUnacknowledgedBytes(const Holder& holder) const;
  bool IsOverdue(const Holder& holder);
  void SendBarrier(Holder& holder);
  void SendChunks();
  // Sends the first chunk that a holder of `route` is due to get, and returns whether there was one.
  bool SendNextChunk(std::span<Holder> route);
  // Returns the tag of the reply.
  uint64_t RecordSentChunk(Holder& holder, const StageRequest& request);
  // Both send the unacknowledged chunks again. Only after RepeatChunks do late replies to the earlier ones count.
  void Rewind(Holder& holder);
  void RepeatChunks(Holder& holder);

  void AdvanceCandidates();
  // Returns whether `candidate` has become a holder.
  bool AdvanceCandidate(Candidate& candidate);
  // Returns whether another holder fits, after dropping a former voter if necessary.
  bool FreeHolderSlot();
  bool IsAheadOfOtherCopies(const Candidate& candidate) const;
  void CopyNextChunk(Candidate& candidate);
  NodeId ChooseSource(const Candidate& candidate) const;
  void LeaveSource(Candidate& candidate);
  void SendForCandidate(Candidate& candidate, NodeId node, Message request);
  void HandleCandidateReply(const StageReply& reply);
  void RecordFailure(Candidate& candidate);
  bool IsAwaitingCandidate() const;
  bool AreStagedBytesLost() const;

  std::string key_;
  RequestId blob_;
  bool is_replayable_;
  Status error_;
  Callback<Status> write_done_;  // Of Write or Prepare.
  Callback<Result<Version>> finish_done_;
  std::optional<WriteRequest> request_;  // Set once the input has ended. Only Finish fills it in.
  bool is_finishing_ = false;
  std::shared_ptr<WriteOperation> write_;  // Until its callback, which owns this upload, has run.

  Bytes input_;                     // All of it, if the upload is replayable.
  std::deque<Bytes> pending_;       // Input that is not yet cut into chunks.
  BlobDigest digest_;               // The size of all input, and the checksum of the chunks so far.
  std::deque<Chunk> window_;        // All but the last chunk of a blob are full.
  std::deque<LeasedChunk> leases_;  // The chunks that some holder has not staged.
  TransferTicket ticket_{this};
  uint32_t chunk_size_ = context_.options.chunk_size;
  uint64_t window_offset_ = 0;
  uint64_t chunked_size_ = 0;
  boost::container::static_vector<Holder, kReplicaCount> holders_;
  std::vector<Candidate> candidates_;
  uint64_t last_rank_ = 0;
  uint64_t bypassed_size_ = 0;       // The chunks below this offset have been repeated to bypass a forwarder.
  bool is_star_ = false;             // The first holder forwards to both others.
  bool has_no_space_reply_ = false;  // Since the last progress.
  bool has_skipped_voter_ = false;   // It can replace a holder that lags.
  bool accepts_one_holder_ = false;
  Duration first_hop_time_{};  // Of the latest chunk that the client has sent itself.
  TimePoint progress_time_;
  const TimePoint start_time_ = context_.clock.now;
};

}  // namespace kaskade

#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/operations/read_operation.h"
#include "client/operations/transfer_operation.h"

namespace kaskade {

// Fetches a range of one committed version, with a window of chunks in flight to one holder of low load. If that holder
// fails, is overdue or lacks the payload, the unanswered chunks go to the next.
class DownloadOperation final : public TransferOperation, public std::enable_shared_from_this<DownloadOperation> {
 public:
  // `range` must be clipped. `outcome.data`, if set, is the start of it. If the download `is_restartable`, its caller
  // starts again after kObjectChanged, which it then reports without waiting long for silent holders.
  DownloadOperation(ClientContext& context, ReadOutcome&& outcome, ByteRange range, bool is_restartable);

  // As `Download::Read`. The caller must then advance the operation.
  void Read(Callback<Result<Bytes>> done);
  // Like Read, but leaves the bytes for the next Read.
  void WaitForData(Callback<Result<Bytes>> done);
  // Has `handler` called repeatedly while a call is pending and no voter answers. It must not use the download.
  void SetStallHandler(std::function<void()> handler) { stall_handler_ = std::move(handler); }
  // Stops the download unless a call is pending.
  void Abandon();
  // Whether it failed because intact chunks add up to another checksum than the object's.
  bool HasWrongChecksum() const { return has_wrong_checksum_; }

  void HandleReply(PayloadReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;
  void DropCallbacks() override { done_ = nullptr; }

 private:
  struct Piece {
    ByteRange range;
    std::vector<uint64_t> late_tags;  // Requests to earlier sources, whose replies are as good as any.
    uint64_t tag = 0;                 // The request to `source_`, if any.
    std::optional<Bytes> data;
    uint32_t crc32c = 0;                  // Of `data`.
    std::unique_ptr<ChunkLease> lease;    // Until `data` arrives.
    ByteBudget::Reservation reservation;  // If it is read ahead.
  };

  TransferScheduler& GetScheduler() const { return context_.GetTransferScheduler(RequestKind::kRead); }
  ChunkNodes GetSourceNodes() const { return source_ != kNoNode ? ChunkNodes{source_} : ChunkNodes(); }
  bool HasAllPieces() const;
  void BalanceSource();
  void AddPieces();
  void DeliverData();
  void ReserveUnreadPiece();
  void ReportStall();
  uint64_t CountRequestedBytes() const;
  bool IsSourceOverdue();
  bool IsOvertaken() const;
  bool HasSourceFailed();
  bool MayLateNodeHoldBlob() const;
  // Whether a store that may have the blob has not answered that it lacks it.
  bool HasUnconfirmedHolder() const;
  // `is_lacking` says that the source has answered that it has no intact copy.
  void LeaveSource(bool is_lacking = false);
  bool ChooseSource();
  void CheckVersion();
  void HandleReplacement();
  // Returns a holder's node that runs on a later store, or kNoNode. The earlier one may be a disk that is not mounted.
  NodeId FindNodeWithEndedStore() const;
  void CheckForLostPayload();
  void SendRequests();
  void UpdateLease();
  void KeepBlobAlive();
  void EndDownload();
  std::vector<Member> ListHolders() const;
  std::vector<Member> ListLiveHolders() const;

  std::string key_;
  ObjectRecord record_;
  uint64_t next_offset_;  // Of the first byte after `pieces_`.
  uint64_t end_offset_;
  bool is_whole_object_;
  bool is_restartable_;
  bool has_wrong_checksum_ = false;
  uint32_t delivered_crc32c_ = 0;
  std::deque<Piece> pieces_;
  TransferTicket ticket_{this};

  // Only these may have a version that is replaced before its group moves. They keep it while they are read.
  std::vector<Member> initial_holders_;
  NodeId source_;
  bool has_left_source_ = false;
  std::vector<NodeId> tried_nodes_;      // In this round.
  std::vector<NodeId> late_nodes_;       // Left since the last progress, although they may have the payload.
  std::vector<NodeId> lacking_nodes_;    // By their latest answer since the last progress.
  TimePoint loss_time_ = kNever;         // Since when all holders are lacking nodes.
  TimePoint replacement_time_ = kNever;  // When a read first found the object replaced, since the last progress.
  uint32_t round_count_ = 0;             // Rounds over all holders since the last progress.
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint progress_time_;
  TimePoint source_time_;  // Since when `source_` owes its next reply.
  TimePoint keep_alive_time_;
  std::optional<RequestId> lease_id_;
  bool is_checking_version_ = false;

  std::function<void()> stall_handler_;
  Callback<Result<Bytes>> done_;
  TimePoint first_read_deadline_ = kNever;  // Set from the end of WaitForData until the next call.
  bool consumes_ = false;
  bool abandoned_ = false;
  Status error_;
};

}  // namespace kaskade

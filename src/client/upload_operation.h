#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "client/client_context.h"

namespace kaskade {

// Rule L: streams a payload to the live voters as a blob, and then hands over to a WriteOperation. A payload that ends
// within the inline limit is written without a blob.
//
// A chunk is kept until every holder has acknowledged it, and at most a window of chunks is kept. A holder that keeps
// the window from moving is dropped, so its failure never restarts the upload.
class UploadOperation final : public ClientOperation {
 public:
  UploadOperation(ClientContext& context, std::string key);

  // As in `Upload`. The caller must then advance the operation.
  void Write(Bytes data, Callback<Status> done);
  void Finish(const PutOptions& options, Callback<Result<Version>> done);
  // Stops the upload unless Finish was called.
  void Abandon();

  void HandleReply(StageReply&& reply) override;
  bool HandleDisconnect(NodeId node) override;
  void Advance() override;
  void Fail(const Status& cause) override;
  void DropCallbacks() override {
    write_done_ = nullptr;
    finish_done_ = nullptr;
  }

 private:
  struct Holder {
    Member member;
    uint64_t tag = 0;        // Shared by the chunks sent since the last rewind.
    uint64_t final_tag = 0;  // Of the last chunk.
    uint64_t sent_size = 0;
    uint64_t staged_size = 0;
    bool complete = false;
    bool is_full = false;        // Its latest reply was kNoSpace.
    uint32_t failure_count = 0;  // Since its last progress.
    TimePoint progress_time;     // Of its last progress, or since when it has had chunks to acknowledge.
    TimePoint next_send_time = TimePoint::min();
    TimePoint wait_time;  // Since when it owes its next reply.
  };

  const GroupRow& GetRow() const { return context_.map.groups[group_]; }
  uint64_t GetPendingSize() const { return digest_.size - chunked_size_; }
  bool IsIdle(const Holder& holder) const;
  void ReportError(const Status& error);
  Bytes TakePendingBytes(size_t size);
  void AddHolders();
  void DropHolders();
  void MoveWindow();
  void SendChunks(Holder& holder);
  void Rewind(Holder& holder);
  void StartWrite();

  std::string key_;
  GroupId group_ = 0;
  RequestId blob_;
  Status error_;
  Callback<Status> write_done_;
  Callback<Result<Version>> finish_done_;
  std::optional<WriteRequest> request_;  // Set by Finish.

  std::deque<Bytes> pending_;  // Input that is not yet cut into chunks.
  BlobDigest digest_;          // The size of all input, and the checksum of the chunks so far.
  std::deque<Chunk> window_;   // All but the last chunk of a blob are full.
  uint64_t window_offset_ = 0;
  uint64_t chunked_size_ = 0;
  boost::container::static_vector<Holder, kReplicaCount> holders_;
  TimePoint progress_time_;
};

}  // namespace kaskade

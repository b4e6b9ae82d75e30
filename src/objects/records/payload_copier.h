#pragma once

#include <memory>
#include <optional>

#include "replication/replica.h"

namespace kaskade {

// Reads and verifies this member's payload of one put, from its log or its store, and can store a blob under a new ID.
class PayloadCopier {
 public:
  enum class State : uint8_t { kRunning, kDone, kUnreadable, kUnwritable };

  // A blob is only read unless `target_blob` is set. The copy has the credit of deletes, so it must replace `source`.
  PayloadCopier(Replica& replica, ObjectRecord source, std::optional<RequestId> target_blob)
      : replica_(replica), source_(std::move(source)), target_blob_(target_blob) {}

  // Call periodically while it returns kRunning. After a failure nothing stays staged under `target_blob`.
  State Poll();

  std::optional<RequestId> target_blob() const { return target_blob_; }
  // Whether Poll has returned kUnreadable for a payload that may be intact.
  bool HasReadError() const { return progress_->has_read_error; }
  // Requires: Poll has returned kDone for an inline payload.
  Bytes GetInlinePayload() const { return progress_->chunk ? progress_->chunk->data : Bytes(); }

 private:
  // Shared with the store's callbacks, which may outlive this object.
  struct Progress {
    State state = State::kRunning;
    bool is_waiting = false;
    bool has_read_error = false;
    uint64_t read_size = 0;
    std::optional<Chunk> chunk;  // Read, but not yet staged.
  };

  void StartStep();

  Replica& replica_;
  const ObjectRecord source_;
  const std::optional<RequestId> target_blob_;
  const std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace kaskade

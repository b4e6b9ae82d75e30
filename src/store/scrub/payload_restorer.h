#pragma once

#include <optional>

#include "store/blob/blob_store.h"
#include "store/index/record_cursor.h"

namespace kaskade {

// A payload that was unreadable or damaged counts as missing, but its bytes stay until they are replaced. This class
// reads them again in passes, and returns to use those that are intact now (journal/read-errors.md). For the node's
// thread only.
class PayloadRestorer {
 public:
  PayloadRestorer(StoreState& state, Prefetcher& prefetcher, BlobStore& blobs)
      : state_(state), prefetcher_(prefetcher), blobs_(blobs) {}

  // Finds the payloads that an earlier process kept. Call it once, after recovery.
  void FindKeptPayloads();
  // Starts a pass if it is due. Returns the next deadline.
  TimePoint Poll(TimePoint now, SpaceState space);

 private:
  // Verifies the last of `pending_blobs_` from `offset` on, then the others, then the records.
  void VerifyBlobs(uint64_t offset);
  void LoadNextPage();
  void RestoreRecords(RecordPage page);
  // Does nothing if the record has changed. `payload` is empty for a blob.
  void RestoreRecord(GroupId group, const StoredObject& object, const Bytes& payload);

  StoreState& state_;
  Prefetcher& prefetcher_;
  BlobStore& blobs_;
  bool running_ = false;
  bool has_space_ = true;
  TimePoint start_time_;  // Of the last pass.
  TimePoint next_pass_time_;
  std::vector<BlobStore::DamagedBlob> pending_blobs_;
  std::optional<RecordCursor> cursor_;
  Sequence start_sequence_ = 0;  // When `cursor_` was created.
};

}  // namespace kaskade

#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "disk_store/blob_file.h"
#include "disk_store/store_state.h"

namespace kaskade {

// Stages, reads and deletes blob files. The contracts are those of Store. For the node's thread only.
//
// A file gets its final name only after its bytes and the journal operation that registers it are durable. So every
// final file is whole, and is known as unused, used or released; only the first and last kinds are kept in memory.
class BlobStore {
 public:
  using StatusCallback = std::function<void(Status)>;
  enum class Verifier : uint8_t { kStore, kReceiver };

  explicit BlobStore(StoreState& state);

  void StageChunk(GroupId group, RequestId blob, uint64_t offset, const Chunk& chunk, StatusCallback done);
  uint64_t GetStagedSize(GroupId group, RequestId blob) const;
  void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c, StatusCallback done);
  bool HasCompleteBlob(GroupId group, RequestId blob) const { return FindCompleteSize(group, blob).has_value(); }
  std::vector<RequestId> ListUnusedBlobs(GroupId group) const;
  // `record` is the record that uses the blob, or null if the caller does not know it.
  void ReadBlob(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                Verifier verifier, Store::ReadCallback done);

  // Marks the blob's record as missing, and deletes the file. Without `key` it must search the group for the record.
  void DiscardDamagedBlob(GroupStorage& group, RequestId blob, std::optional<std::string> key);
  void DropStagedBlobs(GroupId group);

  // Deletes expired blobs. Returns the next deadline.
  TimePoint Poll(TimePoint now, bool space_is_short);

  uint64_t CountStoredBytes() const;
  uint64_t unwritten_bytes() const { return unwritten_bytes_; }

 private:
  struct StagedBlob {
    std::shared_ptr<BlobFileWriter> writer;  // Used by the blob's tasks in `blob_writers`.
    BlockChecksums block_checksums{RequestId()};
    uint64_t size = 0;
    uint32_t crc32c = 0;
    TimePoint deadline = kNever;          // Set by Poll after each use.
    std::vector<StatusCallback> waiters;  // Not empty while the blob is being completed.
  };
  using StagedKey = std::pair<GroupId, RequestId>;

  std::optional<uint64_t> FindCompleteSize(GroupId group, RequestId blob) const;
  StagedBlob& GetOrCreateStagedBlob(const StagedKey& key);
  // Leaves a blob that is being completed to FinishCompletion.
  void DropStagedBlob(const StagedKey& key);
  void StartCompletion(const StagedKey& key, const StagedBlob& staged);
  void FinishCompletion(const StagedKey& key, GroupInstance instance, Status status);
  // Gives the staged file its final name. Runs in `blob_writers`.
  Status PublishFile(const std::filesystem::path& staged_path, BlobKey key);
  void RemoveFile(BlobKey key);

  StoreState& state_;
  StoreContext& context_;
  std::map<StagedKey, StagedBlob> staged_blobs_;
  uint64_t next_staging_number_ = 0;
  uint64_t unwritten_bytes_ = 0;
  std::map<BlobKey, size_t> read_counts_;
  // Spares later chunks of a transfer the open and the read pool. Poll empties it.
  std::map<BlobKey, std::shared_ptr<BlobFileReader>> open_files_;
  TimePoint next_close_time_;
  TimePoint next_poll_time_;
  std::mutex directory_mutex_;  // A directory must not be used until its creator has made it durable.
};

}  // namespace kaskade

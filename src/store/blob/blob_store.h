#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "store/blob/blob_file.h"
#include "store/blob/blob_remover.h"
#include "store/blob/blob_user_search.h"
#include "store/blob/pack_writer.h"
#include "store/disk/store_state.h"

namespace kaskade {

// Stages, completes and reads blobs. The contracts are those of Store. For the node's thread only.
//
// A blob of medium size is staged in memory and goes to a pack; any other gets a file. It enters its pack's table, or
// gets its final name, only after its bytes and the journal operation that registers it are durable. So every stored
// blob is whole, and is known as unused, used or released. An unreadable or damaged one is not complete, but it stays
// readable until a new copy has replaced it.
//
// From format 5, a packed blob needs only one sync (journal/cold-paths.md): its entry is provisional until its
// registration, which follows that sync, is durable. A start verifies and registers those that lack it.
class BlobStore {
 public:
  using StatusCallback = std::function<void(Status)>;
  enum class Verifier : uint8_t { kStore, kReceiver };

  struct DamagedBlob {
    BlobKey key;
    uint64_t size = 0;
  };

  BlobStore(StoreState& state, SpaceMonitor& space);

  void StageChunk(GroupId group, RequestId blob, uint64_t offset, const Chunk& chunk, StatusCallback done);
  uint64_t GetStagedSize(GroupId group, RequestId blob) const;
  void CompleteBlob(GroupId group, RequestId blob, uint64_t size, uint32_t crc32c, StatusCallback done);
  bool HasCompleteBlob(GroupId group, RequestId blob) const { return FindCompleteSize(group, blob).has_value(); }
  std::vector<RequestId> ListUnusedBlobs(GroupId group) const;
  bool RetainBlob(GroupId group, RequestId blob);
  // `record` is the record that uses the blob, or null if the caller does not know it.
  void ReadBlob(GroupId group, RequestId blob, const ObjectRecord* record, uint64_t offset, uint32_t length,
                Verifier verifier, Store::ReadCallback done);

  // Makes the blob incomplete and its record missing. Without `key` that follows a search in the background.
  void DiscardDamagedBlob(BlobKey blob, const std::optional<std::string>& key);
  std::vector<DamagedBlob> ListDamagedBlobs() const;
  // Makes `blob`, whose whole file was verified, complete and unused, if it is still needed.
  void RestoreBlob(const DamagedBlob& blob);
  // If `record` is current and missing, and its blob is one of the UnknownBlobs, gives that to `group` in the
  // background.
  void AdoptUnknownBlob(GroupId group, const ObjectRecord& record);
  void DropStagedBlobs(GroupId group);
  // Keeps the incomplete blobs for the next start, as far as possible. Requires: `blob_writers` has stopped.
  void SuspendStagedBlobs();
  // Stages the blobs that the previous process has suspended or retained. Requires: the state is recovered.
  Status ResumeStagedBlobs();
  // Call at the start. Makes each unused blob whose file has another size incomplete, before a record can use it.
  void CheckUnusedBlobSizes();
  // Call at the start, after RecoverBlobs.
  void LoadProvisionalBlobs();

  // Deletes expired blobs. Returns the next deadline.
  TimePoint Poll(TimePoint now);

  uint64_t CountStoredBytes() const;
  uint64_t released_bytes() const { return remover_.released_bytes(); }
  uint64_t unwritten_bytes() const { return unwritten_bytes_; }

  uint64_t completion_count() const { return completion_count_; }
  // False only if `blob` has not been completed since `completion_count()` was `earlier_count`.
  bool MayHaveCompleted(RequestId blob, uint64_t earlier_count) const {
    return completion_counts_[GetCompletionSlot(blob)] > earlier_count;
  }

 private:
  static constexpr size_t kCompletionSlotCount = 4096;
  static size_t GetCompletionSlot(RequestId blob) { return (blob.client + blob.sequence) % kCompletionSlotCount; }

  // The check of a resumed blob's first `size` bytes against its block checksums.
  struct Verification {
    uint64_t size = 0;
    std::vector<std::function<void()>> deferred_completions;
  };
  struct StagedBlob {
    GroupId group = 0;  // Of the latest call before its completion. After a fork, all descendants have a claim.
    std::shared_ptr<BlobFileWriter> writer;     // Null while it is in memory. Used by its tasks in `blob_writers`.
    std::vector<Bytes> pieces;                  // While it is in memory.
    std::vector<StatusCallback> piece_waiters;  // Of StageChunk.
    BlockChecksums block_checksums{RequestId()};
    uint64_t size = 0;
    uint32_t crc32c = 0;
    uint64_t checksum_file_size = 0;             // Including the queued writes. It is 0 unless the blob is retained.
    bool needs_sync = false;                     // That file has grown since both files were synced.
    TimePoint idle_time = kNever;                // Set by Poll after each use.
    std::vector<StatusCallback> waiters;         // Not empty while the blob is being completed.
    bool is_provisional = false;                 // Of that completion.
    bool is_released = false;                    // Since that completion started.
    std::shared_ptr<Verification> verification;  // Null unless it is running.
  };
  // The group that has started it, which may have been forked since.
  using StagedKey = std::pair<GroupId, RequestId>;

  // Returns the key under which `group` or an ancestor has staged `blob`, or else a new one.
  StagedKey FindStagedKey(GroupId group, RequestId blob) const;
  bool IsStaged(GroupId group, RequestId blob) const { return staged_blobs_.contains(FindStagedKey(group, blob)); }
  // Returns those of the relatives with `blob_instance` that are `group` or descend from it.
  std::vector<GroupId> ListClaimants(GroupId group, GroupInstance blob_instance) const;

  std::optional<uint64_t> FindCompleteSize(GroupId group, RequestId blob) const;
  StagedBlob& GetOrCreateStagedBlob(const StagedKey& key, GroupId group);
  // Answers the `piece_waiters`, unless the blob is being completed: they then bound the memory that it holds.
  void AnswerPieceWaiters(const StagedKey& key);
  // Writes the `pieces` to a file, which also takes all later chunks. Returns false if it had to drop the blob.
  bool MoveToFile(const StagedKey& key);
  std::vector<Bytes> TakePieces(StagedBlob& staged);
  void AppendToFile(const StagedKey& key, std::vector<Bytes> pieces, std::vector<StatusCallback> waiters);
  std::filesystem::path CreateStagingPath();
  // Appends the checksums of the blocks that have become whole to the checksum file.
  void AppendChecksums(const StagedKey& key, StagedBlob& staged);
  void SyncRetainedBlob(const StagedKey& key, StagedBlob& staged);
  void RemoveChecksumFile(const StagedKey& key, const StagedBlob& staged);
  Status ResumeStagedBlob(const std::filesystem::path& path);
  Status ResumeRetainedBlobs();
  Status ResumeRetainedBlob(const std::filesystem::path& staging_path);
  bool MayResumeBlob(const StagedKey& key) const;
  void AddResumedBlob(const StagedKey& key, const std::filesystem::path& path, const BlockChecksums& checksums);
  // Reads one chunk at a time from `offset` on, and drops the staged blob if a read fails.
  void VerifyResumedBlob(const StagedKey& key, uint64_t offset);
  void ReadStagedBlob(const StagedKey& key, uint64_t offset, uint32_t length, Store::ReadCallback done);
  // Ends the process, unless `status` is ok or concerns only one blob.
  void HandleWriteError(const Status& status);
  // Leaves a blob that is being completed to FinishCompletion.
  void DropStagedBlob(const StagedKey& key);
  bool MayBeProvisional(GroupId group, RequestId blob) const;
  void StartCompletion(const StagedKey& key, StagedBlob& staged);
  // Completes a new copy of a damaged blob.
  void StartReplacement(const StagedKey& key, GroupInstance instance, const StagedBlob& staged);
  // Makes the bytes of `staged` durable. After that and a call of the result, on any thread, it publishes the blob as
  // `key`, and calls `done`.
  std::function<void()> StoreBlob(BlobKey key, const StagedBlob& staged, StatusCallback done);
  // Returns the size of the blob if the store keeps a damaged file of it.
  std::optional<uint64_t> FindDamagedSize(BlobKey blob) const;
  void RegisterBlob(const std::vector<GroupId>& groups, RequestId blob, uint64_t size);
  void FinishCompletion(const StagedKey& key, GroupInstance instance, Status status);
  // Gives the staged file its final name. Runs in `blob_writers`.
  Status PublishFile(const std::filesystem::path& staged_path, BlobKey key);
  void RegisterRecoveredBlobs();
  void QueueConfirmation(BlobKey key);
  // These two return the next deadline.
  TimePoint ConfirmProvisionalBlobs(TimePoint now);
  TimePoint ExpireStagedBlobs(TimePoint now);

  StoreState& state_;
  StoreContext& context_;
  SpaceMonitor& space_;
  PackWriter pack_writer_{context_};
  BlobRemover remover_{state_, space_, [this](BlobKey key) { open_files_.erase(key); }};
  BlobUserSearch user_search_{state_, [this](BlobKey blob, const std::string& key) { DiscardDamagedBlob(blob, key); }};
  std::map<StagedKey, StagedBlob> staged_blobs_;
  std::set<BlobKey> damaged_unused_blobs_;  // A start forgets this, and a later read finds the damage again.
  std::deque<std::pair<Sequence, BlobKey>> provisional_blobs_;  // With the sequences of their registrations.
  std::vector<BlobKey> recovered_blobs_;                        // Those that the start found.
  bool is_confirming_ = false;
  TimePoint next_confirmation_time_;
  uint64_t next_staging_number_ = 0;
  uint64_t unwritten_bytes_ = 0;
  uint64_t piece_bytes_ = 0;  // Charged for the `pieces` of the staged blobs that are not being completed.
  // Spares later chunks of a transfer the open and the read pool. Poll empties it.
  std::map<BlobKey, std::shared_ptr<BlobFileReader>> open_files_;
  TimePoint next_close_time_;
  TimePoint next_poll_time_;
  std::mutex directory_mutex_;  // A directory must not be used until its creator has made it durable.
  uint64_t completion_count_ = 0;
  std::array<uint64_t, kCompletionSlotCount> completion_counts_{};  // After the latest completion in each slot.
};

}  // namespace kaskade

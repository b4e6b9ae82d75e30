#pragma once

// One immutable file of the index: sorted entries in checksummed blocks, the tables that find them, and parity
// (docs/formats.md).

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "store/disk/arithmetic.h"
#include "store/files/file_system.h"
#include "store/files/read_plan.h"
#include "store/index/index_block.h"
#include "store/index/parity.h"
#include "store/index/payload_locator.h"

namespace kaskade {

// What a manifest says about a file.
struct IndexFileInfo {
  uint64_t id = 0;
  uint32_t data_bytes = 0;
  uint32_t block_count = 0;
  uint32_t slot_count = 0;
  uint32_t directory_bytes = 0;  // With the locators.
  uint32_t table_crc32c = 0;     // Of all that follows the blocks.

  // Without the parity.
  uint64_t GetContentBytes() const {
    return data_bytes + 4 * (uint64_t{block_count} + 1 + slot_count) + directory_bytes;
  }
  uint64_t GetFileBytes() const { return GetSizeWithParity(GetContentBytes()); }
};

struct IndexFileDirectory {
  std::vector<std::string> seek_keys;  // The first key of every kBlocksPerSeekKey-th block.
  std::string last_key;
};

// Creates a synced file with `content`, to be renamed. After an error the file does not exist.
Result<std::shared_ptr<File>> WriteTemporaryFile(FileSystem& file_system, const std::filesystem::path& path,
                                                 std::string_view content);

// Whether a read may wait for the disk. One that may not yields kUnavailable instead.
enum class DiskWait : bool { kForbidden, kAllowed };

// Whether a cursor needs the values of the key space kResults. They can take megabytes each, and lie between the
// records of two groups. With kOmitted they may be empty.
enum class ResultValues : bool { kOmitted, kIncluded };

// Keeps its tables in memory: 5 bytes for each hashed key, or 20 with locators, and 1% of the blocks' size. Reads
// reconstruct damaged bytes from the parity, and yield kCorrupted if they cannot. Thread-safe.
class IndexFile {
 public:
  static constexpr uint32_t kBlocksPerSeekKey = 16;

  static Result<std::shared_ptr<const IndexFile>> Open(const std::filesystem::path& path, const IndexFileInfo& info);
  IndexFile(std::shared_ptr<File> file, IndexFileInfo info, std::vector<uint32_t> tables, IndexFileDirectory directory,
            std::vector<PayloadLocator> locators)
      : file_(std::move(file)),
        info_(info),
        tables_(std::move(tables)),
        directory_(std::move(directory)),
        locators_(std::move(locators)),
        lacks_parity_(file_->GetSize() == info_.GetContentBytes()) {}

  // Starts to load the memory that Find reads first.
  void PrefetchSlot(uint64_t hash) const { PrefetchBytes(&tables_[GetSlotOffset(hash)], kTypicalProbeBytes); }
  // Returns whether the file has an entry for `key`, which was added with `hash`. `value` then refers to `buffer`.
  Result<bool> Find(std::string_view key, uint64_t hash, DiskWait wait, std::string& buffer, IndexValue& value) const;
  // Returns the locator, which may be empty, of the first entry that Find would compare, or nothing if there is none.
  std::optional<PayloadLocator> FindLocator(uint64_t hash) const;
  // Adds the blocks that Find may read.
  void PlanLookup(uint64_t hash, ReadPlan& plan) const;

  // Verifies the whole file, and replaces it at its path if it is damaged, or lacks its parity and `adds_parity`.
  Status Scrub(FileSystem& file_system, bool adds_parity = true) const;
  // Yields kCorrupted unless every block can be read or reconstructed.
  Status VerifyBlocks() const;

  // Whether a read found damage.
  bool needs_rewrite() const { return needs_rewrite_; }
  bool lacks_parity() const { return lacks_parity_; }
  const IndexFileInfo& info() const { return info_; }
  std::string_view first_key() const { return directory_.seek_keys.front(); }
  std::string_view last_key() const { return directory_.last_key; }

 private:
  friend class IndexFileCursor;

  static constexpr size_t kTypicalProbeBytes = 64;

  size_t GetSlotOffset(uint64_t hash) const {
    return info_.block_count + 1 + MapHashToSlot(hash >> 32, info_.slot_count);
  }
  // Calls `visit` with the offset in `tables_` and the block of each slot that may be that of `hash`, until it returns
  // false.
  template <typename Visitor>
  void VisitMatchingSlots(uint64_t hash, const Visitor& visit) const;
  Result<bool> FindInBlock(uint32_t block, std::string_view key, DiskWait wait, std::string& buffer,
                           IndexValue& value) const;
  // Replaces `buffer` with the verified blocks [`first`, `end`).
  Status ReadBlocks(uint32_t first, uint32_t end, DiskWait wait, std::string& buffer) const;
  // Returns the range of `block` in the `buffer` that starts with the block `first`.
  std::span<char> GetBlock(std::string& buffer, uint32_t first, uint32_t block) const {
    return std::span(buffer).subspan(tables_[block] - tables_[first], tables_[block + 1] - tables_[block]);
  }
  Status ReconstructBlocks(uint32_t first, uint32_t end, std::string& buffer) const;
  // Returns the entries of `block` with an empty value in place of its large one, or null if it has not been abridged.
  const std::string* FindAbridgedBlock(uint32_t block) const;
  // Keeps the `entries` of `block` for FindAbridgedBlock, if the last is a large value of the key space kResults.
  void AbridgeBlock(uint32_t block, std::string_view entries) const;

  const std::shared_ptr<File> file_;
  const IndexFileInfo info_;
  const std::vector<uint32_t> tables_;  // The offsets of the blocks and of their end, then the hash table's slots.
  const IndexFileDirectory directory_;
  const std::vector<PayloadLocator> locators_;  // One for each slot, or none if all would be empty.
  mutable std::atomic<bool> lacks_parity_;
  mutable std::atomic<bool> needs_rewrite_ = false;
  mutable std::atomic<bool> has_abridged_blocks_ = false;
  mutable std::mutex mutex_;
  mutable std::map<uint32_t, std::string> abridged_blocks_;  // Guarded by `mutex_`. No element changes.
};

// Reads the entries of one file in order. The file must outlive it.
class IndexFileCursor {
 public:
  // Moves to the first entry at or after `key`.
  Status Seek(const IndexFile& file, std::string_view key, DiskWait wait = DiskWait::kAllowed,
              ResultValues results = ResultValues::kIncluded);
  Status Advance();

  bool is_valid() const { return file_ != nullptr; }
  // Valid until the next move.
  std::string_view key() const { return key_; }
  IndexValue value() const { return value_; }

 private:
  // Sets `entries_` to those of `block`.
  Status LoadBlock(uint32_t block);
  // Returns null unless the cursor may use the abridged form of `block`.
  const std::string* FindAbridgedBlock(uint32_t block) const {
    return results_ == ResultValues::kOmitted ? file_->FindAbridgedBlock(block) : nullptr;
  }

  const IndexFile* file_ = nullptr;
  DiskWait wait_ = DiskWait::kAllowed;
  ResultValues results_ = ResultValues::kIncluded;
  std::string buffer_;
  std::string decompressed_;
  uint32_t first_buffered_block_ = 0;
  uint32_t buffered_end_ = 0;
  uint32_t readahead_count_ = 0;  // The limit of the latest read, in blocks.
  uint32_t next_block_ = 0;
  std::string_view entries_;  // The rest of the current block.
  std::string key_;
  IndexValue value_;
};

// Writes one file. Requires: keys ascend, and at least one is added.
class IndexFileWriter {
 public:
  IndexFileWriter(FileSystem& file_system, std::shared_ptr<File> file, uint64_t id, bool compresses)
      : file_system_(file_system), file_(std::move(file)), id_(id), compresses_(compresses) {}

  // Only a key with a `hash` can be found by IndexFile::Find. Requires: the file is not full.
  Status Add(std::string_view key, IndexValue value, std::optional<uint64_t> hash);
  // Whether the blocks have reached `max_bytes`, or a limit of the format.
  bool IsFull(uint64_t max_bytes) const;
  // Writes the tables and syncs the file.
  Result<std::shared_ptr<const IndexFile>> Finish(bool adds_parity = true);

 private:
  struct HashedKey {
    uint32_t position = 0;
    uint32_t slot = 0;
    PayloadLocator locator;
  };

  uint64_t GetDataBytes() const { return written_bytes_ + buffer_.size(); }
  void SealBlock();

  FileSystem& file_system_;
  const std::shared_ptr<File> file_;
  const uint64_t id_;
  const bool compresses_;
  std::string buffer_;
  uint64_t written_bytes_ = 0;
  std::vector<uint32_t> block_offsets_ = {0};
  std::vector<HashedKey> hashed_keys_;
  ParityEncoder parity_;
  IndexFileDirectory directory_;
};

}  // namespace kaskade

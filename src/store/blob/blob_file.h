#pragma once

// A blob file is its bytes followed by one checksum for each block (docs/formats.md).

#include <filesystem>
#include <memory>
#include <vector>

#include "base/records.h"
#include "store/files/file_system.h"

namespace kaskade {

inline constexpr uint64_t kPageSize = 4096;  // The alignment of direct I/O.

// The block checksums of a growing blob.
class BlockChecksums {
 public:
  explicit BlockChecksums(RequestId id, uint64_t size = 0, std::vector<uint32_t> crcs = {})
      : id_(id), size_(size), crcs_(std::move(crcs)) {}

  void Append(std::string_view data);
  // Keeps the checksums of at most the first `size` bytes: all of them, or those of whole blocks.
  void Truncate(uint64_t size);
  // Returns the CRC32C of a range that consists of whole blocks, or ends with the blob.
  uint32_t CombineRange(uint64_t offset, uint64_t size) const;
  bool IsBlockValid(uint64_t block, std::string_view data) const;
  uint64_t size() const { return size_; }
  // Returns the bytes that follow the blob in its file.
  std::string_view GetBytes() const;

 private:
  RequestId id_;
  uint64_t size_ = 0;
  std::vector<uint32_t> crcs_;
};

// Writes one blob file from start to end. Whole blocks in page-aligned memory bypass the page cache.
class BlobFileWriter {
 public:
  // The file already has the first `size` bytes of the blob.
  BlobFileWriter(FileSystem& file_system, std::filesystem::path path, uint64_t size = 0)
      : file_system_(file_system), path_(std::move(path)), size_(size) {}

  // After an error, all later calls return that error.
  Status Append(std::string_view data);
  // Closes the file until the next call. It is synced first, since a later descriptor may miss an error of writeback.
  Status SyncAndClose();
  // Writes the checksums, and syncs and closes the file.
  Status Finish(const BlockChecksums& checksums);
  // Like Finish, for the start of a blob. `checksums` may also cover bytes that were never appended.
  Status FinishPrefix(BlockChecksums checksums);

  const std::filesystem::path& path() const { return path_; }

 private:
  Status WriteAt(uint64_t offset, std::string_view data, bool direct);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  std::shared_ptr<File> file_;
  bool is_direct_ = false;
  Status status_;
  uint64_t size_ = 0;
};

// Returns the size of the blob in a file of `file_size` bytes.
uint64_t GetBlobSize(uint64_t file_size);

// An open blob with its block checksums. Ranges are clipped to the blob's size. Thread-safe.
class BlobFileReader {
 public:
  // With an `expected_size`, an absent file or another size yields kCorrupted. Without, an absent file yields
  // kNotFound.
  static Result<std::shared_ptr<BlobFileReader>> Open(const std::filesystem::path& path, RequestId id,
                                                      std::optional<uint64_t> expected_size);
  // For a blob of `size` bytes at the page-aligned offset `start`. Unless `may_wait`, it yields kUnavailable if the
  // page cache lacks the checksums.
  static Result<std::shared_ptr<BlobFileReader>> OpenRange(std::shared_ptr<File> file, uint64_t start, RequestId id,
                                                           uint64_t size, bool may_wait);

  BlobFileReader(std::shared_ptr<File> file, BlockChecksums checksums, uint64_t start = 0);
  BlobFileReader(const BlobFileReader&) = delete;
  BlobFileReader& operator=(const BlobFileReader&) = delete;
  ~BlobFileReader();

  int descriptor() const { return file_->descriptor(); }

  // Yields kCorrupted if a block fails its checksum.
  Result<Chunk> ReadVerified(uint64_t offset, uint32_t length) const;
  // Like ReadVerified, but a large range is only loaded into the page cache, and returned as a file extent with the
  // checksum that its block checksums yield. Only a partial block at either end is read and verified.
  Result<Chunk> ReadUnverified(uint64_t offset, uint32_t length) const;
  // Returns the file extent that ReadUnverified would, if the page cache holds it. Never waits for the disk.
  std::optional<Chunk> FindCachedExtent(uint64_t offset, uint32_t length) const;

  const BlockChecksums& checksums() const { return checksums_; }

 private:
  // Returns the clipped length, or 0 if the range cannot be a file extent.
  size_t GetExtentSize(uint64_t offset, uint32_t length) const;
  // Returns the offset and the size in the file of the blocks that overlap a range.
  std::pair<uint64_t, size_t> LocateBlocks(uint64_t offset, size_t size) const;
  Result<Chunk> MakeExtent(uint64_t offset, size_t size) const;

  const std::shared_ptr<File> file_;
  const BlockChecksums checksums_;
  const uint64_t start_;
  const uint64_t size_;
  const uint64_t mapping_start_;
  void* const mapping_;  // Only for mincore. It may be MAP_FAILED.
};

}  // namespace kaskade

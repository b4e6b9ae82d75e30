#pragma once

// A blob file is its bytes followed by one checksum for each block (docs/formats.md).

#include <filesystem>
#include <memory>
#include <vector>

#include "base/records.h"
#include "disk_store/file_system.h"

namespace kaskade {

// The block checksums of a growing blob.
class BlockChecksums {
 public:
  explicit BlockChecksums(RequestId id) : id_(id) {}

  void Append(std::string_view data);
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
  BlobFileWriter(FileSystem& file_system, std::filesystem::path path)
      : file_system_(file_system), path_(std::move(path)) {}

  // After an error, all later calls return that error.
  Status Append(std::string_view data);
  // Writes the checksums, and syncs and closes the file.
  Status Finish(const BlockChecksums& checksums);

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

// An open blob file with its block checksums. Ranges are clipped to the blob's size. Thread-safe.
class BlobFileReader {
 public:
  // With an `expected_size`, an absent file or another size yields kCorrupted. Without, an absent file yields
  // kNotFound.
  static Result<std::shared_ptr<BlobFileReader>> Open(const std::filesystem::path& path, RequestId id,
                                                      std::optional<uint64_t> expected_size);

  BlobFileReader(std::shared_ptr<File> file, RequestId id);
  BlobFileReader(const BlobFileReader&) = delete;
  BlobFileReader& operator=(const BlobFileReader&) = delete;
  ~BlobFileReader();

  // Yields kCorrupted if a block fails its checksum.
  Result<Chunk> ReadVerified(uint64_t offset, uint32_t length) const;
  // Like ReadVerified, but a large range of whole blocks is only loaded into the page cache, and returned as a file
  // extent with the checksum that its block checksums yield.
  Result<Chunk> ReadUnverified(uint64_t offset, uint32_t length) const;
  // Returns the file extent that ReadUnverified would, if the page cache holds it. Never waits for the disk.
  std::optional<Chunk> FindCachedExtent(uint64_t offset, uint32_t length) const;

 private:
  // Returns the clipped length, or 0 if the range cannot be a file extent.
  size_t GetExtentSize(uint64_t offset, uint32_t length) const;
  Chunk MakeExtent(uint64_t offset, size_t size) const;

  const std::shared_ptr<File> file_;
  const RequestId id_;
  const uint64_t size_;
  void* const mapping_;  // Only for mincore. It may be MAP_FAILED.
  std::vector<uint32_t> block_crcs_;
};

// Opens the file for one call of ReadVerified.
Result<Chunk> ReadBlobFile(const std::filesystem::path& path, RequestId id, std::optional<uint64_t> expected_size,
                           uint64_t offset, uint32_t length);

}  // namespace kaskade

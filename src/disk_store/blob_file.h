#pragma once

// A blob file is its bytes followed by one checksum for each block (docs/formats.md).

#include <filesystem>
#include <memory>
#include <vector>

#include "base/records.h"
#include "disk_store/file_system.h"

namespace kaskade {

// Writes one blob file from start to end.
class BlobFileWriter {
 public:
  BlobFileWriter(FileSystem& file_system, std::filesystem::path path, RequestId id)
      : file_system_(file_system), path_(std::move(path)), id_(id) {}

  // After an error, all later calls return that error.
  Status Append(std::string_view data);
  // Writes the checksums, and syncs and closes the file.
  Status Finish();

  const std::filesystem::path& path() const { return path_; }

 private:
  Status WriteAtEnd(std::string_view data);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const RequestId id_;
  std::shared_ptr<File> file_;
  Status status_;
  uint64_t size_ = 0;
  std::vector<uint32_t> block_crcs_;
};

// Returns the size of the blob in a file of `file_size` bytes.
uint64_t GetBlobSize(uint64_t file_size);

// Reads and verifies a range, clipped to the blob's size. Yields kNotFound if the file does not exist, and kCorrupted
// if a block fails its checksum or the size is not `expected_size`.
Result<Chunk> ReadBlobFile(const std::filesystem::path& path, RequestId id, std::optional<uint64_t> expected_size,
                           uint64_t offset, uint32_t length);

}  // namespace kaskade

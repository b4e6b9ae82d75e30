#include "disk_store/blob_file.h"

#include <fcntl.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockSize = uint64_t{64} << 10;
constexpr uint64_t kCrcSize = sizeof(uint32_t);

// Each checksum starts with the blob's ID and the block's number, so that a block is valid only where it belongs.
uint32_t ComputeBlockSeed(RequestId id, uint64_t block) { return ComputeCrc32c(Encode(id) + Encode(block)); }

uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

Status BlobFileWriter::WriteAtEnd(std::string_view data) {
  if (status_.ok() && !file_) {
    const auto file = file_system_.CreateFile(path_);
    status_ = file.status();
    if (file.ok()) file_ = *file;
  }
  if (status_.ok()) status_ = file_system_.WriteBytes(*file_, size_, data);
  return status_;
}

Status BlobFileWriter::Append(std::string_view data) {
  KASKADE_RETURN_IF_ERROR(WriteAtEnd(data));
  // Starts the writeback now, so that the final sync has little left to do and delays no journal sync.
  ::sync_file_range(file_->descriptor(), static_cast<off_t>(size_), std::ssize(data), SYNC_FILE_RANGE_WRITE);
  while (!data.empty()) {
    if (size_ % kBlockSize == 0) block_crcs_.push_back(ComputeBlockSeed(id_, block_crcs_.size()));
    const std::string_view part = data.substr(0, kBlockSize - size_ % kBlockSize);
    block_crcs_.back() = ComputeCrc32c(part, block_crcs_.back());
    size_ += part.size();
    data.remove_prefix(part.size());
  }
  return {};
}

Status BlobFileWriter::Finish() {
  KASKADE_RETURN_IF_ERROR(
      WriteAtEnd({reinterpret_cast<const char*>(block_crcs_.data()), block_crcs_.size() * kCrcSize}));
  return file_system_.Sync(*std::exchange(file_, nullptr));
}

uint64_t GetBlobSize(uint64_t file_size) {
  return file_size - std::min(file_size, DivideRoundingUp(file_size, kBlockSize + kCrcSize) * kCrcSize);
}

Result<Chunk> ReadBlobFile(const std::filesystem::path& path, RequestId id, std::optional<uint64_t> expected_size,
                           uint64_t offset, uint32_t length) {
  const auto file = File::Open(path);
  if (!file.ok()) return file.status();
  const uint64_t size = GetBlobSize((*file)->GetSize());
  if (expected_size && size != *expected_size) {
    return MakeError(StatusCode::kCorrupted, "{} holds {} bytes instead of {}", path.string(), size, *expected_size);
  }
  offset = std::min(offset, size);
  const uint64_t end = std::min(offset + length, size);
  if (offset == end) return Chunk();

  const uint64_t first_block = offset / kBlockSize;
  std::vector<uint32_t> crcs(DivideRoundingUp(end, kBlockSize) - first_block);
  KASKADE_RETURN_IF_ERROR(
      (*file)->Read(size + first_block * kCrcSize, {reinterpret_cast<char*>(crcs.data()), crcs.size() * kCrcSize}));
  const uint64_t start = first_block * kBlockSize;
  char* memory = nullptr;
  const Bytes blocks = Bytes::Allocate(std::min(crcs.size() * kBlockSize, size - start), &memory);
  KASKADE_RETURN_IF_ERROR((*file)->Read(start, {memory, blocks.size()}));
  // The range's checksum is computed first, so that the block checksums vouch for the bytes that it covers.
  const Bytes range = blocks.Slice(offset - start, end - offset);
  const uint32_t range_crc = ComputeCrc32c(range.view());
  for (size_t block = 0; block < crcs.size(); ++block) {
    const std::string_view data = blocks.view().substr(block * kBlockSize, kBlockSize);
    if (ComputeCrc32c(data, ComputeBlockSeed(id, first_block + block)) == crcs[block]) continue;
    return MakeError(StatusCode::kCorrupted, "block {} of {} has a wrong checksum", first_block + block, path.string());
  }
  return Chunk{range, range_crc};
}

}  // namespace kaskade

#include "disk_store/blob_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "disk_store/arithmetic.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockSize = uint64_t{64} << 10;
constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kCrcSize = sizeof(uint32_t);

// Each checksum starts with the blob's ID and the block's number, so that a block is valid only where it belongs.
uint32_t ComputeBlockSeed(RequestId id, uint64_t block) { return ComputeCrc32c(Encode(id) + Encode(block)); }

}  // namespace

void BlockChecksums::Append(std::string_view data) {
  while (!data.empty()) {
    if (size_ % kBlockSize == 0) crcs_.push_back(ComputeBlockSeed(id_, crcs_.size()));
    const std::string_view part = data.substr(0, kBlockSize - size_ % kBlockSize);
    crcs_.back() = ComputeCrc32c(part, crcs_.back());
    size_ += part.size();
    data.remove_prefix(part.size());
  }
}

std::string_view BlockChecksums::GetBytes() const {
  return {reinterpret_cast<const char*>(crcs_.data()), crcs_.size() * kCrcSize};
}

Status BlobFileWriter::WriteAt(uint64_t offset, std::string_view data, bool direct) {
  if (status_.ok() && !file_) {
    const auto file = file_system_.CreateFile(path_);
    status_ = file.status();
    if (file.ok()) file_ = *file;
  }
  if (!status_.ok() || data.empty()) return status_;
  if (direct != is_direct_) is_direct_ = file_->SetDirect(direct);
  status_ = file_system_.WriteBytes(*file_, offset, data);
  // Starts the writeback now, so that the final sync has little left to do and delays no journal sync.
  if (!is_direct_ && data.size() >= kBlockSize) file_->StartWriteback(offset, data.size());
  return status_;
}

Status BlobFileWriter::Append(std::string_view data) {
  const bool is_aligned = size_ % kBlockSize == 0 && reinterpret_cast<uintptr_t>(data.data()) % kPageSize == 0;
  const size_t direct_size = is_aligned ? data.size() / kBlockSize * kBlockSize : 0;
  KASKADE_RETURN_IF_ERROR(WriteAt(size_, data.substr(0, direct_size), /*direct=*/true));
  KASKADE_RETURN_IF_ERROR(WriteAt(size_ + direct_size, data.substr(direct_size), /*direct=*/false));
  size_ += data.size();
  return {};
}

Status BlobFileWriter::Finish(const BlockChecksums& checksums) {
  KASKADE_RETURN_IF_ERROR(WriteAt(size_, checksums.GetBytes(), /*direct=*/false));
  return file_system_.Sync(*std::exchange(file_, nullptr));
}

uint64_t GetBlobSize(uint64_t file_size) {
  return SubtractOrZero(file_size, DivideRoundingUp(file_size, kBlockSize + kCrcSize) * kCrcSize);
}

Result<std::shared_ptr<BlobFileReader>> BlobFileReader::Open(const std::filesystem::path& path, RequestId id,
                                                             std::optional<uint64_t> expected_size) {
  const auto file = expected_size ? File::OpenRequired(path) : File::Open(path);
  if (!file.ok()) return file.status();
  auto reader = std::make_shared<BlobFileReader>(*file, id);
  if (expected_size && reader->size_ != *expected_size) {
    return MakeError(StatusCode::kCorrupted, "{} holds {} bytes instead of {}", path.string(), reader->size_,
                     *expected_size);
  }
  std::vector<uint32_t>& crcs = reader->block_crcs_;
  KASKADE_RETURN_IF_ERROR((*file)->Read(reader->size_, {reinterpret_cast<char*>(crcs.data()), crcs.size() * kCrcSize}));
  return reader;
}

BlobFileReader::BlobFileReader(std::shared_ptr<File> file, RequestId id)
    : file_(std::move(file)),
      id_(id),
      size_(GetBlobSize(file_->GetSize())),
      mapping_(::mmap(nullptr, size_, PROT_NONE, MAP_SHARED, file_->descriptor(), 0)),
      block_crcs_(DivideRoundingUp(size_, kBlockSize)) {}

BlobFileReader::~BlobFileReader() {
  if (mapping_ != MAP_FAILED) ::munmap(mapping_, size_);
}

Result<Chunk> BlobFileReader::ReadVerified(uint64_t offset, uint32_t length) const {
  offset = std::min(offset, size_);
  const uint64_t end = std::min(offset + length, size_);
  if (offset == end) return Chunk();
  const uint64_t start = offset / kBlockSize * kBlockSize;
  const Result<Bytes> blocks =
      file_->ReadBytes(start, std::min(DivideRoundingUp(end, kBlockSize) * kBlockSize, size_) - start);
  if (!blocks.ok()) return blocks.status();
  // The range's checksum is computed first, so that the block checksums vouch for the bytes that it covers.
  Chunk range = SliceChunk(*blocks, offset - start, length);
  for (uint64_t block = start / kBlockSize; block * kBlockSize < end; ++block) {
    const std::string_view data = blocks->view().substr(block * kBlockSize - start, kBlockSize);
    if (ComputeCrc32c(data, ComputeBlockSeed(id_, block)) == block_crcs_[block]) continue;
    return MakeError(StatusCode::kCorrupted, "block {} of {} has a wrong checksum", block, file_->path().string());
  }
  return range;
}

Result<Chunk> BlobFileReader::ReadUnverified(uint64_t offset, uint32_t length) const {
  if (std::optional<Chunk> chunk = FindCachedExtent(offset, length)) return *std::move(chunk);
  const size_t size = GetExtentSize(offset, length);
  if (size == 0) return ReadVerified(offset, length);
  KASKADE_RETURN_IF_ERROR(file_->LoadIntoCache(offset, size));
  return MakeExtent(offset, size);
}

std::optional<Chunk> BlobFileReader::FindCachedExtent(uint64_t offset, uint32_t length) const {
  const size_t size = GetExtentSize(offset, length);
  if (size == 0 || mapping_ == MAP_FAILED) return std::nullopt;
  std::vector<unsigned char> pages(DivideRoundingUp(size, ::getpagesize()));
  const bool is_cached = ::mincore(static_cast<char*>(mapping_) + offset, size, pages.data()) == 0 &&
                         std::ranges::all_of(pages, [](unsigned char flags) { return (flags & 1) != 0; });
  return is_cached ? std::optional(MakeExtent(offset, size)) : std::nullopt;
}

size_t BlobFileReader::GetExtentSize(uint64_t offset, uint32_t length) const {
  const size_t size = std::min<uint64_t>(length, SubtractOrZero(size_, offset));
  const bool has_whole_blocks = offset % kBlockSize == 0 && (size % kBlockSize == 0 || offset + size == size_);
  return has_whole_blocks && size >= Chunk::kMinAttachmentSize ? size : 0;
}

Chunk BlobFileReader::MakeExtent(uint64_t offset, size_t size) const {
  // A CRC is linear, so the XOR with a block's seed replaces that seed by the checksum of the earlier blocks.
  uint32_t crc32c = 0;
  for (uint64_t block = offset / kBlockSize; block * kBlockSize < offset + size; ++block) {
    crc32c = CombineCrc32c(crc32c ^ ComputeBlockSeed(id_, block), block_crcs_[block],
                           std::min(kBlockSize, size_ - block * kBlockSize));
  }
  const auto owner = std::make_shared<std::pair<std::shared_ptr<File>, FileExtent>>(
      file_, FileExtent{file_->descriptor(), offset, size});
  return {.crc32c = crc32c, .extent = {owner, &owner->second}};
}

Result<Chunk> ReadBlobFile(const std::filesystem::path& path, RequestId id, std::optional<uint64_t> expected_size,
                           uint64_t offset, uint32_t length) {
  const auto reader = BlobFileReader::Open(path, id, expected_size);
  return reader.ok() ? (*reader)->ReadVerified(offset, length) : reader.status();
}

}  // namespace kaskade

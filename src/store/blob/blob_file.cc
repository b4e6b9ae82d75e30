#include "store/blob/blob_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/status.h"
#include "store/chunk.h"
#include "store/disk/arithmetic.h"
#include "store/files/modeled_device.h"

namespace kaskade {
namespace {

constexpr uint64_t kBlockSize = kBlobBlockSize;
constexpr uint64_t kCrcSize = sizeof(uint32_t);

// Each checksum starts with the blob's ID and the block's number, so that a block is valid only where it belongs.
uint32_t ComputeBlockSeed(RequestId id, uint64_t block) { return ComputeCrc32c(Encode(id) + Encode(block)); }

uint64_t RoundDownToMemoryPage(uint64_t offset) { return offset - offset % ::getpagesize(); }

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

void BlockChecksums::Truncate(uint64_t size) {
  if (size >= size_) return;
  crcs_.resize(size / kBlockSize);
  size_ = crcs_.size() * kBlockSize;
}

uint32_t BlockChecksums::CombineRange(uint64_t offset, uint64_t size) const {
  // A CRC is linear, so the XOR with a block's seed replaces that seed by the checksum of the earlier blocks.
  uint32_t crc32c = 0;
  for (uint64_t block = offset / kBlockSize; block * kBlockSize < offset + size; ++block) {
    crc32c = CombineCrc32c(crc32c ^ ComputeBlockSeed(id_, block), crcs_[block],
                           std::min(kBlockSize, size_ - block * kBlockSize));
  }
  return crc32c;
}

bool BlockChecksums::IsBlockValid(uint64_t block, std::string_view data) const {
  return ComputeCrc32c(data, ComputeBlockSeed(id_, block)) == crcs_[block];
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

Status BlobFileWriter::SyncAndClose() {
  if (WriteAt(size_, {}, /*direct=*/false).ok()) status_ = file_system_.Sync(*file_);  // That opens the file.
  file_.reset();
  is_direct_ = false;
  return status_;
}

Status BlobFileWriter::Finish(const BlockChecksums& checksums) {
  KASKADE_RETURN_IF_ERROR(WriteAt(size_, checksums.GetBytes(), /*direct=*/false));
  return SyncAndClose();
}

Status BlobFileWriter::FinishPrefix(BlockChecksums checksums) {
  checksums.Truncate(size_);
  size_ = checksums.size();
  KASKADE_RETURN_IF_ERROR(WriteAt(size_, {}, /*direct=*/false));  // Opens the file.
  KASKADE_RETURN_IF_ERROR(file_system_.Resize(*file_, size_));
  return Finish(checksums);
}

uint64_t GetBlobSize(uint64_t file_size) {
  return SubtractOrZero(file_size, DivideRoundingUp(file_size, kBlockSize + kCrcSize) * kCrcSize);
}

Result<std::shared_ptr<BlobFileReader>> BlobFileReader::Open(const std::filesystem::path& path, RequestId id,
                                                             std::optional<uint64_t> expected_size) {
  const auto file = expected_size ? File::OpenRequired(path) : File::Open(path);
  if (!file.ok()) return file.status();
  const uint64_t size = GetBlobSize((*file)->GetSize());
  if (expected_size && size != *expected_size) {
    return MakeError(StatusCode::kCorrupted, "{} holds {} bytes instead of {}", path.string(), size, *expected_size);
  }
  return OpenRange(*file, 0, id, size, /*may_wait=*/true);
}

Result<std::shared_ptr<BlobFileReader>> BlobFileReader::OpenRange(std::shared_ptr<File> file, uint64_t start,
                                                                  RequestId id, uint64_t size, bool may_wait) {
  std::vector<uint32_t> crcs(DivideRoundingUp(size, kBlockSize));
  const std::span<char> output(reinterpret_cast<char*>(crcs.data()), crcs.size() * kCrcSize);
  if (may_wait) {
    KASKADE_RETURN_IF_ERROR(file->Read(start + size, output));
  } else if (!file->ReadIfCached(start + size, output)) {
    return Status(StatusCode::kUnavailable, "not cached");
  }
  return std::make_shared<BlobFileReader>(std::move(file), BlockChecksums(id, size, std::move(crcs)), start);
}

BlobFileReader::BlobFileReader(std::shared_ptr<File> file, BlockChecksums checksums, uint64_t start)
    : file_(std::move(file)),
      checksums_(std::move(checksums)),
      start_(start),
      size_(checksums_.size()),
      mapping_start_(RoundDownToMemoryPage(start)),
      mapping_(::mmap(nullptr, start_ + size_ - mapping_start_, PROT_NONE, MAP_SHARED, file_->descriptor(),
                      static_cast<off_t>(mapping_start_))) {}

BlobFileReader::~BlobFileReader() {
  if (mapping_ != MAP_FAILED) ::munmap(mapping_, start_ + size_ - mapping_start_);
}

Result<Chunk> BlobFileReader::ReadVerified(uint64_t offset, uint32_t length) const {
  offset = std::min(offset, size_);
  const uint64_t end = std::min(offset + length, size_);
  if (offset == end) return Chunk();
  const auto [file_offset, read_size] = LocateBlocks(offset, end - offset);
  const uint64_t start = file_offset - start_;
  const Result<Bytes> blocks = file_->ReadBytes(file_offset, read_size);
  if (!blocks.ok()) return blocks.status();
  // The range's checksum is computed first, so that the block checksums vouch for the bytes that it covers.
  Chunk range = SliceChunk(*blocks, offset - start, length);
  for (uint64_t block = start / kBlockSize; block * kBlockSize < end; ++block) {
    const std::string_view data = blocks->view().substr(block * kBlockSize - start, kBlockSize);
    if (checksums_.IsBlockValid(block, data)) continue;
    return MakeError(StatusCode::kCorrupted, "the block at offset {} of {} has a wrong checksum",
                     start_ + block * kBlockSize, file_->path().string());
  }
  return range;
}

Result<Chunk> BlobFileReader::ReadUnverified(uint64_t offset, uint32_t length) const {
  if (std::optional<Chunk> chunk = FindCachedExtent(offset, length)) return *std::move(chunk);
  const size_t size = GetExtentSize(offset, length);
  if (size == 0) return ReadVerified(offset, length);
  const auto [file_offset, read_size] = LocateBlocks(offset, size);
  KASKADE_RETURN_IF_ERROR(file_->LoadIntoCache(file_offset, read_size));
  return MakeExtent(offset, size);
}

std::optional<Chunk> BlobFileReader::FindCachedExtent(uint64_t offset, uint32_t length) const {
  const size_t size = GetExtentSize(offset, length);
  if (size == 0 || mapping_ == MAP_FAILED) return std::nullopt;
  const auto [file_offset, read_size] = LocateBlocks(offset, size);
  ModeledDevice* const device = ModeledDevice::GetInstance();
  if (device != nullptr && !device->IsCached(file_->descriptor(), file_offset, read_size)) return std::nullopt;
  const uint64_t first = RoundDownToMemoryPage(file_offset);
  const uint64_t mapped_size = file_offset + read_size - first;
  std::vector<unsigned char> pages(DivideRoundingUp(mapped_size, ::getpagesize()));
  const bool is_cached =
      ::mincore(static_cast<char*>(mapping_) + (first - mapping_start_), mapped_size, pages.data()) == 0 &&
      std::ranges::all_of(pages, [](unsigned char flags) { return (flags & 1) != 0; });
  if (!is_cached) return std::nullopt;
  Result<Chunk> chunk = MakeExtent(offset, size);
  return chunk.ok() ? std::optional(*std::move(chunk)) : std::nullopt;  // ReadUnverified then reports the error.
}

size_t BlobFileReader::GetExtentSize(uint64_t offset, uint32_t length) const {
  const size_t size = std::min<uint64_t>(length, SubtractOrZero(size_, offset));
  const bool has_whole_blocks = offset % kBlockSize == 0 && (size % kBlockSize == 0 || offset + size == size_);
  return size >= (has_whole_blocks ? Chunk::kMinAttachmentSize : 2 * kBlockSize) ? size : 0;
}

std::pair<uint64_t, size_t> BlobFileReader::LocateBlocks(uint64_t offset, size_t size) const {
  const uint64_t start = offset / kBlockSize * kBlockSize;
  return {start_ + start, std::min(DivideRoundingUp(offset + size, kBlockSize) * kBlockSize, size_) - start};
}

Result<Chunk> BlobFileReader::MakeExtent(uint64_t offset, size_t size) const {
  const uint64_t end = offset + size;
  const uint64_t blocks_start = DivideRoundingUp(offset, kBlockSize) * kBlockSize;
  const uint64_t blocks_end = end == size_ ? end : end / kBlockSize * kBlockSize;
  const Result<Chunk> head = ReadVerified(offset, static_cast<uint32_t>(blocks_start - offset));
  const Result<Chunk> tail = ReadVerified(blocks_end, static_cast<uint32_t>(end - blocks_end));
  if (!head.ok() || !tail.ok()) return (head.ok() ? tail : head).status();
  const uint64_t blocks_size = blocks_end - blocks_start;
  const uint32_t crc32c = CombineCrc32c(head->crc32c, checksums_.CombineRange(blocks_start, blocks_size), blocks_size);
  const auto owner = std::make_shared<std::pair<std::shared_ptr<File>, FileExtent>>(
      file_, FileExtent{file_->descriptor(), start_ + offset, size});
  return Chunk{.crc32c = CombineCrc32c(crc32c, tail->crc32c, tail->size()), .extent = {owner, &owner->second}};
}

}  // namespace kaskade

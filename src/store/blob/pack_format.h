#pragma once

// A pack holds many blobs of medium size in one sparse file (docs/formats.md).

#include <array>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "store/blob/blob_file.h"
#include "store/chunk.h"
#include "store/disk/arithmetic.h"
#include "store/files/layout.h"

namespace kaskade {

// No extent is shorter than a cell, so at most one ends in each cell, and the table has one entry for each.
inline constexpr uint32_t kCellPageCount = 32;
inline constexpr uint32_t kPackCellCount = 2048;
inline constexpr uint32_t kPackPageCount = kPackCellCount * kCellPageCount;
inline constexpr size_t kPackEntrySize = 32;
inline constexpr uint32_t kEntriesPerPage = kPageSize / kPackEntrySize;
inline constexpr uint32_t kTablePageCount = kPackCellCount / kEntriesPerPage;
inline constexpr uint64_t kMinPackedBlobSize = (kCellPageCount - 1) * kPageSize;
inline constexpr uint64_t kMaxPackedBlobSize = uint64_t{1} << 20;

constexpr uint32_t CountExtentPages(uint64_t blob_size) {
  const uint64_t checksum_bytes = DivideRoundingUp(blob_size, kBlobBlockSize) * sizeof(uint32_t);
  return static_cast<uint32_t>(DivideRoundingUp(blob_size + checksum_bytes + kPackEntrySize, kPageSize));
}

// Only in memory.
enum class ExtentState : uint8_t {
  kReserved,   // Its bytes are being written.
  kListed,     // It belongs in the table, but lookups do not find it.
  kDuplicate,  // The same, because a start has found another extent of its blob.
  kLive,
  kRemoved,  // The table on the disk may still list it.
  kRetired,  // Only a reader keeps its pages from being reused.
};

// The pages that hold one blob, its block checksums and a copy of its table entry.
struct PackExtent {
  uint32_t GetCell() const { return last_page / kCellPageCount; }
  uint32_t GetEndPage() const { return last_page + 1U; }
  uint32_t GetFirstPage() const { return GetEndPage() - CountExtentPages(size); }
  uint64_t GetByteCount() const { return CountExtentPages(size) * kPageSize; }
  uint64_t GetOffset() const { return GetFirstPage() * kPageSize; }

  BlobKey key;
  uint32_t size = 0;
  uint16_t last_page = 0;
  ExtentState state = ExtentState::kReserved;
  // Its entry may have reached the disk before its bytes, or without its registration in the journal.
  bool is_provisional = false;
};
static_assert(sizeof(PackExtent) == 32);

// Zeroed memory that direct I/O accepts.
class PageBuffer {
 public:
  explicit PageBuffer(size_t page_count) : pages_(page_count) {}

  std::span<char> GetSpan() { return {reinterpret_cast<char*>(pages_.data()), pages_.size() * kPageSize}; }
  std::string_view GetView() const { return {reinterpret_cast<const char*>(pages_.data()), pages_.size() * kPageSize}; }

 private:
  struct alignas(kPageSize) Page {
    std::array<char, kPageSize> bytes;
  };

  std::vector<Page> pages_;
};

// Encodes and decodes the entries of one pack. An entry is valid only in its own store, pack and cell.
class PackCodec {
 public:
  PackCodec(uint64_t salt, PackId pack) : salt_(salt), pack_(pack) {}

  // `extent` is null for a cell in which none ends.
  void EncodeEntry(uint32_t cell, const PackExtent* extent, char* output) const;
  // Yields kCorrupted for an invalid entry.
  Result<std::optional<PackExtent>> DecodeEntry(uint32_t cell, const char* input) const;

  // Appends the pages of `extent` to `parts`. They refer to `pieces`, which are the blob, and to the result.
  PageBuffer EncodeExtent(const PackExtent& extent, std::span<const Bytes> pieces, const BlockChecksums& checksums,
                          std::vector<std::string_view>& parts) const;
  // Finds the newest extent that was written to end in `cell`, without the table. It may have been removed since.
  Result<std::optional<PackExtent>> ScanCell(const File& file, uint32_t cell) const;

 private:
  uint64_t salt_;
  PackId pack_;
};

// Returns zeros for the pages that it cannot read.
PageBuffer ReadPackTable(const File& file);

}  // namespace kaskade

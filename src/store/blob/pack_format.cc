#include "store/blob/pack_format.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace kaskade {
namespace {

constexpr uint32_t kProvisionalFlag = uint32_t{1} << 31;  // In `size_and_page`.

struct StoredEntry {
  BlobKey key;
  uint32_t size_and_page = 0;  // The size times kCellPageCount, plus the index of the last page in its cell.
  uint32_t crc32c = 0;
};
static_assert(sizeof(StoredEntry) == kPackEntrySize);

uint32_t ComputeEntryCrc(uint64_t salt, PackId pack, uint32_t cell, const StoredEntry& entry) {
  struct {
    uint64_t salt;
    PackId pack;
    uint32_t cell;
    StoredEntry entry;
  } covered{salt, pack, cell, entry};
  return ComputeCrc32c({reinterpret_cast<const char*>(&covered), sizeof(covered) - sizeof(entry.crc32c)});
}

}  // namespace

void PackCodec::EncodeEntry(uint32_t cell, const PackExtent* extent, char* output) const {
  StoredEntry entry;
  if (extent != nullptr) entry = {extent->key, extent->size * kCellPageCount + extent->last_page % kCellPageCount};
  if (extent != nullptr && extent->is_provisional) entry.size_and_page |= kProvisionalFlag;
  entry.crc32c = ComputeEntryCrc(salt_, pack_, cell, entry);
  std::memcpy(output, &entry, sizeof(entry));
}

Result<std::optional<PackExtent>> PackCodec::DecodeEntry(uint32_t cell, const char* input) const {
  StoredEntry entry;
  std::memcpy(&entry, input, sizeof(entry));
  if (entry.crc32c == ComputeEntryCrc(salt_, pack_, cell, entry)) {
    if (entry.size_and_page == 0) return std::optional<PackExtent>();
    const PackExtent extent{
        .key = entry.key,
        .size = (entry.size_and_page & ~kProvisionalFlag) / kCellPageCount,
        .last_page = static_cast<uint16_t>(cell * kCellPageCount + entry.size_and_page % kCellPageCount),
        .is_provisional = (entry.size_and_page & kProvisionalFlag) != 0};
    if (extent.size >= kMinPackedBlobSize && extent.size <= kMaxPackedBlobSize &&
        extent.GetEndPage() >= kTablePageCount + CountExtentPages(extent.size)) {
      return std::optional(extent);
    }
  }
  return Status(StatusCode::kCorrupted, "invalid entry");
}

PageBuffer PackCodec::EncodeExtent(const PackExtent& extent, std::span<const Bytes> pieces,
                                   const BlockChecksums& checksums, std::vector<std::string_view>& parts) const {
  // The leading whole pages in aligned memory are not copied.
  size_t shared_size = 0;
  for (const Bytes& piece : pieces) {
    if (reinterpret_cast<uintptr_t>(piece.data()) % kPageSize != 0) break;
    shared_size += parts.emplace_back(piece.data(), piece.size() / kPageSize * kPageSize).size();
    if (piece.size() % kPageSize != 0) break;
  }
  PageBuffer rest(CountExtentPages(extent.size) - shared_size / kPageSize);
  char* output = rest.GetSpan().data();
  for (const Bytes& piece : pieces) {
    const size_t skipped_size = std::min(shared_size, piece.size());
    shared_size -= skipped_size;
    output = std::ranges::copy(piece.view().substr(skipped_size), output).out;
  }
  std::ranges::copy(checksums.GetBytes(), output);
  EncodeEntry(extent.GetCell(), &extent, rest.GetSpan().last(kPackEntrySize).data());
  parts.push_back(rest.GetView());
  return rest;
}

// Two extents that end in one cell overlap, and the write of the later one would have replaced the earlier entry.
Result<std::optional<PackExtent>> PackCodec::ScanCell(const File& file, uint32_t cell) const {
  const uint64_t start = uint64_t{cell} * kCellPageCount * kPageSize;
  const Result<Bytes> pages =
      file.ReadBytes(start, std::min(kCellPageCount * kPageSize, SubtractOrZero(file.GetSize(), start)));
  if (!pages.ok()) return pages.status();
  for (size_t end = kPageSize; end <= pages->size(); end += kPageSize) {
    auto extent = DecodeEntry(cell, pages->data() + end - kPackEntrySize);
    if (extent.ok() && *extent && (*extent)->GetEndPage() * kPageSize == start + end) return extent;
  }
  return std::optional<PackExtent>();
}

PageBuffer ReadPackTable(const File& file) {
  PageBuffer table(kTablePageCount);
  if (file.Read(0, table.GetSpan()).ok()) return table;
  for (size_t offset = 0; offset < table.GetSpan().size(); offset += kPageSize) {
    const std::span<char> page = table.GetSpan().subspan(offset, kPageSize);
    if (!file.Read(offset, page).ok()) std::ranges::fill(page, '\0');
  }
  return table;
}

}  // namespace kaskade

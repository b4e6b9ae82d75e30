#include "store/index/payload_locator.h"

#include <cstring>

#include "base/checksum.h"
#include "base/codec.h"
#include "store/index/index_keys.h"
#include "store/journal/journal_format.h"
#include "store/journal/segment_table.h"

namespace kaskade {
namespace {

constexpr uint64_t kPageBytes = 4096;
constexpr int kSegmentBitCount = 30;
constexpr int kOffsetBitCount = 28;
constexpr uint64_t kMaxPageCount = 63;

uint32_t ComputeEntryCrc(std::string_view index_key, std::string_view value) {
  return ComputeCrc32c(value, ComputeCrc32c(index_key));
}

}  // namespace

PayloadLocator PayloadLocator::FromEntry(std::string_view index_key, std::string_view value) {
  if (static_cast<IndexKeySpace>(index_key[sizeof(GroupInstance)]) != IndexKeySpace::kByKey) return {};
  // Every merge passes here, so the record is parsed only if its location needs that.
  IndexedRecord indexed;
  Decoder decoder(value);
  decoder.Read(indexed.missing);
  decoder.Read(indexed.location);
  const uint32_t offset = GetOffset(indexed.location);
  if (indexed.missing || !IsSortedSegment(GetSegment(indexed.location)) || offset >> kOffsetBitCount != 0) return {};
  indexed.record = RecordView::ParseTrusted(decoder.remaining());
  const uint64_t start = offset - sizeof(BatchHeader);
  const uint64_t page_count =
      DivideRoundingUp(start + GetChargedBytes(indexed.location, indexed.record), kPageBytes) - start / kPageBytes;
  if (page_count > kMaxPageCount) return {};
  PayloadLocator locator;
  locator.segment_and_pages_ = (GetSegment(indexed.location) - kFirstSortedSegment) | page_count / 16
                                                                                          << kSegmentBitCount;
  locator.offset_and_pages_ = offset | page_count % 16 << kOffsetBitCount;
  locator.entry_crc32c_ = ComputeEntryCrc(index_key, value);
  return locator;
}

SegmentId PayloadLocator::GetSegmentId() const { return segment_and_pages_ | kFirstSortedSegment; }

Location PayloadLocator::GetLocation() const {
  return MakeLocation(GetSegmentId(), offset_and_pages_ % (1U << kOffsetBitCount));
}

uint64_t PayloadLocator::GetStartOffset() const { return GetOffset(GetLocation()) - sizeof(BatchHeader); }

uint64_t PayloadLocator::GetEndOffset() const {
  const uint64_t page_count = (segment_and_pages_ >> kSegmentBitCount) * 16 + (offset_and_pages_ >> kOffsetBitCount);
  return (GetStartOffset() / kPageBytes + page_count) * kPageBytes;
}

// The batch's own checksums are not needed: a record that matches `entry_crc32c_` is the index's.
RecordPointer PayloadLocator::ParseRecord(std::string_view index_key, std::string_view bytes) const {
  BatchHeader header;
  if (bytes.size() < sizeof(header)) return nullptr;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.operation_count != 1 || header.GetBatchSize() > bytes.size()) return nullptr;
  const auto operations = ParseOperations(header, GetLocation() - sizeof(header),
                                          bytes.substr(sizeof(header) + header.payload_bytes, header.operation_bytes));
  if (!operations || operations->front().kind != OperationKind::kSurvivorWithRecord) return nullptr;
  const RecordView record = RecordView::ParseTrusted(operations->front().survivor_record);
  std::string value;
  IndexedRecord::AppendValue(record.encoded, /*missing=*/false, GetLocation(), value);
  const bool is_entry =
      record.key == index_key.substr(sizeof(GroupInstance) + 1) && ComputeEntryCrc(index_key, value) == entry_crc32c_;
  return is_entry ? CachedRecord::Create(record, /*missing=*/false, GetLocation()) : nullptr;
}

}  // namespace kaskade

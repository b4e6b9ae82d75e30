#pragma once

#include <optional>
#include <string_view>

#include "store/index/cached_record.h"

namespace kaskade {

// Where a sorted segment holds a payload together with its record, so that one read yields both
// (journal/cold-layout.md). An index file keeps one in memory for each slot of its hash table.
class PayloadLocator {
 public:
  // Returns an empty locator unless the index entry is a present record in a sorted segment.
  static PayloadLocator FromEntry(std::string_view index_key, std::string_view value);

  bool IsEmpty() const { return offset_and_pages_ == 0; }
  SegmentId GetSegmentId() const;
  // The payload's batch starts at the first offset, and ends in the page before the second.
  uint64_t GetStartOffset() const;
  uint64_t GetEndOffset() const;

  // Returns the record in `bytes`, which were read at GetStartOffset, if it is the value of the entry `index_key` that
  // this locator was made from. Otherwise returns null.
  RecordPointer ParseRecord(std::string_view index_key, std::string_view bytes) const;

 private:
  Location GetLocation() const;

  uint32_t segment_and_pages_ = 0;  // The segment's ID, with 2 bits of the page count in place of its two set bits.
  uint32_t offset_and_pages_ = 0;   // The payload's offset, and the other 4 bits.
  uint32_t entry_crc32c_ = 0;       // Of the entry's key and value.
};
static_assert(sizeof(PayloadLocator) == 12);

}  // namespace kaskade

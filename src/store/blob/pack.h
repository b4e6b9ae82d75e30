#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "store/blob/pack_format.h"

namespace kaskade {

// What the store knows of one pack: its extents, and which of its other pages still take space. No I/O; not
// thread-safe.
class Pack {
 public:
  struct PageRange {
    uint32_t first = 0;
    uint32_t end = 0;
  };
  // The changed part of the table.
  struct TableUpdate {
    uint32_t first_page = 0;
    PageBuffer pages{0};
    std::vector<uint16_t> removed_extents;  // Their last pages.
  };

  explicit Pack(PackCodec codec) : codec_(codec) {}

  // Pointers to extents are valid until the next call that adds or frees one.
  PackExtent* FindExtent(uint16_t last_page);
  // Reserves the first free pages that suffice. Returns null if there are none.
  PackExtent* AllocateExtent(BlobKey key, uint32_t size);
  // Adds an extent that was found on the disk. Returns null if it overlaps another.
  PackExtent* AddExtent(const PackExtent& extent);
  void SetState(PackExtent& extent, ExtentState state);
  // Keeps the pages of `extent` from being reused as long as `pin` exists.
  void AddPin(const PackExtent& extent, std::weak_ptr<void> pin);
  // Turns the retired extents without a pin into spare pages.
  void FreeRetiredExtents();

  void MarkChanged(uint32_t cell) { changed_table_pages_.set(cell / kEntriesPerPage); }
  bool HasTableChanges() const { return changed_table_pages_.any(); }
  PageBuffer EncodeTable(uint32_t first_page, uint32_t page_count) const;
  // Requires: HasTableChanges, and FinishTableUpdate has followed the previous call.
  TableUpdate StartTableUpdate();
  void FinishTableUpdate(const TableUpdate& update, bool is_durable);

  // Makes the pages of `range` that belong to no extent spare.
  void AddSparePages(PageRange range);
  // Removes and returns spare pages from the end, at most `max_count`. Requires: there are some.
  PageRange TakeSparePages(uint32_t max_count);

  const PackCodec& codec() const { return codec_; }
  const std::vector<PackExtent>& extents() const { return extents_; }
  uint32_t spare_page_count() const { return spare_page_count_; }
  bool has_retired_extents() const { return retired_count_ != 0; }
  // The free pages before `end_page`, or 0 if an allocation has failed since an extent was freed.
  uint32_t CountReusablePages() const;

  uint32_t end_page = kTablePageCount;  // The size of the file.
  // Neither their entries nor their pages could be read. Any free page may then belong to a blob.
  std::bitset<kPackCellCount> unknown_cells;

 private:
  using ExtentIterator = std::vector<PackExtent>::iterator;

  ExtentIterator FindFirstEndingAfter(uint32_t page);
  PackExtent* InsertExtent(ExtentIterator position, const PackExtent& extent);
  void InsertSpareRange(PageRange range);
  void EraseSpareRange(PageRange range);

  const PackCodec codec_;
  std::vector<PackExtent> extents_;  // In the order of their pages.
  uint32_t used_page_count_ = kTablePageCount;
  uint32_t retired_count_ = 0;
  bool is_fragmented_ = false;
  std::bitset<kTablePageCount> changed_table_pages_;
  std::vector<std::pair<uint16_t, std::weak_ptr<void>>> pins_;  // With the last pages of their extents.
  std::map<uint32_t, uint32_t> spare_ranges_;                   // From each end to its first page. None touch.
  uint32_t spare_page_count_ = 0;
};

}  // namespace kaskade

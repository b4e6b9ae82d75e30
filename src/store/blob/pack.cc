#include "store/blob/pack.h"

#include <algorithm>
#include <bit>

namespace kaskade {
namespace {

bool IsInTable(ExtentState state) {
  return state == ExtentState::kListed || state == ExtentState::kDuplicate || state == ExtentState::kLive;
}

}  // namespace

Pack::ExtentIterator Pack::FindFirstEndingAfter(uint32_t page) {
  return std::ranges::upper_bound(extents_, page, {}, &PackExtent::GetEndPage);
}

PackExtent* Pack::FindExtent(uint16_t last_page) {
  const auto extent = FindFirstEndingAfter(last_page);
  return extent != extents_.end() && extent->last_page == last_page ? &*extent : nullptr;
}

PackExtent* Pack::AllocateExtent(BlobKey key, uint32_t size) {
  const uint32_t page_count = CountExtentPages(size);
  uint32_t first_page = kTablePageCount;
  auto next = extents_.begin();
  if (!extents_.empty() && extents_.back().GetEndPage() < used_page_count_ + page_count) next = extents_.end() - 1;
  if (next != extents_.begin()) first_page = next->GetFirstPage();  // The gaps together are too small.
  for (; next != extents_.end() && next->GetFirstPage() < first_page + page_count; ++next) {
    first_page = next->GetEndPage();
  }
  if (first_page + page_count > kPackPageCount) {
    is_fragmented_ = true;
    return nullptr;
  }
  return InsertExtent(next, {key, size, static_cast<uint16_t>(first_page + page_count - 1)});
}

PackExtent* Pack::AddExtent(const PackExtent& extent) {
  const auto next = FindFirstEndingAfter(extent.GetFirstPage());
  return next != extents_.end() && next->GetFirstPage() < extent.GetEndPage() ? nullptr : InsertExtent(next, extent);
}

PackExtent* Pack::InsertExtent(ExtentIterator position, const PackExtent& extent) {
  used_page_count_ += CountExtentPages(extent.size);
  EraseSpareRange({extent.GetFirstPage(), extent.GetEndPage()});
  return &*extents_.insert(position, extent);
}

void Pack::SetState(PackExtent& extent, ExtentState state) {
  if (IsInTable(state) != IsInTable(extent.state)) MarkChanged(extent.GetCell());
  if (state == ExtentState::kRetired) ++retired_count_;
  extent.state = state;
}

void Pack::AddPin(const PackExtent& extent, std::weak_ptr<void> pin) {
  if (pins_.size() == pins_.capacity()) std::erase_if(pins_, [](const auto& item) { return item.second.expired(); });
  pins_.emplace_back(extent.last_page, std::move(pin));
}

void Pack::FreeRetiredExtents() {
  if (retired_count_ == 0) return;
  std::bitset<kPackCellCount> pinned_cells;
  for (const auto& [last_page, pin] : pins_) {
    if (!pin.expired()) pinned_cells.set(last_page / kCellPageCount);
  }
  std::erase_if(extents_, [&](const PackExtent& extent) {
    if (extent.state != ExtentState::kRetired || pinned_cells[extent.GetCell()]) return false;
    --retired_count_;
    used_page_count_ -= CountExtentPages(extent.size);
    is_fragmented_ = false;
    InsertSpareRange({extent.GetFirstPage(), extent.GetEndPage()});
    return true;
  });
}

PageBuffer Pack::EncodeTable(uint32_t first_page, uint32_t page_count) const {
  PageBuffer pages(page_count);
  const uint32_t first_cell = first_page * kEntriesPerPage;
  auto next = std::ranges::lower_bound(extents_, first_cell, {}, &PackExtent::GetCell);
  for (uint32_t cell = first_cell; cell < first_cell + page_count * kEntriesPerPage; ++cell) {
    const PackExtent* extent = next != extents_.end() && next->GetCell() == cell ? &*next++ : nullptr;
    if (unknown_cells[cell]) continue;  // Its entry stays invalid.
    codec_.EncodeEntry(cell, extent != nullptr && IsInTable(extent->state) ? extent : nullptr,
                       &pages.GetSpan()[(cell - first_cell) * kPackEntrySize]);
  }
  return pages;
}

Pack::TableUpdate Pack::StartTableUpdate() {
  const uint64_t changed_pages = std::exchange(changed_table_pages_, {}).to_ullong();
  const auto first_page = static_cast<uint32_t>(std::countr_zero(changed_pages));
  TableUpdate update{first_page,
                     EncodeTable(first_page, static_cast<uint32_t>(std::bit_width(changed_pages)) - first_page)};
  for (const PackExtent& extent : extents_) {
    if (extent.state == ExtentState::kRemoved) update.removed_extents.push_back(extent.last_page);
  }
  return update;
}

void Pack::FinishTableUpdate(const TableUpdate& update, bool is_durable) {
  if (!is_durable) {
    changed_table_pages_.set();
    return;
  }
  for (const uint16_t last_page : update.removed_extents) SetState(*FindExtent(last_page), ExtentState::kRetired);
  FreeRetiredExtents();
}

void Pack::AddSparePages(PageRange range) {
  range = {std::max(range.first, kTablePageCount), std::min(range.end, kPackPageCount)};
  for (auto extent = FindFirstEndingAfter(range.first); range.first < range.end; range.first = extent++->GetEndPage()) {
    if (extent == extents_.end()) return InsertSpareRange(range);
    InsertSpareRange({range.first, std::min(range.end, extent->GetFirstPage())});
  }
}

Pack::PageRange Pack::TakeSparePages(uint32_t max_count) {
  const auto [end, first] = *spare_ranges_.rbegin();
  const PageRange range{end - std::min(max_count, end - first), end};
  EraseSpareRange(range);
  return range;
}

void Pack::InsertSpareRange(PageRange range) {
  if (range.first >= range.end) return;
  for (auto other = spare_ranges_.lower_bound(range.first); other != spare_ranges_.end() && other->second <= range.end;
       other = spare_ranges_.erase(other)) {
    range = {std::min(range.first, other->second), std::max(range.end, other->first)};
    spare_page_count_ -= other->first - other->second;
  }
  spare_ranges_[range.end] = range.first;
  spare_page_count_ += range.end - range.first;
}

void Pack::EraseSpareRange(PageRange range) {
  for (auto other = spare_ranges_.upper_bound(range.first); other != spare_ranges_.end() && other->second < range.end;
       other = spare_ranges_.upper_bound(range.first)) {
    const auto [end, first] = *other;
    spare_ranges_.erase(other);
    spare_page_count_ -= end - first;
    InsertSpareRange({first, range.first});
    InsertSpareRange({range.end, end});
  }
}

uint32_t Pack::CountReusablePages() const {
  return is_fragmented_ ? 0 : static_cast<uint32_t>(SubtractOrZero(end_page, used_page_count_));
}

}  // namespace kaskade

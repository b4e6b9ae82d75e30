#include "map/row_page_cache.h"

#include "map/compact_rows.h"

namespace kaskade {

std::shared_ptr<const GroupRow> RowPageCache::DecodePage(uint32_t page_index, Bytes& block) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[page_index];
  std::shared_ptr<const GroupRow> rows = entry.block == block ? entry.rows.lock() : nullptr;
  if (!rows) {
    const auto decoded = std::make_shared<const std::vector<GroupRow>>(DecodeRows(block.view()));
    rows = {decoded, decoded->data()};
    entry = {block, rows};
  }
  block = entry.block;
  return rows;
}

}  // namespace kaskade

#include "map/compact_delta.h"

#include <utility>

namespace kaskade {

CompactDelta MakeCompactDelta(const MapDelta& delta) {
  CompactDelta compact{{delta.base_epoch, delta.epoch, delta.commit_unix_us, delta.settings, delta.nodes}};
  const auto get_block_index = [&](const RowChange& change) {
    return delta.base_epoch == 0 ? LeafTable::GetPageIndex(change.group) : 0;
  };
  for (auto next = delta.rows.begin(); next != delta.rows.end();) {
    RowBlockWriter writer;
    for (const uint32_t index = get_block_index(*next); next != delta.rows.end() && get_block_index(*next) == index;
         ++next) {
      writer.AddRow(next->group, next->row);
    }
    compact.row_blocks.push_back(Bytes::Copy(writer.GetBlock()));
  }
  return compact;
}

CompactDelta MakeCompactSnapshot(const ClusterMap& map) { return {map.MakeSnapshotHeader(), map.groups.EncodePages()}; }

std::optional<MapDelta> ExpandDelta(CompactDelta compact) {
  std::vector<RowChange>& rows = compact.header.rows;
  size_t size = 0;
  for (const Bytes& block : compact.row_blocks) size += block.size();
  rows.reserve(std::min(size, compact.row_blocks.size() * LeafTable::kPageSize));
  const RowVisitor add_row = [&](GroupId group, const GroupRow& row) { rows.push_back({group, row}); };
  for (const Bytes& block : compact.row_blocks) {
    if (!ReadRowBlock(block.view(), add_row)) return std::nullopt;
  }
  return std::move(compact.header);
}

}  // namespace kaskade

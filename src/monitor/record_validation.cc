#include "monitor/record_validation.h"

#include <algorithm>

#include "map/map_limits.h"

namespace kaskade {

bool IsValidRecord(const MonitorState& state, const EpochRecord& record) {
  const MapDelta& delta = record.delta;
  if (!IsValidDelta(state.map, delta)) return false;
  size_t node_count = delta.base_epoch == 0 ? delta.nodes.size() : state.map.nodes.size();
  for (const NodeChange& change : delta.nodes) node_count = std::max(node_count, size_t{change.node} + 1);
  const auto is_valid_row = [&](const GroupRow& row) {
    return IsValidRow(row, node_count) && row.targets.size() == kReplicaCount;
  };
  return node_count >= state.map.nodes.size() && std::ranges::all_of(delta.rows, is_valid_row, &RowChange::row) &&
         std::ranges::all_of(record.ledgers, [&](const LedgerChange& change) { return change.node < node_count; });
}

}  // namespace kaskade

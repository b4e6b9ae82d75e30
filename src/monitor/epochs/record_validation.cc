#include "monitor/epochs/record_validation.h"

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
  const size_t group_count = delta.base_epoch == 0 ? delta.rows.size() : state.map.groups.size();
  const auto is_valid_ledger = [&](const LedgerChange& change) {
    return change.node < node_count &&
           std::ranges::all_of(change.ledger.held_groups, [&](GroupId group) { return group < group_count; });
  };
  return node_count >= state.map.nodes.size() && std::ranges::all_of(delta.rows, is_valid_row, &RowChange::row) &&
         std::ranges::all_of(record.ledgers, is_valid_ledger);
}

}  // namespace kaskade

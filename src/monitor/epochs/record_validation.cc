#include "monitor/epochs/record_validation.h"

#include <algorithm>

#include "map/map_limits.h"

namespace kaskade {
namespace {

bool IsValidRecord(const MonitorState& state, const EpochRecord& record) {
  const MapDelta& delta = record.delta;
  if (!IsValidDelta(state.map, delta)) return false;
  size_t node_count = delta.base_epoch == 0 ? delta.nodes.size() : state.map.nodes.size();
  for (const NodeChange& change : delta.nodes) node_count = std::max(node_count, size_t{change.node} + 1);
  const auto is_valid_row = [&](const GroupRow& row) {
    return IsValidRow(row, node_count) && row.targets.size() == kReplicaCount;
  };
  const auto is_node = [&](NodeId node) { return node < node_count; };
  const bool has_valid_witnesses =
      !record.witnesses || (!record.witnesses->nodes.empty() && !record.witnesses->monitors.empty() &&
                            std::ranges::all_of(record.witnesses->nodes, is_node, &Witness::node));
  return node_count >= state.map.nodes.size() && std::ranges::all_of(delta.rows, is_valid_row, &RowChange::row) &&
         std::ranges::all_of(record.ledgers, is_node, &LedgerChange::node) && has_valid_witnesses;
}

}  // namespace

std::optional<EpochRecord> DecodeSuccessor(const MonitorState& state, const StateRecord& encoded) {
  if (encoded.base_epoch != state.map.epoch || encoded.epoch <= state.map.epoch) return std::nullopt;
  Result<EpochRecord> record = DecodeEpochRecord(encoded.value);
  if (!record.ok() || record->delta.base_epoch != encoded.base_epoch || record->delta.epoch != encoded.epoch ||
      !IsValidRecord(state, *record)) {
    return std::nullopt;
  }
  return *std::move(record);
}

}  // namespace kaskade

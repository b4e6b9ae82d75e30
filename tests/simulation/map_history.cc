#include "simulation/map_history.h"

#include "map/ballot.h"
#include "simulation/describe.h"

namespace kaskade::simulation {

std::optional<GroupRow> MapHistory::FindRow(GroupId group, RowVersion version) const {
  const auto found = rows_.find({group, RemoveBallot(version)});
  if (found == rows_.end()) return std::nullopt;
  GroupRow row = found->second;
  row.version = version;
  return row;
}

void MapHistory::RewindTo(Checkpoint checkpoint) {
  for (const auto& [epoch, record] : head_.encoded_records) epochs_before_rewind_.insert(epoch);
  head_ = std::move(checkpoint);
}

void MapHistory::HandleCertifiedRecord(EpochRecord record) {
  auto& [state, base_witnesses, encoded_records] = head_;
  const MapDelta& delta = record.delta;
  record.delta.commit_unix_us = 0;
  const auto known = encoded_records.find(delta.epoch);
  if (known != encoded_records.end() && (delta.base_epoch == 0 || known->second == EncodeEpochRecord(record))) return;
  if (delta.base_epoch != state.map.epoch) {
    if (PrecedesRewind(delta.epoch)) return;
    throw Failure("map fork: epoch {} is certified on base {}, but the history ends at epoch {}", delta.epoch,
                  delta.base_epoch, state.map.epoch);
  }
  const ClusterMap previous = state.map;
  base_witnesses = state.witnesses;
  if (!state.ApplyRecord(record)) throw Failure("epoch {} is invalid", delta.epoch);
  encoded_records[delta.epoch] = EncodeEpochRecord(record);
  KASKADE_TRACE(environment_, "EPOCH {} by m{} {}", delta.epoch, record.leader_index,
                record.witnesses ? Describe(*record.witnesses) : "");
  for (const NodeChange& change : delta.nodes) {
    KASKADE_TRACE(environment_, "EPOCH {} n{} {}", delta.epoch, change.node, Describe(change.record));
  }
  for (const RowChange& change : delta.rows) {
    KASKADE_TRACE(environment_, "EPOCH {} G{} {}", delta.epoch, change.group, Describe(change.row));
    rows_[{change.group, change.row.version}] = change.row;
  }
  for (const Observer& observer : observers_) observer(previous, delta);
}

}  // namespace kaskade::simulation

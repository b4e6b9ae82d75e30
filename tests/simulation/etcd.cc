#include "simulation/etcd.h"

#include "base/codec.h"
#include "monitor/sequence_table.h"
#include "simulation/describe.h"

namespace kaskade::simulation {

std::optional<GroupRow> Etcd::FindRow(GroupId group, RowVersion version) const {
  const auto found = rows_.find({group, RemoveBallot(version)});
  if (found == rows_.end()) return std::nullopt;
  GroupRow row = found->second;
  row.version = version;
  return row;
}

Sequence Etcd::GetSavedSequence(NodeId node) const {
  if (sequences_.size() < environment_.scenario.monitor.monitor_count) return 0;
  Sequence lowest = UINT64_MAX;
  for (const auto& [index, value] : sequences_) {
    const auto entries = Decode<std::vector<SequenceTable::Entry>>(value).value();
    const bool is_saved = node < entries.size() && entries[node].generation == GetMap().GetNode(node).generation;
    lowest = std::min(lowest, is_saved ? entries[node].sequence : 0);
  }
  return lowest;
}

Status Etcd::Append(Epoch expected_head, StoredEpoch record) {
  if (expected_head != GetHead()) return {StatusCode::kConditionFailed, "the head has moved"};
  const Result<EpochRecord> decoded = DecodeEpochRecord(record.value);
  const ClusterMap previous = GetMap();
  AcceptRestoredMap();
  if (!decoded.ok() || !state_.ApplyRecord(*decoded)) throw Failure("epoch {} is invalid", record.epoch);
  records_.push_back(std::move(record));
  for (const NodeChange& change : decoded->delta.nodes) {
    KASKADE_TRACE(environment_, "EPOCH {} n{} {}", GetMap().epoch, change.node, Describe(change.record));
  }
  for (const RowChange& change : decoded->delta.rows) {
    KASKADE_TRACE(environment_, "EPOCH {} G{} {}", GetMap().epoch, change.group, Describe(change.row));
    if (!state_.held_groups.contains(change.group)) lost_rows_.erase(change.group);
    rows_[{change.group, change.row.version}] = change.row;
  }
  for (const Observer& observer : observers_) observer(previous, decoded->delta);
  return {};
}

EpochRange Etcd::Read(Epoch known_epoch) const {
  return {GetHead(), {std::ranges::upper_bound(records_, known_epoch, {}, &StoredEpoch::epoch), records_.end()}};
}

void Etcd::Compact(StoredEpoch snapshot) {
  const auto replaced = std::ranges::find(records_, snapshot.epoch, &StoredEpoch::epoch);
  if (replaced != records_.end()) *records_.erase(records_.begin(), replaced) = std::move(snapshot);
}

std::vector<std::string> Etcd::ExchangeSequences(uint32_t monitor_index, std::string value,
                                                 const std::vector<std::string>& known_values) {
  const bool is_known = !sequences_.contains(monitor_index) || Contains(known_values, sequences_[monitor_index]);
  if (!value.empty() && is_known) sequences_[monitor_index] = std::move(value);
  std::vector<std::string> values;
  values.reserve(sequences_.size());
  for (const auto& [index, stored] : sequences_) values.push_back(stored);
  return values;
}

void Etcd::RestoreSnapshot() {
  const Snapshot& snapshot = snapshot_.value();
  was_restored_ = true;
  restored_state_ = snapshot.state;
  for (GroupId group = 0; group < GetMap().groups.size(); ++group) lost_rows_[group] = GetMap().groups[group];
  records_ = snapshot.records;
  sequences_ = snapshot.sequences;
}

EpochNotice Etcd::CommitEpoch(const EpochBuilder& builder) {
  EpochRecord record = builder.MakeRecord();
  record.leader_index = state_.leader_index;
  EpochNotice notice{Encode(record)};
  if (!Append(GetMap().epoch, {record.delta.epoch, notice.record}).ok()) throw Failure("cannot commit an epoch");
  return notice;
}

}  // namespace kaskade::simulation

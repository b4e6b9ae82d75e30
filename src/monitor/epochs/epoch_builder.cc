#include "monitor/epochs/epoch_builder.h"

#include "base/check.h"
#include "map/ballot.h"

namespace kaskade {

EpochBuilder::EpochBuilder(const MonitorState& base, Epoch epoch)
    : base_(base),
      next_{.epoch = epoch, .settings = base.map.settings, .nodes = base.map.nodes},
      ledgers_(base.ledgers),
      witnesses_(base.witnesses),
      edited_rows_(base.map.groups.size()) {}

void EpochBuilder::AddNode(NodeId node) {
  if (node < next_.nodes.size()) return;
  next_.nodes.resize(size_t{node} + 1);
  ledgers_.resize(size_t{node} + 1);
}

GroupRow& EpochBuilder::EditRow(GroupId group) {
  if (group == edited_rows_.size()) edited_rows_.push_back(&row_storage_.emplace_back());
  if (!IsRowEdited(group)) edited_rows_[group] = &row_storage_.emplace_back(base_.map.groups[group]);
  edited_rows_[group]->version = RowVersion(GetEpoch());
  return *edited_rows_[group];
}

void EpochBuilder::StartTerm(GroupId group, Member primary) {
  GroupRow& row = EditRow(group);
  row.term = Term(GetEpoch());
  row.primary = primary;
}

bool EpochBuilder::HasChanges() const {
  return !row_storage_.empty() || witnesses_ != base_.witnesses || next_.nodes != base_.map.nodes ||
         ledgers_ != base_.ledgers || next_.settings != base_.map.settings;
}

EpochRecord EpochBuilder::MakeRecord() const {
  EpochRecord record{.delta = {.base_epoch = base_.map.epoch, .epoch = GetEpoch()}};
  if (base_.map.epoch == 0 || next_.settings != base_.map.settings) record.delta.settings = next_.settings;
  for (NodeId node = 0; node < next_.nodes.size(); ++node) {
    if (next_.nodes[node] != base_.map.GetNode(node)) record.delta.nodes.push_back({node, next_.nodes[node]});
    if (ledgers_[node] != base_.GetLedger(node)) record.ledgers.push_back({node, ledgers_[node]});
  }
  for (GroupId group = 0; group < edited_rows_.size(); ++group) {
    if (!IsRowEdited(group)) continue;
    const GroupRow& row = *edited_rows_[group];
    KASKADE_CHECK(row.voters.size() >= 2 && Contains(row.voters, row.primary));
    KASKADE_CHECK(row.targets.size() == kReplicaCount);
    record.delta.rows.push_back({group, row});
  }
  if (!witnesses_.nodes.empty()) record.format = kEpochFormat;
  if (witnesses_ != base_.witnesses) record.witnesses = witnesses_;
  return record;
}

}  // namespace kaskade

#include "monitor/epochs/epoch_builder.h"

#include "base/check.h"
#include "base/instrumentation.h"
#include "map/ballot.h"

namespace kaskade {
namespace {

// The violations of rule Y1 that the simulator must catch.
void PlantSplitBugs(const ClusterMap& map, const GroupRow& parent, GroupRow& child) {
  if (KASKADE_PLANTED_BUG("child_reuses_term")) child.term = parent.term;
  const auto replace_voter = [&](Member member) {
    if (!Contains(child.voters, member)) child.voters[child.voters[0] == child.primary ? 1 : 0] = member;
  };
  if (KASKADE_PLANTED_BUG("child_has_earlier_voters")) std::ranges::for_each(parent.past_members, replace_voter);
  if (KASKADE_PLANTED_BUG("child_has_target_voters"))
    std::ranges::for_each(parent.targets, replace_voter, [&](NodeId node) { return map.GetMember(node); });
}

}  // namespace

EpochBuilder::EpochBuilder(const MonitorState& base, Epoch epoch)
    : base_(base),
      next_{.epoch = epoch, .settings = base.map.settings, .nodes = base.map.nodes},
      ledgers_(base.ledgers),
      witnesses_(base.witnesses) {}

void EpochBuilder::AddNode(NodeId node) {
  if (node < next_.nodes.size()) return;
  next_.nodes.resize(size_t{node} + 1);
  ledgers_.resize(size_t{node} + 1);
}

GroupRow& EpochBuilder::EditRow(GroupId group) {
  GroupRow& row = edited_rows_.try_emplace(group, GetRow(group)).first->second;
  row.version = RowVersion(GetEpoch());
  return row;
}

GroupId EpochBuilder::AddRootGroup() {
  KASKADE_CHECK(base_.map.groups.empty());
  const GroupId group = added_roots_.emplace_back(added_roots_.size());
  edited_rows_[group].version = RowVersion(GetEpoch());
  return group;
}

void EpochBuilder::SplitGroup(GroupId group) {
  KASKADE_CHECK(next_.HasVersion(ClusterVersion::kUpgradedClients));
  EditRow(group);
  split_groups_.insert(group);
  next_.settings.SetRootGroupCount(base_.map.groups.GetTree().root_count);
}

void EpochBuilder::StartTerm(GroupId group, Member primary) {
  GroupRow& row = EditRow(group);
  row.term = Term(GetEpoch());
  row.primary = primary;
}

bool EpochBuilder::HasChanges() const {
  return !edited_rows_.empty() || witnesses_ != base_.witnesses || next_.nodes != base_.map.nodes ||
         ledgers_ != base_.ledgers || next_.settings != base_.map.settings;
}

EpochRecord EpochBuilder::MakeRecord() const {
  EpochRecord record{.delta = {.base_epoch = base_.map.epoch, .epoch = GetEpoch()}};
  if (base_.map.epoch == 0 || next_.settings != base_.map.settings) record.delta.settings = next_.settings;
  for (NodeId node = 0; node < next_.nodes.size(); ++node) {
    if (next_.nodes[node] != base_.map.GetNode(node)) record.delta.nodes.push_back({node, next_.nodes[node]});
    if (ledgers_[node] != base_.GetLedger(node)) record.ledgers.push_back({node, ledgers_[node]});
  }
  for (const auto& [group, row] : edited_rows_) {
    KASKADE_CHECK(row.voters.size() >= 2 && Contains(row.voters, row.primary));
    KASKADE_CHECK(row.targets.size() == kReplicaCount);
    if (IsSplit(group)) {
      auto children = MakeChildRows(base_.map.groups.GetTree(), group, row, GetEpoch());
      for (RowChange& child : children) PlantSplitBugs(next_, row, child.row);
      record.delta.rows.insert(record.delta.rows.end(), children.begin(), children.end());
    } else {
      record.delta.rows.push_back({group, row});
    }
  }
  std::ranges::sort(record.delta.rows, {}, &RowChange::group);
  if (!witnesses_.nodes.empty()) record.format = kEpochFormat;
  if (witnesses_ != base_.witnesses) record.witnesses = witnesses_;
  record.releases = releases_;
  const auto is_restarted = [&](GroupId group) { return GetRow(group).lineage != 0; };
  if (next_.HasVersion(ClusterVersion::kServersAfter030) && !base_.map.HasVersion(ClusterVersion::kServersAfter030) &&
      std::ranges::any_of(GetGroupIds(), is_restarted)) {
    record.tombstone_epoch = GetEpoch();
  }
  return record;
}

}  // namespace kaskade

#include "simulation/map_editor.h"

#include <algorithm>

#include "map/domain_rule.h"
#include "monitor/admin/admin_changes.h"
#include "monitor/placement/voter_changes.h"
#include "wire/copy_progress.h"

namespace kaskade::simulation {

void MapEditor::SubmitEdit(const std::function<Status(EpochBuilder&)>& edit) {
  // A monitor beside an emptied etcd may have no map yet.
  const auto edit_map = [edit](EpochBuilder& builder) {
    return builder.GetGroupCount() == 0 ? Status() : edit(builder);
  };
  for (MonitorProcess& monitor : cluster_.monitors) monitor.SubmitEdit(edit_map);
}

void MapEditor::SubmitFault(std::function<void(EpochBuilder&)> edit) {
  SubmitEdit([this, edit = std::move(edit)](EpochBuilder& builder) {
    if (cluster_.environment.AreFaultsActive()) edit(builder);
    return Status();
  });
}

void MapEditor::SubmitGroupFault(GroupId group, std::function<void(EpochBuilder&)> edit) {
  SubmitFault([group, edit = std::move(edit)](EpochBuilder& builder) {
    if (Contains(builder.GetGroupIds(), group)) edit(builder);
  });
}

void MapEditor::SplitGroup(GroupId group) {
  SubmitGroupFault(group, [this, group](EpochBuilder& builder) {
    if (builder.GetGroupCount() < cluster_.environment.scenario.max_group_count) builder.SplitGroup(group);
  });
}

void MapEditor::AppointPrimary(GroupId group) {
  SubmitGroupFault(group, [this, group](EpochBuilder& builder) {
    builder.StartTerm(group, cluster_.environment.random.DrawElement(builder.GetRow(group).voters));
  });
}

void MapEditor::MarkDown(NodeId node) {
  SubmitFault([this, node](EpochBuilder& builder) {
    NodeRecord& record = builder.EditNode(node);
    record.up = false;
    if (cluster_.environment.random.DrawFlag(0.5)) record.evicted = true;
  });
}

void MapEditor::ReplaceTarget(GroupId group) {
  SubmitGroupFault(group, [this, group](EpochBuilder& builder) {
    Random& random = cluster_.environment.random;
    const NodeId node = random.DrawIndex(cluster_.nodes.size());
    TargetSet& targets = builder.EditRow(group).targets;
    if (!Contains(targets, node) && builder.GetNode(node).in) random.DrawElement(targets) = node;
    if (GetDomainLimits(builder, builder.GetRow(group)).rack > 1) cluster_.misplaced_groups.insert(group);
    KeepFormerLearners(builder);
  });
}

void MapEditor::DrainUntil(NodeId node, TimePoint end_time) {
  SubmitEdit([node](EpochBuilder& builder) { return ChangeMembership(builder, {}, {node}); });
  if (drain_end_times_.insert_or_assign(node, end_time).second) AddNodePeriodically(node);
}

void MapEditor::AddNodePeriodically(NodeId node) {
  Environment& environment = cluster_.environment;
  environment.ScheduleAt(std::max(drain_end_times_.at(node), environment.GetTime() + 100ms), [this, node] {
    const MonitorState& state = cluster_.history.GetState();
    if (!state.map.GetNode(node).in && !state.GetLedger(node).out_while_down)
      SubmitEdit([node](EpochBuilder& builder) { return ChangeMembership(builder, {node}, {}); });
    AddNodePeriodically(node);
  });
}

std::vector<NodeId> MapEditor::RankSurvivors(GroupId group) const {
  std::vector<GroupInspection> copies;
  for (const NodeProcess& node : cluster_.nodes) {
    if (!node.IsRunning() || node.GetNode()->GetDataService() == nullptr) continue;
    const InspectReply reply = node.GetNode()->GetDataService()->Inspect({.groups = {group}});
    for (const GroupInspection& copy : reply.groups) {
      if (!cluster_.GetMap().IsLive(copy.member)) continue;
      copies.push_back(ExtendToNewestRecord(copy, reply, cluster_.GetMap().groups[group]));
    }
  }
  std::ranges::stable_sort(copies, std::greater(),
                           [](const GroupInspection& copy) { return std::pair(copy.lineage, copy.last); });
  std::vector<NodeId> survivors;
  survivors.reserve(copies.size());
  for (const GroupInspection& copy : copies) survivors.push_back(copy.member.node);
  return survivors;
}

bool MapEditor::LacksHistory(GroupId group) const {
  const GroupRow& row = cluster_.GetMap().groups[group];
  const auto lacks_history = [&](Member voter) {
    const MemoryGroup* copy = cluster_.FindCopy(cluster_.nodes[voter.node].GetImage(), group);
    return !cluster_.IsIntact(voter) || (copy != nullptr && copy->snapshot.lineage >= kDamagedLineage);
  };
  return std::ranges::count_if(row.voters, lacks_history) >= 2;
}

bool MapEditor::HasOnlyLogOnlyVoters(GroupId group) const {
  return std::ranges::all_of(cluster_.GetMap().groups[group].voters, [&](Member voter) {
    if (!cluster_.IsIntact(voter)) return true;
    const NodeProcess& node = cluster_.nodes[voter.node];
    const MemoryGroup* copy = node.GetImage().FindGroup(group);
    DataService* service = node.IsRunning() ? node.GetNode()->GetDataService() : nullptr;
    if (service == nullptr || copy == nullptr || copy->snapshot.lineage >= kDamagedLineage) return false;
    return std::ranges::count(service->Inspect({.groups = {group}}).groups, kDamagedLineage,
                              &GroupInspection::lineage) != 0;
  });
}

void MapEditor::DeclareLost(const std::vector<Member>& lost) {
  std::map<GroupId, LineagePlan> plans;
  for (const GroupId group : cluster_.lost_groups) {
    const std::vector<NodeId> survivors = RankSurvivors(group);
    // Like the command, it waits until the best of several copies is durable.
    if (survivors.size() > 1 &&
        HasUnsyncedGroup(cluster_.nodes[survivors[0]].GetNode()->GetDataService()->Inspect({.groups = {group}}))) {
      return;
    }
    plans[group] = {
        .epoch = cluster_.GetMap().epoch,
        .row_version = cluster_.GetMap().groups[group].version,
        .survivors = survivors,
        .lacks_history = ((cluster_.late_node != kNoNode || cluster_.rolled_back_disk) && LacksHistory(group)) ||
                         HasOnlyLogOnlyVoters(group)};
  }
  SubmitEdit([lost, plans](EpochBuilder& builder) { return kaskade::DeclareLost(builder, lost, plans); });
}

}  // namespace kaskade::simulation

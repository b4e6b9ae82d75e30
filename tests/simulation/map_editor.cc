#include "simulation/map_editor.h"

#include <algorithm>

#include "map/rack_rule.h"
#include "monitor/admin/admin_changes.h"
#include "monitor/held_groups.h"
#include "monitor/placement/voter_changes.h"
#include "wire/copy_progress.h"

namespace kaskade::simulation {

void MapEditor::Commit(EpochBuilder& builder) {
  ApplyHoldRules(builder);
  // The map of a restored etcd may lack an epoch that a node has seen, which only monitors check.
  if (!builder.HasChanges() || cluster_.etcd.WasRestored()) return;
  const EpochNotice notice = cluster_.etcd.CommitEpoch(builder);
  for (MonitorProcess& monitor : cluster_.monitors) {
    const auto sender = static_cast<uint32_t>((monitor.GetId().id + 1) % cluster_.monitors.size());
    monitor.DeliverMessage(MakeMonitorPeer(sender), notice);
  }
}

void MapEditor::AppointPrimary(GroupId group) {
  EpochBuilder builder(cluster_.etcd.GetState());
  builder.StartTerm(group, cluster_.environment.random.DrawElement(builder.GetRow(group).voters));
  Commit(builder);
}

void MapEditor::MarkDown(NodeId node) {
  EpochBuilder builder(cluster_.etcd.GetState());
  NodeRecord& record = builder.EditNode(node);
  record.up = false;
  if (cluster_.environment.random.DrawFlag(0.5)) record.evicted = true;
  Commit(builder);
}

void MapEditor::ReplaceTarget(GroupId group) {
  Random& random = cluster_.environment.random;
  EpochBuilder builder(cluster_.etcd.GetState());
  const NodeId node = random.DrawIndex(cluster_.nodes.size());
  TargetSet& targets = builder.EditRow(group).targets;
  if (!Contains(targets, node) && builder.GetNode(node).in) random.DrawElement(targets) = node;
  if (GetRackLimit(builder, builder.GetRow(group)) > 1) cluster_.misplaced_groups.insert(group);
  KeepFormerLearners(builder);
  Commit(builder);
}

void MapEditor::Drain(NodeId node) {
  EpochBuilder builder(cluster_.etcd.GetState());
  if (ChangeMembership(builder, {}, {node}).ok()) Commit(builder);
}

void MapEditor::Add(NodeId node) {
  EpochBuilder builder(cluster_.etcd.GetState());
  if (ChangeMembership(builder, {node}, {}).ok()) Commit(builder);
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

void MapEditor::DeclareLost(const std::vector<Member>& lost) {
  std::map<GroupId, LineagePlan> plans;
  for (const GroupId group : cluster_.lost_groups) {
    const std::vector<NodeId> survivors = RankSurvivors(group);
    // Like the command, it waits until the best of several copies is durable.
    if (survivors.size() > 1 &&
        HasUnsyncedGroup(cluster_.nodes[survivors[0]].GetNode()->GetDataService()->Inspect({.groups = {group}}))) {
      return;
    }
    plans[group] = {.epoch = cluster_.GetMap().epoch,
                    .row_version = cluster_.GetMap().groups[group].version,
                    .survivors = survivors};
  }
  EpochBuilder builder(cluster_.etcd.GetState());
  if (kaskade::DeclareLost(builder, lost, plans).ok()) Commit(builder);
}

}  // namespace kaskade::simulation

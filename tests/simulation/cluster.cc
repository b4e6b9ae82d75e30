#include "simulation/cluster.h"

#include "base/codec.h"
#include "base/instrumentation.h"
#include "monitor/sequence_table.h"
#include "replication/catch_up/log_only.h"
#include "store/reserved_groups.h"

namespace kaskade::simulation {
namespace {

const LogEntry* FindTailEntry(const MemoryGroup& group, LogPosition position) {
  const LogIndex offset = position.index - group.snapshot.applied.index - 1;
  return offset < group.tail.size() && group.tail[offset].record.position == position ? &group.tail[offset] : nullptr;
}

void ForkGroupSet(const LeafTable& rows, GroupId parent, std::set<GroupId>& groups) {
  if (groups.erase(parent) == 0) return;
  for (const GroupId leaf : rows.ListLeaves(parent)) groups.insert(leaf);
}

}  // namespace

Cluster::Cluster(Environment& run_environment)
    : environment(run_environment), fabric(environment), etcd(environment), history(environment) {
  history.AddObserver([this](const ClusterMap& previous, const MapDelta& delta) {
    const LeafTable& rows = GetMap().groups;
    for (const GroupId parent : ListRetiredGroups(previous, delta)) {
      KASKADE_COVER("simulation: a group splits");
      if (rows.GetTree().GetDepth(parent) >= 2) KASKADE_COVER("simulation: a grandchild splits");
      for (std::set<GroupId>* groups : {&lost_groups, &intact_released_groups, &misplaced_groups})
        ForkGroupSet(rows, parent, *groups);
      for (const auto& [group, index] : std::multiset(corrupted_versions)) {
        if (group != parent) continue;
        for (const GroupId leaf : rows.ListLeaves(parent)) corrupted_versions.emplace(leaf, index);
      }
    }
  });
}

GroupId Cluster::FindStoredId(const MemoryImage& image, GroupId group) const {
  const GroupTree tree = GetMap().groups.GetTree();
  while (!tree.IsRoot(group) && !image.groups.contains(group)) group = tree.GetParent(group);
  return group;
}

GroupId Cluster::DrawLeaf(GroupId group) const {
  const LeafTable& rows = GetMap().groups;
  if (const std::optional<GroupId> leaf = rows.FindCoveringLeaf(group)) return *leaf;
  const std::vector<GroupId> leaves = rows.ListLeaves(group);
  return environment.random.DrawElement(leaves);
}

const MemoryGroup* Cluster::FindDurableGroup(Member member, GroupId group) const {
  if (const auto destroyed = destroyed_disks.find(member); destroyed != destroyed_disks.end()) {
    return FindCopy(destroyed->second, group);
  }
  return GetMap().GetMember(member.node) == member ? FindCopy(nodes[member.node].GetDurableImage(), group) : nullptr;
}

Sequence Cluster::GetSavedSequence(NodeId node) const {
  const std::map<uint32_t, std::string>& saved_values = etcd.GetContents().sequences;
  if (saved_values.size() < monitors.size()) return 0;
  Sequence lowest = UINT64_MAX;
  const auto add_value = [&](const std::string& value) {
    const auto entries = Decode<std::vector<SequenceTable::Entry>>(value).value();
    const bool is_saved = node < entries.size() && entries[node].generation == GetMap().GetNode(node).generation;
    lowest = std::min(lowest, is_saved ? entries[node].sequence : 0);
  };
  for (const auto& [index, value] : saved_values) add_value(value);
  // The write of a monitor's previous process may arrive after its next one has read.
  for (const MonitorProcess& monitor : monitors) {
    if (!monitor.IsRunning()) continue;
    if (monitor.GetKnownSequences().empty()) return 0;
    std::ranges::for_each(monitor.GetKnownSequences(), add_value);
  }
  return lowest;
}

bool Cluster::HasExcessWitnessLoss(NodeId lost_node) const {
  const auto has_lost_state = [&](const Witness& witness) {
    return witness.node == lost_node || !nodes[witness.node].RemembersProcess(witness.process_nonce);
  };
  const auto has_excess_loss = [&](const WitnessSet& witnesses) {
    return std::cmp_greater(std::ranges::count_if(witnesses.nodes, has_lost_state),
                            GetToleratedLossCount(witnesses.nodes.size()));
  };
  return has_excess_loss(history.GetState().witnesses) || has_excess_loss(history.GetBaseWitnesses());
}

bool Cluster::CanLoseWitnessFile(NodeId node) const {
  const Scenario& scenario = environment.scenario;
  if (!scenario.restores_etcd) return true;
  return scenario.forgetful_witness == kNoNode ? !HasExcessWitnessLoss(node) : node == scenario.forgetful_witness;
}

void Cluster::SendCommand(const AdminRequest& request) {
  for (MonitorProcess& monitor : monitors) monitor.DeliverMessage({Role::kAdmin, 0}, request);
}

bool HoldsEntry(const MemoryGroup* group, LogPosition position) {
  return group != nullptr &&
         (group->snapshot.applied.index >= position.index || FindTailEntry(*group, position) != nullptr);
}

LogIndex FindLogOnlyIndex(const MemoryImage& image, GroupId group) {
  const MemoryGroup* marks = image.FindGroup(kLogOnlyGroup);
  const MemoryGroup* copy = image.FindGroup(group);
  const MemoryObject* mark = marks != nullptr ? marks->FindObject(fmt::format("log-only {}", group)) : nullptr;
  if (mark == nullptr || (copy != nullptr && copy->snapshot.lineage >= kDamagedLineage)) return 0;
  const LogOnlyState state = Decode<LogOnlyState>(mark->stored.record.metadata).value();
  return state.is_complete ? 0 : state.start.index;
}

bool HoldsPayload(const MemoryGroup* group, const ObjectRecord& record) {
  if (group == nullptr) return false;
  if (record.size == 0 && !record.blob) return true;
  if (record.blob) {
    const auto blob = group->blobs.find(*record.blob);
    return blob != group->blobs.end() && !blob->second.is_corrupt;
  }
  if (const LogEntry* entry = FindTailEntry(*group, record.position); entry != nullptr && entry->payload) return true;
  const MemoryObject* object = group->FindObject(record.key);
  return object != nullptr && object->stored.record.position == record.position && !object->stored.missing &&
         !object->payload.is_corrupt;
}

}  // namespace kaskade::simulation

#include "simulation/disk_damage.h"

#include <algorithm>

#include "simulation/describe.h"

namespace kaskade::simulation {

DiskDamage::DiskDamage(Cluster& cluster, const Invariants& invariants)
    : cluster_(cluster), invariants_(invariants), snapshots_(cluster.nodes.size()) {
  if (cluster.environment.scenario.fault_weights[static_cast<size_t>(FaultKind::kRollBack)] > 0)
    TakeSnapshotsPeriodically();
}

void DiskDamage::TakeSnapshotsPeriodically() {
  Environment& environment = cluster_.environment;
  if (!environment.AreFaultsActive()) return;
  const NodeProcess& node = environment.random.DrawElement(cluster_.nodes);
  snapshots_[node.GetNodeId()].push_back(node.GetDurableImage());
  environment.Schedule(environment.scenario.fault_time / 30, [this] { TakeSnapshotsPeriodically(); });
}

bool DiskDamage::HasOtherCopy(GroupId group, const ObjectRecord& record, NodeId lost_node) const {
  return std::ranges::any_of(cluster_.GetMap().groups[group].voters, [&](Member voter) {
    return voter.node != lost_node && cluster_.IsIntact(voter) &&
           HoldsPayload(cluster_.FindDurableGroup(voter, group), record) &&
           HoldsPayload(cluster_.nodes[voter.node].GetImage().FindGroup(group), record);
  });
}

bool DiskDamage::CanLoseDisk(const NodeProcess& node) const {
  if (cluster_.rolled_back_disk) return false;
  const ClusterMap& map = cluster_.GetMap();
  for (const NodeProcess& other : cluster_.nodes) {
    const bool is_registered =
        cluster_.etcd.GetState().GetLedger(other.GetNodeId()).store_id == other.GetImage().identity.store_id;
    if (!is_registered || other.GetImage().identity.store_id == 0 ||
        !cluster_.IsIntact(map.GetMember(other.GetNodeId()))) {
      return false;
    }
  }
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    if (cluster_.lost_groups.contains(group)) return false;
    for (const Member voter : map.groups[group].voters) {
      if (voter.node != node.GetNodeId() && !cluster_.IsIntact(voter)) return false;
    }
    const CommittedLog& log = invariants_.GetLog(group);
    for (const auto& [key, record] : log.GetRecords()) {
      if (record->kind == EntryKind::kPut && !HasOtherCopy(group, *record, node.GetNodeId())) return false;
    }
    // An entry that is not yet committed may have lost its other payload to earlier damage.
    for (const NodeProcess& holder : cluster_.nodes) {
      for (const MemoryImage* image : {&holder.GetImage(), &holder.GetDurableImage()}) {
        const MemoryGroup* stored = image->FindGroup(group);
        if (stored == nullptr) continue;
        for (const LogEntry& entry : stored->tail) {
          if (entry.index() <= log.GetLastPosition().index) continue;
          const bool may_be_damaged = entry.record.blob ? !cluster_.destroyed_disks.empty() : entry.LacksPayload();
          if (may_be_damaged && !HasOtherCopy(group, entry.record, node.GetNodeId())) return false;
        }
      }
    }
  }
  return true;
}

void DiskDamage::ReplaceDisk(NodeProcess& node, MemoryImage image) {
  node.Kill(cluster_.environment.random.DrawFlag(0.3));
  KASKADE_TRACE(cluster_.environment, "FAULT n{} gets a disk at sequence {} instead of {}", node.GetNodeId(),
                image.sequence, node.GetImage().sequence);
  cluster_.destroyed_disks.emplace(cluster_.GetMap().GetMember(node.GetNodeId()), node.GetImage());
  node.ReplaceDisk(std::move(image));
}

bool DiskDamage::Wipe(NodeProcess& node) {
  if (!CanLoseDisk(node)) return false;
  ReplaceDisk(node, {});
  return true;
}

bool DiskDamage::RollBack(NodeProcess& node) {
  std::vector<MemoryImage>& snapshots = snapshots_[node.GetNodeId()];
  if (snapshots.empty() || !CanLoseDisk(node)) return false;
  if (cluster_.environment.scenario.node.group.wait_for_all_voters) return RollBackUndetectably(node, snapshots.back());
  const MemoryImage& snapshot = cluster_.environment.random.DrawElement(snapshots);
  // The fault model excludes the loss of only those writes that the monitors have not yet heard of.
  const bool is_same_store = snapshot.identity.store_id == node.GetImage().identity.store_id;
  if (is_same_store && snapshot.sequence >= cluster_.etcd.GetSavedSequence(node.GetNodeId())) return false;
  ReplaceDisk(node, snapshot);
  return true;
}

bool DiskDamage::RollBackUndetectably(NodeProcess& node, const MemoryImage& snapshot) {
  const MemoryImage& image = node.GetDurableImage();
  if (snapshot.identity.store_id != image.identity.store_id ||
      snapshot.identity.boot_count != image.identity.boot_count || snapshot.sequence == image.sequence ||
      snapshot.sequence < cluster_.etcd.GetSavedSequence(node.GetNodeId())) {
    return false;
  }
  node.Kill(cluster_.environment.random.DrawFlag(0.3));
  KASKADE_TRACE(cluster_.environment, "FAULT n{} silently returns to sequence {}", node.GetNodeId(), snapshot.sequence);
  cluster_.rolled_back_disk.emplace(cluster_.GetMap().GetMember(node.GetNodeId()), node.GetImage());
  node.ReplaceDisk(snapshot);
  return true;
}

void DiskDamage::CorruptPayload(NodeProcess& node, GroupId group) {
  const CommittedLog& log = invariants_.GetLog(group);
  if (cluster_.rolled_back_disk || !node.IsRunning() || log.GetRecords().empty() ||
      cluster_.lost_groups.contains(group))
    return;
  const ObjectRecord& record = *cluster_.environment.random.DrawElement(log.GetRecords()).second;
  if (record.kind != EntryKind::kPut || !HasOtherCopy(group, record, node.GetNodeId())) return;
  // If all 3 voters had undetected damage, they would release the last good copy.
  if (cluster_.corrupted_versions.count({group, record.position.index}) + 1 == kReplicaCount) return;
  if (!node.GetStore()->CorruptPayload(group, record.key)) return;
  KASKADE_TRACE(cluster_.environment, "FAULT n{} corrupts {}", node.GetNodeId(), record.key);
  cluster_.corrupted_versions.emplace(group, record.position.index);
}

void DiskDamage::CorruptTail(NodeProcess& node, GroupId group) {
  const auto is_intact = [&](Member voter) { return cluster_.IsIntact(voter); };
  MemoryImage image = node.GetImage();
  const auto stored = image.groups.find(group);
  if (cluster_.rolled_back_disk || stored == image.groups.end() || cluster_.lost_groups.contains(group) ||
      !std::ranges::all_of(cluster_.GetMap().groups[group].voters, is_intact)) {
    return;
  }
  for (LogEntry& entry : stored->second.tail) {
    if (!entry.payload || entry.record.size == 0 || cluster_.environment.random.DrawFlag(0.3)) continue;
    if (cluster_.corrupted_versions.contains({group, entry.index()})) continue;
    const bool is_committed = invariants_.GetLog(group).FindEntry(entry.record.position) != nullptr;
    // The other holder may have been a learner that is about to become a voter.
    const bool has_lost_copy = std::ranges::any_of(cluster_.destroyed_disks, [&](const auto& disk) {
      return HoldsPayload(disk.second.FindGroup(group), entry.record);
    });
    if ((is_committed || has_lost_copy) && !HasOtherCopy(group, entry.record, node.GetNodeId())) continue;
    CorruptEntry(node, group, entry);
  }
  node.ReplaceDisk(std::move(image));
}

bool DiskDamage::DestroyUncommittedPayloads(NodeProcess& holder, NodeProcess& other, GroupId group) {
  MemoryImage image = holder.GetImage();
  const auto stored = image.groups.find(group);
  if (&holder == &other || stored == image.groups.end() || !CanLoseDisk(other)) return false;
  bool has_damaged = false;
  for (LogEntry& entry : stored->second.tail) {
    if (!entry.payload || entry.record.size == 0) continue;
    if (entry.index() <= invariants_.GetLog(group).GetLastPosition().index) continue;
    CorruptEntry(holder, group, entry);
    cluster_.destroyed_payloads[entry.record.key].insert(entry.record.position);
    has_damaged = true;
  }
  if (!has_damaged) return false;
  holder.ReplaceDisk(std::move(image));
  ReplaceDisk(other, {});
  return true;
}

void DiskDamage::CorruptEntry(const NodeProcess& node, GroupId group, LogEntry& entry) {
  KASKADE_TRACE(cluster_.environment, "FAULT n{} corrupts the unapplied {}", node.GetNodeId(), Describe(entry));
  entry.payload.reset();
  cluster_.corrupted_versions.emplace(group, entry.index());
}

std::vector<Member> DiskDamage::DestroyVoters(GroupId group) {
  Random& random = cluster_.environment.random;
  const ClusterMap& map = cluster_.GetMap();
  std::vector<Member> voters(map.groups[group].voters.begin(), map.groups[group].voters.end());
  if (!std::ranges::all_of(voters, [&](Member voter) { return CanLoseDisk(cluster_.nodes[voter.node]); })) return {};
  if (voters.size() > 2 && random.DrawFlag(0.8)) voters.erase(voters.begin() + random.DrawIndex(voters.size()));
  for (GroupId other = 0; other < map.groups.size(); ++other) {
    const auto lost_count = std::ranges::count_if(voters, [&](Member voter) {
      const GroupRow& row = map.groups[other];
      return cluster_.FindDurableGroup(voter, other) != nullptr || Contains(row.voters, voter) ||
             Contains(row.targets, voter.node);
    });
    if (lost_count >= 2) cluster_.lost_groups.insert(other);
  }
  for (const Member voter : voters) ReplaceDisk(cluster_.nodes[voter.node], {});
  return voters;
}

}  // namespace kaskade::simulation

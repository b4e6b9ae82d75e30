#include "simulation/disk_damage.h"

#include <algorithm>

#include "base/store_id.h"
#include "simulation/describe.h"
#include "store/group_mark.h"
#include "store/reserved_groups.h"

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
  snapshots_[node.GetNodeId()].push_back({node.GetDurableImage(), node.GetWitnessImage()});
  environment.Schedule(environment.scenario.fault_time / 30, [this] { TakeSnapshotsPeriodically(); });
}

bool DiskDamage::IsInGroup(const LogEntry& entry, GroupId group) const {
  return cluster_.GetMap().GetGroupOfKey(entry.record.key) == group;
}

bool DiskDamage::HoldsIntactCopy(Member member, GroupId group, const ObjectRecord& record) const {
  return cluster_.IsIntact(member) && HoldsPayload(cluster_.FindDurableGroup(member, group), record) &&
         HoldsPayload(cluster_.FindCopy(cluster_.nodes[member.node].GetImage(), group), record);
}

bool DiskDamage::HasOtherCopy(GroupId group, const ObjectRecord& record, NodeId lost_node) const {
  return std::ranges::any_of(cluster_.GetMap().groups[group].voters, [&](Member voter) {
    return voter.node != lost_node && HoldsIntactCopy(voter, group, record);
  });
}

bool DiskDamage::CanLoseDisk(const NodeProcess& node) const {
  if (cluster_.rolled_back_disk || !cluster_.CanLoseWitnessFile(node.GetNodeId())) return false;
  const ClusterMap& map = cluster_.GetMap();
  for (const NodeProcess& other : cluster_.nodes) {
    const bool is_registered =
        cluster_.history.GetState().GetLedger(other.GetNodeId()).store_id == other.GetImage().identity.store_id;
    if (!is_registered || other.GetImage().identity.store_id == 0 ||
        !cluster_.IsIntact(map.GetMember(other.GetNodeId()))) {
      return false;
    }
  }
  for (const GroupId group : map.groups.GetIds()) {
    if (cluster_.lost_groups.contains(group)) return false;
    for (const Member voter : map.groups[group].voters) {
      if (voter.node == node.GetNodeId()) continue;
      if (!cluster_.IsIntact(voter)) return false;
      // A renewed store has recovered from its loss only once it has caught up.
      const MemoryGroup* copy = cluster_.FindDurableGroup(voter, group);
      if (invariants_.HasInheritedVote(voter) && (!HoldsEntry(copy, invariants_.GetLog(group).GetLastPosition()) ||
                                                  copy->snapshot.lineage != map.groups[group].lineage))
        return false;
    }
    // The checks of payloads below imply this, except in a group without any.
    const auto is_other_whole_copy = [&](Member voter) {
      const MemoryImage& image = cluster_.nodes[voter.node].GetDurableImage();
      return voter.node != node.GetNodeId() && FindLogOnlyIndex(image, cluster_.FindStoredId(image, group)) == 0;
    };
    if (std::ranges::none_of(map.groups[group].voters, is_other_whole_copy)) return false;
    const CommittedLog& log = invariants_.GetLog(group);
    for (const auto& [key, record] : log.GetRecords()) {
      if (record->kind == EntryKind::kPut && !HasOtherCopy(group, *record, node.GetNodeId())) return false;
    }
    // An entry that is not yet committed may have lost its other payload to earlier damage.
    for (const NodeProcess& holder : cluster_.nodes) {
      for (const MemoryImage* image : {&holder.GetImage(), &holder.GetDurableImage()}) {
        const MemoryGroup* stored = cluster_.FindCopy(*image, group);
        if (stored == nullptr) continue;
        for (const LogEntry& entry : stored->tail) {
          if (entry.index() <= log.GetLastPosition().index || !IsInGroup(entry, group)) continue;
          const bool may_be_damaged = entry.record.blob ? !cluster_.destroyed_disks.empty() : entry.LacksPayload();
          if (may_be_damaged && !HasOtherCopy(group, entry.record, node.GetNodeId())) return false;
        }
      }
    }
  }
  return true;
}

void DiskDamage::ReplaceDisk(NodeProcess& node, DiskImage image) {
  node.Kill(cluster_.environment.random.DrawFlag(0.3));
  KASKADE_TRACE(cluster_.environment, "FAULT n{} gets a disk at sequence {} instead of {}", node.GetNodeId(),
                image.store.sequence, node.GetImage().sequence);
  cluster_.destroyed_disks.emplace(cluster_.GetMap().GetMember(node.GetNodeId()), node.GetImage());
  node.ReplaceDisk(std::move(image.store));
  node.ReplaceWitnessFile(std::move(image.witness));
}

bool DiskDamage::Wipe(NodeProcess& node) {
  if (!CanLoseDisk(node)) return false;
  ReplaceDisk(node, {});
  return true;
}

bool DiskDamage::RollBack(NodeProcess& node) {
  std::vector<DiskImage>& snapshots = snapshots_[node.GetNodeId()];
  if (snapshots.empty() || !CanLoseDisk(node)) return false;
  if (cluster_.environment.scenario.hides_rollbacks) return RollBackUndetectably(node, snapshots.back());
  const DiskImage& disk = cluster_.environment.random.DrawElement(snapshots);
  const MemoryImage& snapshot = disk.store;
  // The loss of only those writes that the monitors have not yet heard of is left to RollBackUndetectably.
  const bool is_same_store = snapshot.identity.store_id == node.GetImage().identity.store_id;
  if (is_same_store && snapshot.sequence >= cluster_.GetSavedSequence(node.GetNodeId())) return false;
  for (const FormerStore& former : cluster_.history.GetState().GetLedger(node.GetNodeId()).former_stores) {
    if (former.store_id == snapshot.identity.store_id && snapshot.sequence >= former.sequence) return false;
  }
  ReplaceDisk(node, disk);
  return true;
}

bool DiskDamage::RollBackUndetectably(NodeProcess& node, const DiskImage& disk) {
  const MemoryImage& snapshot = disk.store;
  const MemoryImage& image = node.GetDurableImage();
  if (snapshot.identity.store_id != image.identity.store_id ||
      snapshot.identity.boot_count != image.identity.boot_count || snapshot.sequence == image.sequence ||
      snapshot.sequence < cluster_.GetSavedSequence(node.GetNodeId())) {
    return false;
  }
  node.Kill(cluster_.environment.random.DrawFlag(0.3));
  KASKADE_TRACE(cluster_.environment, "FAULT n{} silently returns to sequence {}", node.GetNodeId(), snapshot.sequence);
  cluster_.rolled_back_disk.emplace(cluster_.GetMap().GetMember(node.GetNodeId()), node.GetImage());
  node.ReplaceDisk(snapshot);
  node.ReplaceWitnessFile(disk.witness);
  return true;
}

bool DiskDamage::DamageGroups(NodeProcess& node) {
  if (!CanLoseDisk(node)) return false;
  Random& random = cluster_.environment.random;
  node.Kill(random.DrawFlag(0.3));
  MemoryImage image = node.GetImage();
  cluster_.rolled_back_disk.emplace(cluster_.GetMap().GetMember(node.GetNodeId()), image);
  KASKADE_TRACE(cluster_.environment, "FAULT n{} loses parts of its index", node.GetNodeId());
  // A store loses that group altogether only with its whole index, which damages every group.
  std::erase_if(image.groups, [&](const auto& group) { return random.DrawFlag(0.2) && group.first != kLogOnlyGroup; });
  for (auto& [id, group] : image.groups) {
    if (id >= kLossMarkGroup || random.DrawFlag(0.3)) continue;
    group.snapshot.lineage = kDamagedLineage;
    for (const auto& [key, object] : std::map(group.objects)) {
      if (random.DrawFlag(0.5)) group.EraseObject(key);
    }
  }
  cluster_.has_lost_term_ends =
      node.GetImage().groups.contains(kTermEndsKind.area) && !image.groups.contains(kTermEndsKind.area);
  image.groups[kLossMarkGroup] = {};
  ++image.identity.boot_count;
  node.ReplaceDisk(std::move(image));
  return true;
}

NodeProcess* DiskDamage::SalvageBesideRollback(GroupId group, NodeId rolled_back_node) {
  Random& random = cluster_.environment.random;
  const Member voter = random.DrawElement(cluster_.GetMap().groups[group].voters);
  if (voter.node == rolled_back_node || !cluster_.IsIntact(voter)) return nullptr;
  // Rule X would be needed for a group without two other voters that have all its records.
  for (const GroupId other : cluster_.GetMap().groups.GetIds()) {
    const GroupRow& row = cluster_.GetMap().groups[other];
    const auto intact_count =
        std::ranges::count_if(row.voters, [&](Member member) { return cluster_.IsIntact(member); });
    if (Contains(row.voters, voter) && (std::cmp_less(intact_count, kReplicaCount) || !row.past_members.empty()))
      return nullptr;
  }
  NodeProcess& node = cluster_.nodes[voter.node];
  node.Kill(/*is_power_loss=*/true);
  MemoryImage image = node.GetImage();
  KASKADE_TRACE(cluster_.environment, "FAULT n{} salvages its store", voter.node);
  for (auto& [id, copy] : image.groups) {
    if (IsPlacementGroup(id) && copy.snapshot.lineage != kNoLineage && random.DrawFlag(0.7))
      copy.snapshot.lineage = kDamagedLineage;
  }
  ++image.identity.boot_count;
  if (random.DrawFlag(0.5)) {
    cluster_.destroyed_disks.emplace(voter, node.GetImage());
    image.identity.store_id = MakeRenewedStoreId(image.identity.store_id, random.DrawBits());
  } else {
    cluster_.salvaged_disk.emplace(voter, node.GetImage());
  }
  node.ReplaceDisk(std::move(image));
  return &node;
}

// While the voters are not the targets, the primary has yet to read its payloads for the release.
bool DiskDamage::HasPastMemberCopy(GroupId group, const ObjectRecord& record, NodeId lost_node) const {
  const ClusterMap& map = cluster_.GetMap();
  const GroupRow& row = map.groups[group];
  if (std::ranges::all_of(row.targets, [&](NodeId target) { return map.IsVoter(row, target); })) return false;
  return std::ranges::any_of(row.past_members, [&](Member member) {
    return member.node != lost_node && HoldsIntactCopy(member, group, record);
  });
}

void DiskDamage::CorruptPayload(NodeProcess& node, GroupId group) {
  const CommittedLog& log = invariants_.GetLog(group);
  if (cluster_.rolled_back_disk || log.GetRecords().empty() || cluster_.lost_groups.contains(group)) return;
  const ObjectRecord& record = *cluster_.environment.random.DrawElement(log.GetRecords()).second;
  if (record.kind != EntryKind::kPut) return;
  CorruptCopy(node, group, record);
  if (!cluster_.environment.random.DrawFlag(0.3)) return;
  for (const Member voter : cluster_.GetMap().groups[group].voters)
    CorruptCopy(cluster_.nodes[voter.node], group, record);
}

void DiskDamage::CorruptCopy(NodeProcess& node, GroupId group, const ObjectRecord& record) {
  const NodeId id = node.GetNodeId();
  if (!node.IsRunning() || !(HasOtherCopy(group, record, id) || HasPastMemberCopy(group, record, id))) return;
  const MemoryGroup* copy = cluster_.FindCopy(node.GetImage(), group);
  const MemoryObject* object = copy != nullptr ? copy->FindObject(record.key) : nullptr;
  if (object == nullptr || object->stored.record.position != record.position || !HoldsPayload(copy, record)) return;
  if (!node.GetStore()->CorruptPayload(cluster_.FindStoredId(node.GetImage(), group), record.key)) return;
  KASKADE_TRACE(cluster_.environment, "FAULT n{} corrupts {}", id, record.key);
  cluster_.corrupted_versions.emplace(group, record.position.index);
}

void DiskDamage::CorruptTail(NodeProcess& node, GroupId group) {
  const auto is_intact = [&](Member voter) { return cluster_.IsIntact(voter); };
  MemoryImage image = node.GetImage();
  const auto stored = image.groups.find(cluster_.FindStoredId(image, group));
  if (cluster_.rolled_back_disk || stored == image.groups.end() || cluster_.lost_groups.contains(group) ||
      !std::ranges::all_of(cluster_.GetMap().groups[group].voters, is_intact)) {
    return;
  }
  for (LogEntry& entry : stored->second.tail) {
    if (!entry.payload || entry.record.size == 0 || cluster_.environment.random.DrawFlag(0.3)) continue;
    if (!IsInGroup(entry, group) || cluster_.corrupted_versions.contains({group, entry.index()})) continue;
    const bool is_committed = invariants_.GetLog(group).FindEntry(entry.record.position) != nullptr;
    // The other holder may have been a learner that is about to become a voter.
    const bool has_lost_copy = std::ranges::any_of(cluster_.destroyed_disks, [&](const auto& disk) {
      return HoldsPayload(cluster_.FindCopy(disk.second, group), entry.record);
    });
    if ((is_committed || has_lost_copy) && !HasOtherCopy(group, entry.record, node.GetNodeId())) continue;
    if (!HasOtherCopy(group, entry.record, node.GetNodeId()))
      cluster_.damaged_sole_copies[entry.record.key].insert(entry.record.position);
    CorruptEntry(node, group, entry);
  }
  node.ReplaceDisk(std::move(image));
}

bool DiskDamage::DestroyUncommittedPayloads(NodeProcess& holder, NodeProcess& other, GroupId group) {
  MemoryImage image = holder.GetImage();
  const auto stored = image.groups.find(cluster_.FindStoredId(image, group));
  if (&holder == &other || stored == image.groups.end() || !CanLoseDisk(other)) return false;
  bool has_damaged = false;
  for (LogEntry& entry : stored->second.tail) {
    if (!entry.payload || entry.record.size == 0 || !IsInGroup(entry, group)) continue;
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
  for (const GroupId other : map.groups.GetIds()) {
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

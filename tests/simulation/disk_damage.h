#pragma once

#include <vector>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// The faults that destroy data. All but the Destroy calls do nothing unless the fault model promises to survive them.
class DiskDamage {
 public:
  DiskDamage(Cluster& cluster, const Invariants& invariants);

  // These return false if they did nothing, and otherwise leave `node` killed.
  bool Wipe(NodeProcess& node);
  bool RollBack(NodeProcess& node);
  // Leaves each group as a salvage of the disk store can: intact, damaged or absent.
  bool DamageGroups(NodeProcess& node);
  // Damages every group of a voter of `group` other than `rolled_back_node`, and may renew its store ID. It loses no
  // record, since it may hold the only copy of a write that the rollback has lost. Returns the killed node, or null.
  NodeProcess* SalvageBesideRollback(GroupId group, NodeId rolled_back_node);
  // Damages one payload on `node`, and sometimes on every voter.
  void CorruptPayload(NodeProcess& node, GroupId group);
  // Damages payloads of unapplied entries. Requires: `node` is not running.
  void CorruptTail(NodeProcess& node, GroupId group);
  // Damages all uncommitted payloads of `group` on `holder`, and kills and wipes `other`. Returns false if it did
  // nothing. Requires: `holder` is not running.
  bool DestroyUncommittedPayloads(NodeProcess& holder, NodeProcess& other, GroupId group);
  // Kills and wipes at least two voters of `group`, and returns them.
  std::vector<Member> DestroyVoters(GroupId group);

  // Whether every group has recovered from all earlier damage so far that it survives the loss of `node`.
  bool CanLoseDisk(const NodeProcess& node) const;
  // Kills `node`, and counts its member as destroyed.
  void ReplaceDisk(NodeProcess& node, DiskImage image);

 private:
  void TakeSnapshotsPeriodically();
  // The tail of a copy that has yet to fork also has the entries of other leaves than `group`.
  bool IsInGroup(const LogEntry& entry, GroupId group) const;
  bool HoldsIntactCopy(Member member, GroupId group, const ObjectRecord& record) const;
  // Whether a voter, or a past member that cannot be released yet, has the payload on a node other than `lost_node`.
  bool HasOtherCopy(GroupId group, const ObjectRecord& record, NodeId lost_node) const;
  bool HasPastMemberCopy(GroupId group, const ObjectRecord& record, NodeId lost_node) const;
  void CorruptCopy(NodeProcess& node, GroupId group, const ObjectRecord& record);
  // Requires: the scenario waits for all voters, which promises to survive this.
  bool RollBackUndetectably(NodeProcess& node, const DiskImage& disk);
  void CorruptEntry(const NodeProcess& node, GroupId group, LogEntry& entry);

  Cluster& cluster_;
  const Invariants& invariants_;
  std::vector<std::vector<DiskImage>> snapshots_;  // By node.
};

}  // namespace kaskade::simulation

#pragma once

#include <map>
#include <set>

#include "simulation/disk_damage.h"

namespace kaskade::simulation {

// Starts voters on empty directories, and later on their intact disks again. One node may run there for as long as the
// faults last, and acknowledge writes. Several return as soon as the monitors have registered the empty stores.
class UnmountedDisks {
 public:
  UnmountedDisks(Cluster& cluster, DiskDamage& damage);

  // Does so for one voter of `group` on another node than `rolled_back_node`. Its disk, which may be the only one with
  // the writes that the rollback has lost, always returns.
  void UnmountBesideRollback(GroupId group, NodeId rolled_back_node);
  bool IsReturnDue(NodeId node) const { return awaiting_registration_.contains(node) || due_nodes_.contains(node); }

 private:
  void ScheduleFault();
  void UnmountVoters();
  // Mounts the disk once the loss of the node's current store is within the fault model.
  void ScheduleMount(NodeProcess& node, DiskImage image);
  void MountRegisteredNodes();
  void RestartNode(NodeProcess& node, DiskImage image);

  Cluster& cluster_;
  DiskDamage& damage_;
  std::map<NodeId, DiskImage> awaiting_registration_;
  std::set<NodeId> due_nodes_;  // Of UnmountBesideRollback.
};

}  // namespace kaskade::simulation

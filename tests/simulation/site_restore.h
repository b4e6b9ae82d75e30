#pragma once

#include <set>
#include <vector>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Forks the map, beyond the fault model: etcd, the monitors and all nodes but one return to a snapshot of the site.
// That node keeps its disk and perhaps its process, and is reachable again once another history has changed a node or a
// row (rule E6). All groups then count as lost, so they are checked only for their later writes and for convergence.
class SiteRestore {
 public:
  explicit SiteRestore(Cluster& cluster);

 private:
  void SaveSnapshot();
  void RestoreSnapshot();
  // The monitors start beside the late node, perhaps during an outage of etcd (rule E4).
  void RestartMonitorsBesideLateNode();
  void SeverLateNode(bool is_severed);

  Cluster& cluster_;
  Environment& environment_;
  NodeProcess& late_node_;
  std::vector<DiskImage> disks_;  // By node.
  Etcd::Contents etcd_contents_;
  MapHistory::Checkpoint history_checkpoint_;
  std::set<GroupId> misplaced_groups_;
  bool is_late_node_severed_ = false;
};

}  // namespace kaskade::simulation

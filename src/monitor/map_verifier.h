#pragma once

#include <set>
#include <vector>

#include "map/cluster_map.h"

namespace kaskade {

// A monitor that has just started cannot tell whether its store was restored from a snapshot. This class decides when
// enough witnesses have stated their newest epoch for the monitor to continue from `map` (journal/map-rebuild.md).
class MapVerifier {
 public:
  explicit MapVerifier(const ClusterMap& map) : map_(map) {}

  void HandleRunningNode(NodeId node);
  void HandleBootingNode(NodeId node);
  void HandleBackup() { has_backup_ = true; }
  // Another monitor has verified the map, or an operator has rebuilt it.
  void MarkVerified() { is_verified_ = true; }

  // Once true, it stays true. Requires: the map is loaded.
  bool CheckWitnesses();
  bool IsVerified() const { return is_verified_; }
  // Returns the nodes that may hold groups and have not stated an epoch.
  std::vector<NodeId> ListSilentNodes() const;

 private:
  const ClusterMap& map_;
  std::set<NodeId> heard_nodes_;
  std::set<NodeId> running_nodes_;
  bool has_backup_ = false;
  bool is_verified_ = false;
};

}  // namespace kaskade

#pragma once

#include <set>

#include "map/cluster_map.h"
#include "monitor/options.h"
#include "wire/network.h"

namespace kaskade {

// A monitor that has just started cannot tell whether its store was restored from a snapshot. This class decides when
// enough witnesses have stated their newest epoch for the monitor to continue from `map` (journal/map-rebuild.md).
class MapVerifier {
 public:
  MapVerifier(const MonitorOptions& options, const Clock& clock, const ClusterMap& map, Network& network)
      : options_(options),
        clock_(clock),
        map_(map),
        network_(network),
        next_request_time_(clock.now + options.witness_timeout / 4) {}

  // `node` has stated its newest epoch, in a status or a boot request.
  void HandleNodeClaim(NodeId node);
  void HandleBackup() { has_backup_ = true; }
  // Another monitor has verified the map, or an operator has rebuilt it.
  void MarkVerified() { is_verified_ = true; }

  // Asks the silent nodes for their status, and updates IsVerified, which never becomes false again. Requires: the map
  // is loaded.
  void CheckWitnesses();
  bool IsVerified() const { return is_verified_; }
  // Returns the nodes that may hold groups and have not stated an epoch.
  const std::set<NodeId>& GetSilentNodes() const { return silent_nodes_; }

 private:
  const MonitorOptions& options_;
  const Clock& clock_;
  const ClusterMap& map_;
  Network& network_;
  std::set<NodeId> heard_nodes_;
  std::set<NodeId> silent_nodes_;
  size_t witness_count_ = 0;
  Epoch listed_epoch_ = 0;  // Of the map from which `silent_nodes_` and `witness_count_` were computed.
  TimePoint next_request_time_;
  TimePoint deadline_ = kNever;  // When the monitor stops waiting for `silent_nodes_`.
  bool has_backup_ = false;
  bool is_verified_ = false;
};

}  // namespace kaskade

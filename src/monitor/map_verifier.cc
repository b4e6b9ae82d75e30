#include "monitor/map_verifier.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// Returns the nodes that may hold a group of `map`, or may have received one since.
std::set<NodeId> ListWitnesses(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].in || map.nodes[node].up) nodes.insert(node);
  }
  for (const GroupRow& row : map.groups) {
    for (const Member voter : row.voters) {
      if (map.IsCurrent(voter)) nodes.insert(voter.node);
    }
  }
  return nodes;
}

}  // namespace

void MapVerifier::HandleNodeClaim(NodeId node) {
  if (is_verified_) return;
  heard_nodes_.insert(node);
  silent_nodes_.erase(node);
}

void MapVerifier::CheckWitnesses() {
  if (is_verified_) return;
  if (std::exchange(listed_epoch_, map_.epoch) != map_.epoch) {
    silent_nodes_ = ListWitnesses(map_);
    witness_count_ = silent_nodes_.size();
    for (const NodeId node : heard_nodes_) silent_nodes_.erase(node);
  }
  // A backup is the evidence that this machine kept its disk. Without one, any silent node may be the only witness.
  if ((has_backup_ || KASKADE_PLANTED_BUG("trust_majority_without_backup")) &&
      2 * silent_nodes_.size() < witness_count_) {
    deadline_ = std::min(deadline_, clock_.now + options_.witness_timeout);
  }
  if (clock_.now >= deadline_) KASKADE_COVER("monitor: map verified by a backup and a majority");
  is_verified_ = map_.groups.empty() || silent_nodes_.empty() || clock_.now >= deadline_;
  if (!is_verified_ && clock_.now >= next_request_time_) {
    next_request_time_ = clock_.now + options_.witness_timeout / 4;
    for (const NodeId node : silent_nodes_) {
      if (!network_.IsCongested(MakeNodePeer(node))) network_.Send(MakeNodePeer(node), StatusRequest{map_.epoch});
    }
  }
}

}  // namespace kaskade

#include "monitor/map_verifier.h"

namespace kaskade {
namespace {

bool IsWitness(const NodeRecord& record) { return record.in || record.up; }

}  // namespace

void MapVerifier::HandleRunningNode(NodeId node) {
  if (is_verified_) return;
  heard_nodes_.insert(node);
  running_nodes_.insert(node);
}

void MapVerifier::HandleBootingNode(NodeId node) {
  if (!is_verified_) heard_nodes_.insert(node);
}

bool MapVerifier::CheckWitnesses() {
  if (is_verified_) return true;
  const auto count_witnesses = [&](const std::set<NodeId>& nodes) {
    return std::ranges::count_if(nodes, [&](NodeId node) { return IsWitness(map_.GetNode(node)); });
  };
  const auto witness_count = std::ranges::count_if(map_.nodes, IsWitness);
  // A backup is the evidence that this machine kept its disk. Without one, a stopped cluster needs every node.
  is_verified_ = map_.groups.empty() || count_witnesses(heard_nodes_) == witness_count ||
                 2 * count_witnesses(has_backup_ ? heard_nodes_ : running_nodes_) > witness_count;
  return is_verified_;
}

std::vector<NodeId> MapVerifier::ListSilentNodes() const {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < map_.nodes.size(); ++node) {
    if (IsWitness(map_.nodes[node]) && !heard_nodes_.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace kaskade

#include "liveness/observers.h"

#include <boost/container_hash/hash.hpp>
#include <optional>
#include <string_view>
#include <tuple>

namespace kaskade {

std::vector<NodeId> ChooseObservers(const ClusterMap& map, NodeId node, size_t count) {
  const std::string_view own_rack = map.GetNode(node).rack;
  std::vector<NodeId> observers;
  std::vector<std::string_view> used_racks = {own_rack};
  while (observers.size() < count) {
    std::optional<std::tuple<bool, bool, size_t, NodeId>> best;
    for (NodeId candidate = 0; candidate < map.nodes.size(); ++candidate) {
      const size_t hash = boost::hash_value(std::pair(node, candidate));
      // Only a higher hash beats a node of an unused rack, so most records need not be read.
      if (best && std::get<0>(*best) && hash < std::get<size_t>(*best)) continue;
      const NodeRecord& record = map.nodes[candidate];
      if (!record.up || candidate == node || Contains(observers, candidate)) continue;
      const std::tuple score(!Contains(used_racks, record.rack), record.rack != own_rack, hash, candidate);
      if (!best || score > *best) best = score;
    }
    if (!best) break;
    observers.push_back(std::get<NodeId>(*best));
    used_racks.emplace_back(map.nodes[observers.back()].rack);
  }
  return observers;
}

}  // namespace kaskade

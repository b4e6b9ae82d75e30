#include "monitor/release_gate.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"

namespace kaskade {

bool MayEnableBallots(const MonitorOptions& options, const ClusterMap& map, const BootRegistry& boots,
                      const Network& network) {
  if (!options.uses_takeovers || !boots.AreAllUpgraded()) return false;
  for (uint32_t index = 0; index < options.monitor_count; ++index) {
    const PeerId monitor = MakeMonitorPeer(index);
    if (index == options.index) continue;
    // A new cluster does not wait for a monitor that has not started.
    if (map.epoch != 0 && !network.IsConnected(monitor)) return false;
  }
  std::set<NodeId> unknown_nodes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].address.empty() || network.IsConnected(MakeNodePeer(node))) continue;
    if (map.nodes[node].up) return KASKADE_PLANTED_BUG("enable_ballots_beside_old_node");
    unknown_nodes.insert(node);
  }
  // A node that is marked down may still run.
  return unknown_nodes.empty() || std::ranges::none_of(map.groups, [&](const GroupRow& row) {
           return std::ranges::any_of(row.voters, [&](Member voter) { return unknown_nodes.contains(voter.node); }) ||
                  std::ranges::any_of(row.targets, [&](NodeId target) { return unknown_nodes.contains(target); }) ||
                  unknown_nodes.contains(row.stand_in);
         });
}

}  // namespace kaskade

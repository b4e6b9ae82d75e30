#include "monitor/upgrade_policy.h"

#include "base/status.h"

namespace kaskade {

std::vector<PeerId> ListOutdatedServers(const MonitorOptions& options, const EpochLog& log,
                                        const FailureArbiter& arbiter) {
  const ClusterMap& map = log.GetState().map;
  std::vector<PeerId> servers;
  if (map.epoch == 0 || map.HasVersion(ClusterVersion::kUpgradedServers)) return servers;
  for (const PeerId monitor : MakeMonitorPeers(options.monitor_count)) {
    if (monitor.id != options.index && !log.GetAcceptors().IsAnswering(monitor)) servers.push_back(monitor);
  }
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const bool may_run = map.nodes[node].up || arbiter.IsHeard(node);
    if (may_run && log.GetAcceptors().FindStatus(MakeNodePeer(node)) == nullptr) servers.push_back(MakeNodePeer(node));
  }
  return servers;
}

void RaiseVersionForWitnesses(EpochBuilder& builder) {
  const bool is_new_cluster = builder.GetBase().map.epoch == 0;
  builder.GetSettings().SetVersion(is_new_cluster ? ClusterVersion::kUpgradedClients
                                                  : ClusterVersion::kUpgradedServers);
}

Status FinishUpgrade(EpochBuilder& builder) {
  if (!builder.GetBase().map.HasVersion(ClusterVersion::kUpgradedServers)) {
    return MakeError(StatusCode::kConditionFailed, "the cluster version is 1; upgrade all monitors and nodes first");
  }
  builder.GetSettings().SetVersion(ClusterVersion::kUpgradedClients);
  return {};
}

}  // namespace kaskade

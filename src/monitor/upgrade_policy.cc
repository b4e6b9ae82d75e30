#include "monitor/upgrade_policy.h"

#include <algorithm>

#include "base/status.h"

namespace kaskade {

std::vector<PeerId> ListOutdatedServers(const MonitorOptions& options, const EpochLog& log,
                                        const FailureArbiter& arbiter) {
  const ClusterMap& map = log.GetState().map;
  const AcceptorTable& acceptors = log.GetAcceptors();
  const bool awaits_version_4 = map.settings.GetVersion() == ClusterVersion::kUpgradedClients;
  std::vector<PeerId> servers;
  if (map.epoch == 0 || (map.HasVersion(ClusterVersion::kUpgradedServers) && !awaits_version_4)) return servers;
  const auto lacks_version_4 = [&](PeerId peer) {
    return !acceptors.SupportsVersion(peer, ClusterVersion::kServersAfter030);
  };
  for (const PeerId monitor : MakeMonitorPeers(options.monitor_count)) {
    if (monitor.id == options.index) continue;
    if (!acceptors.IsAnswering(monitor) || (awaits_version_4 && lacks_version_4(monitor))) servers.push_back(monitor);
  }
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const NodeRecord& record = map.nodes[node];
    const PeerId peer = MakeNodePeer(node);
    const bool may_run = record.up || arbiter.IsHeard(node);
    const bool is_outdated = awaits_version_4
                                 ? !record.address.empty() && (may_run || record.in) && lacks_version_4(peer)
                                 : may_run && acceptors.FindStatus(peer) == nullptr;
    if (is_outdated) servers.push_back(peer);
  }
  return servers;
}

void RaiseVersionForWitnesses(EpochBuilder& builder) {
  const bool is_new_cluster = builder.GetBase().map.epoch == 0;
  builder.GetSettings().SetVersion(is_new_cluster ? ClusterVersion::kServersAfter030
                                                  : ClusterVersion::kUpgradedServers);
}

void RaiseVersionForServers(EpochBuilder& builder, const MonitorOptions& options, const EpochLog& log,
                            const FailureArbiter& arbiter) {
  if (builder.GetBase().map.settings.GetVersion() == ClusterVersion::kUpgradedClients &&
      ListOutdatedServers(options, log, arbiter).empty())
    builder.GetSettings().SetVersion(ClusterVersion::kServersAfter030);
}

Status FinishUpgrade(EpochBuilder& builder) {
  if (!builder.GetBase().map.HasVersion(ClusterVersion::kUpgradedServers)) {
    return MakeError(StatusCode::kConditionFailed, "the cluster version is 1; upgrade all monitors and nodes first");
  }
  builder.GetSettings().SetVersion(std::max(builder.GetSettings().GetVersion(), ClusterVersion::kUpgradedClients));
  return {};
}

}  // namespace kaskade

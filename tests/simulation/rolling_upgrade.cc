#include "simulation/rolling_upgrade.h"

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "simulation/describe.h"

namespace kaskade::simulation {

RollingUpgrade::RollingUpgrade(Cluster& cluster) : cluster_(cluster) {
  MonitorState state{
      .map = {.epoch = kFirstBallotEpoch, .settings = cluster.environment.scenario.monitor.initial_settings}};
  state.map.settings.SetVersion(ClusterVersion::kMixedServers);
  const EpochRecord snapshot = state.MakeSnapshot();
  KASKADE_CHECK(cluster.etcd.Append(0, {state.map.epoch, EncodeEpochRecord(snapshot)}).ok());
  cluster.history.HandleCertifiedRecord(snapshot);
  for (NodeProcess& node : cluster.nodes) node.SetUpgraded(false);
  cluster.history.AddObserver([this](const ClusterMap& previous, const MapDelta& /*delta*/) {
    if (previous.settings.GetVersion() == cluster_.GetMap().settings.GetVersion()) return;
    KASKADE_COVER("upgrade: the version is raised");
    // The other servers refuse a node that has missed the raise.
    for (NodeProcess& node : cluster_.nodes) cluster_.environment.Schedule({}, [this, &node] { UpgradeNode(node); });
  });
}

void RollingUpgrade::ScheduleRestarts() {
  Environment& environment = cluster_.environment;
  for (NodeProcess& node : cluster_.nodes) {
    const Duration delay = environment.random.AddJitter(environment.scenario.fault_time / 3);
    environment.Schedule(delay, [this, &node] { UpgradeNode(node); });
  }
}

void RollingUpgrade::UpgradeNode(NodeProcess& node) {
  if (node.IsUpgraded()) return;
  KASKADE_TRACE(cluster_.environment, "FAULT n{} is upgraded", node.GetNodeId());
  node.Kill(/*is_power_loss=*/false);
  node.SetUpgraded(true);
  node.StartAt(cluster_.environment.GetTime() + cluster_.environment.random.DrawDuration(1ms, 200ms));
}

}  // namespace kaskade::simulation

#include "simulation/rolling_upgrade.h"

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "simulation/describe.h"

namespace kaskade::simulation {

RollingUpgrade::RollingUpgrade(Cluster& cluster) : cluster_(cluster) {
  Environment& environment = cluster.environment;
  Random& random = environment.random;
  const Duration monitor_time = random.DrawDuration(10ms, environment.scenario.fault_time / 4);
  const Duration node_time = random.DrawDuration(100ms, environment.scenario.fault_time / 2);
  for (Process* process : cluster.fabric.GetProcesses()) {
    if (!process->IsOldRelease()) continue;
    const Duration delay = process->GetId().role == Role::kMonitor
                               ? monitor_time - random.DrawDuration(1ms, monitor_time)
                               : monitor_time + node_time - random.DrawDuration(1ms, node_time);
    environment.Schedule(delay, [this, process] { UpgradeProcess(*process); });
  }
  cluster.fabric.AddObserver(std::bind_front(&RollingUpgrade::CheckMessage, this));
  cluster.etcd.AddObserver([this](const ClusterMap& previous, const MapDelta& /*delta*/) { CheckEpoch(previous); });
}

void RollingUpgrade::UpgradeProcess(Process& process) {
  Environment& environment = cluster_.environment;
  process.InstallNewRelease();
  if (!process.IsRunning()) return;
  if (process.GetId().role == Role::kNode && environment.random.DrawFlag(0.5))
    return cluster_.nodes[process.GetId().id].RequestStop();
  process.Kill(/*is_power_loss=*/false);
  environment.Schedule(environment.random.DrawDuration(1ms, 100ms), [&process] { process.Start(); });
}

void RollingUpgrade::CheckMessage(PeerId sender, PeerId receiver, const Message& message) const {
  if (message.index() <= Message(RefillReply()).index()) return;
  if (std::holds_alternative<Offer>(message)) KASKADE_COVER("upgrade: a ballot follows");
  for (const PeerId peer : {sender, receiver}) {
    const Process* process = cluster_.fabric.FindProcess(peer);
    if (process == nullptr || !process->IsRunning() || !process->IsOldRelease()) continue;
    throw Failure("unknown message type: {} of the old release meets {}", Describe(peer), Describe(message));
  }
}

void RollingUpgrade::CheckEpoch(const ClusterMap& previous) const {
  const ClusterMap& map = cluster_.GetMap();
  if (!AllowsBallots(map.epoch)) return;
  for (const NodeProcess& node : cluster_.nodes) {
    if (!node.IsRunning() || !node.IsOldRelease()) continue;
    // It has no rule T. A node that is marked down may still vote.
    const bool is_voter =
        std::ranges::any_of(map.groups, [&](const GroupRow& row) { return map.IsVoter(row, node.GetNodeId()); });
    if (map.GetNode(node.GetNodeId()).up || is_voter)
      throw Failure("old node: n{} runs the old release in epoch {}", node.GetNodeId(), map.epoch);
    if (!AllowsBallots(previous.epoch)) KASKADE_COVER("upgrade: ballots start beside an old node that no group needs");
  }
}

}  // namespace kaskade::simulation

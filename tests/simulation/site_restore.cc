#include "simulation/site_restore.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

SiteRestore::SiteRestore(Cluster& cluster)
    : cluster_(cluster), environment_(cluster.environment), late_node_(environment_.random.DrawElement(cluster.nodes)) {
  const Duration third = environment_.scenario.fault_time / 3;
  environment_.Schedule(environment_.random.AddJitter(third / 2), [this, third] {
    SaveSnapshot();
    environment_.Schedule(environment_.random.DrawDuration(10ms, third), [this] { RestoreSnapshot(); });
  });
  cluster.history.AddObserver([this](const ClusterMap& /*previous*/, const MapDelta& delta) {
    const bool has_effect = !delta.nodes.empty() || !delta.rows.empty();
    if (!is_late_node_severed_ || !has_effect || cluster_.history.PrecedesRewind(delta.epoch)) return;
    is_late_node_severed_ = false;
    if (environment_.AreFaultsActive() && environment_.random.DrawFlag(0.3))
      return environment_.Schedule(environment_.random.DrawDuration(1us, 20ms),
                                   [this] { RestartMonitorsBesideLateNode(); });
    environment_.Schedule(environment_.random.DrawDuration(300ms, 2s), [this] { SeverLateNode(false); });
  });
}

void SiteRestore::SaveSnapshot() {
  for (const NodeProcess& node : cluster_.nodes) disks_.push_back({node.GetDurableImage(), node.GetWitnessImage()});
  etcd_contents_ = cluster_.etcd.GetContents();
  misplaced_groups_ = cluster_.misplaced_groups;
  history_checkpoint_ = cluster_.history.GetCheckpoint();
}

void SiteRestore::RestoreSnapshot() {
  KASKADE_TRACE(environment_, "FAULT the site is restored, except for n{}", late_node_.GetNodeId());
  Random& random = environment_.random;
  const std::vector<Process*>& processes = cluster_.fabric.GetProcesses();
  for (Process* process : processes) {
    if (process->GetId().role == Role::kClient || (process == &late_node_ && random.DrawFlag(0.5))) continue;
    process->Kill(/*is_power_loss=*/true);
    process->StartAt(environment_.GetFaultEnd(random.DrawDuration(1ms, 200ms)));
  }
  for (const Process* sender : processes) {
    for (const Process* receiver : processes) ++cluster_.fabric.GetLink(*sender, *receiver).connection;
  }
  for (NodeProcess& node : cluster_.nodes) {
    if (&node == &late_node_) continue;
    node.ReplaceDisk(disks_[node.GetNodeId()].store);
    node.ReplaceWitnessFile(disks_[node.GetNodeId()].witness);
  }
  for (MonitorProcess& monitor : cluster_.monitors) monitor.DeleteBackup();
  cluster_.etcd.ReplaceCluster(etcd_contents_);
  cluster_.history.RewindTo(history_checkpoint_);
  cluster_.late_node = late_node_.GetNodeId();
  is_late_node_severed_ = true;
  const std::vector<GroupId>& groups = cluster_.GetMap().groups.GetIds();
  cluster_.lost_groups = {groups.begin(), groups.end()};
  cluster_.misplaced_groups.insert(misplaced_groups_.begin(), misplaced_groups_.end());
  SeverLateNode(true);
}

void SiteRestore::RestartMonitorsBesideLateNode() {
  KASKADE_TRACE(environment_, "FAULT the monitors restart beside n{}", late_node_.GetNodeId());
  Random& random = environment_.random;
  for (MonitorProcess& monitor : cluster_.monitors) {
    monitor.Kill(/*is_power_loss=*/true);
    monitor.DeleteBackup();
    monitor.StartAt(environment_.GetFaultEnd(random.DrawDuration(1ms, 200ms)));
  }
  if (random.DrawFlag(0.5)) cluster_.etcd.unavailable_until = environment_.GetFaultEnd(random.DrawDuration(200ms, 1s));
  SeverLateNode(false);
}

void SiteRestore::SeverLateNode(bool is_severed) {
  KASKADE_TRACE(environment_, "FAULT n{} is {}", late_node_.GetNodeId(), is_severed ? "severed" : "reachable");
  for (const Process* other : cluster_.fabric.GetProcesses()) {
    cluster_.fabric.GetLink(late_node_, *other).is_severed = is_severed;
    cluster_.fabric.GetLink(*other, late_node_).is_severed = is_severed;
  }
}

}  // namespace kaskade::simulation

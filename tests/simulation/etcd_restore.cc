#include "simulation/etcd_restore.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

EtcdRestore::EtcdRestore(Cluster& cluster, const Invariants& invariants) : cluster_(cluster), invariants_(invariants) {
  Environment& environment = cluster.environment;
  environment.Schedule(environment.random.AddJitter(environment.scenario.fault_time / 4), [this, &environment] {
    if (environment.random.DrawFlag(0.3)) return PrepareFork();
    awaits_voter_change_ = environment.random.DrawFlag(0.5);
    if (!awaits_voter_change_) SaveSnapshot(environment.random.DrawDuration(10ms, environment.scenario.fault_time / 2));
  });
  cluster.fabric.AddObserver([this](PeerId /*sender*/, PeerId /*receiver*/, const Message& message) {
    if (const auto* reply = std::get_if<AdminReply>(&message)) HandleReply(*reply);
    if (const auto* batch = std::get_if<RowChangeBatch>(&message)) HandleVoterChange(batch->requests.at(0));
  });
}

void EtcdRestore::SaveSnapshot(Duration restore_delay) {
  snapshot_ = cluster_.etcd.GetState().MakeSnapshot();
  cluster_.etcd.SaveSnapshot();
  cluster_.environment.Schedule(restore_delay, [this] { RestoreSnapshot(); });
}

void EtcdRestore::HandleVoterChange(const RowChangeRequest& request) {
  Environment& environment = cluster_.environment;
  if (!awaits_voter_change_ || !environment.AreFaultsActive()) return;
  const GroupRow& row = cluster_.GetMap().groups[request.group];
  const auto added = std::ranges::find_if(request.voters, [&](Member voter) { return !Contains(row.voters, voter); });
  if (added == request.voters.end()) return;
  awaits_voter_change_ = false;
  const Duration restore_delay = (environment.fault_end_time - environment.GetTime()) / 3;
  SaveSnapshot(restore_delay);
  HideEpochs({row.primary.node, added->node}, restore_delay);
}

void EtcdRestore::PrepareFork() {
  Environment& environment = cluster_.environment;
  is_fork_ = true;
  const Duration restore_delay = environment.random.DrawDuration(100ms, 400ms);
  SaveSnapshot(restore_delay);
  HideEpochs({environment.random.DrawElement(cluster_.nodes).GetNodeId()}, restore_delay);
  for (MonitorProcess& monitor : cluster_.monitors) RestartProcess(monitor);
}

void EtcdRestore::HideEpochs(const std::vector<NodeId>& witnesses, Duration duration) {
  for (const NodeProcess& node : cluster_.nodes) {
    if (Contains(witnesses, node.GetNodeId())) continue;
    for (const Process* sender : cluster_.fabric.GetProcesses()) {
      cluster_.fabric.GetLink(*sender, node).dropping_until = cluster_.environment.GetTime() + duration;
    }
  }
}

void EtcdRestore::DrainNodesPeriodically() {
  Environment& environment = cluster_.environment;
  if (!environment.AreFaultsActive()) return;
  const NodeId node = environment.random.DrawElement(cluster_.nodes).GetNodeId();
  SendCommand({{"command", "change-membership"}, {"drained", nlohmann::json::array({node})}});
  environment.Schedule(environment.random.DrawDuration(50ms, 500ms), [this] { DrainNodesPeriodically(); });
}

void EtcdRestore::CutOffWitnesses(std::vector<const Process*> witnesses) {
  const bool cuts_only_monitors = is_fork_ && cluster_.environment.random.DrawFlag(0.5);
  for (const NodeProcess& node : cluster_.nodes) {
    if (node.IsRunning() && node.GetNode()->GetMap().epoch > snapshot_.delta.epoch) witnesses.push_back(&node);
  }
  for (const Process* witness : witnesses) {
    for (const Process* other : cluster_.fabric.GetProcesses()) {
      if (Contains(witnesses, other) || (cuts_only_monitors && other->GetId().role != Role::kMonitor)) continue;
      cluster_.fabric.GetLink(*witness, *other).dropping_until = cluster_.environment.fault_end_time;
    }
  }
}

void EtcdRestore::RestoreSnapshot() {
  // A rebuild gives up a group that fewer than 2 stores know.
  for (GroupId group = 0; group < cluster_.GetMap().groups.size(); ++group) {
    if (invariants_.GetLog(group).GetEntries().empty()) return;
  }
  KASKADE_TRACE(cluster_.environment, "FAULT etcd is restored from a snapshot");
  const bool stops_nodes = cluster_.environment.random.DrawFlag(0.5);
  for (Process* process : cluster_.fabric.GetProcesses()) {
    if (process->GetId().role == Role::kNode && !stops_nodes) continue;
    cluster_.fabric.ResetConnections(*process, /*loses_messages=*/true);
    // A link that was already closed may still carry a delayed beacon, which TCP could not give to a new process.
    for (const Process* peer : cluster_.fabric.GetProcesses()) ++cluster_.fabric.GetLink(*peer, *process).connection;
    RestartProcess(*process);
  }
  Random& random = cluster_.environment.random;
  const bool restores_backups = is_fork_ || random.DrawFlag(0.7);
  std::vector<const Process*> late_monitors;
  for (MonitorProcess& monitor : cluster_.monitors) {
    if (is_fork_ && monitor.GetId().id == 1 && random.DrawFlag(0.5)) {
      late_monitors.push_back(&monitor);
    } else {
      monitor.SetBackup(restores_backups ? snapshot_ : EpochRecord());
    }
  }
  if (is_fork_ || random.DrawFlag(0.7)) CutOffWitnesses(late_monitors);
  cluster_.etcd.RestoreSnapshot();
  if (is_fork_) DrainNodesPeriodically();
  RebuildMapPeriodically();
}

void EtcdRestore::RebuildMapPeriodically() {
  Environment& environment = cluster_.environment;
  environment.Schedule(environment.random.DrawDuration(400ms, 1s), [this] {
    const std::string error = std::exchange(last_error_, {});
    std::vector<NodeId> node_ids;
    for (NodeProcess& node : cluster_.nodes) {
      node_ids.push_back(node.GetNodeId());
      const bool is_booting = node.IsRunning() && node.GetNode()->GetDataService() == nullptr;
      if (error.find("restart all nodes") != std::string::npos ||
          (is_booting && error.find("have not reported") != std::string::npos)) {
        RestartProcess(node);
      }
    }
    SendCommand({{"command", "change-membership"}, {"added", node_ids}});
    SendCommand({{"command", "rebuild-map"}, {"confirmed_loss", confirmed_loss_}});
    RebuildMapPeriodically();
  });
}

void EtcdRestore::HandleReply(const AdminReply& reply) {
  if (reply.code != StatusCode::kOk) {
    last_error_ += reply.json;
    return;
  }
  const nlohmann::json result = nlohmann::json::parse(reply.json);
  if (result.contains("epoch")) cluster_.etcd.AcceptRestoredMap();
  if (!result.contains("loss")) return;
  confirmed_loss_ = result["loss"];
  for (const GroupId group : confirmed_loss_["groups"]) cluster_.lost_groups.insert(group);
}

void EtcdRestore::SendCommand(const nlohmann::json& command) {
  for (MonitorProcess& monitor : cluster_.monitors) {
    monitor.DeliverMessage({Role::kAdmin, 0}, AdminRequest{.json = command.dump()});
  }
}

void EtcdRestore::RestartProcess(Process& process) {
  Environment& environment = cluster_.environment;
  process.Kill(/*is_power_loss=*/true);
  environment.Schedule(environment.random.DrawDuration(1ms, 200ms), [&process] { process.Start(); });
}

}  // namespace kaskade::simulation

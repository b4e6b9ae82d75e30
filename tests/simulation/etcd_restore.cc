#include "simulation/etcd_restore.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

EtcdRestore::EtcdRestore(Cluster& cluster, const Invariants& invariants) : cluster_(cluster), invariants_(invariants) {
  Environment& environment = cluster.environment;
  environment.Schedule(environment.random.AddJitter(environment.scenario.fault_time / 4), [this, &environment] {
    awaits_voter_change_ = environment.random.DrawFlag(0.5);
    if (!awaits_voter_change_) SaveSnapshot(environment.random.DrawDuration(10ms, environment.scenario.fault_time / 2));
  });
  cluster.fabric.AddObserver([this](PeerId sender, PeerId /*receiver*/, const Message& message) {
    if (const auto* reply = std::get_if<AdminReply>(&message)) HandleReply(*reply);
    if (const auto* batch = std::get_if<RowChangeBatch>(&message)) HandleVoterChange(batch->requests.at(0));
    const auto* request = std::get_if<MapRequest>(&message);
    if (request == nullptr || sender.role != Role::kClient || request->known_epoch <= cluster_.GetMap().epoch) return;
    // The client holds a lost epoch that no node has kept.
    cluster_.environment.Schedule({}, [this, sender] {
      for (Process* process : cluster_.fabric.GetProcesses()) {
        if (process->GetId() == sender) RestartProcess(*process);
      }
    });
  });
}

void EtcdRestore::SaveSnapshot(Duration restore_delay) {
  snapshot_epoch_ = cluster_.GetMap().epoch;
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
  for (const NodeProcess& node : cluster_.nodes) {
    if (node.GetNodeId() == row.primary.node || node.GetNodeId() == added->node) continue;
    for (const Process* sender : cluster_.fabric.GetProcesses()) {
      cluster_.fabric.GetLink(*sender, node).dropping_until = environment.GetTime() + restore_delay;
    }
  }
}

void EtcdRestore::CutOffWitnesses() {
  std::vector<const Process*> witnesses;
  for (const NodeProcess& node : cluster_.nodes) {
    if (node.IsRunning() && node.GetNode()->GetMap().epoch > snapshot_epoch_) witnesses.push_back(&node);
  }
  for (const Process* witness : witnesses) {
    for (const Process* other : cluster_.fabric.GetProcesses()) {
      if (Contains(witnesses, other)) continue;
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
  for (MonitorProcess& monitor : cluster_.monitors) monitor.DeleteBackup();
  if (cluster_.environment.random.DrawFlag(0.7)) CutOffWitnesses();
  cluster_.etcd.RestoreSnapshot();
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

#include "simulation/etcd_restore.h"

#include "simulation/describe.h"

namespace kaskade::simulation {

EtcdRestore::EtcdRestore(Cluster& cluster, const Invariants& invariants) : cluster_(cluster), invariants_(invariants) {
  Environment& environment = cluster.environment;
  const Duration save_delay = environment.random.AddJitter(environment.scenario.fault_time / 4);
  environment.Schedule(save_delay, [this] {
    snapshot_epoch_ = cluster_.GetMap().epoch;
    cluster_.etcd.SaveSnapshot();
  });
  environment.Schedule(save_delay + environment.random.DrawDuration(10ms, environment.scenario.fault_time / 2),
                       [this] { RestoreSnapshot(); });
  cluster.fabric.AddObserver([this](PeerId sender, PeerId /*receiver*/, const Message& message) {
    if (const auto* reply = std::get_if<AdminReply>(&message)) HandleReply(*reply);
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

void EtcdRestore::RestoreSnapshot() {
  // A rebuild gives up a group that fewer than 2 stores know.
  for (GroupId group = 0; group < cluster_.GetMap().groups.size(); ++group) {
    if (invariants_.GetLog(group).GetEntries().empty()) return;
  }
  KASKADE_TRACE(cluster_.environment, "FAULT etcd is restored from a snapshot");
  // Running nodes protect the cluster only if each majority of them has a witness of the lost epochs.
  const bool stops_nodes =
      cluster_.environment.random.DrawFlag(0.5) || std::ranges::any_of(cluster_.nodes, [&](const NodeProcess& node) {
        const MemoryGroup* marks = node.GetDurableImage().FindGroup(kEpochMarkGroup);
        return marks == nullptr || marks->objects.begin()->second.stored.record.position.term <= snapshot_epoch_;
      });
  for (Process* process : cluster_.fabric.GetProcesses()) {
    if (process->GetId().role == Role::kNode && !stops_nodes) continue;
    cluster_.fabric.ResetConnections(*process, /*loses_messages=*/true);
    RestartProcess(*process);
  }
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

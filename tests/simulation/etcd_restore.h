#pragma once

#include <nlohmann/json.hpp>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// Saves a snapshot of etcd, and later restores it while the monitors, the clients and perhaps the nodes are stopped.
// Then it acts as the operator of docs/operations.md. The monitors have no backups.
class EtcdRestore {
 public:
  EtcdRestore(Cluster& cluster, const Invariants& invariants);

 private:
  void RestoreSnapshot();
  void RebuildMapPeriodically();
  void HandleReply(const AdminReply& reply);
  void SendCommand(const nlohmann::json& command);
  void RestartProcess(Process& process);

  Cluster& cluster_;
  const Invariants& invariants_;
  Epoch snapshot_epoch_ = 0;
  nlohmann::json confirmed_loss_;
  std::string last_error_;
};

}  // namespace kaskade::simulation

#pragma once

#include <nlohmann/json.hpp>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// Saves a snapshot of etcd, and later restores it while the monitors, the clients and perhaps the nodes are stopped.
// Then it acts as the operator of docs/operations.md. The monitors lose their backups.
class EtcdRestore {
 public:
  EtcdRestore(Cluster& cluster, const Invariants& invariants);

 private:
  void SaveSnapshot(Duration restore_delay);
  // Saves the snapshot just before a swap, and hides all later epochs from all nodes but the primary and the new voter.
  void HandleVoterChange(const RowChangeRequest& request);
  // Until the faults end, only nodes that have a newer map than the snapshot hear from such nodes.
  void CutOffWitnesses();
  void RestoreSnapshot();
  void RebuildMapPeriodically();
  void HandleReply(const AdminReply& reply);
  void SendCommand(const nlohmann::json& command);
  void RestartProcess(Process& process);

  Cluster& cluster_;
  const Invariants& invariants_;
  bool awaits_voter_change_ = false;
  Epoch snapshot_epoch_ = 0;
  nlohmann::json confirmed_loss_;
  std::string last_error_;
};

}  // namespace kaskade::simulation

#pragma once

#include <nlohmann/json.hpp>

#include "simulation/cluster.h"
#include "simulation/invariants.h"

namespace kaskade::simulation {

// Saves a snapshot of etcd, and later restores it while the monitors, the clients and perhaps the nodes are stopped.
// Then it acts as the operator of docs/operations.md. The monitors lose their backups, or get those of the snapshot.
class EtcdRestore {
 public:
  EtcdRestore(Cluster& cluster, const Invariants& invariants);

 private:
  void SaveSnapshot(Duration restore_delay);
  // Saves the snapshot just before a swap, and hides all later epochs from all nodes but the primary and the new voter.
  void HandleVoterChange(const RowChangeRequest& request);
  // Saves the snapshot, and restarts the monitors, so that their next epochs may be above those after the restore. Only
  // one node and perhaps one monitor remember those, and the cluster runs on and changes voters without them.
  void PrepareFork();
  // Drops all messages to the nodes other than `witnesses` for `duration`.
  void HideEpochs(const std::vector<NodeId>& witnesses, Duration duration);
  // Adds the nodes that have a newer map than the snapshot to `witnesses`. Until the faults end no monitor hears those,
  // and mostly no other process does.
  void CutOffWitnesses(std::vector<const Process*> witnesses);
  void DrainNodesPeriodically();
  void RestoreSnapshot();
  void RebuildMapPeriodically();
  void HandleReply(const AdminReply& reply);
  void SendCommand(const nlohmann::json& command);
  void RestartProcess(Process& process);

  Cluster& cluster_;
  const Invariants& invariants_;
  bool awaits_voter_change_ = false;
  bool is_fork_ = false;
  EpochRecord snapshot_;
  nlohmann::json confirmed_loss_;
  std::string last_error_;
};

}  // namespace kaskade::simulation

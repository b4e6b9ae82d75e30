#pragma once

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Restarts the monitors and then the nodes with the new release, during the other faults. Fails the run if the old
// release is sent a message that it cannot decode, or takes part in a cluster that uses ballots.
//
// The old release is the current code without the message types after RefillReply, takeovers and proofs of an intact
// disk. So this checks what the new release does beside it; tests/cluster runs the released program.
class RollingUpgrade {
 public:
  explicit RollingUpgrade(Cluster& cluster);

 private:
  void UpgradeProcess(Process& process);
  void CheckMessage(PeerId sender, PeerId receiver, const Message& message) const;
  void CheckEpoch(const ClusterMap& previous) const;

  Cluster& cluster_;
};

}  // namespace kaskade::simulation

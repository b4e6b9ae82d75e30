#pragma once

#include <vector>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Tries to fork the map within the fault model of rule E. It restores etcd at random times, and while a ballot is in
// flight, together with restarts, partitions and rollbacks of a witness file. No operator repairs anything.
class HistoryFaults {
 public:
  explicit HistoryFaults(Cluster& cluster);

 private:
  void RestoreEtcdPeriodically();
  void HandleMessage(PeerId sender, const Message& message);
  // Lets the requests that `proposer` has just sent reach only some acceptors, and hides their outcome from the rest.
  void InterruptBallot(Process& proposer);
  void ScheduleFault(double probability, Duration delay, Task fault);
  void IsolateProcess(const Process& process, bool is_one_way, TimePoint end_time);
  void RestartMonitor(MonitorProcess& monitor);
  void RollBackWitnessFile(NodeProcess& node);
  void RestartProcess(Process& process);

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  TimePoint next_interruption_time_;
};

}  // namespace kaskade::simulation

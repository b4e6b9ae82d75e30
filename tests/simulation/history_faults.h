#pragma once

#include <optional>
#include <vector>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Tries to fork the map within the fault model of rule E. It restores etcd at random times, and while a ballot is in
// flight, together with restarts, partitions and rollbacks of a witness file.
class HistoryFaults {
 public:
  explicit HistoryFaults(Cluster& cluster);

 private:
  // A partition between a proposer and its rivals.
  struct Split {
    std::vector<const Process*> proposer_side;
    WitnessImage forgetful_witness_image;  // From before the split.
    TimePoint end_time;
  };

  struct WithheldReplies {
    Process* proposer = nullptr;
    uint32_t instance = 0;  // Of `proposer`.
    TimePoint end_time;
    std::vector<ReceivedMessage> replies;
  };

  void RestoreEtcdPeriodically();
  void HandleMessage(PeerId sender, PeerId receiver, const Message& message);
  void HandleEpoch();
  // Lets the requests that `proposer` has just sent reach only some acceptors, and hides their outcome from the rest.
  void InterruptBallot(Process& proposer);
  // Leaves `proposer` with a minority, while the others certify another record on a restored etcd.
  void SplitBallot(Process& proposer);
  // Once they have, the forgetful witness returns to its state before `split`, and changes sides.
  void MoveForgetfulWitness(const Split& split);
  // Delays the witnesses' replies to `proposer` until a rival, which still reaches it, has certified an epoch.
  void WithholdReplies(Process& proposer);
  void ScheduleFault(double probability, Duration delay, Task fault);
  void IsolateProcess(const Process& process, bool is_one_way, TimePoint end_time);
  void RestartMonitor(MonitorProcess& monitor);
  void RollBackWitnessFile(NodeProcess& node);
  void RestartProcess(Process& process);

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  TimePoint next_interruption_time_;
  std::optional<Split> split_;
  WithheldReplies withheld_;
};

}  // namespace kaskade::simulation

#pragma once

#include <optional>

#include "simulation/cluster.h"
#include "simulation/disk_damage.h"
#include "simulation/history_faults.h"
#include "simulation/log_only_pairs.h"
#include "simulation/map_editor.h"
#include "simulation/overriding_operator.h"
#include "simulation/site_restore.h"
#include "simulation/trusting_operator.h"
#include "simulation/unmounted_disks.h"

namespace kaskade::simulation {

// Injects the scenario's faults, at random times and when a message marks a narrow window of the protocol. Each fault
// ends by itself, at the environment's `fault_end_time` at the latest.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, const Invariants& invariants);

 private:
  struct FollowerCut {
    GroupId group = 0;
    std::optional<TimePoint> swap_time;  // If set, the followers restart, and the swap is delayed until this time.
    TimePoint end_time;
  };

  void ScheduleRandomFault();
  void HandleMessage(PeerId sender, PeerId receiver, const Message& message);
  // Injects a fault of a random kind that concerns `node` or `group`.
  void InjectFault(NodeProcess& node, GroupId group);
  void InjectNetworkFault(FaultKind kind, NodeProcess& node, TimePoint end_time);
  void SplitGroup(GroupId group, TimePoint end_time);
  void OfferBallot(GroupId group);
  // Leaves the other voters on an old row while the primary changes its voters, which is what rule V's mark is for.
  // The cut starts before the mark is sent, or just when the primary asks for the swap.
  void PlanFollowerCut(GroupId group);
  void CutOffFollowers(const FollowerCut& cut);
  // Makes a new incarnation of `node` receive the replies that were meant for the current one.
  void RestartBeforeReplies(NodeProcess& node, TimePoint end_time);
  void DestroyVoters(GroupId group, TimePoint end_time);
  void DeclareLostPeriodically(std::vector<Member> lost);
  // Rule X: if the monitors detect the rollback beside a salvage or an unmounted disk, a group may be left with one
  // intact voter.
  void RestartStoppedGroupsPeriodically();
  // Rule O: once the faults have ended, the operator gives up each destroyed store that a primary waits for, and
  // releases the groups that wait for a damaged copy.
  void GiveUpAwaitedStoresPeriodically();

  void KillUntil(Process& process, bool is_power_loss, TimePoint end_time);
  void LimitDisksUntil(NodeProcess& node, TimePoint end_time);
  Process& DrawProcess(Role role);
  // Returns a time of up to `step_count` exchanges with a sync each.
  Duration DrawProtocolDelay(int step_count);

  Cluster& cluster_;
  Environment& environment_;
  Random& random_;
  DiskDamage damage_;
  MapEditor editor_;
  OverridingOperator overriding_operator_;
  TrustingOperator trusting_operator_;
  std::optional<FollowerCut> planned_cut_;
  uint32_t triggered_fault_count_ = 0;
  std::optional<HistoryFaults> history_faults_;
  std::optional<LogOnlyPairs> log_only_pairs_;
  std::optional<SiteRestore> site_restore_;
  std::optional<UnmountedDisks> unmounted_disks_;
};

}  // namespace kaskade::simulation

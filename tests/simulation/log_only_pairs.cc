#include "simulation/log_only_pairs.h"

#include <algorithm>

#include "simulation/describe.h"

namespace kaskade::simulation {

LogOnlyPairs::LogOnlyPairs(Cluster& cluster)
    : cluster_(cluster), group_(cluster.environment.random.DrawElement(cluster.GetMap().groups.GetIds())) {
  InjectFaultPeriodically();
}

void LogOnlyPairs::InjectFaultPeriodically() {
  Environment& environment = cluster_.environment;
  environment.Schedule(environment.random.DrawDuration(100ms, 500ms), [this, &environment] {
    if (!environment.AreFaultsActive()) return;
    InjectFaultPeriodically();
    const ClusterMap& map = cluster_.GetMap();
    const GroupRow& row = map.groups[cluster_.DrawLeaf(group_)];
    const auto is_running = [&](Member voter) { return cluster_.nodes[voter.node].IsRunning(); };
    const bool has_stand_in = row.stand_in != kNoNode && map.IsVoter(row, row.stand_in);
    if (!std::ranges::all_of(row.voters, is_running) || (row.voters.size() == 2 && !has_stand_in)) return;
    const auto victim = std::ranges::find_if(row.voters, [&](Member voter) {
      return voter != row.primary && (voter.node == row.stand_in) == (row.voters.size() == 2);
    });
    if (victim == row.voters.end()) return;
    KASKADE_TRACE(environment, "FAULT n{} is killed for a log-only pair", victim->node);
    NodeProcess& node = cluster_.nodes[victim->node];
    node.Kill(environment.random.DrawFlag(0.3));
    node.StartAt(row.voters.size() == 2 ? environment.GetTime() : environment.fault_end_time);
  });
}

}  // namespace kaskade::simulation

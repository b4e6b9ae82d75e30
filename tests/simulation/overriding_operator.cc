#include "simulation/overriding_operator.h"

#include <nlohmann/json.hpp>

#include "base/instrumentation.h"

namespace kaskade::simulation {

OverridingOperator::OverridingOperator(Cluster& cluster) : cluster_(cluster) {
  cluster.fabric.AddObserver([this](PeerId /*sender*/, PeerId /*receiver*/, const Message& message) {
    const auto* reply = std::get_if<AdminReply>(&message);
    if (reply == nullptr || reply->code != StatusCode::kOk || reply->tag != kTag) return;
    nlohmann::json command = nlohmann::json::parse(reply->json);
    if (!command.contains("missing_witnesses")) return;
    KASKADE_COVER("operator: override of the quorum");
    command["command"] = "rebuild-map";
    cluster_.environment.Schedule(1ms, [this, json = command.dump()] { cluster_.SendCommand({kTag, json}); });
  });
  OverridePeriodically();
}

void OverridingOperator::OverridePeriodically() {
  Environment& environment = cluster_.environment;
  is_needed_ |= cluster_.HasExcessWitnessLoss() || cluster_.late_node != kNoNode;
  // Without witnesses, only an operator tells destroyed disks from those that are not mounted, if no node has its
  // store.
  const auto has_store = [this](const NodeProcess& node) {
    return cluster_.IsIntact(cluster_.GetMap().GetMember(node.GetNodeId()));
  };
  is_needed_ |= !cluster_.history.GetState().HasWitnesses() && !cluster_.GetMap().groups.empty() &&
                std::ranges::none_of(cluster_.nodes, has_store);
  const auto lacks_quorum = [](const MonitorProcess& process) {
    return process.IsRunning() && process.GetMonitor()->GetMapStoreHealth().state == MapStoreState::kNoQuorum;
  };
  // After a restore, an override may abandon epochs that only a silent witness holds.
  const bool may_abandon_epochs =
      (cluster_.late_node != kNoNode || environment.scenario.restores_etcd) &&
      (environment.AreFaultsActive() || !std::ranges::all_of(cluster_.nodes, &Process::IsRunning));
  if (is_needed_ && !may_abandon_epochs && std::ranges::any_of(cluster_.monitors, lacks_quorum))
    cluster_.SendCommand({kTag, R"({"command": "rebuild-map", "dry_run": true})"});
  environment.Schedule(environment.random.DrawDuration(200ms, 1s), [this] { OverridePeriodically(); });
}

}  // namespace kaskade::simulation

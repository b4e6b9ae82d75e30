#include "simulation/trusting_operator.h"

#include <nlohmann/json.hpp>

#include "monitor/admin/group_release.h"
#include "simulation/describe.h"

namespace kaskade::simulation {

TrustingOperator::TrustingOperator(Cluster& cluster) : cluster_(cluster) {
  if (!cluster.environment.scenario.trusts_disks) return;
  cluster.fabric.AddObserver([this](PeerId /*sender*/, PeerId /*receiver*/, const Message& message) {
    const auto* reply = std::get_if<AdminReply>(&message);
    if (reply == nullptr || reply->code != StatusCode::kOk) return;
    for (const auto& awaited : nlohmann::json::parse(reply->json).value("awaited_nodes", nlohmann::json::array())) {
      cluster_.environment.Schedule({}, [this, groups = awaited.at("groups")] { ReleaseGroups(groups); });
    }
  });
  RequestStatusPeriodically();
}

void TrustingOperator::RequestStatusPeriodically() {
  Environment& environment = cluster_.environment;
  if (!environment.AreFaultsActive()) return;
  cluster_.SendCommand({.json = R"({"command": "status"})"});
  environment.Schedule(environment.random.DrawDuration(20ms, 200ms), [this] { RequestStatusPeriodically(); });
}

std::map<NodeId, InspectReply> TrustingOperator::InspectVoters(
    const std::map<NodeId, std::vector<GroupId>>& groups_by_node, bool is_fenced) {
  std::map<NodeId, InspectReply> replies;
  for (const auto& [node, groups] : groups_by_node) {
    const NodeProcess& process = cluster_.nodes[node];
    DataService* service = process.IsRunning() ? process.GetNode()->GetDataService() : nullptr;
    if (service == nullptr) continue;
    const InspectRequest request{.groups = groups};
    if (is_fenced) service->HandleMessage({Role::kAdmin, 0}, FenceRequest{request});
    replies[node] = service->Inspect(request);
  }
  return replies;
}

void TrustingOperator::ReleaseGroups(const std::vector<GroupId>& groups) {
  Environment& environment = cluster_.environment;
  const Result<ReleasePlan> plan =
      PlanFencedRelease(cluster_.GetMap(), groups, std::bind_front(&TrustingOperator::InspectVoters, this));
  if (!plan.ok()) return;
  // The cluster keeps changing between the inspection and the command.
  const auto count_losses = [this] { return cluster_.destroyed_disks.size() + (cluster_.rolled_back_disk ? 1 : 0); };
  const size_t loss_count = count_losses();
  const bool had_faults = environment.AreFaultsActive();
  environment.Schedule(environment.random.DrawDuration(100us, 100ms), [=, this, plan = *plan] {
    // A source that has lost its copy since then waits for declare-lost, which this operator does not run.
    if (cluster_.environment.AreFaultsActive() != had_faults || count_losses() != loss_count) return;
    for (const auto& [group, row_version, source] : plan.groups) {
      if (!cluster_.GetMap().groups.Contains(group)) continue;
      KASKADE_TRACE(cluster_.environment, "FAULT the operator trusts the disks of G{}", group);
      const bool is_new = cluster_.lost_groups.insert(group).second;
      if (is_new && !cluster_.rolled_back_disk) cluster_.intact_released_groups.insert(group);
    }
    cluster_.SendCommand({.json = MakeReleaseRequest(plan).dump()});
  });
}

}  // namespace kaskade::simulation

#include "simulation/unmounted_disks.h"

#include <algorithm>

#include "simulation/describe.h"

namespace kaskade::simulation {

UnmountedDisks::UnmountedDisks(Cluster& cluster, DiskDamage& damage) : cluster_(cluster), damage_(damage) {
  cluster.history.AddObserver([this](const ClusterMap& /*previous*/, const MapDelta& /*delta*/) {
    if (!awaiting_registration_.empty()) cluster_.environment.Schedule({}, [this] { MountRegisteredNodes(); });
  });
  ScheduleFault();
}

void UnmountedDisks::ScheduleFault() {
  Environment& environment = cluster_.environment;
  environment.Schedule(environment.random.AddJitter(environment.scenario.fault_time / 5), [this] {
    if (!cluster_.environment.AreFaultsActive()) return;
    UnmountVoters();
    ScheduleFault();
  });
}

void UnmountedDisks::UnmountVoters() {
  Random& random = cluster_.environment.random;
  VoterSet voters = cluster_.GetMap().groups[random.DrawElement(cluster_.GetMap().groups.GetIds())].voters;
  for (const size_t count = 1 + random.DrawIndex(voters.size()); voters.size() > count;) {
    voters.erase(voters.begin() + random.DrawIndex(voters.size()));
  }
  if (!std::ranges::all_of(voters, [&](Member voter) { return damage_.CanLoseDisk(cluster_.nodes[voter.node]); }))
    return;
  for (const Member voter : voters) {
    NodeProcess& node = cluster_.nodes[voter.node];
    node.Kill(random.DrawFlag(0.5));
    DiskImage image = {node.GetImage(), node.GetWitnessImage()};
    RestartNode(node, {});
    if (voters.size() == 1) return ScheduleMount(node, std::move(image));
    awaiting_registration_[voter.node] = std::move(image);
  }
}

void UnmountedDisks::UnmountBesideRollback(GroupId group, NodeId rolled_back_node) {
  Environment& environment = cluster_.environment;
  const Member voter = environment.random.DrawElement(cluster_.GetMap().groups[group].voters);
  if (voter.node == rolled_back_node || !cluster_.IsIntact(voter)) return;
  NodeProcess& node = cluster_.nodes[voter.node];
  node.Kill(environment.random.DrawFlag(0.5));
  DiskImage image = {node.GetImage(), node.GetWitnessImage()};
  RestartNode(node, {});
  due_nodes_.insert(voter.node);
  environment.ScheduleAt(environment.GetFaultEnd(environment.random.DrawDuration(100ms, 2s)),
                         [this, &node, image = std::move(image)] {
                           due_nodes_.erase(node.GetNodeId());
                           awaiting_registration_[node.GetNodeId()] = image;
                           MountRegisteredNodes();
                         });
}

void UnmountedDisks::ScheduleMount(NodeProcess& node, DiskImage image) {
  Environment& environment = cluster_.environment;
  environment.Schedule(environment.random.DrawDuration(10ms, 1s), [this, &node, image = std::move(image)] {
    if (!cluster_.environment.AreFaultsActive()) return;
    // After a snapshot of the same store has run, this would be a rollback that the monitors cannot detect.
    if (node.GetImage().identity.store_id == image.store.identity.store_id) return;
    if (!damage_.CanLoseDisk(node)) return ScheduleMount(node, image);
    RestartNode(node, image);
  });
}

void UnmountedDisks::MountRegisteredNodes() {
  std::erase_if(awaiting_registration_, [&](const auto& entry) {
    const auto& [node, image] = entry;
    const uint64_t store_id = cluster_.history.GetState().GetLedger(node).store_id;
    if (store_id == image.store.identity.store_id) return false;
    RestartNode(cluster_.nodes[node], image);
    return true;
  });
}

void UnmountedDisks::RestartNode(NodeProcess& node, DiskImage image) {
  damage_.ReplaceDisk(node, std::move(image));
  Environment& environment = cluster_.environment;
  environment.Schedule(environment.random.DrawDuration(1ms, 200ms), [&node] { node.Start(); });
}

}  // namespace kaskade::simulation

#include "map/placement.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "map/domain_tree.h"
#include "map/primary_balancer.h"
#include "map/replica_balancer.h"

namespace kaskade {
namespace {

constexpr size_t kMinCopysetsPerNode = 16;
constexpr size_t kMaxGroupsPerCopyset = 3;  // More would leave too few sources to copy a lost node's groups from.

// Returns how many groups share one set of targets. That divides the number of each node's peers, and so the resets,
// handshakes and wake-ups when a rack fails or returns (journal/copysets.md).
size_t ChooseGroupsPerCopyset(const std::vector<PlacementNode>& nodes, size_t group_count) {
  const size_t node_count = std::ranges::count_if(nodes, [](const PlacementNode& node) { return node.weight > 0; });
  const size_t groups_per_node = group_count * kReplicaCount / node_count;
  if (node_count <= groups_per_node) return 1;  // Its groups share peers anyway.
  return std::clamp<size_t>(groups_per_node / kMinCopysetsPerNode, 1, kMaxGroupsPerCopyset);
}

// Fills the empty targets of `groups`, and evens out replicas, primaries and successors.
void CompletePlacement(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups, uint64_t seed) {
  const DomainTree domains(nodes);
  std::set<size_t> changed_groups;
  ReplicaBalancer balancer(nodes, domains, groups, changed_groups, {}, seed);
  balancer.ReplaceInvalidTargets();
  for (const PlacementGroup& group : groups) KASKADE_CHECK(!Contains(group.targets, kNoNode));
  balancer.EvenOutFirstPlacement();
  BalancePrimaries(domains.GetShares(), groups, changed_groups, SIZE_MAX);
  SpreadSuccession(domains.GetShares(), groups);
}

}  // namespace

std::vector<TargetSet> PlaceGroups(const std::vector<PlacementNode>& nodes, size_t group_count, uint64_t seed) {
  const size_t groups_per_copyset = ChooseGroupsPerCopyset(nodes, group_count);
  std::vector<PlacementGroup> copysets((group_count + groups_per_copyset - 1) / groups_per_copyset);
  CompletePlacement(nodes, copysets, seed);
  std::vector<PlacementGroup> groups(group_count);
  for (size_t index = 0; index < group_count; ++index) groups[index] = copysets[index % copysets.size()];
  CompletePlacement(nodes, groups, seed);
  std::vector<TargetSet> result;
  result.reserve(groups.size());
  for (const PlacementGroup& group : groups) result.push_back(group.targets);
  return result;
}

PlacementStep RebalanceGroups(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups,
                              const PlacementLimits& limits, uint64_t seed) {
  const DomainTree domains(nodes);
  std::set<size_t> changed_groups;
  ReplicaBalancer balancer(nodes, domains, groups, changed_groups, limits, seed);
  const bool is_cut_short = !balancer.ReplaceInvalidTargets();
  balancer.EvenOutSizes();
  // A move can take the preferred primary with it, so an earlier swap would often be undone, at the cost of a handoff.
  if (!balancer.HasBusyHost())
    BalancePrimaries(domains.GetShares(), groups, changed_groups,
                     std::min(limits.max_changes, limits.max_optional_changes));
  return {{changed_groups.begin(), changed_groups.end()},
          balancer.HasDeferredMove(),
          is_cut_short,
          {balancer.GetGroupsWithoutSpace().begin(), balancer.GetGroupsWithoutSpace().end()}};
}

}  // namespace kaskade

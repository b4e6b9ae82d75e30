#include "map/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <random>
#include <set>
#include <utility>

#include "base/check.h"

namespace kaskade {
namespace {

constexpr size_t kMaxChainsPerCall = 16;  // Each costs a pass over all groups.
constexpr size_t kMinCopysetsPerNode = 16;
constexpr size_t kMaxGroupsPerCopyset = 3;  // More would leave too few sources to copy a lost node's groups from.
constexpr double kEpsilon = 1e-6;
constexpr double kRelativeTolerance = 0.02;  // A node this near to its share, or within one replica, is balanced.

// Divides `total` in proportion to `weights`, giving no index more than its entry in `limits`.
std::vector<double> DivideWithLimits(double total, std::vector<double> weights, const std::vector<double>& limits) {
  std::vector<double> shares(weights.size());
  for (bool limited = true; limited;) {
    limited = false;
    const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
    const double remaining = total;
    for (size_t index = 0; index < weights.size(); ++index) {
      if (weights[index] <= 0) continue;
      shares[index] = remaining * weights[index] / weight_sum;
      if (shares[index] <= limits[index]) continue;
      shares[index] = limits[index];
      total -= limits[index];
      weights[index] = 0;
      limited = true;
    }
  }
  return shares;
}

class Balancer {
 public:
  Balancer(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups, size_t max_changes,
           uint64_t seed)
      : nodes_(nodes), groups_(groups), max_changes_(max_changes), random_(seed), replica_counts_(nodes.size()) {
    IndexRacks();
    ComputeShares();
    for (const PlacementGroup& group : groups_) {
      for (const NodeId node : group.targets) ++replica_counts_[node];
    }
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].may_receive && shares_[node] > 0) receivers_.push_back(node);
    }
    for (size_t count = receivers_.size(); count > 1; --count) {
      std::swap(receivers_[count - 1], receivers_[random_() % count]);
    }
  }

  // Gives each group 3 targets that have a weight and obey the rack rule, where that is possible.
  void ReplaceInvalidTargets() {
    for (GroupId group = 0; group < groups_.size() && HasBudget(); ++group) {
      TargetSet& targets = groups_[group].targets;
      targets.resize(kReplicaCount, kNoNode);
      for (size_t slot = kReplicaCount; slot-- > 0;) {
        if (targets[slot] != kNoNode && shares_[targets[slot]] > 0 && FitsRackRule(targets, slot, targets[slot])) {
          continue;
        }
        if (const NodeId node = FindEmptiestNode(targets, slot); node != kNoNode) MoveReplica(group, slot, node);
      }
    }
  }

  // Moves replicas directly from nodes above their share to nodes below it. The first placement costs no copying, so it
  // uses none of the tolerance: nodes at its edge would pass it with the next small change of the shares.
  void BalanceReplicas(bool is_first_placement) {
    const auto needs_move = [&](NodeId node) { return is_first_placement || IsUnbalanced(node); };
    std::vector<NodeId> sources(nodes_.size());
    std::iota(sources.begin(), sources.end(), 0);
    if (std::ranges::none_of(sources, needs_move)) return;
    std::vector<std::vector<GroupId>> groups_by_node(nodes_.size());
    for (GroupId group = 0; group < groups_.size(); ++group) {
      for (const NodeId node : groups_[group].targets) groups_by_node[node].push_back(group);
    }
    std::vector<NodeId> destinations = receivers_;
    while (HasBudget() && !destinations.empty()) {
      const auto destination = std::ranges::min_element(destinations, {}, [&](NodeId node) { return GetExcess(node); });
      if (GetExcess(*destination) >= 0) return;
      bool moved = false;
      for (auto source = sources.begin(); source != sources.end() && !moved; ++source) {
        std::iter_swap(
            source, std::ranges::max_element(source, sources.end(), {}, [&](NodeId node) { return GetExcess(node); }));
        if (GetExcess(*source) <= 0 || GetExcess(*source) - GetExcess(*destination) <= 1 + kEpsilon) break;
        if (!needs_move(*source) && !needs_move(*destination)) break;
        moved = MoveAnyReplica(groups_by_node[*source], *source, *destination, is_first_placement);
      }
      if (!moved) destinations.erase(destination);
    }
  }

  // Reorders targets until each node is the preferred primary of a third of its share, within one group.
  void BalancePrimaries() {
    std::vector<double> excess(nodes_.size());
    for (NodeId node = 0; node < nodes_.size(); ++node) excess[node] = -shares_[node] / kReplicaCount;
    for (const PlacementGroup& group : groups_) ++excess[group.targets[0]];
    for (bool swapped = true; swapped;) {
      swapped = false;
      for (GroupId group = 0; group < groups_.size() && HasBudget(); ++group) {
        TargetSet& targets = groups_[group].targets;
        const auto best = std::ranges::min_element(targets, {}, [&](NodeId node) { return excess[node]; });
        if (excess[targets[0]] - excess[*best] <= 1 + kEpsilon) continue;
        PromoteTarget(group, *best, excess);
        swapped = true;
      }
    }
    // A node that is still off by more than one has only neighbors that are off in the same direction.
    for (size_t chain_count = 0; chain_count < kMaxChainsPerCall && HasBudget(); ++chain_count) {
      if (!ShiftPrimaryAlongChain(0, excess) && !ShiftPrimaryAlongChain(-1, excess)) return;
    }
  }

  // Orders the second and third targets so that the groups of a failed primary go evenly to its peers.
  void SpreadSuccession() {
    std::map<std::pair<NodeId, NodeId>, size_t> pair_counts;
    std::vector<size_t> successor_counts(nodes_.size());
    for (PlacementGroup& group : groups_) {
      TargetSet& targets = group.targets;
      const auto get_load = [&](NodeId node) {
        return std::pair(pair_counts[{targets[0], node}], static_cast<double>(successor_counts[node]) / shares_[node]);
      };
      if (get_load(targets[2]) < get_load(targets[1])) std::swap(targets[1], targets[2]);
      ++pair_counts[{targets[0], targets[1]}];
      ++successor_counts[targets[1]];
    }
  }

  std::vector<GroupId> GetChangedGroups() const { return {changed_.begin(), changed_.end()}; }

 private:
  // Numbers the racks, and finds how many replicas of a group one rack must be allowed to hold.
  void IndexRacks() {
    std::map<std::string, size_t> indexes;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      const size_t rack = indexes.try_emplace(nodes_[node].rack, indexes.size()).first->second;
      rack_of_node_.push_back(rack);
      nodes_by_rack_.resize(indexes.size());
      if (!nodes_[node].rack.empty() && !nodes_[node].is_leaving) nodes_by_rack_[rack].push_back(node);
    }
    for (; max_per_rack_ < kReplicaCount; ++max_per_rack_) {
      size_t capacity = 0;
      for (const auto& rack : nodes_by_rack_) capacity += std::min(rack.size(), max_per_rack_);
      if (capacity >= kReplicaCount) break;
    }
  }

  void ComputeShares() {
    const auto group_count = static_cast<double>(groups_.size());
    std::vector<std::vector<double>> node_weights;
    std::vector<double> rack_weights;
    std::vector<double> rack_limits;
    for (const auto& rack : nodes_by_rack_) {
      std::vector<double>& weights = node_weights.emplace_back();
      for (const NodeId node : rack) weights.push_back(nodes_[node].weight);
      const size_t weighted_count = std::ranges::count_if(weights, [](double weight) { return weight > 0; });
      rack_weights.push_back(std::accumulate(weights.begin(), weights.end(), 0.0));
      rack_limits.push_back(group_count * static_cast<double>(std::min(weighted_count, max_per_rack_)));
    }
    const std::vector<double> rack_shares = DivideWithLimits(group_count * kReplicaCount, rack_weights, rack_limits);
    shares_.resize(nodes_.size());
    for (size_t rack = 0; rack < nodes_by_rack_.size(); ++rack) {
      const std::vector<double> limits(node_weights[rack].size(), group_count);
      const std::vector<double> shares = DivideWithLimits(rack_shares[rack], node_weights[rack], limits);
      for (size_t index = 0; index < shares.size(); ++index) shares_[nodes_by_rack_[rack][index]] = shares[index];
    }
  }

  bool HasBudget() const { return changed_.size() < max_changes_; }
  double GetExcess(NodeId node) const { return replica_counts_[node] - shares_[node]; }
  bool IsUnbalanced(NodeId node) const {
    return std::abs(GetExcess(node)) > std::max(1 - kEpsilon, kRelativeTolerance * shares_[node]);
  }

  // Whether `node` may be `targets[slot]`, given the other targets.
  bool FitsRackRule(const TargetSet& targets, size_t slot, NodeId node) const {
    size_t rack_count = 1;
    for (size_t other = 0; other < targets.size(); ++other) {
      if (other == slot || targets[other] == kNoNode) continue;
      if (targets[other] == node) return false;
      rack_count += rack_of_node_[targets[other]] == rack_of_node_[node] ? 1 : 0;
    }
    return rack_count <= max_per_rack_;
  }

  // Ties are broken at random, which spreads the groups of one node over many peers.
  NodeId FindEmptiestNode(const TargetSet& targets, size_t slot) {
    NodeId best = kNoNode;
    size_t index = receivers_.empty() ? 0 : random_() % receivers_.size();
    for (size_t step = 0; step < receivers_.size(); ++step, index = index + 1 == receivers_.size() ? 0 : index + 1) {
      const NodeId node = receivers_[index];
      const bool is_emptier = best == kNoNode || (replica_counts_[node] + 0.5) * shares_[best] + kEpsilon <
                                                     (replica_counts_[best] + 0.5) * shares_[node];
      if (is_emptier && FitsRackRule(targets, slot, node)) best = node;
    }
    return best;
  }

  bool MoveAnyReplica(const std::vector<GroupId>& candidates, NodeId source, NodeId destination,
                      bool allow_repeated_moves) {
    const size_t start = random_() % (candidates.size() + 1);
    const auto move_first = [&](const auto& is_eligible) {
      for (size_t step = 0; step < candidates.size(); ++step) {
        const GroupId group = candidates[(start + step) % candidates.size()];
        if (!is_eligible(groups_[group])) continue;
        const TargetSet& targets = groups_[group].targets;
        const size_t slot = std::ranges::find(targets, source) - targets.begin();
        if (slot == targets.size() || !FitsRackRule(targets, slot, destination)) continue;
        MoveReplica(group, slot, destination);
        return true;
      }
      return false;
    };
    // `destination` keeps its old copies until their targets are complete, so it may lack the space for other groups.
    return move_first([&](const PlacementGroup& group) { return Contains(group.holders, destination); }) ||
           move_first([&](const PlacementGroup& group) { return allow_repeated_moves || group.may_move; });
  }

  void PromoteTarget(GroupId group, NodeId node, std::vector<double>& excess) {
    TargetSet& targets = groups_[group].targets;
    --excess[targets[0]];
    ++excess[node];
    std::iter_swap(targets.begin(), std::ranges::find(targets, node));
    changed_.insert(group);
  }

  // Moves one preferred primary from a node with an excess above `threshold` + 1 to one below `threshold`, through the
  // shortest chain of groups. Returns false if there is none.
  bool ShiftPrimaryAlongChain(double threshold, std::vector<double>& excess) {
    const auto is_destination = [&](double value) { return value < threshold - kEpsilon; };
    std::vector<NodeId> queue;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (excess[node] > threshold + 1 + kEpsilon) queue.push_back(node);
    }
    if (queue.empty() || std::ranges::none_of(excess, is_destination)) return false;
    std::vector<std::vector<GroupId>> led_groups(nodes_.size());
    for (GroupId group = 0; group < groups_.size(); ++group) led_groups[groups_[group].targets[0]].push_back(group);
    std::vector<bool> is_reached(nodes_.size());
    for (const NodeId source : queue) is_reached[source] = true;
    std::vector<std::optional<GroupId>> reached_through(nodes_.size());
    for (size_t index = 0; index < queue.size(); ++index) {
      NodeId node = queue[index];
      if (is_destination(excess[node])) {
        while (const std::optional<GroupId> group = reached_through[node]) {
          PromoteTarget(*group, std::exchange(node, groups_[*group].targets[0]), excess);
        }
        return true;
      }
      for (const GroupId group : led_groups[node]) {
        for (const NodeId target : groups_[group].targets) {
          if (is_reached[target]) continue;
          is_reached[target] = true;
          reached_through[target] = group;
          queue.push_back(target);
        }
      }
    }
    return false;
  }

  void MoveReplica(GroupId group, size_t slot, NodeId destination) {
    NodeId& target = groups_[group].targets[slot];
    if (target != kNoNode) --replica_counts_[target];
    target = destination;
    ++replica_counts_[destination];
    groups_[group].may_move = false;
    changed_.insert(group);
  }

  const std::vector<PlacementNode>& nodes_;
  std::vector<PlacementGroup>& groups_;
  const size_t max_changes_;
  std::mt19937_64 random_;
  std::vector<double> replica_counts_;
  std::vector<double> shares_;  // The replica count that each node would have in a perfect placement.
  std::vector<size_t> rack_of_node_;
  std::vector<std::vector<NodeId>> nodes_by_rack_;
  size_t max_per_rack_ = 1;
  std::vector<NodeId> receivers_;  // In random order.
  std::set<GroupId> changed_;
};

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
  Balancer balancer(nodes, groups, groups.size() + 1, seed);
  balancer.ReplaceInvalidTargets();
  for (const PlacementGroup& group : groups) KASKADE_CHECK(!Contains(group.targets, kNoNode));
  balancer.BalanceReplicas(/*is_first_placement=*/true);
  balancer.BalancePrimaries();
  balancer.SpreadSuccession();
}

}  // namespace

std::vector<TargetSet> PlaceGroups(const std::vector<PlacementNode>& nodes, size_t group_count, uint64_t seed) {
  const size_t groups_per_copyset = ChooseGroupsPerCopyset(nodes, group_count);
  std::vector<PlacementGroup> copysets((group_count + groups_per_copyset - 1) / groups_per_copyset);
  CompletePlacement(nodes, copysets, seed);
  std::vector<PlacementGroup> groups(group_count);
  for (GroupId group = 0; group < group_count; ++group) groups[group] = copysets[group % copysets.size()];
  CompletePlacement(nodes, groups, seed);
  std::vector<TargetSet> result;
  result.reserve(groups.size());
  for (const PlacementGroup& group : groups) result.push_back(group.targets);
  return result;
}

std::vector<GroupId> RebalanceGroups(const std::vector<PlacementNode>& nodes, std::vector<PlacementGroup>& groups,
                                     size_t max_changes, uint64_t seed) {
  Balancer balancer(nodes, groups, max_changes, seed);
  balancer.ReplaceInvalidTargets();
  balancer.BalanceReplicas(/*is_first_placement=*/false);
  balancer.BalancePrimaries();
  return balancer.GetChangedGroups();
}

}  // namespace kaskade

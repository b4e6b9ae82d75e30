#include "map/replica_balancer.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <ranges>

namespace kaskade {
namespace {

constexpr double kTolerance = 0.02;    // A node this near to its share is balanced.
constexpr double kMaxTolerance = 0.5;  // While sizes are uncertain.
// A move must still help if it were this many times as large.
constexpr double kSizeMargin = 1.25;
constexpr size_t kMaxBundleSize = 4;
constexpr double kEpsilon = 1e-6;

size_t FindSlot(const TargetSet& targets, NodeId node) { return std::ranges::find(targets, node) - targets.begin(); }

double GetCopiedBytes(const PlacementGroup& group, NodeId destination) {
  return Contains(group.holders, destination) ? 0 : group.bytes;
}

}  // namespace

ReplicaBalancer::ReplicaBalancer(const std::vector<PlacementNode>& nodes, const DomainTree& domains,
                                 std::vector<PlacementGroup>& groups, std::set<size_t>& changed_groups,
                                 const PlacementLimits& limits, uint64_t seed)
    : nodes_(nodes),
      domains_(domains),
      groups_(groups),
      changed_groups_(changed_groups),
      limits_(limits),
      random_(seed),
      loads_(nodes.size()),
      tolerances_(nodes.size()),
      shares_(domains.GetShares()),
      host_move_costs_(domains.GetHostCount()),
      received_bytes_(nodes.size()),
      ranks_(nodes.size()) {
  double total_size = 0;
  double total_uncertainty = 0;
  for (const PlacementGroup& group : groups_) {
    for (const NodeId node : group.targets) {
      loads_[node] += group.size;
      tolerances_[node] += group.uncertainty;
    }
    total_uncertainty += group.uncertainty;
    total_size += group.size;
    min_size_ = std::min(min_size_, group.size);
  }
  mean_size_ = total_size / static_cast<double>(groups_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    const double uncertainty = std::max(tolerances_[node], shares_[node] * total_uncertainty);
    shares_[node] *= total_size;
    // No move helps unless one side is off by over half of its size.
    tolerances_[node] = std::max(std::clamp(uncertainty, kTolerance * shares_[node], kMaxTolerance * shares_[node]),
                                 min_size_ * kSizeMargin / 2);
    host_move_costs_[domains_.GetHost(node)] += nodes_[node].move_cost;
    ranks_[node].node = node;
    UpdateRank(node);
  }
}

void ReplicaBalancer::UpdateRank(NodeId node) {
  if (shares_[node] <= 0) return;
  ranked_nodes_.erase(ranks_[node]);
  // Rounded, so that errors of the arithmetic break no tie.
  const auto fill = static_cast<float>((loads_[node] + mean_size_ / 2) / shares_[node]);
  ranked_nodes_.insert(ranks_[node] = {fill, ranks_[node].change_count + 1, random_(), node});
}

bool ReplicaBalancer::IsUnbalanced(NodeId node) const {
  return std::abs(GetExcess(node)) > (is_first_placement_ ? 0 : tolerances_[node]) + kEpsilon * shares_[node];
}

bool ReplicaBalancer::IsBusy(NodeId node, double move_cost) const {
  const double running_cost = host_move_costs_[domains_.GetHost(node)];
  return running_cost > 0 && running_cost + move_cost > limits_.moves_per_host + kEpsilon;
}

bool ReplicaBalancer::HasSpace(NodeId node, const PlacementGroup& group) const {
  return received_bytes_[node] + GetCopiedBytes(group, node) <= nodes_[node].spare_bytes;
}

bool ReplicaBalancer::IsImprovement(NodeId source, NodeId destination, double size) const {
  const double half_size = size / 2 * (is_first_placement_ ? 1 + kEpsilon : kSizeMargin);
  return (GetExcess(source) - half_size) / shares_[source] >
         (GetExcess(destination) + half_size) / shares_[destination];
}

bool ReplicaBalancer::ReplaceInvalidTargets() {
  const size_t start = limits_.max_checks == SIZE_MAX ? 0 : random_() % (groups_.size() + 1);
  for (size_t step = 0; step < groups_.size() && HasBudget(); ++step) {
    const size_t index = start + step < groups_.size() ? start + step : start + step - groups_.size();
    TargetSet& targets = groups_[index].targets;
    targets.resize(kReplicaCount, kNoNode);
    for (size_t slot = kReplicaCount; slot-- > 0;) {
      const NodeId target = targets[slot];
      if (target != kNoNode && shares_[target] > 0 && domains_.Fits(targets, slot, target)) continue;
      if (const NodeId node = FindEmptiestNode(index, slot); node != kNoNode) MoveReplica(index, slot, node);
    }
  }
  return std::exchange(check_count_, 0) < limits_.max_checks;
}

NodeId ReplicaBalancer::FindEmptiestNode(size_t index, size_t slot) {
  const PlacementGroup& group = groups_[index];
  const NodeId source = group.targets[slot];
  const bool may_wait = source != kNoNode && !nodes_[source].is_failing;
  if (may_wait && IsBusy(source, group.move_cost)) {
    has_busy_host_ = true;
    return kNoNode;
  }
  bool has_passed_node = false;
  bool lacks_space = false;
  for (const Rank& rank : ranked_nodes_) {
    ++check_count_;
    if (has_passed_node && rank.fill > 1) break;
    if (!nodes_[rank.node].may_receive || !domains_.Fits(group.targets, slot, rank.node)) continue;
    if (!HasSpace(rank.node, group)) {
      lacks_space = true;
      continue;
    }
    if (!may_wait || !IsBusy(rank.node, group.move_cost)) return rank.node;
    has_passed_node = has_busy_host_ = true;
  }
  if (lacks_space && !has_passed_node) groups_without_space_.insert(index);
  return kNoNode;
}

void ReplicaBalancer::EvenOutFirstPlacement() {
  is_first_placement_ = true;
  EvenOutSizes();
}

void ReplicaBalancer::EvenOutSizes() {
  if (std::ranges::none_of(ranked_nodes_, [&](const Rank& rank) { return IsUnbalanced(rank.node); })) return;
  max_changes_ = std::min(limits_.max_changes, limits_.max_optional_changes);
  groups_by_node_.resize(nodes_.size());
  is_holder_.resize(nodes_.size());
  for (uint32_t index = 0; index < groups_.size(); ++index) {
    for (const NodeId node : groups_[index].targets) groups_by_node_[node].push_back(index);
    for (const NodeId node : groups_[index].holders) is_holder_[node] = true;
  }
  std::priority_queue destinations(ranked_nodes_.begin(), ranked_nodes_.end(), std::greater<Rank>());
  bool has_passed_destination = false;
  while (HasBudget() && !destinations.empty()) {
    const NodeId destination = destinations.top().node;
    destinations.pop();
    if (has_passed_destination && GetExcess(destination) >= 0) continue;
    Search search{destination, has_passed_destination};
    if (nodes_[destination].may_receive && MoveFromFullestNode(search)) {
      destinations.push(ranks_[destination]);
    } else if (!nodes_[destination].may_receive || search.has_passed_source) {
      has_passed_destination |= GetExcess(destination) < -min_size_ / 2;
    }
  }
}

bool ReplicaBalancer::MoveFromFullestNode(Search& search) {
  const NodeId destination = search.destination;
  const bool is_unbalanced = IsUnbalanced(destination) && GetExcess(destination) < 0;
  const double min_fill = std::max(ranks_[destination].fill, is_unbalanced || is_first_placement_ ? 0 : 1 + kTolerance);
  for (const Rank& rank : ranked_nodes_ | std::views::reverse) {
    const NodeId source = rank.node;
    if (rank.fill <= min_fill || ++check_count_ >= limits_.max_checks) break;
    if (search.has_passed_source && (IsBusy(destination, kEpsilon * 2) || rank.fill <= 1)) break;
    if (!is_unbalanced && !(IsUnbalanced(source) && GetExcess(source) > 0)) continue;
    if (search.has_passed_source && (IsBusy(source, kEpsilon * 2) || GetExcess(source) < min_size_ / 2)) continue;
    if (!IsImprovement(source, destination, min_size_)) continue;
    if (const std::optional<size_t> index = FindMovableGroup(source, search)) {
      MoveBundle(*index, source, destination);
      return true;
    }
  }
  return false;
}

std::optional<size_t> ReplicaBalancer::FindMovableGroup(NodeId source, Search& search) {
  const NodeId destination = search.destination;
  const std::pair fit_pair(source, domains_.GetFitClass(destination));
  if (unfit_pairs_.contains(fit_pair)) return std::nullopt;
  const std::vector<uint32_t>& candidates = groups_by_node_[source];
  const size_t start = random_() % (candidates.size() + 1);
  std::optional<size_t> found;
  bool has_fit = false;
  bool has_waiting_group = false;
  for (size_t step = 0; step < candidates.size(); ++step, ++check_count_) {
    const size_t index = candidates[(start + step) % candidates.size()];
    const PlacementGroup& group = groups_[index];
    const size_t slot = FindSlot(group.targets, source);
    // `destination` keeps its old copies until their targets are complete, so it may lack the space for other groups.
    const bool is_held = Contains(group.holders, destination);
    if (slot == group.targets.size() || (found && !is_held)) continue;
    const bool fits = domains_.Fits(group.targets, slot, destination);
    has_fit |= fits || Contains(group.targets, destination);
    if (!fits || !IsImprovement(source, destination, group.size) || !HasSpace(destination, group)) continue;
    if ((search.has_passed_source && GetExcess(source) < group.size / 2) ||
        (search.has_passed_destination && GetExcess(destination) > -group.size / 2)) {
      continue;
    }
    if (limits_.expects_splits && std::min(GetExcess(source), -GetExcess(destination)) < group.size) continue;
    const bool is_busy = !is_held && (IsBusy(source, group.move_cost) || IsBusy(destination, group.move_cost));
    if (limits_.may_even_out && !is_busy && (is_held || group.may_move || is_first_placement_)) {
      found = index;
      if (is_held || !is_holder_[destination]) break;
      continue;
    }
    has_waiting_group = true;
    has_busy_host_ |= is_busy;
    has_deferred_move_ |= !limits_.may_even_out && group.may_move;
    if (is_busy) break;
  }
  if (!has_fit) unfit_pairs_.insert(fit_pair);
  search.has_passed_source |= !found && has_waiting_group;
  return found;
}

void ReplicaBalancer::MoveBundle(size_t index, NodeId source, NodeId destination) {
  const TargetSet targets = groups_[index].targets;
  MoveReplica(index, FindSlot(targets, source), destination);
  size_t bundle_size = 1;
  check_count_ += groups_by_node_[source].size();
  for (const uint32_t other : groups_by_node_[source]) {
    const PlacementGroup& group = groups_[other];
    if (bundle_size == kMaxBundleSize || changed_groups_.size() >= max_changes_) return;
    if (!group.may_move || !std::ranges::is_permutation(group.targets, targets) || !HasSpace(destination, group))
      continue;
    if (std::min(GetExcess(source), -GetExcess(destination)) <
        group.size * (limits_.expects_splits ? 1 : kSizeMargin / 2))
      continue;
    if (IsBusy(source, group.move_cost) || IsBusy(destination, group.move_cost)) return;
    MoveReplica(other, FindSlot(group.targets, source), destination);
    ++bundle_size;
  }
}

void ReplicaBalancer::MoveReplica(size_t index, size_t slot, NodeId destination) {
  PlacementGroup& group = groups_[index];
  const NodeId source = std::exchange(group.targets[slot], destination);
  for (const auto& [node, size] : {std::pair(source, -group.size), std::pair(destination, group.size)}) {
    if (node == kNoNode) continue;
    loads_[node] += size;
    host_move_costs_[domains_.GetHost(node)] += group.move_cost;
    UpdateRank(node);
  }
  received_bytes_[destination] += GetCopiedBytes(group, destination);
  group.may_move = false;
  changed_groups_.insert(index);
}

}  // namespace kaskade

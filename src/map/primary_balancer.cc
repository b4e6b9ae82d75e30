#include "map/primary_balancer.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

namespace kaskade {
namespace {

// Each costs a pass over all groups.
constexpr size_t kMaxSwapPassCount = 16;
constexpr size_t kMaxChainCount = 16;
constexpr double kEpsilon = 1e-6;

class PrimaryBalancer {
 public:
  PrimaryBalancer(const std::vector<double>& shares, std::vector<PlacementGroup>& groups,
                  std::set<size_t>& changed_groups, size_t max_changes)
      : groups_(groups), changed_groups_(changed_groups), max_changes_(max_changes), excess_(shares.size()) {
    double total_width = 0;
    for (const PlacementGroup& group : groups_) {
      excess_[group.targets[0]] += group.width;
      total_width += group.width;
      max_width_ = std::max(max_width_, group.width);
    }
    for (NodeId node = 0; node < shares.size(); ++node) excess_[node] -= total_width * shares[node] / kReplicaCount;
  }

  bool HasBudget() const { return changed_groups_.size() < max_changes_; }

  // Promotes the least loaded target of each group where that helps. Returns whether it has promoted any.
  bool SwapWithinGroups() {
    bool has_swapped = false;
    for (size_t index = 0; index < groups_.size() && HasBudget(); ++index) {
      const TargetSet& targets = groups_[index].targets;
      const NodeId best = *std::ranges::min_element(targets, {}, [&](NodeId node) { return excess_[node]; });
      if (excess_[targets[0]] - excess_[best] <= groups_[index].width * (1 + kEpsilon)) continue;
      PromoteTarget(index, best);
      has_swapped = true;
    }
    return has_swapped;
  }

  // Moves one preferred primary from a node with an excess above `threshold` + 1 to one below `threshold`, through the
  // shortest chain of groups. These are the widest ones, which are also the unit. Returns false if there is no chain.
  bool ShiftAlongChain(double threshold) {
    const auto is_destination = [&](double excess) { return excess < (threshold - kEpsilon) * max_width_; };
    std::vector<NodeId> queue;
    for (NodeId node = 0; node < excess_.size(); ++node) {
      if (excess_[node] > (threshold + 1 + kEpsilon) * max_width_) queue.push_back(node);
    }
    if (queue.empty() || std::ranges::none_of(excess_, is_destination)) return false;
    if (led_groups_.empty()) IndexLedGroups();
    std::vector<bool> is_reached(excess_.size());
    for (const NodeId source : queue) is_reached[source] = true;
    std::vector<std::optional<size_t>> reached_through(excess_.size());
    for (size_t position = 0; position < queue.size(); ++position) {
      NodeId node = queue[position];
      if (is_destination(excess_[node])) {
        while (const std::optional<size_t> index = reached_through[node]) {
          led_groups_[node].push_back(*index);
          PromoteTarget(*index, std::exchange(node, groups_[*index].targets[0]));
          std::erase(led_groups_[node], *index);
        }
        return true;
      }
      for (const size_t index : led_groups_[node]) {
        for (const NodeId target : groups_[index].targets) {
          if (is_reached[target]) continue;
          is_reached[target] = true;
          reached_through[target] = index;
          queue.push_back(target);
        }
      }
    }
    return false;
  }

 private:
  void IndexLedGroups() {
    led_groups_.resize(excess_.size());
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (groups_[index].width == max_width_) led_groups_[groups_[index].targets[0]].push_back(index);
    }
  }

  void PromoteTarget(size_t index, NodeId node) {
    TargetSet& targets = groups_[index].targets;
    excess_[targets[0]] -= groups_[index].width;
    excess_[node] += groups_[index].width;
    std::iter_swap(targets.begin(), std::ranges::find(targets, node));
    changed_groups_.insert(index);
  }

  std::vector<PlacementGroup>& groups_;
  std::set<size_t>& changed_groups_;
  const size_t max_changes_;
  std::vector<double> excess_;  // The width that each node leads beyond its share.
  double max_width_ = 0;
  std::vector<std::vector<size_t>> led_groups_;  // Of `max_width_`, by node. Empty until a chain is needed.
};

}  // namespace

void BalancePrimaries(const std::vector<double>& shares, std::vector<PlacementGroup>& groups,
                      std::set<size_t>& changed_groups, size_t max_changes) {
  PrimaryBalancer balancer(shares, groups, changed_groups, max_changes);
  for (size_t count = 0; count < kMaxSwapPassCount; ++count) {
    if (!balancer.SwapWithinGroups()) break;
  }
  // A node that is still off by more than one group has only neighbors that are off in the same direction.
  for (size_t count = 0; count < kMaxChainCount && balancer.HasBudget(); ++count) {
    if (!balancer.ShiftAlongChain(0) && !balancer.ShiftAlongChain(-1)) break;
  }
}

void SpreadSuccession(const std::vector<double>& shares, std::vector<PlacementGroup>& groups) {
  std::map<std::pair<NodeId, NodeId>, size_t> pair_counts;
  std::vector<size_t> successor_counts(shares.size());
  for (PlacementGroup& group : groups) {
    TargetSet& targets = group.targets;
    const auto get_load = [&](NodeId node) {
      return std::pair(pair_counts[{targets[0], node}], static_cast<double>(successor_counts[node]) / shares[node]);
    };
    if (get_load(targets[2]) < get_load(targets[1])) std::swap(targets[1], targets[2]);
    ++pair_counts[{targets[0], targets[1]}];
    ++successor_counts[targets[1]];
  }
}

}  // namespace kaskade

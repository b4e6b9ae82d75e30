#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <compare>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "map/domain_tree.h"
#include "map/placement.h"

namespace kaskade {

// Plans one step of moves of replicas. A node's excess is the size of its replicas less its share. Each move that only
// evens out lowers the sum of all excess^2 / share by a margin, so moves end, and a small drift reverses none.
class ReplicaBalancer {
 public:
  // Adds the indexes of the `groups` that it changes to `changed_groups`. All references must outlive the balancer.
  ReplicaBalancer(const std::vector<PlacementNode>& nodes, const DomainTree& domains,
                  std::vector<PlacementGroup>& groups, std::set<size_t>& changed_groups, const PlacementLimits& limits,
                  uint64_t seed);

  // Gives each group 3 targets that have a weight and fit the domains, where that is possible. Each group is placed by
  // itself, so that a rebuild has as many receivers as groups. Returns false if it has run out of checks.
  bool ReplaceInvalidTargets();
  // Moves replicas while a node is off its share by more than the tolerance.
  void EvenOutSizes();
  // The first placement costs no copying, so it uses none of the tolerance: nodes at its edge would pass it with the
  // next small change of the shares.
  void EvenOutFirstPlacement();

  bool HasDeferredMove() const { return has_deferred_move_ || has_busy_host_; }
  // Whether a move has had to wait for PlacementLimits::moves_per_host.
  bool HasBusyHost() const { return has_busy_host_; }
  const std::set<size_t>& GetGroupsWithoutSpace() const { return groups_without_space_; }

 private:
  struct Rank {
    double fill = 0;          // The node's load with half a group more, over its share.
    size_t change_count = 0;  // In this step, so that a rebuild takes each receiver once.
    // Random, which spreads the groups of one node over many peers.
    uint64_t tie_breaker = 0;
    NodeId node = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // A search for a replica that can move to `destination`. Once it has passed over a better source or destination that
  // only has to wait, it takes no move that carries that side past its share, since another would have to undo it.
  struct Search {
    NodeId destination = 0;
    bool has_passed_destination = false;
    bool has_passed_source = false;
  };

  bool HasBudget() const { return changed_groups_.size() < max_changes_ && check_count_ < limits_.max_checks; }
  double GetExcess(NodeId node) const { return loads_[node] - shares_[node]; }
  bool IsUnbalanced(NodeId node) const;
  bool IsBusy(NodeId node, double move_cost) const;
  bool HasSpace(NodeId node, const PlacementGroup& group) const;
  bool IsImprovement(NodeId source, NodeId destination, double size) const;
  void UpdateRank(NodeId node);

  // Returns kNoNode if no node fits, or if the move must wait.
  NodeId FindEmptiestNode(size_t index, size_t slot);
  bool MoveFromFullestNode(Search& search);
  // Returns the index of a group whose replica on `source` can move now.
  std::optional<size_t> FindMovableGroup(NodeId source, Search& search);
  // Moves that replica, and those of a few more groups with the same targets, which keeps the number of peers low.
  void MoveBundle(size_t index, NodeId source, NodeId destination);
  void MoveReplica(size_t index, size_t slot, NodeId destination);

  const std::vector<PlacementNode>& nodes_;
  const DomainTree& domains_;
  std::vector<PlacementGroup>& groups_;
  std::set<size_t>& changed_groups_;
  const PlacementLimits limits_;
  std::mt19937_64 random_;

  std::vector<double> loads_;
  std::vector<double> tolerances_;
  std::vector<double> shares_;
  std::vector<double> host_move_costs_;
  std::vector<double> received_bytes_;  // By node, in this step.
  std::set<size_t> groups_without_space_;
  double mean_size_ = 0;
  double min_size_ = std::numeric_limits<double>::infinity();
  std::vector<Rank> ranks_;      // By node.
  std::set<Rank> ranked_nodes_;  // Those with a share.
  std::vector<std::vector<uint32_t>> groups_by_node_;
  std::vector<bool> is_holder_;  // By node: whether it is in PlacementGroup::holders of any group.
  // Sources, each with a fit class of destinations that none of its groups fits.
  boost::unordered_flat_set<std::pair<NodeId, uint32_t>> unfit_pairs_;

  size_t max_changes_ = limits_.max_changes;  // In the current search.
  size_t check_count_ = 0;
  bool is_first_placement_ = false;
  bool has_deferred_move_ = false;
  bool has_busy_host_ = false;
};

}  // namespace kaskade

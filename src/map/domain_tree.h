#pragma once

#include <vector>

#include "map/placement.h"

namespace kaskade {

// The racks and hosts of a cluster, the number of a group's replicas that each may hold, and the shares that follow.
class DomainTree {
 public:
  explicit DomainTree(const std::vector<PlacementNode>& nodes);

  size_t GetHostCount() const { return host_count_; }
  uint32_t GetHost(NodeId node) const { return domains_[node].host; }
  // Two nodes with the same number fit the same groups, apart from their own.
  uint32_t GetFitClass(NodeId node) const { return rack_limit_ == 1 ? domains_[node].rack : domains_[node].host; }
  // For each node, the part of all groups that it holds in a perfect placement: 0 to 1, and 3 in sum.
  const std::vector<double>& GetShares() const { return shares_; }

  // Whether `node` may be `targets[slot]`, given the other targets.
  bool Fits(const TargetSet& targets, size_t slot, NodeId node) const {
    size_t rack_count = 1;
    size_t host_count = 1;
    for (size_t other = 0; other < targets.size(); ++other) {
      if (other == slot || targets[other] == kNoNode) continue;
      if (targets[other] == node) return false;
      rack_count += domains_[targets[other]].rack == domains_[node].rack ? 1 : 0;
      host_count += domains_[targets[other]].host == domains_[node].host ? 1 : 0;
    }
    return rack_count <= rack_limit_ && host_count <= host_limit_;
  }

 private:
  struct Domains {
    uint32_t rack = 0;
    uint32_t host = 0;
  };
  using Host = std::vector<NodeId>;
  using Rack = std::vector<Host>;

  // Chooses the lowest rack limit, and with it the lowest host limit, under which a group has room for its replicas.
  void ChooseLimits(const std::vector<Rack>& racks);
  void ComputeShares(const std::vector<PlacementNode>& nodes, const std::vector<Rack>& racks);

  std::vector<Domains> domains_;
  size_t host_count_ = 0;
  size_t rack_limit_ = 1;
  size_t host_limit_ = 1;
  std::vector<double> shares_;
};

}  // namespace kaskade

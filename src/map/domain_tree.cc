#include "map/domain_tree.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

namespace kaskade {
namespace {

// A rack, a host or a node.
struct Claim {
  double weight = 0;
  double limit = 0;
};

Claim CombineClaims(const std::vector<Claim>& parts, size_t limit) {
  Claim sum;
  for (const Claim& part : parts) sum = {sum.weight + part.weight, sum.limit + part.limit};
  return {sum.weight, std::min(sum.limit, static_cast<double>(limit))};
}

// Divides `total` in proportion to the weights, giving no claim more than its limit.
std::vector<double> DivideWithLimits(double total, std::vector<Claim> claims) {
  std::vector<double> shares(claims.size());
  for (bool is_limited = true; is_limited;) {
    is_limited = false;
    const double share_per_weight = total / CombineClaims(claims, 0).weight;
    for (size_t index = 0; index < claims.size(); ++index) {
      Claim& claim = claims[index];
      if (claim.weight <= 0) continue;
      shares[index] = std::min(share_per_weight * claim.weight, claim.limit);
      if (shares[index] < claim.limit) continue;
      total -= claim.limit;
      claim.weight = 0;
      is_limited = true;
    }
  }
  return shares;
}

}  // namespace

DomainTree::DomainTree(const std::vector<PlacementNode>& nodes) : shares_(nodes.size()) {
  std::map<std::string_view, uint32_t> rack_indexes;
  std::map<std::pair<uint32_t, std::string_view>, uint32_t> host_indexes;
  std::vector<size_t> indexes_in_rack;  // By host.
  std::vector<Rack> racks;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const uint32_t rack = rack_indexes.try_emplace(nodes[node].rack, rack_indexes.size()).first->second;
    racks.resize(rack_indexes.size());
    auto host = static_cast<uint32_t>(indexes_in_rack.size());
    if (!nodes[node].host.empty()) host = host_indexes.try_emplace({rack, nodes[node].host}, host).first->second;
    if (host == indexes_in_rack.size()) {
      indexes_in_rack.push_back(racks[rack].size());
      racks[rack].emplace_back();
    }
    domains_.push_back({rack, host});
    if (!nodes[node].rack.empty() && !nodes[node].is_leaving) racks[rack][indexes_in_rack[host]].push_back(node);
  }
  host_count_ = indexes_in_rack.size();
  ChooseLimits(racks);
  ComputeShares(nodes, racks);
}

void DomainTree::ChooseLimits(const std::vector<Rack>& racks) {
  const auto has_room = [&](size_t host_limit) {
    size_t replica_count = 0;
    for (const Rack& rack : racks) {
      size_t rack_count = 0;
      for (const Host& host : rack) rack_count += std::min(host.size(), host_limit);
      replica_count += std::min(rack_count, rack_limit_);
    }
    return replica_count >= kReplicaCount;
  };
  while (rack_limit_ < kReplicaCount && !has_room(kReplicaCount)) ++rack_limit_;
  while (host_limit_ < rack_limit_ && !has_room(host_limit_)) ++host_limit_;
}

void DomainTree::ComputeShares(const std::vector<PlacementNode>& nodes, const std::vector<Rack>& racks) {
  const auto list_node_claims = [&](const Host& host) {
    std::vector<Claim> claims;
    for (const NodeId node : host) claims.push_back({nodes[node].weight, nodes[node].weight > 0 ? 1.0 : 0.0});
    return claims;
  };
  std::vector<std::vector<Claim>> host_claims(racks.size());
  std::vector<Claim> rack_claims;
  for (size_t rack = 0; rack < racks.size(); ++rack) {
    for (const Host& host : racks[rack])
      host_claims[rack].push_back(CombineClaims(list_node_claims(host), host_limit_));
    rack_claims.push_back(CombineClaims(host_claims[rack], rack_limit_));
  }
  const std::vector<double> rack_shares = DivideWithLimits(kReplicaCount, rack_claims);
  for (size_t rack = 0; rack < racks.size(); ++rack) {
    const std::vector<double> host_shares = DivideWithLimits(rack_shares[rack], host_claims[rack]);
    for (size_t index = 0; index < host_shares.size(); ++index) {
      const Host& host = racks[rack][index];
      const std::vector<double> shares = DivideWithLimits(host_shares[index], list_node_claims(host));
      for (size_t member = 0; member < host.size(); ++member) shares_[host[member]] = shares[member];
    }
  }
}

}  // namespace kaskade

#include "map/cluster_map.h"

#include "base/checksum.h"
#include "kaskade/batch.h"
#include "map/map_limits.h"
#include "map/quorum.h"

namespace kaskade {

std::vector<NodeId> ListMemberNodes(const GroupRow& row) {
  std::vector<NodeId> nodes;
  const auto add_node = [&](NodeId node) {
    if (!Contains(nodes, node)) nodes.push_back(node);
  };
  for (const Member voter : row.voters) add_node(voter.node);
  for (const Member member : row.past_members) add_node(member.node);
  for (const NodeId target : row.targets) add_node(target);
  if (row.stand_in != kNoNode) add_node(row.stand_in);
  return nodes;
}

bool NamesNode(const GroupRow& row, NodeId node) {
  const auto is_node = [&](Member member) { return member.node == node; };
  return Contains(row.targets, node) || row.stand_in == node ||
         std::any_of(row.voters.begin(), row.voters.end(), is_node) ||
         std::any_of(row.past_members.begin(), row.past_members.end(), is_node);
}

const NodeRecord& ClusterMap::GetNode(NodeId node) const {
  static const NodeRecord kUnused;
  return node < nodes.size() ? nodes[node] : kUnused;
}

size_t ClusterMap::CountLiveVoters(const GroupRow& row) const {
  return std::ranges::count_if(row.voters, [&](Member voter) { return IsLive(voter); });
}

bool ClusterMap::AreTargetsLiveVoters(const GroupRow& row) const {
  return std::ranges::all_of(row.targets, [&](NodeId target) { return GetNode(target).up && IsVoter(row, target); });
}

bool ClusterMap::CanEverPeer(const GroupRow& row) const {
  return IsBlockingSet(std::ranges::count_if(row.voters, [&](Member voter) { return IsCurrent(voter); }), row);
}

bool ClusterMap::HasLostLineageSource(const GroupRow& row) const {
  return Contains(row.voters, row.lineage_source) && !IsCurrent(row.lineage_source);
}

GroupId ClusterMap::GetGroupOfHash(uint64_t hash) const {
  return static_cast<GroupId>(((hash >> 32) * groups.size()) >> 32);
}

GroupId ClusterMap::GetGroupOfKey(std::string_view key) const {
  return GetGroupOfHash(HasVersion(ClusterVersion::kUpgradedClients) ? GetKeyHash(key) : HashKey(key));
}

bool ClusterMap::ApplyDelta(const MapDelta& delta) {
  const bool is_snapshot = delta.base_epoch == 0;
  if (delta.epoch <= epoch || (!is_snapshot && delta.base_epoch != epoch) || !IsValidDelta(*this, delta)) return false;
  if (is_snapshot) {
    nodes.assign(delta.nodes.size(), {});
    groups.assign(delta.rows.size(), {});
  }
  epoch = delta.epoch;
  if (delta.settings) settings = *delta.settings;
  for (const NodeChange& change : delta.nodes) {
    if (change.node >= nodes.size()) nodes.resize(size_t{change.node} + 1);
    nodes[change.node] = change.record;
  }
  groups.reserve(delta.rows.size());
  for (const RowChange& change : delta.rows) {
    if (change.group >= groups.size()) groups.resize(size_t{change.group} + 1);
    groups[change.group] = change.row;
  }
  return true;
}

MapDelta ClusterMap::MakeSnapshot() const {
  MapDelta snapshot{.epoch = epoch, .settings = settings};
  for (NodeId node = 0; node < nodes.size(); ++node) snapshot.nodes.push_back({node, nodes[node]});
  for (GroupId group = 0; group < groups.size(); ++group) snapshot.rows.push_back({group, groups[group]});
  return snapshot;
}

}  // namespace kaskade

#include "map/cluster_map.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/status.h"
#include "kaskade/batch.h"
#include "map/map_limits.h"
#include "map/quorum.h"

namespace kaskade {
namespace {

// Applies all but the rows.
void ApplyHeader(ClusterMap& map, const MapDelta& delta) {
  if (delta.base_epoch == 0) map.nodes.assign(delta.nodes.size(), {});
  map.epoch = delta.epoch;
  if (delta.settings) map.settings = *delta.settings;
  for (const NodeChange& change : delta.nodes) {
    if (change.node >= map.nodes.size()) map.nodes.resize(size_t{change.node} + 1);
    map.nodes[change.node] = change.record;
  }
}

}  // namespace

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

GroupId ClusterMap::GetGroupOfKey(std::string_view key) const {
  return GetGroupOfHash(HasVersion(ClusterVersion::kUpgradedClients) ? GetKeyHash(key) : HashKey(key));
}

bool ClusterMap::ApplyDelta(const MapDelta& delta) {
  const bool is_snapshot = delta.base_epoch == 0;
  if (delta.epoch <= epoch || (!is_snapshot && delta.base_epoch != epoch) || !IsValidDelta(*this, delta)) return false;
  ApplyHeader(*this, delta);
  if (is_snapshot || groups.empty()) groups = LeafTable(std::vector<GroupRow>(GetRootCountAfter(*this, delta)));
  groups.SetRows(delta.rows);
  return true;
}

bool ClusterMap::ApplySnapshot(const MapDelta& snapshot, LeafTable snapshot_groups) {
  if (snapshot.epoch <= epoch || !IsValidSnapshot(*this, snapshot, snapshot_groups)) return false;
  ApplyHeader(*this, snapshot);
  groups = std::move(snapshot_groups);
  return true;
}

MapDelta ClusterMap::MakeSnapshot() const {
  MapDelta snapshot = MakeSnapshotHeader();
  snapshot.rows.reserve(groups.GetCount());
  groups.VisitRows([&](GroupId group, const GroupRow& row) { snapshot.rows.push_back({group, row}); });
  return snapshot;
}

MapDelta ClusterMap::MakeSnapshotHeader() const {
  MapDelta header{.epoch = epoch, .settings = settings};
  for (NodeId node = 0; node < nodes.size(); ++node) header.nodes.push_back({node, nodes[node]});
  return header;
}

void ClusterMap::SplitGroup(GroupId group) {
  settings.SetRootGroupCount(groups.GetTree().root_count);
  groups.SetRows(MakeChildRows(groups.GetTree(), group, groups[group], epoch));
}

Result<GroupId> FindLeaf(const ClusterMap& map, uint64_t group) {
  const auto id = static_cast<GroupId>(std::min<uint64_t>(group, UINT32_MAX));
  if (map.groups.Contains(id)) return id;
  if (map.groups.IsRetired(id)) {
    return MakeError(StatusCode::kNotFound, "group {} has been split into groups {} and {}", group,
                     map.groups.GetTree().GetChild(id, 0), map.groups.GetTree().GetChild(id, 1));
  }
  return MakeError(StatusCode::kNotFound, "group {} is not one of the {} groups", group, map.groups.GetCount());
}

std::array<RowChange, 2> MakeChildRows(GroupTree tree, GroupId group, GroupRow row, Epoch epoch) {
  KASKADE_CHECK(tree.CanSplit(group));
  row.version = RowVersion(epoch);
  row.term = Term(epoch);
  return {{{tree.GetChild(group, 0), row}, {tree.GetChild(group, 1), row}}};
}

std::vector<GroupId> ListRetiredGroups(const ClusterMap& map, const MapDelta& delta) {
  std::vector<GroupId> retired;
  for (const RowChange& change : delta.rows) {
    const std::optional<GroupId> leaf = map.groups.FindCoveringLeaf(change.group);
    if (leaf && *leaf != change.group) retired.push_back(*leaf);
  }
  std::ranges::sort(retired);
  retired.erase(std::ranges::unique(retired).begin(), retired.end());
  return retired;
}

}  // namespace kaskade

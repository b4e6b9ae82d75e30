#include "map/map_limits.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr size_t kMaxPastMemberCount = 4096;

uint64_t CountHashes(HashRange range) { return uint64_t{range.last} - range.first + 1; }

// Whether `ranges` are disjoint, and have `hash_count` hashes in all.
bool IsPartition(std::vector<HashRange> ranges, uint64_t hash_count) {
  std::ranges::sort(ranges);
  uint64_t covered_count = 0;
  for (const HashRange range : ranges) covered_count += CountHashes(range);
  return covered_count == hash_count && std::ranges::adjacent_find(ranges, &HashRange::Overlaps) == ranges.end();
}

bool HasValidCounters(const MapDelta& delta) {
  return delta.epoch < kMaxCounter && std::ranges::all_of(
                                          delta.nodes,
                                          [](const NodeChange& change) {
                                            return change.node < kMaxNodeCount &&
                                                   change.record.incarnation.value() < kMaxCounter;
                                          });
}

}  // namespace

bool IsValidRow(const GroupRow& row, size_t node_count) {
  const auto is_node = [&](NodeId node) { return node < node_count; };
  const auto is_unique = [&](Member voter) { return std::ranges::count(row.voters, voter) == 1; };
  return std::max({row.version.value(), row.term.value(), row.lineage}) < kMaxCounter && row.voters.size() >= 2 &&
         Contains(row.voters, row.primary) && std::ranges::all_of(row.voters, is_unique) &&
         std::ranges::all_of(row.voters, is_node, &Member::node) && std::ranges::all_of(row.targets, is_node) &&
         (row.stand_in == kNoNode || is_node(row.stand_in)) && row.past_members.size() <= kMaxPastMemberCount &&
         std::ranges::all_of(row.past_members, is_node, &Member::node);
}

size_t GetRootCountAfter(const ClusterMap& map, const MapDelta& delta) {
  if (delta.base_epoch != 0 && !map.groups.empty()) return map.groups.GetTree().root_count;
  const uint32_t root_count = delta.settings.value_or(map.settings).GetRootGroupCount();
  return root_count != 0 ? root_count : delta.rows.size();
}

bool IsValidDelta(const ClusterMap& map, const MapDelta& delta) {
  const auto is_valid_row = [](const RowChange& change) { return IsValidRow(change.row); };
  if (!HasValidCounters(delta) || !std::ranges::all_of(delta.rows, is_valid_row)) return false;
  const size_t root_count = GetRootCountAfter(map, delta);
  if (!map.groups.empty() && root_count != map.groups.GetTree().root_count) return false;
  const GroupTree tree{static_cast<uint32_t>(root_count)};
  const ClusterSettings settings = delta.settings.value_or(map.settings);
  const bool is_whole = delta.base_epoch == 0 || map.groups.empty();
  if (settings.GetRootGroupCount() == 0) {
    if (map.groups.GetCount() > root_count) return false;
    for (size_t index = 0; index < delta.rows.size(); ++index) {
      if (is_whole ? delta.rows[index].group != index : !tree.IsRoot(delta.rows[index].group)) return false;
    }
    return true;
  }
  if (settings.GetVersion() < ClusterVersion::kUpgradedClients || settings.GetRootGroupCount() != root_count)
    return false;
  std::vector<HashRange> added_ranges;
  for (const RowChange& change : delta.rows) {
    if (!tree.IsValid(change.group) || map.groups.IsRetired(change.group)) return false;
    if (is_whole || !map.groups.Contains(change.group)) added_ranges.push_back(tree.GetRange(change.group));
  }
  if (is_whole) return IsPartition(std::move(added_ranges), uint64_t{1} << 32);
  const std::vector<GroupId> retired_groups = ListRetiredGroups(map, delta);
  uint64_t retired_hash_count = 0;
  for (const GroupId group : retired_groups) retired_hash_count += CountHashes(tree.GetRange(group));
  const auto is_retired = [&](GroupId group) { return std::ranges::binary_search(retired_groups, group); };
  return std::ranges::none_of(delta.rows, is_retired, &RowChange::group) &&
         IsPartition(std::move(added_ranges), retired_hash_count);
}

bool IsValidSnapshot(const ClusterMap& map, const MapDelta& snapshot, const LeafTable& groups) {
  if (!HasValidCounters(snapshot) || !snapshot.settings) return false;
  if (snapshot.settings->GetRootGroupCount() != 0 && snapshot.settings->GetVersion() < ClusterVersion::kUpgradedClients)
    return false;
  const auto is_retired = [&](GroupId group) { return map.groups.IsRetired(group); };
  return map.groups.empty() ||
         (groups.GetTree() == map.groups.GetTree() && std::ranges::none_of(groups.GetIds(), is_retired));
}

}  // namespace kaskade

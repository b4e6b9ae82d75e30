#include "map/map_limits.h"

#include <algorithm>

namespace kaskade {
namespace {

constexpr size_t kMaxPastMemberCount = 4096;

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

bool IsValidDelta(const ClusterMap& map, const MapDelta& delta) {
  for (const auto& [node, record] : delta.nodes) {
    if (node >= kMaxNodeCount || record.incarnation.value() >= kMaxCounter) return false;
  }
  size_t group_count = delta.base_epoch == 0 ? 0 : map.groups.size();
  for (const auto& [group, row] : delta.rows) {
    if (group > group_count || !IsValidRow(row)) return false;
    group_count += group == group_count ? 1 : 0;
  }
  return delta.epoch < kMaxCounter && group_count >= map.groups.size() &&
         (delta.base_epoch != 0 || group_count == delta.rows.size());
}

}  // namespace kaskade

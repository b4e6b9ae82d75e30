#include "monitor/stand_in_policy.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "base/instrumentation.h"
#include "monitor/node_policy.h"
#include "monitor/target_policy.h"

namespace kaskade {
namespace {

// The flag outlasts the eviction until a target has replaced the voter, which would otherwise start to pull payloads.
bool IsStandInUseful(const EpochBuilder& builder, const GroupRow& row, bool has_evicted_target) {
  const NodeRecord& record = builder.GetNode(row.stand_in);
  if (record.evicted || !record.in || record.full || Contains(row.targets, row.stand_in)) return false;
  return has_evicted_target || Contains(row.voters, builder.GetMember(row.stand_in));
}

}  // namespace

void UpdateStandIns(EpochBuilder& builder, const MonitorOptions& options, bool may_move_data) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const size_t in_count = std::ranges::count_if(nodes, &NodeRecord::in);
  const size_t down_count = std::ranges::count_if(nodes, [](const NodeRecord& node) { return node.in && !node.up; });
  const bool may_assign = options.stand_in_voters && may_move_data && !IsMassFailure(options, down_count, in_count);
  std::map<std::string_view, size_t> failed_rack_sizes;  // Of the racks in which no node is up.
  for (const NodeRecord& node : nodes) {
    if (node.in) ++failed_rack_sizes[node.rack];
  }
  for (const NodeRecord& node : nodes) {
    if (node.up) failed_rack_sizes.erase(node.rack);
  }
  // All nodes would copy metadata at once, for a rack that usually comes back.
  const auto is_in_failed_rack = [&](NodeId node) {
    const auto found = failed_rack_sizes.find(nodes[node].rack);
    return found != failed_rack_sizes.end() && found->second > 1;
  };
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    const auto evicted =
        std::ranges::find_if(row.targets, [&](NodeId target) { return builder.GetNode(target).evicted; });
    const bool has_evicted_target = evicted != row.targets.end();
    if (row.stand_in != kNoNode) {
      if (!IsStandInUseful(builder, row, has_evicted_target)) builder.EditRow(group).stand_in = kNoNode;
      continue;
    }
    if (!may_assign || !has_evicted_target || builder.CountLiveVoters(row) >= kReplicaCount) continue;
    if (is_in_failed_rack(*evicted)) continue;
    const NodeId node = ChooseSubstitute(builder, group, *evicted);
    if (node == kNoNode) continue;
    KASKADE_COVER("monitor: stand-in assigned");
    builder.EditRow(group).stand_in = node;
  }
}

}  // namespace kaskade

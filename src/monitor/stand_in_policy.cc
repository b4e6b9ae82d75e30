#include "monitor/stand_in_policy.h"

#include <algorithm>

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
    const NodeId node = ChooseSubstitute(builder, group, *evicted);
    if (node == kNoNode) continue;
    KASKADE_COVER("monitor: stand-in assigned");
    builder.EditRow(group).stand_in = node;
  }
}

}  // namespace kaskade

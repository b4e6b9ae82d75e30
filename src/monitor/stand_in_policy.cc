#include "monitor/stand_in_policy.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/instrumentation.h"
#include "monitor/mass_failure.h"
#include "monitor/target_policy.h"

namespace kaskade {
namespace {

// The flag outlasts the eviction until a target has replaced the voter, which would otherwise start to pull payloads.
bool IsStandInUseful(const EpochBuilder& builder, const GroupRow& row, bool has_evicted_target) {
  const NodeRecord& record = builder.GetNode(row.stand_in);
  if (record.evicted || !record.in || record.full || Contains(row.targets, row.stand_in)) return false;
  return has_evicted_target || builder.IsVoter(row, row.stand_in);
}

}  // namespace

void UpdateStandIns(EpochBuilder& builder, const MonitorOptions& options, bool may_move_data) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const bool may_assign = options.stand_in_voters && may_move_data && !AreTooManyNodesDown(options, nodes);
  std::set<std::string_view> failed_racks = FindFailedRacks(nodes);
  // Here a node that is up but not `in` also shows that its rack is reachable.
  for (const NodeRecord& node : nodes) {
    if (node.up) failed_racks.erase(node.rack);
  }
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
    // All nodes would copy metadata at once, for a rack that usually comes back.
    if (failed_racks.contains(nodes[*evicted].rack)) continue;
    const NodeId node = ChooseSubstitute(builder, group, *evicted);
    if (node == kNoNode) continue;
    KASKADE_COVER("monitor: stand-in assigned");
    builder.EditRow(group).stand_in = node;
  }
}

}  // namespace kaskade

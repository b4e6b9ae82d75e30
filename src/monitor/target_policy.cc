#include "monitor/target_policy.h"

#include <algorithm>
#include <tuple>

#include "base/instrumentation.h"
#include "monitor/mass_failure.h"

namespace kaskade {
namespace {

std::vector<PlacementNode> DescribeNodes(const EpochBuilder& builder, const MonitorOptions& options) {
  const std::vector<NodeRecord>& records = builder.GetNodes();
  // When many disks are full, moving their groups would only fill the others.
  const bool empties_full_nodes = !AreTooManyNodesFull(options, records);
  std::vector<PlacementNode> nodes(records.size());
  for (NodeId node = 0; node < records.size(); ++node) {
    const NodeRecord& record = records[node];
    const NodeLedger& ledger = builder.GetLedger(node);
    if (record.in || ledger.out_while_down) nodes[node].rack = record.rack;
    if (!record.in || (record.full && empties_full_nodes)) continue;
    nodes[node].weight = static_cast<double>(record.weight) * ledger.load_percent;
    nodes[node].may_receive = record.up && !record.full && !record.slow;
  }
  return nodes;
}

// Its primary promotes such a stand-in only once a voter has failed.
bool HasSpareStandIn(const EpochBuilder& builder, const GroupRow& row) {
  if (row.stand_in == kNoNode || builder.IsVoter(row, row.stand_in)) return false;
  const NodeRecord& record = builder.GetNode(row.stand_in);
  return record.up &&
         std::ranges::any_of(row.voters, [&](Member voter) { return builder.GetNode(voter.node).rack == record.rack; });
}

bool HasLoneVoter(const EpochBuilder& builder, const GroupRow& row) {
  return row.voters.size() == 2 && builder.CountLiveVoters(row) == 1 &&
         std::ranges::none_of(row.targets,
                              [&](NodeId target) { return target != row.primary.node && builder.GetNode(target).up; });
}

}  // namespace

void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options) {
  if (builder.GetGroupCount() > 0) return;
  std::vector<PlacementNode> nodes;
  for (const NodeRecord& record : builder.GetNodes()) {
    nodes.push_back(record.in ? PlacementNode{record.rack, static_cast<double>(record.weight), true} : PlacementNode{});
  }
  const size_t node_count = std::ranges::count_if(nodes, &PlacementNode::may_receive);
  if (node_count < std::max<size_t>(options.initial_node_count, kReplicaCount)) return;
  for (const TargetSet& targets : PlaceGroups(nodes, options.group_count, options.seed)) {
    const auto group = static_cast<GroupId>(builder.GetGroupCount());
    GroupRow& row = builder.EditRow(group);
    row.targets = targets;
    for (const NodeId target : targets) row.voters.push_back(builder.GetMember(target));
    builder.StartTerm(group, row.voters[0]);
  }
}

bool RebalanceTargets(EpochBuilder& builder, const MonitorOptions& options) {
  std::vector<PlacementGroup> groups;
  groups.reserve(builder.GetGroupCount());
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    groups.push_back({row.targets, builder.AreTargetsLiveVoters(row)});
  }
  const std::vector<GroupId> changed = RebalanceGroups(DescribeNodes(builder, options), groups,
                                                       options.retargets_per_epoch, options.seed + builder.GetEpoch());
  for (const GroupId group : changed) builder.EditRow(group).targets = groups[group].targets;
  return !changed.empty();
}

NodeId ChooseSubstitute(const EpochBuilder& builder, GroupId group, NodeId replaced, std::span<const uint32_t> loads) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const GroupRow& row = builder.GetRow(group);
  const auto count_rack_conflicts = [&](NodeId node) {
    return std::ranges::count_if(
        row.targets, [&](NodeId target) { return target != replaced && nodes[target].rack == nodes[node].rack; });
  };
  NodeId best = kNoNode;
  std::tuple<ptrdiff_t, bool, uint32_t> best_cost{kReplicaCount, false, 0};
  for (size_t step = 0; step < nodes.size(); ++step) {
    const auto node = static_cast<NodeId>((group + step) % nodes.size());
    const NodeRecord& record = nodes[node];
    decltype(best_cost) cost{0, record.slow, loads.empty() ? 0 : loads[node]};
    // The racks are compared last, since that costs the most.
    if (cost >= best_cost || !record.up || !record.in || record.full || node == row.primary.node ||
        Contains(row.targets, node)) {
      continue;
    }
    std::get<0>(cost) = count_rack_conflicts(node);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(node, cost);
  }
  return best;
}

void RetargetLoneVoters(EpochBuilder& builder) {
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    const GroupRow& row = builder.GetRow(group);
    if (!HasLoneVoter(builder, row) || HasSpareStandIn(builder, row)) continue;
    // Replace the target that left the voters first, since it has the least data.
    const auto replaced = std::ranges::min_element(row.targets, {}, [&](NodeId target) {
      return std::tuple(target == row.primary.node, builder.IsVoter(row, target));
    });
    const size_t slot = replaced - row.targets.begin();
    const NodeId best = ChooseSubstitute(builder, group, *replaced);
    if (best == kNoNode) continue;
    KASKADE_COVER("monitor: lone voter retargeted");
    builder.EditRow(group).targets[slot] = best;
  }
}

}  // namespace kaskade

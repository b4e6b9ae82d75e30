#include "monitor/placement/target_policy.h"

#include <algorithm>
#include <tuple>

#include "base/instrumentation.h"
#include "map/rack_rule.h"
#include "monitor/placement/mass_failure.h"

namespace kaskade {
namespace {

bool CanTakeGroups(const NodeRecord& record) { return record.up && record.in && !record.full; }

// Whether the nodes that may take the groups of `source` have space for all of them. With 3 racks, only those of its
// own rack may.
bool HasSpaceForGroups(const EpochBuilder& builder, const ReportTable& reports, NodeId source) {
  const bool has_spare_rack = ListReceivingRacks(builder).size() > kReplicaCount;
  uint64_t rack_bytes = 0;
  uint64_t other_bytes = 0;
  bool has_rack_mate = false;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    if (!CanTakeGroups(builder.GetNode(node))) continue;
    const bool is_rack_mate = SharesRack(builder, node, source);
    has_rack_mate |= is_rack_mate;
    (is_rack_mate ? rack_bytes : other_bytes) += reports.GetObservation(node).status.available_bytes;
  }
  return rack_bytes + (has_spare_rack || !has_rack_mate ? other_bytes : 0) >=
         reports.GetObservation(source).status.used_bytes;
}

std::vector<PlacementNode> DescribeNodes(const EpochBuilder& builder, const ReportTable& reports,
                                         const MonitorOptions& options) {
  const std::vector<NodeRecord>& records = builder.GetNodes();
  // When many disks are full, moving their groups would only fill the others.
  const bool empties_full_nodes = !AreTooManyNodesFull(options, records);
  const bool has_one_rack = HasOneRackLeft(records);
  std::vector<PlacementNode> nodes(records.size());
  for (NodeId node = 0; node < records.size(); ++node) {
    const NodeRecord& record = records[node];
    const NodeLedger& ledger = builder.GetLedger(node);
    nodes[node].rack = record.rack;
    // After `declare-lost` of all other racks, the groups need their copies in the last one.
    nodes[node].is_leaving = !record.in && (!ledger.out_while_down || (has_one_rack && ledger.store_id == 0));
    // Otherwise a full node keeps its reduced share, and only its excess moves.
    if (!record.in || (record.full && empties_full_nodes && HasSpaceForGroups(builder, reports, node))) continue;
    nodes[node].weight = static_cast<double>(record.weight) * ledger.load_percent;
    nodes[node].may_receive = record.up && !record.full && !record.slow;
  }
  return nodes;
}

// Returns the nodes outside the targets and the stand-in of `row` whose present store holds a copy of its group.
std::vector<NodeId> ListFormerHolders(const EpochBuilder& builder, const GroupRow& row) {
  std::vector<NodeId> holders;
  const auto add_holder = [&](Member member) {
    if (Contains(row.targets, member.node) || member.node == row.stand_in) return;
    if (builder.GetMember(member.node) == member) holders.push_back(member.node);
  };
  std::ranges::for_each(row.voters, add_holder);
  std::ranges::for_each(row.past_members, add_holder);
  return holders;
}

// Whether the primary of `row` is its only live voter, and has no learner that it could promote. A stand-in counts only
// in the rack of the other voter, where it has followed the log for this case.
bool HasLoneVoter(const EpochBuilder& builder, const GroupRow& row) {
  if (row.voters.size() != 2 || builder.CountLiveVoters(row) != 1) return false;
  const auto is_learner = [&](NodeId node) {
    return node != row.primary.node && builder.GetNode(node).up && FitsRackLimit(builder, row, {row.primary}, node);
  };
  const auto is_in_rack_of_stand_in = [&](Member voter) { return SharesRack(builder, voter.node, row.stand_in); };
  return std::ranges::none_of(row.targets, is_learner) &&
         !(is_learner(row.stand_in) && std::ranges::any_of(row.voters, is_in_rack_of_stand_in));
}

// Returns how many of the primary and the targets of `row`, apart from `replaced`, are in `rack`.
ptrdiff_t CountRackConflicts(const EpochBuilder& builder, const GroupRow& row, NodeId replaced, std::string_view rack) {
  const auto is_conflict = [&](NodeId node) { return node != replaced && builder.GetNode(node).rack == rack; };
  const ptrdiff_t count = std::ranges::count_if(row.targets, is_conflict);
  return count == 0 && is_conflict(row.primary.node) ? 1 : count;
}

}  // namespace

void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options) {
  if (builder.GetGroupCount() > 0) return;
  std::vector<PlacementNode> nodes;
  for (const NodeRecord& record : builder.GetNodes()) {
    const bool is_usable = record.in && record.weight != 0;  // `add` may name a node that was declared lost.
    nodes.push_back(is_usable ? PlacementNode{record.rack, static_cast<double>(record.weight), true} : PlacementNode{});
  }
  const size_t node_count = std::ranges::count_if(nodes, &PlacementNode::may_receive);
  if (node_count < std::max<size_t>(options.initial_node_count, kReplicaCount)) return;
  for (TargetSet targets : PlaceGroups(nodes, options.group_count, options.placement_seed.value_or(options.seed))) {
    std::ranges::rotate(targets, std::ranges::find(targets, options.initial_primary));
    const GroupId group = builder.AddRootGroup();
    GroupRow& row = builder.EditRow(group);
    row.targets = targets;
    for (const NodeId target : targets) row.voters.push_back(builder.GetMember(target));
    builder.StartTerm(group, row.voters[0]);
  }
}

bool RebalanceTargets(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options) {
  std::vector<PlacementGroup> groups;
  groups.reserve(builder.GetGroupCount());
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    groups.push_back({row.targets, builder.AreTargetsLiveVoters(row), ListFormerHolders(builder, row)});
  }
  const uint64_t seed = options.placement_seed.value_or(options.seed + builder.GetEpoch());
  const std::vector<GroupId> changed =
      RebalanceGroups(DescribeNodes(builder, reports, options), groups, options.retargets_per_epoch, seed);
  for (const size_t index : changed) builder.EditRow(builder.GetGroupIds()[index]).targets = groups[index].targets;
  return !changed.empty();
}

NodeId ChooseSubstitute(const EpochBuilder& builder, GroupId group, NodeId replaced, std::span<const uint32_t> loads) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const GroupRow& row = builder.GetRow(group);
  NodeId best = kNoNode;
  std::tuple<ptrdiff_t, bool, uint32_t> best_cost{kReplicaCount, false, 0};
  for (size_t step = 0; step < nodes.size(); ++step) {
    const auto node = static_cast<NodeId>((group + step) % nodes.size());
    const NodeRecord& record = nodes[node];
    decltype(best_cost) cost{0, record.slow, loads.empty() ? 0 : loads[node]};
    // The racks are compared last, since that costs the most.
    if (cost >= best_cost || !CanTakeGroups(record) || node == row.primary.node || Contains(row.targets, node))
      continue;
    std::get<0>(cost) = CountRackConflicts(builder, row, replaced, record.rack);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(node, cost);
  }
  return best;
}

std::set<std::string_view> ListReceivingRacks(const EpochBuilder& builder) {
  std::set<std::string_view> racks;
  for (const NodeRecord& record : builder.GetNodes()) {
    if (CanTakeGroups(record)) racks.insert(record.rack);
  }
  return racks;
}

bool HasRackForSubstitute(const EpochBuilder& builder, const GroupRow& row, NodeId replaced,
                          const std::set<std::string_view>& receiving_racks) {
  const ptrdiff_t limit = GetRackLimit(builder, row);
  return std::ranges::any_of(
      receiving_racks, [&](std::string_view rack) { return CountRackConflicts(builder, row, replaced, rack) < limit; });
}

void RetargetLoneVoters(EpochBuilder& builder, const std::function<bool(NodeId)>& may_replace_voter) {
  const std::set<std::string_view> receiving_racks = ListReceivingRacks(builder);
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    if (!HasLoneVoter(builder, row) || !may_replace_voter(row.voters[row.voters[0] == row.primary ? 1 : 0].node))
      continue;
    // Replace the target that left the voters first, since it has the least data.
    TargetSet candidates = row.targets;
    std::ranges::stable_partition(candidates, [&](NodeId target) { return !builder.IsVoter(row, target); });
    for (const NodeId replaced : candidates) {
      if (builder.GetNode(replaced).up || !HasRackForSubstitute(builder, row, replaced, receiving_racks)) continue;
      const NodeId best = ChooseSubstitute(builder, group, replaced);
      if (best == kNoNode ||
          CountRackConflicts(builder, row, replaced, builder.GetNode(best).rack) >= GetRackLimit(builder, row)) {
        continue;
      }
      KASKADE_COVER("monitor: lone voter retargeted");
      *std::ranges::find(builder.EditRow(group).targets, replaced) = best;
      break;
    }
  }
}

}  // namespace kaskade

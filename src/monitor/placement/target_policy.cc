#include "monitor/placement/target_policy.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/fill_limit.h"
#include "map/domain_rule.h"
#include "monitor/placement/mass_failure.h"
#include "monitor/placement/substitutes.h"

namespace kaskade {
namespace {

// An emptier cluster is planned as if it were this full, with the rest spread evenly over the hashes. Its few objects
// say little about the data to come, and their churn would move groups for ever.
constexpr double kMinPlannedFill = 0.05;
// Sizes are evened out only while this part of the hashes is counted, so that no move rests on guesses.
constexpr double kMinCountedWidth = 0.95;
// A smaller group takes a smaller part of MonitorOptions::moves_per_host, since its move is mostly waiting for epochs.
constexpr double kFullCostBytes = 64 << 20;
constexpr double kMinMoveCost = 1.0 / 8;

// A node whose disk is not known has the mean size of the others. All sizes are 1 if none is known.
std::vector<double> ListCapacities(const EpochBuilder& builder) {
  std::vector<double> capacities;
  for (NodeId node = 0; node < builder.GetNodes().size(); ++node) {
    const Extension<DiskProfile>& disk = builder.GetLedger(node).disk;
    capacities.push_back(disk ? static_cast<double>(disk->capacity_bytes) : 0);
  }
  const auto known_count = static_cast<double>(std::ssize(capacities) - std::ranges::count(capacities, 0));
  std::ranges::replace(capacities, 0,
                       known_count == 0 ? 1 : std::reduce(capacities.begin(), capacities.end()) / known_count);
  return capacities;
}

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

// Returns the size of the disk of `node` without other programs' files, or infinity if that is not known.
double GetUsableBytes(const EpochBuilder& builder, const ReportTable& reports, NodeId node) {
  const NodeStatus& status = reports.GetObservation(node).status;
  const NodeLedger& ledger = builder.GetLedger(node);
  const double bytes = static_cast<double>(status.used_bytes) + static_cast<double>(status.available_bytes);
  if (bytes != 0 && status.store_id == ledger.store_id) return bytes;
  return ledger.disk && ledger.disk->capacity_bytes != 0 ? static_cast<double>(ledger.disk->capacity_bytes)
                                                         : std::numeric_limits<double>::infinity();
}

std::vector<PlacementNode> DescribeNodes(const EpochBuilder& builder, const ReportTable& reports,
                                         const MonitorOptions& options, const std::vector<double>& capacities) {
  const std::vector<NodeRecord>& records = builder.GetNodes();
  // When many disks are full, moving their groups would only fill the others.
  const bool empties_full_nodes = !AreTooManyNodesFull(options, records);
  const bool has_one_rack = HasOneRackLeft(records);
  std::vector<PlacementNode> nodes(records.size());
  for (NodeId node = 0; node < records.size(); ++node) {
    const NodeRecord& record = records[node];
    const NodeLedger& ledger = builder.GetLedger(node);
    nodes[node].rack = record.rack;
    nodes[node].host = record.GetHost();
    nodes[node].is_failing = !record.up || record.full || record.slow;
    // After `declare-lost` of all other racks, the groups need their copies in the last one.
    nodes[node].is_leaving = !record.in && (!ledger.out_while_down || (has_one_rack && ledger.store_id == 0));
    // Otherwise a full node keeps its reduced share, and only its excess moves.
    if (!record.in || (record.full && empties_full_nodes && HasSpaceForGroups(builder, reports, node))) continue;
    nodes[node].weight = capacities[node] * record.weight * ledger.load_percent;
    nodes[node].may_receive = record.up && !record.full && !record.slow;
    nodes[node].spare_bytes = kMaxPlannedFill * GetUsableBytes(builder, reports, node);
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

// Charges the move that `group` is making, if it can progress, to the new targets and the voters that they replace.
void AddRunningMove(const EpochBuilder& builder, const ReportTable& reports, GroupId group, double move_cost,
                    std::vector<PlacementNode>& nodes) {
  const GroupRow& row = builder.GetRow(group);
  bool is_moving = false;
  for (const NodeId target : row.targets) {
    if (builder.IsVoter(row, target) || !CanTakeGroups(builder.GetNode(target))) continue;
    if (reports.GetGroupState(group) == GroupState::kPeering && !reports.IsReportPending(group)) return;
    nodes[target].move_cost += move_cost;
    is_moving = true;
  }
  for (const Member voter : row.voters) {
    if (is_moving && !Contains(row.targets, voter.node)) nodes[voter.node].move_cost += move_cost;
  }
}

// Sets the widths, sizes, bytes and move costs of `groups`. Returns the part of the hashes whose groups are counted.
double EstimateSizes(const EpochBuilder& builder, const UsageTable& usage, double capacity_bytes,
                     std::vector<PlacementGroup>& groups) {
  const GroupTree tree = builder.GetBase().map.groups.GetTree();
  double counted_bytes = 0;
  double counted_width = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    const GroupId id = builder.GetGroupIds()[index];
    PlacementGroup& group = groups[index];
    group.width = 1 / static_cast<double>(tree.GetWidth(tree.GetDepth(id)));
    const SizeEstimate estimate = usage.EstimateSize(id).value_or(SizeEstimate{-1});
    group.size = estimate.bytes;
    group.uncertainty = estimate.uncertain_bytes;
    if (group.size < 0) continue;
    counted_bytes += group.size;
    counted_width += group.width;
  }
  const double total_bytes = counted_width == 0 ? 0 : counted_bytes / counted_width;
  // The second term keeps the size of an empty group positive.
  const double added_bytes =
      std::max(kMinPlannedFill * capacity_bytes / kReplicaCount - total_bytes, total_bytes / 1000);
  for (PlacementGroup& group : groups) {
    const double bytes = group.size < 0 ? total_bytes * group.width : group.size;
    group.move_cost = counted_width == 0 ? kMinMoveCost : std::clamp(bytes / kFullCostBytes, kMinMoveCost, 1.0);
    group.bytes = bytes;
    group.size = bytes + added_bytes * group.width;
  }
  return counted_width;
}

// Takes from each node's spare bytes what it holds, and what it has yet to copy as a target. The counts of the groups
// lag, and omit most of the index. So what the disks hold beyond them is added to the `groups`, by their widths.
// Tombstones do not count, since a disk that is short of space has them purged.
void SubtractCommittedBytes(const EpochBuilder& builder, const ReportTable& reports,
                            std::vector<PlacementGroup>& groups, std::vector<PlacementNode>& nodes) {
  struct Holding {
    double counted_bytes = 0;
    double width = 0;
    double surplus_bytes = 0;  // Its live bytes less `counted_bytes`, or 0 if it does not report them.
  };
  std::vector<Holding> holdings(nodes.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    const GroupRow& row = builder.GetRow(builder.GetGroupIds()[index]);
    const GroupUsage* usage = reports.FindUsage(builder.GetGroupIds()[index]);
    const uint64_t tombstone_bytes = usage != nullptr && usage->tombstone_bytes ? *usage->tombstone_bytes : 0;
    const auto add_copy = [&](NodeId node) {
      holdings[node].counted_bytes += groups[index].bytes + static_cast<double>(tombstone_bytes);
      holdings[node].width += groups[index].width;
    };
    std::ranges::for_each(groups[index].holders, add_copy);
    for (const Member voter : row.voters) {
      if (Contains(row.targets, voter.node)) add_copy(voter.node);
    }
  }
  Holding total;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const NodeObservation& observation = reports.GetObservation(node);
    if (reports.FindStatus(node) == nullptr || !observation.storage.garbage_bytes) continue;
    holdings[node].surplus_bytes = static_cast<double>(observation.status.used_bytes) -
                                   static_cast<double>(*observation.storage.garbage_bytes) -
                                   holdings[node].counted_bytes;
    if (holdings[node].width == 0) continue;
    total.surplus_bytes += std::max(holdings[node].surplus_bytes, 0.0);
    total.width += holdings[node].width;
  }
  const double bytes_per_width = total.width == 0 ? 0 : total.surplus_bytes / total.width;
  for (NodeId node = 0; node < nodes.size(); ++node)
    nodes[node].spare_bytes -= std::max(holdings[node].surplus_bytes - bytes_per_width * holdings[node].width, 0.0);
  for (PlacementGroup& group : groups) {
    group.bytes += bytes_per_width * group.width;
    for (const NodeId node : group.targets) nodes[node].spare_bytes -= group.bytes;
    for (const NodeId node : group.holders) nodes[node].spare_bytes -= group.bytes;
  }
}

}  // namespace

void PlaceInitialGroups(EpochBuilder& builder, const MonitorOptions& options) {
  if (builder.GetGroupCount() > 0) return;
  const std::vector<double> capacities = ListCapacities(builder);
  std::vector<PlacementNode> nodes(capacities.size());
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const NodeRecord& record = builder.GetNode(node);
    if (!record.in || record.weight == 0) continue;  // `add` may name a node that was declared lost.
    nodes[node] = {.rack = record.rack,
                   .weight = capacities[node] * record.weight,
                   .may_receive = true,
                   .host = std::string(record.GetHost())};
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

PlacementStep RebalanceTargets(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                               bool expects_splits) {
  const ClusterMap& base = builder.GetBase().map;
  if (base.groups.empty()) return {};
  const std::vector<double> capacities = ListCapacities(builder);
  std::vector<PlacementNode> nodes = DescribeNodes(builder, reports, options, capacities);
  double capacity_bytes = 1;
  for (NodeId node = 0; node < nodes.size(); ++node) capacity_bytes += nodes[node].weight > 0 ? capacities[node] : 0;

  const std::vector<GroupId>& ids = builder.GetGroupIds();
  std::vector<PlacementGroup> groups(ids.size());
  const double counted_width = EstimateSizes(builder, reports.GetUsage(), capacity_bytes, groups);
  for (size_t index = 0; index < ids.size(); ++index) {
    const GroupRow& row = builder.GetRow(ids[index]);
    PlacementGroup& group = groups[index];
    group.targets = row.targets;
    const bool is_in_place = builder.AreTargetsLiveVoters(row);
    group.may_move = is_in_place && !builder.IsSplit(ids[index]);
    if (!is_in_place || !row.past_members.empty()) group.holders = ListFormerHolders(builder, row);
    if (!is_in_place) AddRunningMove(builder, reports, ids[index], group.move_cost, nodes);
  }
  SubtractCommittedBytes(builder, reports, groups, nodes);
  const PlacementLimits limits{
      .max_changes = options.retargets_per_epoch,
      .max_optional_changes = options.optional_retargets_per_epoch,
      .moves_per_host = options.moves_per_host,
      .max_checks = options.placement_checks_per_epoch,
      .expects_splits = expects_splits,
      .may_even_out = counted_width >= kMinCountedWidth || !base.HasVersion(ClusterVersion::kUpgradedClients)};
  const uint64_t seed = options.placement_seed.value_or(options.seed + builder.GetEpoch());
  PlacementStep step = RebalanceGroups(nodes, groups, limits, seed);
  for (const size_t index : step.changed_groups) builder.EditRow(ids[index]).targets = groups[index].targets;
  return step;
}

}  // namespace kaskade

#include "monitor/placement/substitutes.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/fill_limit.h"
#include "base/instrumentation.h"
#include "map/domain_rule.h"

namespace kaskade {
namespace {

// Whether the primary of `row` is its only live voter, and has no learner that it could promote. A stand-in counts only
// in the rack of the other voter, where it has followed the log for this case.
bool HasLoneVoter(const EpochBuilder& builder, const GroupRow& row) {
  if (row.voters.size() != 2 || builder.CountLiveVoters(row) != 1) return false;
  const auto is_learner = [&](NodeId node) {
    return node != row.primary.node && builder.GetNode(node).up && FitsDomainLimits(builder, row, {row.primary}, node);
  };
  const auto is_in_rack_of_stand_in = [&](Member voter) { return SharesRack(builder, voter.node, row.stand_in); };
  return std::ranges::none_of(row.targets, is_learner) &&
         !(is_learner(row.stand_in) && std::ranges::any_of(row.voters, is_in_rack_of_stand_in));
}

// Counts the targets of `row` in the domains of `node`, apart from `replaced`. The primary counts where no target does.
DomainCounts CountConflicts(const EpochBuilder& builder, const GroupRow& row, NodeId replaced, NodeId node) {
  TargetSet others = row.targets;
  others.erase(std::ranges::remove(others, replaced).begin(), others.end());
  const DomainCounts targets = CountInDomains(builder, others, node);
  if (row.primary.node == replaced) return targets;
  const DomainCounts primary = CountInDomains(builder, std::array{row.primary.node}, node);
  return {std::max(targets.rack, primary.rack), std::max(targets.host, primary.host)};
}

}  // namespace

bool IsFilledPast(const NodeObservation& observation, double fill) {
  const Extension<uint64_t>& garbage_bytes = observation.storage.garbage_bytes;
  return ExceedsFill(fill, observation.status.used_bytes, garbage_bytes ? *garbage_bytes : 0,
                     observation.status.available_bytes);
}

std::set<std::string_view> ListReceivingRacks(const EpochBuilder& builder) {
  std::set<std::string_view> racks;
  for (const NodeRecord& record : builder.GetNodes()) {
    if (CanTakeGroups(record)) racks.insert(record.rack);
  }
  return racks;
}

NodeId ChooseSubstitute(const EpochBuilder& builder, const ReportTable& reports, GroupId group, NodeId replaced,
                        std::span<const uint32_t> loads) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  const GroupRow& row = builder.GetRow(group);
  NodeId best = kNoNode;
  std::tuple<DomainCounts, bool, bool, uint32_t> best_cost{{kReplicaCount, 0}, false, false, 0};
  for (size_t step = 0; step < nodes.size(); ++step) {
    const auto node = static_cast<NodeId>((group + step) % nodes.size());
    const NodeRecord& record = nodes[node];
    decltype(best_cost) cost{
        {}, record.slow, IsFilledPast(reports.GetObservation(node), kMaxPlannedFill), loads.empty() ? 0 : loads[node]};
    // The domains are compared last, since that costs the most.
    if (cost >= best_cost || !CanTakeGroups(record) || node == row.primary.node || Contains(row.targets, node))
      continue;
    std::get<0>(cost) = CountConflicts(builder, row, replaced, node);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(node, cost);
  }
  return best;
}

bool FitsAsSubstitute(const EpochBuilder& builder, const GroupRow& row, NodeId replaced, NodeId node) {
  return CountConflicts(builder, row, replaced, node).IsBelow(GetDomainLimits(builder, row));
}

NodeId FindFittingSubstitute(const EpochBuilder& builder, const ReportTable& reports, GroupId group, NodeId replaced,
                             const std::set<std::string_view>& receiving_racks) {
  const GroupRow& row = builder.GetRow(group);
  const size_t limit = GetDomainLimits(builder, row).rack;
  const auto has_room = [&](std::string_view rack) {
    const auto is_conflict = [&](NodeId node) { return node != replaced && builder.GetNode(node).rack == rack; };
    return std::max<size_t>(std::ranges::count_if(row.targets, is_conflict), is_conflict(row.primary.node)) < limit;
  };
  if (std::ranges::none_of(receiving_racks, has_room)) return kNoNode;
  const NodeId best = ChooseSubstitute(builder, reports, group, replaced);
  return best != kNoNode && FitsAsSubstitute(builder, row, replaced, best) ? best : kNoNode;
}

void RetargetLoneVoters(EpochBuilder& builder, const ReportTable& reports,
                        const std::function<bool(NodeId)>& may_replace_voter) {
  const std::set<std::string_view> receiving_racks = ListReceivingRacks(builder);
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    if (!HasLoneVoter(builder, row) || !may_replace_voter(row.voters[row.voters[0] == row.primary ? 1 : 0].node))
      continue;
    // Replace the target that left the voters first, since it has the least data.
    TargetSet candidates = row.targets;
    std::ranges::stable_partition(candidates, [&](NodeId target) { return !builder.IsVoter(row, target); });
    for (const NodeId replaced : candidates) {
      if (builder.GetNode(replaced).up) continue;
      const NodeId best = FindFittingSubstitute(builder, reports, group, replaced, receiving_racks);
      if (best == kNoNode) continue;
      KASKADE_COVER("monitor: lone voter retargeted");
      *std::ranges::find(builder.EditRow(group).targets, replaced) = best;
      break;
    }
  }
}

}  // namespace kaskade

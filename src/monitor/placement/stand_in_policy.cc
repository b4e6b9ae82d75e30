#include "monitor/placement/stand_in_policy.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/instrumentation.h"
#include "map/ballot.h"
#include "monitor/placement/mass_failure.h"
#include "monitor/placement/substitutes.h"

namespace kaskade {
namespace {

// The flag outlasts the eviction until a target has replaced the voter, which would otherwise start to pull payloads.
bool IsStandInUseful(const EpochBuilder& builder, const GroupRow& row, bool has_evicted_target) {
  const NodeRecord& record = builder.GetNode(row.stand_in);
  const bool is_voter = builder.IsVoter(row, row.stand_in);
  if (record.evicted || !record.in || record.full || Contains(row.targets, row.stand_in)) return false;
  return is_voter || (has_evicted_target && record.up);
}

// Whether the stand-in of `group` cannot vote beside the targets other than `evicted`, while another node could.
bool IsStandInMisplaced(const EpochBuilder& builder, const ReportTable& reports, GroupId group, NodeId evicted,
                        const std::set<std::string_view>& receiving_racks) {
  const GroupRow& row = builder.GetRow(group);
  return !builder.IsVoter(row, row.stand_in) && !FitsAsSubstitute(builder, row, evicted, row.stand_in) &&
         FindFittingSubstitute(builder, reports, group, evicted, receiving_racks) != kNoNode;
}

// A voter that is no target, such as a former stand-in, only fills a slot if it is drained or its disk is full.
bool HasVacancy(const EpochBuilder& builder, const GroupRow& row) {
  const size_t useful_count = std::ranges::count_if(row.voters, [&](Member voter) {
    return builder.IsLive(voter) && (CanTakeGroups(builder.GetNode(voter.node)) || Contains(row.targets, voter.node));
  });
  return useful_count < kReplicaCount;
}

}  // namespace

void UpdateStandIns(EpochBuilder& builder, const ReportTable& reports, const MonitorOptions& options,
                    bool may_move_data) {
  const std::vector<NodeRecord>& nodes = builder.GetNodes();
  std::vector<std::pair<GroupId, NodeId>> vacancies;  // With the evicted target.
  std::vector<uint32_t> stand_in_counts(nodes.size());
  const std::set<std::string_view> receiving_racks = ListReceivingRacks(builder);
  for (const GroupId group : builder.GetGroupIds()) {
    const GroupRow& row = builder.GetRow(group);
    const auto evicted =
        std::ranges::find_if(row.targets, [&](NodeId target) { return builder.GetNode(target).evicted; });
    const bool has_evicted_target = evicted != row.targets.end();
    if (row.stand_in == kNoNode) {
      if (has_evicted_target && HasVacancy(builder, row)) vacancies.emplace_back(group, *evicted);
    } else if (IsStandInUseful(builder, row, has_evicted_target) &&
               !(has_evicted_target && IsStandInMisplaced(builder, reports, group, *evicted, receiving_racks))) {
      ++stand_in_counts[row.stand_in];
    } else {
      builder.EditRow(group).stand_in = kNoNode;
    }
  }
  if (vacancies.empty() || !options.stand_in_voters || !may_move_data) return;
  if (AreTooManyNodesDownBesideOneDomain(options, nodes)) return;

  size_t assigned_count = 0;
  for (const auto& [group, evicted] : vacancies) {
    const NodeId node = ChooseSubstitute(builder, reports, group, evicted, stand_in_counts);
    if (node == kNoNode) continue;
    if (!FitsAsSubstitute(builder, builder.GetRow(group), evicted, node)) {
      KASKADE_COVER("monitor: stand-in assigned in the rack of a voter");
    }
    KASKADE_COVER("monitor: stand-in assigned");
    builder.EditRow(group).stand_in = node;
    ++stand_in_counts[node];
    if (++assigned_count == options.retargets_per_epoch) return;
  }
}

}  // namespace kaskade

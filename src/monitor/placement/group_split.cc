#include "monitor/placement/group_split.h"

#include "base/status.h"
#include "monitor/placement/split_space.h"

namespace kaskade {

Status CheckReadyForSplit(const EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  for (const Member voter : builder.GetRow(group).voters) {
    if (builder.GetNode(voter.node).full) {
      return MakeError(StatusCode::kNoSpace, "group {} is not split while the disk of node {} is full", group,
                       voter.node);
    }
  }
  if (reports.GetPresumedState(group) == GroupState::kClean) return {};
  return MakeError(StatusCode::kUnavailable, "group {} is not split until it is clean; see `kaskade explain {}`", group,
                   group);
}

void SplitGroup(EpochBuilder& builder, const ReportTable& reports, GroupId group) {
  const Member primary = reports.GetActingPrimary(group);
  if (builder.GetRow(group).term != Term(builder.GetEpoch()) && builder.IsLive(primary))
    builder.StartTerm(group, primary);
  builder.SplitGroup(group);
}

Status SplitGroups(EpochBuilder& builder, const ReportTable& reports, const std::vector<uint64_t>& groups,
                   bool is_forced) {
  const ClusterMap& map = builder.GetBase().map;
  if (!map.HasVersion(ClusterVersion::kUpgradedClients)) {
    return {StatusCode::kConditionFailed, "splits need cluster version 3; run `kaskade finish-upgrade`"};
  }
  SplitSpace space(map, reports);
  for (const uint64_t number : groups) {
    if (number <= UINT32_MAX && map.groups.IsRetired(number)) continue;
    const Result<GroupId> group = FindLeaf(map, number);
    KASKADE_RETURN_IF_ERROR(group.status());
    if (!map.groups.GetTree().CanSplit(*group)) {
      return MakeError(StatusCode::kInvalidArgument, "group {} has too few hashes for another split", *group);
    }
    if (!is_forced) KASKADE_RETURN_IF_ERROR(CheckReadyForSplit(builder, reports, *group));
    KASKADE_RETURN_IF_ERROR(space.ReserveSpace(*group));
    SplitGroup(builder, reports, *group);
  }
  return {};
}

}  // namespace kaskade

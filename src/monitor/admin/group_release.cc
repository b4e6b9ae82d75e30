#include "monitor/admin/group_release.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <tuple>

#include "base/instrumentation.h"
#include "base/log.h"
#include "base/status.h"
#include "map/quorum.h"
#include "monitor/placement/voter_changes.h"
#include "monitor/quarantine_ledger.h"
#include "wire/copy_progress.h"

namespace kaskade {
namespace {

// Returns the copy of `group` on `voter`, if it is durable and waits under `row`.
Result<GroupInspection> FindWaitingCopy(const std::map<NodeId, InspectReply>& replies, GroupId group,
                                        const GroupRow& row, Member voter) {
  const auto reply = replies.find(voter.node);
  if (reply == replies.end()) {
    return MakeError(StatusCode::kConditionFailed, "node {} does not answer, or is still starting", voter.node);
  }
  if (HasUnsyncedGroup(reply->second)) {
    return MakeError(StatusCode::kConditionFailed, "node {} waits for its disk", voter.node);
  }
  const auto copy = std::ranges::find(reply->second.groups, group, &GroupInspection::group);
  if (copy == reply->second.groups.end() || copy->member != voter || copy->row_version != row.version ||
      (copy->lineage != row.lineage && copy->lineage != kDamagedLineage) || GetTerm(copy->last) >= row.term) {
    return MakeError(StatusCode::kConditionFailed, "node {} does not confirm that group {} waits", voter.node, group);
  }
  return *copy;
}

Status RestartWithoutAbsentVoter(EpochBuilder& builder, const GroupRelease& release, Epoch plan_epoch) {
  const GroupRow& row = builder.GetRow(release.group);
  const auto has_rebooted = [&](Member voter) { return builder.GetNode(voter.node).incarnation.value() > plan_epoch; };
  if (row.version != release.row_version || std::ranges::any_of(row.voters, has_rebooted) ||
      !builder.IsVoter(row, release.source)) {
    return MakeError(StatusCode::kConditionFailed, "group {} has changed since it was inspected", release.group);
  }
  KASKADE_COVER("monitor: waiting group released");
  // The absent voter stays a past member. The new lineage makes it compare all its records when it returns.
  std::vector<NodeId> holders = {release.source};
  for (const Member voter : row.voters) {
    if (voter.node != release.source) holders.push_back(voter.node);
    if (!builder.IsLive(voter)) RecordUncheckedCopy(builder, voter);
  }
  const Epoch old_lineage = row.lineage;
  KASKADE_RETURN_IF_ERROR(RestartLineage(builder, release.group, holders));
  if (KASKADE_PLANTED_BUG("release_without_lineage")) builder.EditRow(release.group).lineage = old_lineage;
  return {};
}

// Returns the entries of the leaves that are still in a released lineage.
std::map<GroupId, ReleasedLineage> ListCurrentReleases(const MonitorState& state) {
  std::map<GroupId, ReleasedLineage> releases;
  for (const ReleasedLineage& release : state.releases) {
    for (const GroupId leaf : state.map.groups.ListLeaves(release.group)) {
      if (state.map.groups[leaf].lineage == release.lineage)
        releases[leaf] = {leaf, release.lineage, release.previous_lineage};
    }
  }
  return releases;
}

void RecordReleases(EpochBuilder& builder, const std::vector<GroupId>& groups) {
  const MonitorState& base = builder.GetBase();
  if (groups.empty() || !base.map.HasVersion(ClusterVersion::kServersAfter030)) return;
  std::map<GroupId, ReleasedLineage> releases = ListCurrentReleases(base);
  for (const GroupId group : groups) {
    const ReleasedLineage first{.group = group, .previous_lineage = base.map.groups[group].lineage};
    releases.try_emplace(group, first).first->second.lineage = builder.GetEpoch();
  }
  const auto entries = std::views::values(releases);
  builder.SetReleases({entries.begin(), entries.end()});
}

std::map<NodeId, std::vector<GroupId>> ListGroupsByLiveVoter(const ClusterMap& map,
                                                             const std::vector<GroupId>& groups) {
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const GroupId group : groups) {
    for (const Member voter : map.groups.at(group).voters) {
      if (map.IsLive(voter)) groups_by_node[voter.node].push_back(group);
    }
  }
  return groups_by_node;
}

}  // namespace

Result<ReleasePlan> PlanRelease(const ClusterMap& map, const std::vector<GroupId>& groups,
                                const std::map<NodeId, InspectReply>& replies) {
  ReleasePlan plan{.epoch = map.epoch};
  for (const GroupId group : groups) {
    const GroupRow& row = map.groups.at(group);
    std::vector<GroupInspection> copies;
    for (const Member voter : row.voters) {
      if (!map.IsLive(voter)) continue;
      Result<GroupInspection> copy = FindWaitingCopy(replies, group, row, voter);
      KASKADE_RETURN_IF_ERROR(copy.status());
      copies.push_back(*std::move(copy));
    }
    // Rule O: without an absent voter, the group waits for a damaged copy that is newer than the others.
    const auto newest = std::ranges::max_element(
        copies, {}, [](const GroupInspection& copy) { return std::pair(copy.last, copy.lineage != kDamagedLineage); });
    const bool has_absent_voter = copies.size() != row.voters.size();
    if (!has_absent_voter && newest->lineage == kDamagedLineage) copies.erase(newest);
    if (copies.size() != GetBlockingSetSize(row)) {
      return MakeError(StatusCode::kConditionFailed, "group {} no longer has exactly one absent voter", group);
    }
    const auto is_damaged = [&](const GroupInspection& copy) {
      return copy.lineage == kDamagedLineage ||
             std::ranges::any_of(replies.at(copy.member.node).gauges, [&](const Counter& gauge) {
               return gauge.name == kDamagedTailGauge && gauge.value == group;
             });
    };
    const auto best = std::ranges::max_element(copies, {}, [&](const GroupInspection& copy) {
      return std::tuple(KASKADE_PLANTED_BUG("release_from_any_voter") ? LogPosition() : copy.last, !is_damaged(copy),
                        !HasGroupGauge(replies.at(copy.member.node), group, kBackfillGauge), ~copy.missing_count);
    });
    KASKADE_RETURN_IF_ERROR(CheckBackfillIsComplete(best->member.node, replies.at(best->member.node), group));
    // Only the return of an absent voter could repair a damaged entry. Without one, peering judges it (rule O).
    if (has_absent_voter ? is_damaged(*best) : best->lineage == kDamagedLineage) {
      plan.damaged_groups.push_back(group);
    } else {
      plan.groups.push_back({group, row.version, best->member.node});
    }
  }
  return plan;
}

Result<ReleasePlan> PlanFencedRelease(const ClusterMap& map, const std::vector<GroupId>& groups,
                                      const VoterInspector& inspect_voters) {
  const Result<ReleasePlan> draft =
      PlanRelease(map, groups, inspect_voters(ListGroupsByLiveVoter(map, groups), /*is_fenced=*/false));
  KASKADE_RETURN_IF_ERROR(draft.status());
  std::vector<GroupId> fenced_groups(draft->groups.size());
  std::ranges::transform(draft->groups, fenced_groups.begin(), &GroupRelease::group);
  Result<ReleasePlan> plan =
      PlanRelease(map, fenced_groups, inspect_voters(ListGroupsByLiveVoter(map, fenced_groups), /*is_fenced=*/true));
  KASKADE_RETURN_IF_ERROR(plan.status());
  std::ranges::copy(draft->damaged_groups, std::back_inserter(plan->damaged_groups));
  return plan;
}

nlohmann::json MakeReleaseRequest(const ReleasePlan& plan) {
  nlohmann::json groups = nlohmann::json::array();
  for (const auto& [group, row_version, source] : plan.groups) {
    groups.push_back({{"group", group}, {"row_version", row_version.value()}, {"source", source}});
  }
  return {{"command", "trust-disks"}, {"epoch", plan.epoch}, {"groups", groups}};
}

ReleasePlan ParseReleaseRequest(const nlohmann::json& request) {
  ReleasePlan plan{.epoch = request.at("epoch")};
  for (const nlohmann::json& release : request.at("groups")) {
    plan.groups.push_back(
        {release.at("group"), RowVersion(release.at("row_version").get<uint64_t>()), release.at("source")});
  }
  return plan;
}

nlohmann::json DescribeReleases(const MonitorState& state) {
  nlohmann::json releases = nlohmann::json::array();
  for (const auto& [group, release] : ListCurrentReleases(state))
    releases.push_back(
        {{"group", group}, {"lineage", release.lineage}, {"previous_lineage", release.previous_lineage}});
  return {{"releases", releases}};
}

std::vector<ReleasedLineage> ParseReleases(const nlohmann::json& reply) {
  std::vector<ReleasedLineage> releases;
  for (const nlohmann::json& release : reply.at("releases"))
    releases.push_back({release.at("group"), release.at("lineage"), release.at("previous_lineage")});
  return releases;
}

Status ReleaseGroups(EpochBuilder& builder, const WaitingGroupTable& waiting_groups, const ReleasePlan& plan) {
  std::set<NodeId> awaited_nodes;
  std::vector<GroupId> groups;
  for (const GroupRelease& release : plan.groups) {
    const std::optional<NodeId> node = waiting_groups.FindAwaitedNode(release.group);
    if (!node) return MakeError(StatusCode::kConditionFailed, "group {} is not known to wait", release.group);
    KASKADE_RETURN_IF_ERROR(RestartWithoutAbsentVoter(builder, release, plan.epoch));
    awaited_nodes.insert(*node);
    groups.push_back(release.group);
  }
  RecordReleases(builder, groups);
  spdlog::warn("trust-disks in epoch {}: an operator assumes intact disks; groups {} restart without nodes {}",
               builder.GetEpoch(), groups, awaited_nodes);
  return {};
}

}  // namespace kaskade

#include "admin/loss_assessment.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>
#include <thread>
#include <tuple>

#include "base/status.h"
#include "map/quorum.h"
#include "wire/copy_progress.h"

namespace kaskade {
namespace {

using Replies = std::map<NodeId, InspectReply>;
using Copies = GroupCopies;

constexpr Duration kRetryInterval = 100ms;

// Returns the members of `row` whose node runs on a later store. They may be disks that are not mounted.
std::vector<Member> ListEndedStores(const ClusterMap& map, const GroupRow& row) {
  std::vector<Member> stores = row.past_members;
  stores.insert(stores.end(), row.voters.begin(), row.voters.end());
  std::erase_if(stores, [&](Member store) { return !map.GetNode(store.node).up || map.IsLive(store); });
  return stores;
}

bool IsDamaged(const GroupInspection& copy) { return copy.lineage == kDamagedLineage; }

// Whether too few voters have a history for `row` ever to peer, although their stores exist (rule O).
bool LacksHistory(const ClusterMap& remaining, const GroupRow& row, const Copies& copies, const Replies& replies) {
  size_t reporter_count = 0;
  bool is_any_unknown = false;
  LogPosition best_intact;
  std::vector<LogPosition> damaged_positions;
  bool may_source_adopt = false;
  for (const Member voter : row.voters) {
    if (!remaining.IsCurrent(voter)) continue;
    const auto found = copies.find(voter.node);
    if (found == copies.end() || found->second.row_version.value() < row.lineage) {
      ++reporter_count;
      is_any_unknown = true;
    } else if (const GroupInspection& copy = found->second;
               copy.lineage == row.lineage && !HasGroupGauge(replies.at(voter.node), copy.group, kNoLineageGauge)) {
      ++reporter_count;
      best_intact = std::max(best_intact, copy.last);
    } else if (!IsDamaged(copy)) {
      may_source_adopt |= voter == row.lineage_source && row.voters.size() == 2;
    } else if (copy.last.index != 0 && copy.last.term + 1 >= row.lineage) {
      damaged_positions.push_back(copy.last);
    }
  }
  if (may_source_adopt && damaged_positions.empty()) return false;
  for (const LogPosition last : damaged_positions) {
    if (last.term >= row.lineage && (is_any_unknown || last <= best_intact)) ++reporter_count;
  }
  return !IsBlockingSet(reporter_count, row);
}

// Returns nothing if a blocking set of the voters has the history of `row`.
std::optional<LostGroup> RankSurvivors(GroupId group, const GroupRow& row, const Copies& copies,
                                       const Replies& replies) {
  LostGroup lost{group, row.version};
  size_t reporter_count = 0;
  bool has_complete_copy = false;
  for (const auto& [node, copy] : copies) {
    const GroupInspection survivor = ExtendToNewestRecord(copy, replies.at(node), row);
    const bool has_history = copy.last.index > 0 && copy.lineage == row.lineage;
    if (has_history && Contains(row.voters, copy.member)) ++reporter_count;
    has_complete_copy |= has_history;
    if (survivor.last.index > 0) lost.survivors.push_back(survivor);
  }
  if (IsBlockingSet(reporter_count, row)) return std::nullopt;
  // A damaged or forked copy may lack any record, so it yields to a whole log of its lineage, but not to a fragment.
  // Terms order the earlier lineages, and a copy that is being rebuilt no longer knows its own.
  std::ranges::stable_sort(lost.survivors, std::greater(), [&](const GroupInspection& copy) {
    const bool is_current =
        IsDamaged(copy) ? copy.last.term + 1 >= row.lineage || copy.last.term == 0 : copy.lineage >= row.lineage;
    const bool is_suspect = IsDamaged(copy) || HasGroupGauge(replies.at(copy.member.node), group, kForkedCopyGauge);
    return std::tuple(!is_suspect || !has_complete_copy, is_current, copy.last, !IsDamaged(copy),
                      !HasGroupGauge(replies.at(copy.member.node), group, kBackfillGauge), ~copy.missing_count);
  });
  if (lost.survivors.empty()) return lost;
  const GroupInspection& best = lost.survivors[0];
  lost.is_damaged = IsDamaged(best);
  lost.has_surviving_voter = Contains(row.voters, best.member) && (reporter_count > 0 || lost.is_damaged);
  lost.is_partial = !lost.is_damaged && best.last != copies.at(best.member.node).last;
  lost.has_newer_damaged_copy = std::ranges::any_of(
      lost.survivors, [&](const GroupInspection& copy) { return IsDamaged(copy) && copy.last > best.last; });
  return lost;
}

Status MakeSilentNodeError(NodeId node) {
  return MakeError(StatusCode::kUnavailable, "node {} does not answer, or is still starting; try again", node);
}

Status CheckAllHaveReplied(const std::map<NodeId, std::vector<GroupId>>& groups_by_node, const Replies& replies) {
  for (const NodeId node : std::views::keys(groups_by_node)) {
    if (!replies.contains(node)) return MakeSilentNodeError(node);
  }
  return {};
}

// A node that is still starting refuses at once, so this asks again until all have answered or `timeout` has passed.
Replies InspectAllNodes(AdminClient& client, const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                        Duration timeout) {
  const TimePoint deadline = ReadSystemClock().now + timeout;
  Replies replies = client.InspectNodes(groups_by_node, timeout);
  while (replies.size() < groups_by_node.size() && ReadSystemClock().now + 2 * kRetryInterval < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    replies = client.InspectNodes(groups_by_node, deadline - ReadSystemClock().now);
  }
  return replies;
}

// Fails if one of `nodes`, which may hold the best copy of `group`, is down and not among `lost_nodes`.
Status CheckNodesAreUp(const ClusterMap& map, const std::vector<NodeId>& nodes, const std::vector<NodeId>& lost_nodes,
                       GroupId group) {
  for (const NodeId node : nodes) {
    if (map.GetNode(node).up || Contains(lost_nodes, node)) continue;
    return MakeError(StatusCode::kConditionFailed,
                     "node {} is down and may hold the best copy of group {}; start it, or declare it lost too", node,
                     group);
  }
  return {};
}

// Fewer voters than a blocking set may all be behind, and then do not know which payloads they lack.
Status CheckVotersHaveReplied(const ClusterMap& remaining, GroupId group, const GroupRow& row, const Replies& replies) {
  for (const Member voter : row.voters) {
    if (!remaining.IsCurrent(voter) || replies.contains(voter.node)) continue;
    KASKADE_RETURN_IF_ERROR(CheckNodesAreUp(remaining, {voter.node}, {}, group));
    return MakeSilentNodeError(voter.node);
  }
  return {};
}

std::map<GroupId, Copies> CollectCopies(const Replies& replies) {
  std::map<GroupId, Copies> copies_by_group;
  for (const auto& [node, reply] : replies) AddCopies(node, reply, copies_by_group);
  return copies_by_group;
}

// Whether the best survivor of `lost`, whose node sent `reply`, would still be the best one after a power loss.
bool IsSourceDurable(const LostGroup& lost, const InspectReply& reply) {
  if (!HasUnsyncedGroup(reply)) return true;
  const LogPosition durable_position = ReadPositionGauges(reply, lost.group, kDurableEntryGauges);
  return std::ranges::all_of(lost.survivors | std::views::drop(1),
                             [&](const GroupInspection& other) { return other.last <= durable_position; });
}

// The other survivors discard their logs, so the best one must be durable as far as those reach (rule X). The monitors
// refuse the plan if its node has booted since the inspection.
Status WaitForDurableSources(AdminClient& client, const std::vector<LostGroup>& groups, Duration timeout) {
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const LostGroup& lost : groups) {
    if (lost.survivors.size() > 1) groups_by_node[lost.survivors[0].member.node].push_back(lost.group);
  }
  const TimePoint deadline = ReadSystemClock().now + timeout;
  while (!groups_by_node.empty()) {
    const Replies replies = InspectAllNodes(client, groups_by_node, timeout);
    KASKADE_RETURN_IF_ERROR(CheckAllHaveReplied(groups_by_node, replies));
    for (auto& [node, node_groups] : groups_by_node) {
      const InspectReply& reply = replies.at(node);
      std::erase_if(node_groups, [&](GroupId group) {
        return IsSourceDurable(*std::ranges::find(groups, group, &LostGroup::group), reply);
      });
    }
    std::erase_if(groups_by_node, [](const auto& entry) { return entry.second.empty(); });
    if (groups_by_node.empty()) break;
    if (ReadSystemClock().now >= deadline) {
      return MakeError(StatusCode::kUnavailable,
                       "node {} has a best copy but waits for its disk; free space there or restart it, and try again",
                       groups_by_node.begin()->first);
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return {};
}

// Adds those of `groups` that must restart to `assessment`. Each has a flag for LostGroup::lacks_history. A former
// member keeps its copy of a group that does not serve (rule C), so it asks nodes that the rows omit too.
Status AssessRestarts(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                      const std::map<GroupId, bool>& groups, Duration timeout, LossAssessment& assessment) {
  std::vector<NodeId> nodes;
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    if (!map.nodes[node].address.empty()) nodes.push_back(node);
    if (map.nodes[node].up) std::ranges::copy(std::views::keys(groups), std::back_inserter(groups_by_node[node]));
  }
  const Replies replies = InspectAllNodes(client, groups_by_node, timeout);
  KASKADE_RETURN_IF_ERROR(CheckAllHaveReplied(groups_by_node, replies));
  std::map<GroupId, Copies> copies_by_group = CollectCopies(replies);
  for (const auto& [group, lacks_history] : groups) {
    std::optional<LostGroup> lost = RankSurvivors(group, map.groups[group], copies_by_group[group], replies);
    if (!lost) continue;
    if (!lost->survivors.empty()) {
      const NodeId source = lost->survivors[0].member.node;
      KASKADE_RETURN_IF_ERROR(CheckBackfillIsComplete(source, replies.at(source), group));
    }
    // A former member may have a better copy than any but a voter's.
    if (!lost->has_surviving_voter) KASKADE_RETURN_IF_ERROR(CheckNodesAreUp(map, nodes, lost_nodes, group));
    lost->lacks_history = lacks_history;
    assessment.groups.push_back(*std::move(lost));
  }
  return WaitForDurableSources(client, assessment.groups, timeout);
}

// Adds those of `groups` to `assessment` of which no surviving voter holds every object. It inspects the voters again,
// and `groups` has their earlier copies.
Status AssessPayloads(AdminClient& client, const std::map<GroupId, Copies>& groups, Duration timeout,
                      LossAssessment& assessment) {
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const auto& [group, copies] : groups) {
    for (const NodeId node : std::views::keys(copies)) groups_by_node[node].push_back(group);
  }
  const Replies replies = InspectAllNodes(client, groups_by_node, timeout);
  KASKADE_RETURN_IF_ERROR(CheckAllHaveReplied(groups_by_node, replies));
  for (const auto& [group, copies] : CollectCopies(replies)) {
    if (std::optional<GroupInspection> voter = FindIncompleteCopy(groups.at(group), copies)) {
      assessment.incomplete_groups.push_back({group, *std::move(voter)});
    }
  }
  return {};
}

}  // namespace

Result<LossAssessment> AssessLoss(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                                  Duration timeout) {
  LossAssessment assessment{.epoch = map.epoch, .start_time = ReadSystemClock().now};
  ClusterMap remaining{.nodes = map.nodes};
  for (const NodeId node : lost_nodes) {
    if (map.GetNode(node).up) return MakeError(StatusCode::kConditionFailed, "node {} is up, so it is not lost", node);
    assessment.lost_members.push_back(map.GetMember(node));
    ++remaining.nodes[node].generation;
  }
  // The map does not show damage, so every group is inspected.
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const GroupId group : map.groups.GetIds()) {
    for (const NodeId node : ListMemberNodes(map.groups[group])) {
      if (map.GetNode(node).up) groups_by_node[node].push_back(group);
    }
  }
  const Replies replies = InspectAllNodes(client, groups_by_node, timeout);
  std::map<GroupId, Copies> copies_by_group = CollectCopies(replies);
  std::map<GroupId, bool> stopped_groups;
  std::map<GroupId, Copies> suspect_groups;
  const auto give_up_store = [&](Member store) {
    if (lost_nodes.empty() && !Contains(assessment.lost_members, store)) assessment.lost_members.push_back(store);
  };
  for (const GroupId group : map.groups.GetIds()) {
    const GroupRow& row = map.groups[group];
    const Copies& copies = copies_by_group[group];
    const std::vector<NodeId> members = ListMemberNodes(row);
    const bool has_stores = remaining.CanEverPeer(row) && !remaining.HasLostLineageSource(row);
    if (!has_stores || LacksHistory(remaining, row, copies, replies)) {
      KASKADE_RETURN_IF_ERROR(CheckNodesAreUp(map, members, lost_nodes, group));
      stopped_groups[group] = has_stores;
    } else if (!lost_nodes.empty() || !ListEndedStores(map, row).empty()) {
      // A node that the row omits may hold payloads as a former member.
      Copies voters = copies;
      std::erase_if(voters, [&](const auto& copy) { return !Contains(row.voters, copy.second.member); });
      // Rule O: a group that has not finished its peering may wait for a voter's previous disk.
      const auto is_before_term = [&](const auto& copy) { return GetTerm(copy.second.last) < row.term; };
      if (std::ranges::all_of(voters, is_before_term)) {
        for (const Member store : ListEndedStores(map, row)) {
          if (Contains(row.voters, store) && store.generation != kLostGeneration) give_up_store(store);
        }
        const auto is_lost = [&](Member voter) {
          return Contains(assessment.lost_members, voter) ||
                 (Contains(lost_nodes, voter.node) && voter.generation != kLostGeneration);
        };
        if (std::ranges::any_of(row.voters, is_lost)) assessment.waiting_groups.push_back(group);
      }
      if (FindIncompleteCopy(voters, voters)) {
        suspect_groups[group] = std::move(voters);
      } else if (!IsBlockingSet(voters.size(), row)) {
        KASKADE_RETURN_IF_ERROR(CheckVotersHaveReplied(remaining, group, row, replies));
      }
    }
  }
  if (!suspect_groups.empty()) KASKADE_RETURN_IF_ERROR(AssessPayloads(client, suspect_groups, timeout, assessment));
  for (const IncompleteGroup& incomplete : assessment.incomplete_groups) {
    std::ranges::for_each(ListEndedStores(map, map.groups[incomplete.group]), give_up_store);
  }
  if (!stopped_groups.empty()) {
    KASKADE_RETURN_IF_ERROR(AssessRestarts(client, map, lost_nodes, stopped_groups, timeout, assessment));
  }
  return assessment;
}

Status CheckOtherVotersHaveHistory(AdminClient& client, NodeId node, const std::map<GroupId, LogPosition>& log_ends,
                                   Duration timeout) {
  const Result<ClusterMap> map = client.WaitForMap(1, timeout);
  if (!map.ok()) return map.status();
  if (map->groups.empty()) return MakeError(StatusCode::kUnavailable, "the map of epoch {} has no groups", map->epoch);
  std::vector<GroupId> groups;
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const GroupId group : map->groups.GetIds()) {
    if (!log_ends.empty() && !log_ends.contains(group)) continue;
    groups.push_back(group);
    for (const Member voter : map->groups[group].voters) {
      if (voter.node != node && map->IsLive(voter)) groups_by_node[voter.node].push_back(group);
    }
  }
  std::map<GroupId, Copies> copies_by_group = CollectCopies(InspectAllNodes(client, groups_by_node, timeout));
  for (const GroupId group : groups) {
    const GroupRow& row = map->groups[group];
    size_t count = 0;
    size_t incomplete_count = 0;
    bool has_whole_log = false;
    for (const GroupInspection& copy : std::views::values(copies_by_group[group])) {
      if (!Contains(row.voters, copy.member) || copy.lineage != row.lineage) continue;
      if (copy.missing_count > 0) {
        ++incomplete_count;
        continue;
      }
      ++count;
      has_whole_log |= !log_ends.empty() && copy.last >= log_ends.at(group);
    }
    if (has_whole_log || IsBlockingSet(count, row)) continue;
    if (incomplete_count > 0) {
      return MakeError(StatusCode::kUnavailable,
                       "group {} needs {} other voters with a complete copy, but {} of the {} that answer lack "
                       "payloads, which lasts until those are copied or the lost objects are removed",
                       group, GetBlockingSetSize(row), incomplete_count, count + incomplete_count);
    }
    return MakeError(StatusCode::kUnavailable, "group {} needs {} other voters with a complete copy, and {} answer",
                     group, GetBlockingSetSize(row), count);
  }
  return {};
}

nlohmann::json MakeDeclareLostRequest(const LossAssessment& assessment) {
  const nlohmann::json empty = nlohmann::json::array();
  nlohmann::json request = {{"command", "declare-lost"}, {"nodes", empty}, {"generations", empty}, {"groups", empty}};
  request["epoch"] = assessment.epoch;
  for (const Member member : assessment.lost_members) {
    request["nodes"].push_back(member.node);
    request["generations"].push_back(member.generation);
  }
  for (const LostGroup& lost : assessment.groups) {
    nlohmann::json survivors = empty;
    for (const GroupInspection& copy : lost.survivors) survivors.push_back(copy.member.node);
    request["groups"].push_back({{"group", lost.group},
                                 {"row_version", lost.row_version.value()},
                                 {"survivors", survivors},
                                 {"lacks_history", lost.lacks_history}});
  }
  return request;
}

}  // namespace kaskade

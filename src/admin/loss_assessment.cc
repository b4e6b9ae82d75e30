#include "admin/loss_assessment.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <tuple>

#include "base/status.h"

namespace kaskade {

Result<LossAssessment> AssessLoss(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                                  Duration timeout) {
  LossAssessment assessment{.epoch = map.epoch};
  ClusterMap remaining{.nodes = map.nodes};
  for (const NodeId node : lost_nodes) {
    if (map.GetNode(node).up) return MakeError(StatusCode::kConditionFailed, "node {} is up, so it is not lost", node);
    assessment.lost_members.push_back(map.GetMember(node));
    ++remaining.nodes[node].generation;
  }
  std::map<GroupId, LostGroup> groups;
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    const GroupRow& row = map.groups[group];
    if (remaining.CanEverPeer(row) && !remaining.HasLostLineageSource(row)) continue;
    groups[group] = {group, row.version};
    for (const NodeId node : ListMemberNodes(row)) {
      if (Contains(lost_nodes, node)) continue;
      if (!map.GetNode(node).up) {
        return MakeError(StatusCode::kConditionFailed,
                         "node {} is down and may hold the best copy of group {}; start it, or declare it lost too",
                         node, group);
      }
      groups_by_node[node].push_back(group);
    }
  }
  const std::map<NodeId, InspectReply> replies = client.InspectNodes(groups_by_node, timeout);
  for (const auto& [node, requested_groups] : groups_by_node) {
    const auto reply = replies.find(node);
    if (reply == replies.end()) {
      return MakeError(StatusCode::kUnavailable, "node {} does not answer, or is still starting; try again", node);
    }
    for (const GroupInspection& copy : reply->second.groups) {
      if (copy.last.index > 0 && groups.contains(copy.group)) groups[copy.group].survivors.push_back(copy);
    }
  }
  for (auto& [group, lost] : groups) {
    const GroupRow& row = map.groups[group];
    const size_t reporter_count = std::ranges::count_if(lost.survivors, [&](const GroupInspection& copy) {
      return Contains(row.voters, copy.member) && copy.lineage == row.lineage;
    });
    if (reporter_count + 1 >= row.voters.size()) continue;
    std::ranges::stable_sort(lost.survivors, std::greater(), [](const GroupInspection& copy) {
      return std::tuple(copy.lineage, copy.last.term, copy.last.index, ~copy.missing_count);
    });
    lost.has_surviving_voter = reporter_count > 0 && Contains(row.voters, lost.survivors[0].member);
    assessment.groups.push_back(std::move(lost));
  }
  return assessment;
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
    request["groups"].push_back({{"group", lost.group}, {"row_version", lost.row_version}, {"survivors", survivors}});
  }
  return request;
}

}  // namespace kaskade

#include "monitor/admin/waiting_groups.h"

#include <algorithm>

#include "map/quorum.h"

namespace kaskade {

void WaitingGroupTable::HandleReport(NodeId sender, const WaitReport& report) {
  std::erase_if(waits_, [&](const auto& entry) { return entry.second.reporter == sender; });
  for (const AwaitedNodes& awaited : report.groups) {
    if (!map_.groups.Contains(awaited.group) || map_.groups[awaited.group].primary.node != sender) continue;
    waits_[awaited.group] = {sender, report.map_epoch, awaited};
  }
}

std::optional<NodeId> WaitingGroupTable::FindAwaitedNode(GroupId group) const {
  const auto found = waits_.find(group);
  const GroupHealth* health = reports_.FindHealth(group);
  if (found == waits_.end() || health == nullptr || health->state != GroupState::kPeering) return std::nullopt;
  const Wait& wait = found->second;
  const GroupRow& row = map_.groups[group];
  const bool is_current = wait.awaited.row_version == row.version && std::ranges::all_of(row.voters, [&](Member voter) {
                            return reports_.GetObservation(voter.node).changed_epoch <= wait.map_epoch;
                          });
  if (!is_current || !IsBlockingSet(map_.CountLiveVoters(row), row)) return std::nullopt;
  // A live voter is awaited if its copy is damaged.
  const bool are_all_live = map_.CountLiveVoters(row) == row.voters.size();
  const auto awaited = std::ranges::find_if(row.voters, [&](Member voter) {
    return Contains(wait.awaited.nodes, voter.node) && (are_all_live || !map_.IsLive(voter));
  });
  return awaited != row.voters.end() ? std::optional(awaited->node) : std::nullopt;
}

std::map<NodeId, std::vector<GroupId>> WaitingGroupTable::ListGroupsByAwaitedNode() const {
  std::map<NodeId, std::vector<GroupId>> groups;
  for (const auto& [group, wait] : waits_) {
    if (const std::optional<NodeId> node = FindAwaitedNode(group)) groups[*node].push_back(group);
  }
  return groups;
}

}  // namespace kaskade

#include "map/group_row.h"

namespace kaskade {

std::vector<NodeId> ListMemberNodes(const GroupRow& row) {
  std::vector<NodeId> nodes;
  const auto add_node = [&](NodeId node) {
    if (!Contains(nodes, node)) nodes.push_back(node);
  };
  for (const Member voter : row.voters) add_node(voter.node);
  for (const Member member : row.past_members) add_node(member.node);
  for (const NodeId target : row.targets) add_node(target);
  if (row.stand_in != kNoNode) add_node(row.stand_in);
  return nodes;
}

bool NamesNode(const GroupRow& row, NodeId node) {
  const auto is_node = [&](Member member) { return member.node == node; };
  return Contains(row.targets, node) || row.stand_in == node ||
         std::any_of(row.voters.begin(), row.voters.end(), is_node) ||
         std::any_of(row.past_members.begin(), row.past_members.end(), is_node);
}

}  // namespace kaskade

#include "monitor/payload_survey.h"

#include <ranges>
#include <utility>

#include "base/status.h"
#include "monitor/id_list.h"

namespace kaskade {

void PayloadSurvey::HandleReply(NodeId node, const InspectReply& reply) {
  if (reply.tag != tag_ || awaited_nodes_.erase(node) == 0) return;
  AddCopies(node, reply, rounds_.back());
  if (!awaited_nodes_.empty() || rounds_.size() > 1) return;
  StartRound();
  SendRequests();
}

Result<std::set<GroupId>> PayloadSurvey::ListIncompleteGroups(GroupsByNode groups_by_node, TimePoint request_time) {
  constexpr Duration kMaxAge = 2s;
  std::set<GroupId> groups;
  if (groups_by_node.empty()) return groups;
  if (start_time_ + kMaxAge < request_time || groups_by_node != groups_by_node_) {
    start_time_ = clock_.now;
    groups_by_node_ = std::move(groups_by_node);
    rounds_.clear();
    StartRound();
  }
  if (!awaited_nodes_.empty()) {
    SendRequests();
    return MakeError(StatusCode::kUnavailable, "{} nodes have not said which payloads they lack, among them {}",
                     awaited_nodes_.size(), FormatFirstIds(std::vector(awaited_nodes_.begin(), awaited_nodes_.end())));
  }
  for (const auto& [group, copies] : rounds_.back()) {
    if (FindIncompleteCopy(rounds_.front()[group], copies)) groups.insert(group);
  }
  return groups;
}

void PayloadSurvey::StartRound() {
  ++tag_;
  rounds_.emplace_back();
  const auto nodes = std::views::keys(groups_by_node_);
  awaited_nodes_ = {nodes.begin(), nodes.end()};
}

void PayloadSurvey::SendRequests() {
  for (const NodeId node : awaited_nodes_) {
    const PeerId peer = MakeNodePeer(node);
    if (!network_.IsCongested(peer)) network_.Send(peer, InspectRequest{tag_, groups_by_node_.at(node)});
  }
}

}  // namespace kaskade

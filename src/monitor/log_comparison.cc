#include "monitor/log_comparison.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/status.h"
#include "monitor/id_list.h"

namespace kaskade {
namespace {

// A log that has an entry has all that precede it in any other log. Term 0 stands for a log without requests.
bool ExtendsLog(const std::vector<LogPosition>& last_requests, const std::vector<LogPosition>& prefix_requests) {
  if (last_requests.empty() || prefix_requests.empty()) return false;
  const LogPosition prefix_end = prefix_requests.back();
  if (last_requests.back() == prefix_end) return false;
  return prefix_end.term == 0 || std::ranges::any_of(last_requests, [&](LogPosition position) {
           return position.term == prefix_end.term && position.index >= prefix_end.index;
         });
}

}  // namespace

void LogComparison::HandleReply(NodeId node, const InspectReply& reply) {
  const auto store = stores_.find(node);
  if (store == stores_.end() || store->second.boot_nonce != reply.tag) return;
  store->second.has_reply = true;
  for (const GroupInspection& copy : reply.groups) {
    if (auto positions = Decode<std::vector<LogPosition>>(copy.description))
      store->second.last_requests[copy.group] = *std::move(positions);
  }
}

bool LogComparison::FetchLastRequests(const BootRequest& boot) {
  StoreRequests& store = stores_[boot.node];
  if (store.boot_nonce != boot.boot_nonce) store = {.boot_nonce = boot.boot_nonce};
  const PeerId peer = MakeNodePeer(boot.node);
  if (store.has_reply) return true;
  InspectRequest request{.tag = boot.boot_nonce};
  for (const StoredLog& log : boot.logs) {
    if (log.group != kEpochMarkGroup) request.groups.push_back(log.group);
  }
  if (!network_.IsCongested(peer)) network_.Send(peer, std::move(request));
  return false;
}

Status LogComparison::PreferLongerLogs(const SurvivingStores& stores, const MonitorState& state,
                                       RecoveredVoters& recovered) {
  std::set<NodeId> witnesses;
  for (const auto& [node, boot] : stores.boots) {
    if (stores.lost_epoch_claims.contains(node) || FindNewestEpoch(boot) > state.map.epoch) witnesses.insert(node);
  }
  const auto is_witness = [&](NodeId node) { return witnesses.contains(node); };
  std::set<NodeId> compared_nodes;
  std::vector<GroupId> groups;
  for (const auto& [group, survivors] : recovered.restarted_groups) {
    if (std::ranges::none_of(survivors, is_witness) || is_witness(survivors[0])) continue;
    groups.push_back(group);
    compared_nodes.insert(survivors.begin(), survivors.end());
  }
  std::erase_if(compared_nodes, [&](NodeId node) { return FetchLastRequests(stores.boots.at(node)); });
  if (!compared_nodes.empty()) {
    return MakeError(StatusCode::kUnavailable, "{} nodes have not said which requests their logs hold, among them {}",
                     compared_nodes.size(), FormatFirstIds(std::vector(compared_nodes.begin(), compared_nodes.end())));
  }
  for (const GroupId group : groups) {
    std::vector<NodeId>& survivors = recovered.restarted_groups.at(group);
    const auto source = std::ranges::find_if(survivors, [&](NodeId node) {
      return is_witness(node) &&
             ExtendsLog(stores_[node].last_requests[group], stores_[survivors[0]].last_requests[group]);
    });
    if (source != survivors.end()) std::rotate(survivors.begin(), source, source + 1);
  }
  return {};
}

}  // namespace kaskade

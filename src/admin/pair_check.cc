#include "admin/pair_check.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/random.h"
#include "base/status.h"

namespace kaskade {
namespace {

constexpr Duration kPollInterval = 20ms;

std::map<NodeId, PairCheckRequest> MakeRequests(const ClusterMap& map, const std::set<NodeId>& stopped_nodes) {
  std::map<NodeId, std::set<NodeId>> peers_by_node;
  for (const GroupRow& row : map.groups) {
    const auto is_stopped = [&](Member voter) { return stopped_nodes.contains(voter.node) && map.IsLive(voter); };
    if (std::ranges::none_of(row.voters, is_stopped)) continue;
    for (const Member voter : row.voters) {
      for (const Member peer : row.voters) {
        if (voter != peer && !is_stopped(voter) && !is_stopped(peer)) peers_by_node[voter.node].insert(peer.node);
      }
    }
  }
  const uint64_t check_id = GenerateRandomInteger();
  std::map<NodeId, PairCheckRequest> requests;
  for (const auto& [node, peers] : peers_by_node)
    requests[node] = {.check_id = check_id, .peers = {peers.begin(), peers.end()}};
  return requests;
}

}  // namespace

Status CheckRemainingPairs(AdminClient& client, const ClusterMap& map, const std::vector<NodeId>& stopped_nodes,
                           Duration timeout) {
  if (!map.HasVersion(ClusterVersion::kServersAfter030)) return {};
  const TimePoint deadline = ReadSystemClock().now + timeout;
  std::map<NodeId, PairCheckRequest> requests = MakeRequests(map, {stopped_nodes.begin(), stopped_nodes.end()});
  std::map<NodeId, PairCheckReply> failures;
  while (!requests.empty() && ReadSystemClock().now < deadline) {
    for (auto& [node, reply] : client.CheckPairs(requests, deadline - ReadSystemClock().now)) {
      if (reply.is_synced && reply.silent_peers.empty()) requests.erase(node);
      failures[node] = std::move(reply);
    }
    if (!requests.empty()) std::this_thread::sleep_for(kPollInterval);
  }
  if (requests.empty()) return {};
  // A silent node also keeps its peers from passing.
  const auto silent =
      std::ranges::find_if(requests, [&](const auto& entry) { return !failures.contains(entry.first); });
  const NodeId node = (silent != requests.end() ? silent : requests.begin())->first;
  const std::string cause = silent != requests.end() ? "does not answer"
                            : !failures[node].is_synced
                                ? "has not finished a sync"
                                : fmt::format("gets no answer from node {}", failures[node].silent_peers.front());
  return MakeError(StatusCode::kConditionFailed, "groups would depend on node {}, which {}", node, cause);
}

}  // namespace kaskade

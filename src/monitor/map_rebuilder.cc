#include "monitor/map_rebuilder.h"

#include <fmt/ranges.h>

#include <utility>

#include "base/status.h"
#include "monitor/boot_registry.h"
#include "monitor/voter_recovery.h"

namespace kaskade {
namespace {

// Stands for a store whose identity was lost. No boot matches it, so the node's next boot raises its generation.
constexpr uint64_t kUnknownStoreId = UINT64_MAX;
constexpr Duration kMaxStatusAge = 15s;
// A booting node repeats its request several times within this time.
constexpr Duration kMaxBootAge = 3s;
constexpr const char* kRestartAdvice = "restart all nodes, so that they report what their stores hold";

std::string FormatNodes(std::vector<NodeId> nodes) {
  constexpr size_t kMaxListedNodes = 10;
  nodes.resize(std::min(nodes.size(), kMaxListedNodes));
  return fmt::format("{}", fmt::join(nodes, ", "));
}

}  // namespace

MapRebuilder::MapRebuilder(const Clock& clock, EpochLog& log, const ReportTable& reports, Network& network)
    : clock_(clock), log_(log), reports_(reports), network_(network) {}

void MapRebuilder::SetBackup(const EpochRecord& snapshot) { backup_.ApplyRecord(snapshot); }

void MapRebuilder::HandleUpdate(const MapUpdate& update) {
  if (!log_.IsStoreBehind()) return;
  for (const MapDelta& delta : DecodeDeltas(update)) fetched_map_.ApplyDelta(delta);
}

void MapRebuilder::HandleBootRequest(const BootRequest& request) {
  if (log_.IsStoreBehind() && ValidateBootRequest(request).ok()) boots_[request.node] = {request, clock_.now};
}

bool MapRebuilder::IsBooting(NodeId node) const {
  const auto boot = boots_.find(node);
  return boot != boots_.end() && clock_.now <= boot->second.time + kMaxBootAge;
}

bool MapRebuilder::IsRunning(NodeId node) const {
  const NodeObservation& observation = reports_.GetObservation(node);
  return observation.status.incarnation != 0 && clock_.now <= observation.status_time + kMaxStatusAge &&
         !IsBooting(node);
}

const MonitorState& MapRebuilder::GetNewestState() const {
  return backup_.map.epoch > log_.GetState().map.epoch ? backup_ : log_.GetState();
}

void MapRebuilder::RebuildMap(bool force, EpochStore::DoneCallback done) {
  if (log_.IsCommitting() || !log_.IsStoreAvailable()) {
    return done(MakeError(StatusCode::kUnavailable, "waiting for etcd"));
  }
  if (!log_.IsStoreBehind()) return done({});
  const ClusterMap& map = fetched_map_.epoch > GetNewestState().map.epoch ? fetched_map_ : GetNewestState().map;
  NodeId newest_node = kNoNode;
  Epoch newest_epoch = map.epoch;
  bool has_running_node = false;
  for (NodeId node = 0; node < reports_.GetNodeCount(); ++node) {
    if (!IsRunning(node)) continue;
    has_running_node = true;
    const Epoch epoch = reports_.GetObservation(node).status.map_epoch;
    if (epoch <= newest_epoch) continue;
    newest_node = node;
    newest_epoch = epoch;
  }
  if (newest_node != kNoNode) {
    network_.Send(MakeNodePeer(newest_node), MapRequest{0});
    return done(MakeError(StatusCode::kUnavailable, "fetching epoch {} from node {}", newest_epoch, newest_node));
  }
  if (map.epoch == 0) {
    return done(MakeError(StatusCode::kUnavailable,
                          "no running node and no backup holds a map; restore a snapshot of etcd or a map backup"));
  }
  MonitorState state = AddLedgers(map);
  const Status check = has_running_node ? CheckRunningNodesAgree(map, force) : RecoverFromStores(state, force);
  if (!check.ok()) return done(check);
  state.map.epoch = std::max(map.epoch, log_.GetNewestEpoch()) + kEpochGap;
  // A new term everywhere also fences a primary that was appointed in an epoch that is lost.
  for (GroupRow& row : state.map.groups) row.version = row.term = state.map.epoch;
  log_.Commit(state.MakeSnapshot(), [done = std::move(done)](const Status& status) {
    done(status.ok() ? status : Status(StatusCode::kUnavailable, status.message()));
  });
}

// A write under newer voters than those of `map` needs two nodes that have seen the newer row. So `map` is safe to
// continue from if the running nodes have seen nothing newer, and at most one other store exists.
Status MapRebuilder::CheckRunningNodesAgree(const ClusterMap& map, bool force) const {
  if (map.epoch < log_.GetNewestEpoch()) {
    return MakeError(StatusCode::kUnavailable, "the newest map found has epoch {}, but epoch {} was committed; {}",
                     map.epoch, log_.GetNewestEpoch(), kRestartAdvice);
  }
  const auto booting_count = std::ranges::count_if(boots_, [&](const auto& boot) { return IsBooting(boot.first); });
  if (booting_count > 1) {
    return MakeError(StatusCode::kUnavailable, "{} restarted nodes may have seen a newer epoch than {}; {}",
                     booting_count, map.epoch, kRestartAdvice);
  }
  std::vector<NodeId> silent_nodes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const NodeObservation& observation = reports_.GetObservation(node);
    const bool has_reported = observation.status.incarnation == map.nodes[node].incarnation &&
                              observation.status_time >= log_.GetStoreLossTime();
    if (map.nodes[node].up && !has_reported) silent_nodes.push_back(node);
  }
  if (silent_nodes.empty() || (force && HasWaitedForNodes())) return {};
  return MakeError(StatusCode::kUnavailable,
                   "{} nodes that are up in epoch {} have not confirmed that they saw no newer one, among them {}",
                   silent_nodes.size(), map.epoch, FormatNodes(silent_nodes));
}

Status MapRebuilder::RecoverFromStores(MonitorState& state, bool force) const {
  std::map<NodeId, BootRequest> boots;
  for (const auto& [node, boot] : boots_) {
    if (IsBooting(node)) boots.emplace(node, boot.request);
  }
  std::vector<NodeId> silent_nodes;
  for (NodeId node = 0; node < state.map.nodes.size(); ++node) {
    if (!state.map.nodes[node].address.empty() && !boots.contains(node)) silent_nodes.push_back(node);
  }
  if (!silent_nodes.empty() && (!force || silent_nodes.size() >= boots.size())) {
    return MakeError(StatusCode::kUnavailable,
                     "{} nodes have not reported what their stores hold, among them {}; start them",
                     silent_nodes.size(), FormatNodes(silent_nodes));
  }
  // The map may not know all nodes.
  if (!HasWaitedForNodes()) return MakeError(StatusCode::kUnavailable, "waiting for more nodes to report");
  const bool has_logs = std::ranges::any_of(boots, [](const auto& boot) { return !boot.second.logs.empty(); });
  if (has_logs && state.map.groups.empty()) {
    return MakeError(StatusCode::kUnavailable, "the stores hold groups, but the map of epoch {} has none",
                     state.map.epoch);
  }
  if (const size_t group_count = RecoverVoters(boots, state); group_count > 0 && !force) {
    return MakeError(StatusCode::kUnavailable,
                     "{} groups are on fewer than 2 of the stores; start the nodes that were added after epoch {}",
                     group_count, state.map.epoch);
  }
  return {};
}

bool MapRebuilder::HasWaitedForNodes() const { return clock_.now >= log_.GetStoreLossTime() + kMaxBootAge; }

MonitorState MapRebuilder::AddLedgers(const ClusterMap& map) const {
  const MonitorState& known = GetNewestState();
  MonitorState state{.map = map};
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    NodeLedger& ledger = state.ledgers.emplace_back(known.GetLedger(node));
    const NodeRecord& record = map.nodes[node];
    if (known.map.GetNode(node).incarnation == record.incarnation) continue;
    const NodeStatus& status = reports_.GetObservation(node).status;
    const bool has_reported = status.incarnation == record.incarnation;
    ledger = {.store_id = has_reported ? status.store_id : kUnknownStoreId,
              .boot_count = has_reported ? status.boot_count : 0};
  }
  return state;
}

}  // namespace kaskade

#include "monitor/map_rebuilder.h"

#include <fmt/ranges.h>

#include <utility>

#include "base/status.h"

namespace kaskade {
namespace {

// Stands for a store whose identity was lost. No boot matches it, so the node's next boot raises its generation.
constexpr uint64_t kUnknownStoreId = UINT64_MAX;
constexpr Duration kMaxStatusAge = 15s;

}  // namespace

MapRebuilder::MapRebuilder(const Clock& clock, EpochLog& log, const ReportTable& reports, Network& network)
    : clock_(clock), log_(log), reports_(reports), network_(network) {}

void MapRebuilder::SetBackup(const EpochRecord& snapshot) { backup_.ApplyRecord(snapshot); }

void MapRebuilder::HandleUpdate(const MapUpdate& update) {
  if (!log_.IsStoreBehind()) return;
  for (const MapDelta& delta : update.deltas) fetched_map_.ApplyDelta(delta);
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
  for (NodeId node = 0; node < reports_.GetNodeCount(); ++node) {
    const NodeObservation& observation = reports_.GetObservation(node);
    if (observation.status.map_epoch <= newest_epoch || clock_.now > observation.status_time + kMaxStatusAge) continue;
    newest_node = node;
    newest_epoch = observation.status.map_epoch;
  }
  if (newest_node != kNoNode) {
    network_.Send(MakeNodePeer(newest_node), MapRequest{0});
    return done(MakeError(StatusCode::kUnavailable, "fetching epoch {} from node {}", newest_epoch, newest_node));
  }
  if (map.epoch == 0) {
    return done(MakeError(StatusCode::kUnavailable,
                          "no running node and no backup holds a map; restore a snapshot of etcd or a map backup"));
  }
  if (const Status status = CheckNodesAgree(map); !status.ok() && !force) return done(status);
  log_.Commit(MakeSnapshot(map), [done = std::move(done)](const Status& status) {
    done(status.ok() ? status : Status(StatusCode::kUnavailable, status.message()));
  });
}

// A voter change takes effect once its primary sees it. So `map` is safe to continue from if no process that may be a
// primary has seen a newer one: either each has said so, or they have all stopped and `map` is the monitor's own.
Status MapRebuilder::CheckNodesAgree(const ClusterMap& map) const {
  if (map.epoch < log_.GetNewestEpoch()) {
    return MakeError(StatusCode::kUnavailable, "the newest map found has epoch {}, but epoch {} was committed",
                     map.epoch, log_.GetNewestEpoch());
  }
  std::vector<NodeId> silent_nodes;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const NodeObservation& observation = reports_.GetObservation(node);
    const bool has_reported = observation.status.incarnation == map.nodes[node].incarnation &&
                              observation.status_time >= log_.GetStoreLossTime();
    if (map.nodes[node].up && !has_reported) silent_nodes.push_back(node);
  }
  if (silent_nodes.empty()) return {};
  constexpr size_t kMaxListedNodes = 10;
  const size_t silent_count = silent_nodes.size();
  silent_nodes.resize(std::min(silent_count, kMaxListedNodes));
  return MakeError(StatusCode::kUnavailable,
                   "{} nodes that are up in epoch {} have not confirmed that they saw no newer one, among them {}",
                   silent_count, map.epoch, fmt::join(silent_nodes, ", "));
}

EpochRecord MapRebuilder::MakeSnapshot(const ClusterMap& map) const {
  const MonitorState& known = GetNewestState();
  MonitorState state{.map = map};
  state.map.epoch = std::max(map.epoch, log_.GetNewestEpoch()) + kEpochGap;
  // A new term everywhere also fences a primary that was appointed in an epoch that is lost.
  for (GroupRow& row : state.map.groups) row.version = row.term = state.map.epoch;
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    NodeLedger& ledger = state.ledgers.emplace_back(known.GetLedger(node));
    const NodeRecord& record = map.nodes[node];
    if (known.map.GetNode(node).incarnation == record.incarnation) continue;
    const NodeStatus& status = reports_.GetObservation(node).status;
    const bool has_reported = status.incarnation == record.incarnation;
    ledger = {.store_id = has_reported ? status.store_id : kUnknownStoreId,
              .boot_count = has_reported ? status.boot_count : 0};
  }
  return state.MakeSnapshot();
}

}  // namespace kaskade

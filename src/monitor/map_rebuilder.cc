#include "monitor/map_rebuilder.h"

#include <ranges>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/node_selection.h"
#include "monitor/admin_changes.h"
#include "monitor/boot_registry.h"
#include "monitor/held_groups.h"
#include "monitor/id_list.h"
#include "monitor/voter_changes.h"
#include "monitor/voter_recovery.h"

namespace kaskade {
namespace {

// Stands for a store whose identity was lost. No boot matches it, so the node's next boot raises its generation.
constexpr uint64_t kUnknownStoreId = UINT64_MAX;
constexpr Duration kMaxStatusAge = 15s;
// A booting node repeats its request several times within this time.
constexpr Duration kMaxBootAge = 3s;
constexpr const char* kRestartAdvice = "restart all nodes, so that they report what their stores hold";

// Returns 0 if the store is empty.
Epoch GetEpochMark(const BootRequest& request) {
  const auto mark = std::ranges::find(request.logs, kEpochMarkGroup, &StoredLog::group);
  return mark == request.logs.end() ? 0 : mark->last.term;
}

// A write is on 2 stores. An outdated map does not say which.
void AddGroupsOfDestroyedPairs(bool is_map_outdated, RebuildPlan& plan) {
  if (plan.destroyed_nodes.size() < 2) return;
  const auto is_destroyed = [&](NodeId node) { return Contains(plan.destroyed_nodes, node); };
  for (GroupId group = 0; group < plan.state.map.groups.size(); ++group) {
    if (is_map_outdated || std::ranges::count_if(ListMemberNodes(plan.state.map.groups[group]), is_destroyed) >= 2) {
      plan.at_risk_groups.insert(group);
    }
  }
}

// Advances `plan.state` to `epoch`: gives up the destroyed stores, restarts `restarted_groups` by rule X, and starts a
// term in every group, which fences a primary that was appointed in a lost epoch.
Status AdvanceState(Epoch epoch, const std::map<GroupId, std::vector<NodeId>>& restarted_groups, RebuildPlan& plan) {
  EpochBuilder builder(plan.state, epoch);
  ReleaseHeldGroups(builder);
  for (const NodeId node : plan.destroyed_nodes) {
    if (!builder.GetNode(node).address.empty()) GiveUpStore(builder, node);
  }
  for (const auto& [group, survivors] : restarted_groups) {
    KASKADE_RETURN_IF_ERROR(RestartLineage(builder, group, survivors));
  }
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    builder.StartTerm(group, builder.GetRow(group).primary);
  }
  plan.state.ApplyRecord(builder.MakeRecord());
  // The plan accounts for all that any store did in a lost epoch.
  plan.state.gaps.clear();
  return {};
}

}  // namespace

MapRebuilder::MapRebuilder(const Clock& clock, EpochLog& log, MapVerifier& verifier, const ReportTable& reports,
                           Network& network)
    : clock_(clock), log_(log), verifier_(verifier), reports_(reports), network_(network) {}

void MapRebuilder::SetBackup(const EpochRecord& snapshot) { backup_.ApplyRecord(snapshot); }

void MapRebuilder::HandleUpdate(const MapUpdate& update) {
  if (!log_.IsStoreBehind()) return;
  for (const MapDelta& delta : DecodeDeltas(update)) fetched_map_.ApplyDelta(delta);
}

void MapRebuilder::HandleBootRequest(const BootRequest& request) {
  if (!IsRebuildNeeded()) return boots_.clear();
  if (!ValidateBootRequest(request).ok()) return;
  ReceivedBoot& boot = boots_[request.node];
  if (boot.request.boot_nonce != request.boot_nonce) boot.known.reset();
  boot.request = request;
  boot.time = clock_.now;
}

void MapRebuilder::HandleKnownNodes(NodeId node, KnownNodes&& known) {
  const auto boot = boots_.find(node);
  if (boot == boots_.end() || boot->second.request.boot_nonce != known.boot_nonce) return;
  std::erase_if(known.nodes, [](NodeId other) { return other >= kMaxNodeCount; });
  boot->second.known = std::move(known);
}

bool MapRebuilder::IsBooting(NodeId node) const {
  const auto boot = boots_.find(node);
  return boot != boots_.end() && clock_.now <= boot->second.time + kMaxBootAge &&
         boot->second.time >= reports_.GetObservation(node).status_time;
}

bool MapRebuilder::IsRunning(NodeId node) const {
  const NodeObservation& observation = reports_.GetObservation(node);
  const auto boot = boots_.find(node);
  return observation.status.incarnation != 0 && observation.status_time >= log_.GetStoreLossTime() &&
         clock_.now <= observation.status_time + kMaxStatusAge &&
         (boot == boots_.end() || boot->second.time < observation.status_time);
}

const MonitorState& MapRebuilder::GetNewestState() const {
  return backup_.map.epoch > log_.GetState().map.epoch ? backup_ : log_.GetState();
}

const MonitorState& MapRebuilder::GetBaseState() const {
  const bool has_diverged =
      backup_.IsSkipped(log_.GetState().map.epoch) && !KASKADE_PLANTED_BUG("rebuild_from_diverged_map");
  return has_diverged ? log_.GetState() : GetNewestState();
}

bool MapRebuilder::IsAnyNodeRunning() const {
  return std::ranges::any_of(std::views::iota(NodeId{0}, static_cast<NodeId>(reports_.GetNodeCount())),
                             [&](NodeId node) { return IsRunning(node); });
}

Result<RebuildPlan> MapRebuilder::PlanRebuild(const std::vector<std::string>& destroyed_selectors,
                                              TimePoint request_time) {
  if (log_.IsCommitting() || !log_.IsStoreAvailable()) return MakeError(StatusCode::kUnavailable, "waiting for etcd");
  const Result<const ClusterMap*> found_map = CollectMap();
  KASKADE_RETURN_IF_ERROR(found_map.status());
  const ClusterMap& map = **found_map;
  const ClusterMap extended_map = AddUnmappedNodes(map);
  const Result<std::vector<NodeId>> destroyed_nodes = SelectNodes(extended_map, destroyed_selectors);
  // A store that has not reported yet may know the node.
  if (destroyed_nodes.code() == StatusCode::kNotFound) {
    return Status(StatusCode::kUnavailable, destroyed_nodes.status().message());
  }
  KASKADE_RETURN_IF_ERROR(destroyed_nodes.status());
  RebuildPlan plan{.state = AddLedgers(map), .destroyed_nodes = *destroyed_nodes};
  KASKADE_RETURN_IF_ERROR(CheckEveryNodeIsAccountedFor(plan.state, extended_map, plan.destroyed_nodes));
  const bool is_running = IsAnyNodeRunning();
  if (is_running) KASKADE_RETURN_IF_ERROR(CheckRunningNodesAgree(map, plan.destroyed_nodes));
  // Time for a node that nobody knows, or that is wrongly declared destroyed, to report.
  if ((!is_running || !plan.destroyed_nodes.empty()) && clock_.now < log_.GetStoreLossTime() + kMaxBootAge) {
    return MakeError(StatusCode::kUnavailable, "waiting for more nodes to report");
  }
  KASKADE_RETURN_IF_ERROR(ConfirmReports(request_time, plan.destroyed_nodes));
  AddGroupsOfDestroyedPairs(map.epoch < log_.GetNewestEpoch() || !log_.GetLostEpochClaims().empty(), plan);

  RecoveredVoters recovered;
  if (!is_running) {
    KASKADE_COVER("monitor: map rebuilt from the stores");
    SurvivingStores stores{.is_any_destroyed = !plan.destroyed_nodes.empty(),
                           .lost_epoch_claims = log_.GetLostEpochClaims(),
                           .gaps = GetBaseState().gaps};
    for (const auto& [node, boot] : boots_) {
      if (IsBooting(node) && !Contains(plan.destroyed_nodes, node)) stores.boots.emplace(node, boot.request);
    }
    if (stores.boots.size() < 2) return MakeError(StatusCode::kUnavailable, "fewer than 2 stores have reported");
    Result<RecoveredVoters> result = RecoverVoters(stores, plan.state);
    KASKADE_RETURN_IF_ERROR(result.status());
    recovered = *std::move(result);
    plan.at_risk_groups.merge(recovered.at_risk_groups);
  }
  KASKADE_RETURN_IF_ERROR(
      AdvanceState(log_.SkipLostEpochs(std::max(map.epoch, log_.GetNewestEpoch())), recovered.restarted_groups, plan));
  // They counted as up only so that rule X could choose them.
  for (NodeRecord& record : plan.state.map.nodes) record.up &= is_running;
  return plan;
}

void MapRebuilder::CommitPlan(const RebuildPlan& plan, EpochStore::DoneCallback done) {
  log_.Commit(plan.state.MakeSnapshot(), [this, done = std::move(done)](const Status& status) {
    if (status.ok()) verifier_.MarkVerified();
    done(status.ok() ? status : Status(StatusCode::kUnavailable, status.message()));
  });
}

Result<const ClusterMap*> MapRebuilder::CollectMap() {
  const ClusterMap& base_map = GetBaseState().map;
  // Only running nodes can show that a fetched map descends from `base_map`.
  const bool may_use_fetched_map =
      base_map.epoch == 0 || IsAnyNodeRunning() || KASKADE_PLANTED_BUG("rebuild_from_diverged_map");
  const ClusterMap& map = may_use_fetched_map && fetched_map_.epoch > base_map.epoch ? fetched_map_ : base_map;
  NodeId newest_node = kNoNode;
  Epoch newest_epoch = map.epoch;
  for (NodeId node = 0; node < reports_.GetNodeCount(); ++node) {
    const Epoch epoch = reports_.GetObservation(node).status.map_epoch;
    if (!IsRunning(node) || epoch <= newest_epoch) continue;
    newest_node = node;
    newest_epoch = epoch;
  }
  if (newest_node != kNoNode) {
    network_.Send(MakeNodePeer(newest_node), MapRequest{0});
    return MakeError(StatusCode::kUnavailable, "fetching epoch {} from node {}", newest_epoch, newest_node);
  }
  if (map.epoch == 0) {
    return MakeError(StatusCode::kUnavailable,
                     "no running node and no backup holds a map; restore a snapshot of etcd or a map backup");
  }
  std::vector<PeerId> peers;
  for (const auto& [node, boot] : boots_) {
    if (IsBooting(node) && !boot.known && GetEpochMark(boot.request) != 0) peers.push_back(MakeNodePeer(node));
  }
  if (peers.empty()) return &map;
  network_.Multicast(peers, StatusRequest{});
  return MakeError(StatusCode::kUnavailable, "asking {} nodes which other nodes they know", peers.size());
}

ClusterMap MapRebuilder::AddUnmappedNodes(const ClusterMap& map) const {
  ClusterMap extended_map{.nodes = map.nodes};
  for (const auto& [reporter, boot] : boots_) {
    // An older store may know nodes that were removed since.
    const bool is_newer = GetEpochMark(boot.request) > map.epoch || log_.GetLostEpochClaims().contains(reporter);
    if (!boot.known || !is_newer) continue;
    for (const NodeId node : boot.known->nodes) {
      extended_map.nodes.resize(std::max<size_t>(extended_map.nodes.size(), node + 1));
      if (extended_map.nodes[node].address.empty()) extended_map.nodes[node].address = "unknown";
    }
  }
  return extended_map;
}

Status MapRebuilder::CheckEveryNodeIsAccountedFor(const MonitorState& state, const ClusterMap& extended_map,
                                                  const std::vector<NodeId>& destroyed_nodes) const {
  std::vector<NodeId> silent_nodes;
  std::vector<NodeId> damaged_nodes;
  for (NodeId node = 0; node < extended_map.nodes.size(); ++node) {
    if (extended_map.nodes[node].address.empty()) continue;
    bool is_intact = IsRunning(node);
    if (IsBooting(node)) {
      const ReceivedBoot& boot = boots_.at(node);
      is_intact = boot.known ? boot.known->is_store_intact : boot.request.store_id == state.GetLedger(node).store_id;
      is_intact &= GetWitnessStoreId(boot.request) != 0;
    }
    if (!Contains(destroyed_nodes, node)) {
      if (!is_intact) (IsBooting(node) ? damaged_nodes : silent_nodes).push_back(node);
    } else if (is_intact) {
      return MakeError(StatusCode::kUnavailable, "node {} is declared destroyed, but reports an intact store", node);
    }
  }
  if (!silent_nodes.empty()) {
    return MakeError(StatusCode::kUnavailable,
                     "{} nodes have not reported, among them {}; start them, or name those that are destroyed",
                     silent_nodes.size(), FormatFirstIds(silent_nodes));
  }
  if (damaged_nodes.empty()) return {};
  return MakeError(StatusCode::kUnavailable,
                   "{} nodes have an empty or damaged store, among them {}; restore their disks, or name them as "
                   "destroyed",
                   damaged_nodes.size(), FormatFirstIds(damaged_nodes));
}

Status MapRebuilder::ConfirmReports(TimePoint request_time, const std::vector<NodeId>& destroyed_nodes) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < reports_.GetNodeCount(); ++node) {
    if (IsRunning(node) && reports_.GetObservation(node).status_time <= request_time) nodes.push_back(node);
  }
  for (const auto& [node, boot] : boots_) {
    if (IsBooting(node) && boot.time <= request_time && !Contains(destroyed_nodes, node)) nodes.push_back(node);
  }
  if (nodes.empty()) return {};
  for (const NodeId node : nodes) network_.Send(MakeNodePeer(node), StatusRequest{});
  return MakeError(StatusCode::kUnavailable, "{} nodes have not reported since this command began, among them {}",
                   nodes.size(), FormatFirstIds(nodes));
}

// A write under newer voters than those of `map` needs two nodes that have seen the newer row. So `map` is safe to
// continue from if no node has seen a newer epoch, and at most one store cannot tell.
Status MapRebuilder::CheckRunningNodesAgree(const ClusterMap& map, const std::vector<NodeId>& destroyed_nodes) const {
  if (map.epoch < log_.GetNewestEpoch()) {
    return MakeError(StatusCode::kUnavailable, "the newest map found has epoch {}, but epoch {} was committed; {}",
                     map.epoch, log_.GetNewestEpoch(), kRestartAdvice);
  }
  for (const auto& [node, epoch] : log_.GetLostEpochClaims()) {
    if (Contains(destroyed_nodes, node)) continue;
    return MakeError(StatusCode::kUnavailable, "node {} has seen epoch {}, which etcd lacks; {}", node, epoch,
                     kRestartAdvice);
  }
  // The lost epochs may also be above the stored ones. Then any pair that has not seen them may have changed its
  // voters.
  const size_t unaware_count = map.epoch > GetBaseState().map.epoch ? CountNodesOnBaseState(destroyed_nodes) : 0;
  if (unaware_count > 0 && unaware_count + destroyed_nodes.size() >= 2 &&
      !KASKADE_PLANTED_BUG("rebuild_from_diverged_map")) {
    return MakeError(StatusCode::kUnavailable, "{} nodes have seen none of the epochs through {} that etcd lacks; {}",
                     unaware_count, map.epoch, kRestartAdvice);
  }
  const auto unmarked_count = std::ranges::count_if(boots_, [&](const auto& boot) {
    return IsBooting(boot.first) && !boot.second.known && !Contains(destroyed_nodes, boot.first);
  });
  if (unmarked_count <= 1) return {};
  return MakeError(StatusCode::kUnavailable, "{} restarted nodes may have seen a newer epoch than {}; {}",
                   unmarked_count, map.epoch, kRestartAdvice);
}

size_t MapRebuilder::CountNodesOnBaseState(const std::vector<NodeId>& destroyed_nodes) const {
  const ClusterMap& base_map = GetBaseState().map;
  size_t node_count = 0;
  for (NodeId node = 0; node < base_map.nodes.size(); ++node) {
    Epoch epoch = IsRunning(node) ? reports_.GetObservation(node).status.map_epoch : 0;
    if (IsBooting(node) && !Contains(destroyed_nodes, node)) epoch = FindNewestEpoch(boots_.at(node).request);
    if (epoch != 0 && epoch <= base_map.epoch) ++node_count;
  }
  return node_count;
}

MonitorState MapRebuilder::AddLedgers(const ClusterMap& map) const {
  const MonitorState& known = GetBaseState();
  MonitorState state{.map = map};
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    NodeLedger& ledger = state.ledgers.emplace_back(known.GetLedger(node));
    const NodeRecord& record = map.nodes[node];
    if (known.map.GetNode(node).incarnation == record.incarnation) continue;
    const NodeStatus& status = reports_.GetObservation(node).status;
    const bool has_reported = status.incarnation == record.incarnation;
    const bool is_same_store = known.map.GetNode(node).generation == record.generation && ledger.store_id != 0;
    const ReceivedBoot* boot = IsBooting(node) ? &boots_.at(node) : nullptr;
    const bool has_served = boot != nullptr && boot->known && boot->known->is_store_intact &&
                            GetEpochMark(boot->request) >= record.incarnation.value();
    // Two restarted nodes that both became new members would leave their groups without a blocking set.
    if (has_reported) {
      ledger = {.store_id = status.store_id, .boot_count = status.boot_count};
    } else if ((!is_same_store && !has_served) || KASKADE_PLANTED_BUG("rebuild_retires_booting_stores")) {
      ledger = {.store_id = kUnknownStoreId};
    } else if (!is_same_store) {
      ledger = {.store_id = boot->request.store_id};
    }
  }
  state.held_groups = ListHeldGroups(state.ledgers);
  return state;
}

}  // namespace kaskade

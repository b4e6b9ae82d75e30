#include "monitor/map_rebuilder.h"

#include <iterator>
#include <ranges>
#include <utility>

#include "base/instrumentation.h"
#include "base/status.h"
#include "map/node_selection.h"
#include "map/quorum.h"
#include "monitor/admin/admin_changes.h"
#include "monitor/boot_registry.h"
#include "monitor/held_groups.h"
#include "monitor/id_list.h"
#include "monitor/placement/mass_failure.h"
#include "monitor/placement/voter_changes.h"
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

// A write is on 2 stores, and is at risk if one is lost and the other is lost or unproven. An outdated map does not say
// which stores those are.
void AddGroupsOfLostPairs(const std::set<NodeId>& lost_nodes, std::set<NodeId> unproven_nodes, bool is_map_outdated,
                          RebuildPlan& plan) {
  unproven_nodes.insert(lost_nodes.begin(), lost_nodes.end());
  if (lost_nodes.empty() || unproven_nodes.size() < 2) return;
  const auto is_unproven = [&](NodeId node) { return unproven_nodes.contains(node); };
  const auto is_lost = [&](NodeId node) { return lost_nodes.contains(node); };
  for (GroupId group = 0; group < plan.state.map.groups.size(); ++group) {
    const std::vector<NodeId> members = ListMemberNodes(plan.state.map.groups[group]);
    if (is_map_outdated ||
        (std::ranges::any_of(members, is_lost) && std::ranges::count_if(members, is_unproven) >= 2)) {
      plan.at_risk_groups.insert(group);
    }
  }
}

// Adds the groups that have too few voters left ever to peer, or whose remaining voter may not have copied the lineage.
// A destroyed node may have had their best copy.
void AddStoppedGroups(RebuildPlan& plan) {
  if (plan.destroyed_nodes.empty()) return;
  const ClusterMap& map = plan.state.map;
  ClusterMap remaining{.nodes = map.nodes};
  for (const NodeId node : plan.destroyed_nodes) {
    if (node < remaining.nodes.size()) ++remaining.nodes[node].generation;
  }
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    const GroupRow& row = map.groups[group];
    if (!remaining.CanEverPeer(row) || (remaining.HasLostLineageSource(row) && row.voters.size() == kQuorumSize))
      plan.at_risk_groups.insert(group);
  }
}

// Returns whether rule X finds 2 voters among `stores`: nodes that are in, in different racks unless only one is left.
bool CanRestartGroups(const ClusterMap& map, const SurvivingStores& stores) {
  std::set<std::string_view> racks;
  size_t node_count = 0;
  for (const auto& [node, boot] : stores.boots) {
    if (!map.GetNode(node).in) continue;
    racks.insert(map.GetNode(node).rack);
    ++node_count;
  }
  return IsQuorum(HasOneRackLeft(map.nodes) ? node_count : racks.size());
}

// Advances `plan.state` to `epoch`: gives up the destroyed stores, restarts `restarted_groups` by rule X, and starts a
// term in every group, which fences a primary that was appointed in a lost epoch. The destroyed nodes `refilled_nodes`
// may become voters with their next store.
Status AdvanceState(Epoch epoch, const std::map<GroupId, std::vector<NodeId>>& restarted_groups,
                    const std::vector<NodeId>& refilled_nodes, RebuildPlan& plan) {
  EpochBuilder builder(plan.state, epoch);
  ReleaseHeldGroups(builder);
  for (const NodeId node : plan.destroyed_nodes) {
    if (!builder.GetNode(node).address.empty()) GiveUpStore(builder, node);
  }
  for (const NodeId node : refilled_nodes) builder.EditNode(node).up = builder.EditNode(node).in = true;
  for (const auto& [group, survivors] : restarted_groups) {
    KASKADE_RETURN_IF_ERROR(RestartLineage(builder, group, survivors));
  }
  // A drained node was in only so that rule X could choose it.
  for (const NodeId node : refilled_nodes) {
    const NodeLedger& ledger = plan.state.ledgers[node];
    builder.EditNode(node).in = plan.state.map.GetNode(node).in || ledger.out_while_down || ledger.is_joining;
  }
  for (GroupId group = 0; group < builder.GetGroupCount(); ++group) {
    builder.StartTerm(group, builder.GetRow(group).primary);
  }
  plan.state.ApplyRecord(builder.MakeRecord());
  return {};
}

}  // namespace

MapRebuilder::MapRebuilder(const Clock& clock, EpochLog& log, CandidateStates& candidates, MapVerifier& verifier,
                           const BootHistory& history, const ReportTable& reports, const SequenceTable& sequences,
                           Network& network)
    : clock_(clock),
      log_(log),
      candidates_(candidates),
      verifier_(verifier),
      history_(history),
      reports_(reports),
      sequences_(sequences),
      network_(network),
      survey_(clock, network),
      comparison_(network) {}

void MapRebuilder::HandleUpdate(NodeId node, const MapUpdate& update) {
  if (!log_.IsStoreBehind() || node != map_source_) return;
  fetched_map_ = {};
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

bool MapRebuilder::IsAnyNodeRunning() const { return ChooseMapSource() != kNoNode; }

std::vector<Epoch> MapRebuilder::ListSeenEpochs(NodeId node) const {
  std::vector<Epoch> epochs;
  if (IsRunning(node)) {
    const NodeStatus& status = reports_.GetObservation(node).status;
    epochs = {status.map_epoch, status.newest_row_version, status.incarnation.value()};
  } else if (IsBooting(node)) {
    for (const StoredLog& log : boots_.at(node).request.logs) epochs.push_back(RoundDownToEpoch(GetTerm(log.last)));
  }
  return epochs;
}

MapRebuilder::Base MapRebuilder::ChooseBase(const std::vector<CandidateState>& candidates) const {
  const size_t node_count = std::max<size_t>(reports_.GetNodeCount(), boots_.empty() ? 0 : boots_.rbegin()->first + 1);
  std::vector<std::vector<Epoch>> epochs_by_node(node_count);
  for (NodeId node = 0; node < node_count; ++node) epochs_by_node[node] = ListSeenEpochs(node);
  Base base{.state = *ChooseBaseState(candidates, epochs_by_node).state};
  for (const auto& claim : log_.GetLostEpochClaims()) {
    if (IsLostEpochClaim(base.state, claim.first, claim.second)) base.lost_epoch_claims.insert(claim);
  }
  for (NodeId node = 0; node < node_count; ++node) {
    const Epoch epoch = epochs_by_node[node].empty() ? 0 : std::ranges::max(epochs_by_node[node]);
    if (IsLostEpochClaim(base.state, node, epoch)) base.lost_epoch_claims.emplace(node, epoch);
    base.newest_node_epoch = std::max(base.newest_node_epoch, epoch);
  }
  base.newest_epoch = log_.GetNewestEpoch();
  for (const auto& [state, source] : candidates) {
    if (MayDescendFrom(base.state, state->map.epoch)) continue;
    if (state->map.epoch == base.newest_epoch) base.newest_epoch = base.newest_node_epoch;
    if (!state->map.groups.empty()) base.abandoned_epochs.emplace(state->map.epoch, source);
  }
  return base;
}

NodeId MapRebuilder::ChooseMapSource() const {
  std::vector<std::pair<Epoch, NodeId>> nodes;
  for (NodeId node = 0; node < reports_.GetNodeCount(); ++node) {
    if (IsRunning(node)) nodes.emplace_back(reports_.GetObservation(node).status.map_epoch, node);
  }
  std::ranges::sort(nodes);
  NodeId source = kNoNode;
  for (size_t index = 0, run_size = 0, max_run_size = 0; index < nodes.size(); ++index) {
    run_size = index > 0 && AreInSameRun(nodes[index - 1].first, nodes[index].first) ? run_size + 1 : 1;
    if (run_size < max_run_size && !KASKADE_PLANTED_BUG("rebuild_from_diverged_map")) continue;
    max_run_size = run_size;
    source = nodes[index].second;
  }
  return source;
}

std::set<NodeId> MapRebuilder::ListRegressedNodes(const MonitorState& state) const {
  std::set<NodeId> nodes;
  for (const auto& [node, boot] : boots_) {
    const BootRequest& request = boot.request;
    const NodeLedger& ledger = state.GetLedger(node);
    if (!IsBooting(node) || ledger.store_id == 0 || request.boot_nonce == ledger.boot_nonce) continue;
    const Sequence sequence =
        log_.GetState().GetLedger(node).store_id == request.store_id ? sequences_.GetSequence(node) : 0;
    const bool is_rolled_back = request.boot_count <= ledger.boot_count || request.durable_sequence < sequence;
    const bool is_empty =
        std::ranges::all_of(request.logs, [](const StoredLog& log) { return log.group == kEpochMarkGroup; });
    if (request.store_id == ledger.store_id ? is_rolled_back : is_empty) nodes.insert(node);
  }
  return nodes;
}

bool MapRebuilder::HasAllBoots(const ClusterMap& map) const {
  const MonitorState& state = log_.GetState();
  return state.map.epoch == map.epoch && verifier_.IsVerified() && !verifier_.HasUncommittedHolds() &&
         state.held_groups.empty() && candidates_.AreAllPeersAtEpoch(map.epoch);
}

std::set<NodeId> MapRebuilder::ListUnprovenNodes(const ClusterMap& map, bool is_map_outdated,
                                                 bool has_destroyed_node) const {
  const bool may_lack_any_boot = is_map_outdated || !HasAllBoots(map);
  std::set<NodeId> nodes;
  for (const auto& [node, boot] : boots_) {
    // The lost epochs may include a boot on another machine, of which a proof file says nothing.
    const bool ignores_proof = has_destroyed_node && (may_lack_any_boot || history_.MayLackBoot(node));
    if (IsBooting(node) && (ignores_proof || GetDiskProofScope(boot.request) != DiskProofScope::kComplete))
      nodes.insert(node);
  }
  return nodes;
}

std::vector<NodeId> MapRebuilder::ListOldBootingNodes(const std::set<NodeId>& lost_nodes) const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(std::views::keys(boots_), std::back_inserter(nodes), [&](NodeId node) {
    return IsBooting(node) && !lost_nodes.contains(node) && !network_.IsConnected(MakeNodePeer(node));
  });
  return nodes;
}

void MapRebuilder::RevokeDiskProofs(MonitorState& state) const {
  for (NodeId node = 0; node < state.ledgers.size(); ++node) {
    uint64_t& boot_nonce = state.ledgers[node].boot_nonce;
    if (IsBooting(node) && boots_.at(node).request.boot_nonce != boot_nonce) boot_nonce = kLostBootNonce;
  }
}

PayloadSurvey::GroupsByNode MapRebuilder::ListSurvivingCopies(const ClusterMap& map,
                                                              const std::set<NodeId>& lost_nodes) const {
  PayloadSurvey::GroupsByNode groups_by_node;
  if (lost_nodes.empty()) return groups_by_node;
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    for (const NodeId node : ListMemberNodes(map.groups[group])) {
      if (IsRunning(node)) groups_by_node[node].push_back(group);
    }
  }
  for (const auto& [node, boot] : boots_) {
    if (!IsBooting(node) || lost_nodes.contains(node)) continue;
    for (const StoredLog& log : boot.request.logs) {
      if (log.group < map.groups.size()) groups_by_node[node].push_back(log.group);
    }
  }
  return groups_by_node;
}

Result<RebuildPlan> MapRebuilder::PlanRebuild(const std::vector<std::string>& destroyed_selectors,
                                              TimePoint request_time) {
  if (log_.IsCommitting() || !log_.IsStoreAvailable()) return MakeError(StatusCode::kUnavailable, "waiting for etcd");
  const Result<std::vector<CandidateState>> candidates = candidates_.CollectStates(request_time);
  KASKADE_RETURN_IF_ERROR(candidates.status());
  const Base base = ChooseBase(*candidates);
  const Result<const ClusterMap*> found_map = CollectMap(base.state);
  KASKADE_RETURN_IF_ERROR(found_map.status());
  const ClusterMap& map = **found_map;
  const ClusterMap extended_map = AddUnmappedNodes(base, map);
  const Result<std::vector<NodeId>> destroyed_nodes = SelectNodes(extended_map, destroyed_selectors);
  // A store that has not reported yet may know the node.
  if (destroyed_nodes.code() == StatusCode::kNotFound) {
    return Status(StatusCode::kUnavailable, destroyed_nodes.status().message());
  }
  KASKADE_RETURN_IF_ERROR(destroyed_nodes.status());
  RebuildPlan plan{.state = AddLedgers(base.state, map),
                   .destroyed_nodes = *destroyed_nodes,
                   .continued_epoch = map.epoch,
                   .abandoned_epochs = base.abandoned_epochs};
  KASKADE_RETURN_IF_ERROR(CheckEveryNodeIsAccountedFor(plan.state, extended_map, plan.destroyed_nodes));
  const bool is_running = IsAnyNodeRunning();
  if (is_running) KASKADE_RETURN_IF_ERROR(CheckRunningNodesAgree(base, map, plan.destroyed_nodes));
  // Time for a node that nobody knows, or that is wrongly declared destroyed, to report.
  if ((!is_running || !plan.destroyed_nodes.empty()) && clock_.now < log_.GetStoreLossTime() + kMaxBootAge) {
    return MakeError(StatusCode::kUnavailable, "waiting for more nodes to report");
  }
  std::set<NodeId> lost_nodes = ListRegressedNodes(plan.state);
  lost_nodes.insert(plan.destroyed_nodes.begin(), plan.destroyed_nodes.end());
  const bool is_map_outdated = map.epoch < base.newest_epoch || !base.lost_epoch_claims.empty();
  Result<std::set<GroupId>> incomplete_groups =
      survey_.ListIncompleteGroups(ListSurvivingCopies(map, lost_nodes), request_time);
  KASKADE_RETURN_IF_ERROR(ConfirmReports(request_time, plan.destroyed_nodes));  // Both ask in the same attempt.
  KASKADE_RETURN_IF_ERROR(incomplete_groups.status());
  plan.at_risk_groups = *std::move(incomplete_groups);
  AddGroupsOfLostPairs(lost_nodes, ListUnprovenNodes(map, is_map_outdated, !plan.destroyed_nodes.empty()),
                       is_map_outdated, plan);
  if (is_running) AddStoppedGroups(plan);  // Otherwise RecoverVoters finds them.
  const std::vector<NodeId> old_nodes = ListOldBootingNodes(lost_nodes);
  if (is_running && !old_nodes.empty()) {
    return MakeError(
        StatusCode::kUnavailable,
        "the nodes {} have restarted with release 0244dab, which trusts an older copy of its disk; upgrade them, or {}",
        FormatFirstIds(old_nodes), kRestartAdvice);
  }

  RecoveredVoters recovered;
  std::vector<NodeId> refilled_nodes;
  if (!is_running) {
    KASKADE_COVER("monitor: map rebuilt from the stores");
    SurvivingStores stores{.may_lack_second_copy = !lost_nodes.empty() || !old_nodes.empty(),
                           .lost_epoch_claims = base.lost_epoch_claims,
                           .gaps = base.state.gaps,
                           .lost_nodes = lost_nodes};
    for (const auto& [node, boot] : boots_) {
      if (IsBooting(node) && !Contains(plan.destroyed_nodes, node)) stores.boots.emplace(node, boot.request);
    }
    if (!stores.boots.empty() && !CanRestartGroups(plan.state.map, stores)) {
      std::ranges::copy_if(plan.destroyed_nodes, std::back_inserter(refilled_nodes),
                           [&](NodeId node) { return IsBooting(node) && !map.GetNode(node).address.empty(); });
    }
    if (stores.boots.size() + refilled_nodes.size() < 2) {
      return MakeError(StatusCode::kUnavailable,
                       "fewer than 2 stores have reported; start a destroyed node on an empty directory");
    }
    Result<RecoveredVoters> result = RecoverVoters(stores, plan.state);
    KASKADE_RETURN_IF_ERROR(result.status());
    recovered = *std::move(result);
    KASKADE_RETURN_IF_ERROR(comparison_.PreferLongerLogs(stores, plan.state, recovered));
    plan.at_risk_groups.merge(recovered.at_risk_groups);
  }
  // The plan accounts for all that any store did in these epochs, so they no longer prove a loss.
  std::vector<Epoch> merged_epochs = log_.ListClaimedEpochs();
  merged_epochs.push_back(map.epoch);
  for (const auto& [node, epoch] : base.lost_epoch_claims) merged_epochs.push_back(epoch);
  for (const auto& [state, source] : *candidates) {
    merged_epochs.push_back(state->map.epoch);
    // No snapshot may shrink the node table of a monitor.
    plan.state.map.nodes.resize(std::max(plan.state.map.nodes.size(), state->map.nodes.size()));
  }
  plan.state.ledgers.resize(plan.state.map.nodes.size());
  const Epoch epoch = log_.SkipLostEpochs(std::ranges::max(merged_epochs));
  KASKADE_RETURN_IF_ERROR(AdvanceState(epoch, recovered.restarted_groups, refilled_nodes, plan));
  // Complete proofs too, since a proof file says nothing about later boots on another machine.
  RevokeDiskProofs(plan.state);
  plan.state.gaps = MakeRebuiltGaps(base.state.gaps, std::max(map.epoch, base.newest_node_epoch), merged_epochs, epoch);
  // They counted as up only so that rule X could choose them.
  for (NodeRecord& record : plan.state.map.nodes) record.up &= is_running;
  return plan;
}

void MapRebuilder::CommitPlan(const RebuildPlan& plan, EpochStore::DoneCallback done) {
  log_.Commit(plan.state.MakeSnapshot(), [this, done = std::move(done)](const Status& status) {
    if (status.ok()) verifier_.MarkVerified();
    done(status);
  });
}

Result<const ClusterMap*> MapRebuilder::CollectMap(const MonitorState& base_state) {
  const NodeId source = ChooseMapSource();
  const Epoch source_epoch = source == kNoNode ? 0 : reports_.GetObservation(source).status.map_epoch;
  const bool is_source_newer =
      source != kNoNode && (source_epoch > base_state.map.epoch || base_state.map.groups.empty());
  if (is_source_newer && (fetched_map_.epoch < source_epoch || !AreInSameRun(fetched_map_.epoch, source_epoch))) {
    map_source_ = source;
    network_.Send(MakeNodePeer(source), MapRequest{0});
    return MakeError(StatusCode::kUnavailable, "fetching epoch {} from node {}", source_epoch, source);
  }
  // Only running nodes can show that a fetched map descends from `base_state`.
  const bool uses_fetched_map = !fetched_map_.groups.empty() && (is_source_newer || base_state.map.groups.empty());
  const ClusterMap& map = uses_fetched_map ? fetched_map_ : base_state.map;
  if (map.groups.empty()) {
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

ClusterMap MapRebuilder::AddUnmappedNodes(const Base& base, const ClusterMap& map) const {
  ClusterMap extended_map{.nodes = map.nodes};
  for (const auto& [reporter, boot] : boots_) {
    // An older store may know nodes that were removed since.
    const bool is_newer = GetEpochMark(boot.request) > map.epoch || base.lost_epoch_claims.contains(reporter);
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
Status MapRebuilder::CheckRunningNodesAgree(const Base& base, const ClusterMap& map,
                                            const std::vector<NodeId>& destroyed_nodes) const {
  if (map.epoch < base.newest_epoch) {
    return MakeError(StatusCode::kUnavailable, "the newest map found has epoch {}, but epoch {} was committed; {}",
                     map.epoch, base.newest_epoch, kRestartAdvice);
  }
  for (const auto& [node, epoch] : base.lost_epoch_claims) {
    if (Contains(destroyed_nodes, node)) continue;
    return MakeError(StatusCode::kUnavailable, "node {} has seen epoch {}, which etcd lacks; {}", node, epoch,
                     kRestartAdvice);
  }
  // Any pair of nodes outside the history of `map` may have changed its voters.
  const size_t unaware_count = CountUnawareNodes(base, map, destroyed_nodes);
  if (unaware_count > 0 && unaware_count + destroyed_nodes.size() >= 2 &&
      !KASKADE_PLANTED_BUG("rebuild_from_diverged_map")) {
    return MakeError(StatusCode::kUnavailable, "{} nodes have seen none of the epochs through {} that etcd lacks; {}",
                     unaware_count, map.epoch, kRestartAdvice);
  }
  const auto unmarked_count = std::ranges::count_if(boots_, [&](const auto& boot) {
    // An empty store whose ID no map has says as little as a node that does not run.
    return IsBooting(boot.first) && !boot.second.known && !Contains(destroyed_nodes, boot.first) &&
           !map.GetNode(boot.first).address.empty();
  });
  if (unmarked_count <= 1) return {};
  return MakeError(StatusCode::kUnavailable, "{} restarted nodes may have seen a newer epoch than {}; {}",
                   unmarked_count, map.epoch, kRestartAdvice);
}

size_t MapRebuilder::CountUnawareNodes(const Base& base, const ClusterMap& map,
                                       const std::vector<NodeId>& destroyed_nodes) const {
  const bool is_fetched = &map != &base.state.map;
  size_t node_count = 0;
  for (NodeId node = 0; node < std::max(map.nodes.size(), reports_.GetNodeCount()); ++node) {
    Epoch epoch = IsRunning(node) ? reports_.GetObservation(node).status.map_epoch : 0;
    if (IsBooting(node) && !Contains(destroyed_nodes, node)) epoch = FindNewestEpoch(boots_.at(node).request);
    if (epoch == 0) continue;
    // A node's map has no gaps, so only its last run is known to be its history.
    const bool is_aware = is_fetched ? AreInSameRun(epoch, map.epoch) && !MayDescendFrom(base.state, epoch)
                                     : AreInSameRun(epoch, map.epoch) || DescendsFrom(base.state, epoch);
    if (!is_aware) ++node_count;
  }
  return node_count;
}

MonitorState MapRebuilder::AddLedgers(const MonitorState& known, const ClusterMap& map) const {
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
  // A node's map does not say who made a node out. One that was also evicted is taken for out because it was down.
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const NodeRecord& known_record = known.map.GetNode(node);
    const bool was_out = !known_record.address.empty() && !known_record.in;
    state.ledgers[node].out_while_down =
        !map.nodes[node].in && (was_out ? known.GetLedger(node).out_while_down : map.nodes[node].evicted);
  }
  state.held_groups = ListHeldGroups(state.ledgers);
  return state;
}

}  // namespace kaskade

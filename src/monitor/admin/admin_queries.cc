#include "monitor/admin/admin_queries.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include "base/fill_limit.h"
#include "base/status.h"
#include "map/domain_risks.h"
#include "map/map_limits.h"
#include "map/quorum.h"
#include "monitor/id_list.h"
#include "monitor/placement/substitutes.h"
#include "monitor/quarantine_ledger.h"
#include "monitor/upgrade_policy.h"
#include "wire/admin_json.h"
#include "wire/names.h"

namespace kaskade {
namespace {

using nlohmann::json;

const char* GetStateName(GroupState state) {
  if (state == GroupState::kPeering) return "unavailable";
  return state == GroupState::kClean ? "clean" : "degraded";
}

// Whether the last payloads of `group` may be on a node that its row omits. An unavailable group reports none missing.
// In a change of term, it must have been clean by reports that are no older than `oldest_report_age`.
bool MayNeedFormerMember(const ReportTable& reports, GroupId group, Duration oldest_report_age) {
  return (reports.GetGroupState(group) == GroupState::kPeering || reports.LacksCompleteVoter(group)) &&
         reports.GetPresumedState(group, oldest_report_age) != GroupState::kClean;
}

// Returns the age of the oldest status on which an answer rests.
Duration GetOldestReportAge(const ClusterView& view) {
  Duration age{};
  for (NodeId node = 0; node < view.GetMap().nodes.size(); ++node) {
    if (view.reports.IsUp(node)) age = std::max(age, view.reports.GetCopyStateAge(node));
  }
  return age;
}

// A put needs space on the primary and on one other voter.
size_t CountFullGroups(const ClusterView& view) {
  const ClusterMap& map = view.GetMap();
  const auto is_node_full = [&](NodeId node) {
    const NodeStatus* status = view.reports.FindStatus(node);
    return status != nullptr && status->space != SpaceState::kNormal;
  };
  if (std::ranges::none_of(std::views::iota(NodeId{0}, static_cast<NodeId>(map.nodes.size())), is_node_full)) return 0;
  const auto is_full = [&](Member member) { return map.IsLive(member) && is_node_full(member.node); };
  return std::ranges::count_if(map.groups, [&](const GroupRow& row) {
    const auto has_space = [&](Member voter) { return map.IsLive(voter) && !is_full(voter); };
    return is_full(row.primary) ||
           (std::ranges::any_of(row.voters, is_full) && std::ranges::count_if(row.voters, has_space) < 2);
  });
}

// Counts the payloads that stand-ins lack and do not pull, since 2 targets have them and the third may yet return.
uint64_t CountPostponedObjects(const ClusterView& view) {
  const ClusterMap& map = view.GetMap();
  uint64_t count = 0;
  for (const GroupId group : map.groups.GetIds()) {
    const GroupRow& row = map.groups[group];
    const GroupHealth* health = row.stand_in == kNoNode ? nullptr : view.reports.FindHealth(group);
    const auto is_up = [&](NodeId target) { return map.GetNode(target).up; };
    if (health != nullptr && std::ranges::count_if(row.targets, is_up) == kQuorumSize) count += health->missing_count;
  }
  return count;
}

json DescribeNodes(const ClusterView& view) {
  const ClusterMap& map = view.GetMap();
  std::vector<size_t> target_counts(map.nodes.size());
  std::vector<size_t> primary_counts(map.nodes.size());
  std::vector<double> target_bytes(map.nodes.size());
  for (const GroupId group : map.groups.GetIds()) {
    const GroupRow& row = map.groups[group];
    const double bytes = view.reports.GetUsage().EstimateSize(group).value_or(SizeEstimate()).bytes;
    ++primary_counts[row.primary.node];
    for (const NodeId target : row.targets) {
      ++target_counts[target];
      target_bytes[target] += bytes;
    }
  }
  json nodes = json::array();
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    const NodeRecord& record = map.nodes[node];
    if (record.address.empty()) continue;
    const NodeLedger& ledger = view.log.GetState().GetLedger(node);
    const NodeObservation& observation = view.reports.GetObservation(node);
    const bool is_on_probation = view.reports.IsOnProbation(node);
    nodes.push_back({{"id", node},
                     {"address", record.address},
                     {"rack", record.rack},
                     {"host", record.GetHost()},
                     {"weight", record.weight},
                     {"generation", record.generation},
                     {"incarnation", record.incarnation.value()},
                     {"up", view.reports.IsUp(node)},
                     {"witness", view.log.GetState().FindWitness(MakeNodePeer(node)) != nullptr},
                     {"silent", view.reports.IsUp(node) && observation.is_silent},
                     {"in", record.in},
                     {"joining", ledger.is_joining},
                     {"evicted", record.evicted},
                     {"slow", record.slow},
                     {"full", record.full},
                     {"refuses_copies", IsFilledPast(observation, kMaxRecoveredFill)},
                     {"on_probation", record.up && is_on_probation},
                     {"flapping", ledger.flap_count > 1 && is_on_probation},
                     {"stalling", view.reports.IsDisplacedRepeatedly(node)},
                     {"flap_count", ledger.flap_count},
                     {"load_percent", ledger.load_percent},
                     {"state_age_s", ToMicroseconds(view.clock.now - observation.changed_time) / 1000000},
                     {"target_count", target_counts[node]},
                     {"target_bytes", static_cast<uint64_t>(std::min(target_bytes[node], double{kMaxCounter}))},
                     {"capacity_bytes", ledger.disk ? ledger.disk->capacity_bytes : 0},
                     {"primary_count", primary_counts[node]},
                     {"quarantined_count", CountQuarantinedVersions(view.log.GetState(), view.reports, node)},
                     {"unmounted_quarantined_count", SumFormerQuarantines(ledger).version_count},
                     {"used_bytes", observation.status.used_bytes},
                     {"available_bytes", observation.status.available_bytes}});
  }
  return nodes;
}

std::string ExplainUnavailability(const ClusterView& view, GroupId group, const std::vector<NodeId>& absent_voters) {
  const ClusterMap& map = view.GetMap();
  const GroupRow& row = map.groups[group];
  const size_t live_count = row.voters.size() - absent_voters.size();
  const std::string absent = fmt::format("{}", fmt::join(absent_voters, " or "));
  if (!map.CanEverPeer(row)) {
    return "the stores of too many voters were replaced or rolled back; start those nodes on the disks that they had "
           "as its voters, or else only `kaskade declare-lost` can restart it";
  }
  if (map.HasLostLineageSource(row) && row.voters.size() == 2) {
    return "the copy from which `kaskade declare-lost` restarted it is gone; if this lasts, run that command again";
  }
  if (!IsBlockingSet(live_count, row)) {
    return fmt::format(
        "peering needs {} of its {} voters, and {} can answer; it waits for node {} (if they are destroyed, see "
        "`kaskade declare-lost`)",
        GetBlockingSetSize(row), row.voters.size(), live_count, absent);
  }
  if (const std::optional<NodeId> node = view.waiting_groups.FindAwaitedNode(group)) {
    if (absent_voters.empty()) {
      return fmt::format(
          "the damaged copy on node {} has later entries than the other voters, which cannot prove their disks intact; "
          "see `kaskade trust-disks`",
          *node);
    }
    if (!map.IsVoter(row, *node)) {
      return fmt::format(
          "it waits for the previous disk of node {}, since another voter cannot prove its disk intact; start that "
          "node on it, or if it is destroyed, see `kaskade declare-lost`",
          *node);
    }
    return fmt::format(
        "it waits for node {}, since another voter cannot prove its disk intact; start that node, or see "
        "`kaskade trust-disks`",
        *node);
  }
  if (!IsQuorum(live_count))
    return fmt::format("it has one live voter, and waits for node {} or for a learner", absent);
  if (view.reports.FindHealth(group) == nullptr) {
    return fmt::format("its primary, node {}, has not reported on term {}", row.primary.node, row.term);
  }
  if (const NodeId node = view.reports.GetActingPrimary(group).node; view.reports.GetObservation(node).is_silent) {
    return fmt::format("no monitor hears its primary, node {}, and no other node confirms a failure", node);
  }
  if (view.reports.IsStalled(group)) {
    return "its primary has committed no write for 5 s; a voter that it needs has a hung or full disk, or is cut off";
  }
  return fmt::format("its primary, node {}, is peering", view.reports.GetActingPrimary(group).node);
}

std::string ExplainDegradation(const ClusterView& view, GroupId group) {
  const ClusterMap& map = view.GetMap();
  const GroupRow& row = map.groups[group];
  for (const NodeId target : row.targets) {
    if (!view.reports.IsUp(target)) return fmt::format("it serves, but its target, node {}, is down", target);
  }
  for (const NodeId target : row.targets) {
    if (map.IsVoter(row, target)) continue;
    return fmt::format("it serves, while node {} catches up to become a voter", target);
  }
  for (const NodeId target : row.targets) {
    if (map.GetNode(target).in) continue;
    return fmt::format("it serves, but node {} is drained, and no other node can take its copy yet", target);
  }
  const uint64_t missing_count = view.reports.FindHealth(group)->missing_count;
  if (missing_count > 0) return fmt::format("it serves, while its members recover {} objects", missing_count);
  for (const NodeId target : row.targets) {
    if (view.reports.HasCompleteCopy(group, target)) continue;
    return fmt::format("it serves, but node {} lacks recent writes on its disk, or cannot write to it", target);
  }
  return "it serves, and waits for its primary to confirm that all voters are complete";
}

// Nodes that are both down and out do not count, since the operator may have stopped them.
bool AreMostNodesUnheard(const ClusterView& view) {
  const std::vector<NodeRecord>& nodes = view.GetMap().nodes;
  size_t heard_count = 0;
  size_t unheard_count = 0;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].up || nodes[node].in) ++(view.arbiter.IsHeard(node) ? heard_count : unheard_count);
  }
  return heard_count < unheard_count;
}

// The groups of such a node count as unavailable, and no other monitor forwards its status.
bool IsAnyNodeSilent(const ClusterView& view) {
  const std::vector<NodeRecord>& nodes = view.GetMap().nodes;
  for (NodeId node = 0; node < nodes.size(); ++node) {
    if (nodes[node].up && view.reports.GetObservation(node).is_silent) return true;
  }
  return false;
}

Status CheckWitnessMajority(const MonitorState& state, const std::set<NodeId>& stopped_nodes) {
  const std::vector<Witness>& witnesses = state.witnesses.nodes;
  const size_t remaining_count = std::ranges::count_if(witnesses, [&](const Witness& witness) {
    return state.map.GetNode(witness.node).up && !stopped_nodes.contains(witness.node);
  });
  if (witnesses.empty() || remaining_count >= GetWitnessMajority(witnesses.size())) return {};
  return MakeError(StatusCode::kConditionFailed, "only {} of the {} witnesses would run, so the map could not change",
                   remaining_count, witnesses.size());
}

}  // namespace

std::string DescribeMissingQuorum(const ClusterView& view) {
  const MonitorState& state = view.log.GetState();
  if (!state.HasWitnesses()) return "most nodes have yet to confirm that etcd has lost no epoch";
  if (!view.log.LacksQuorum()) return "the witnesses have yet to confirm the map";
  std::string text = fmt::format("the {} witnesses form no quorum", state.witnesses.nodes.size());
  if (const std::vector<NodeId> nodes = view.log.GetCertifier().ListMissingWitnesses(); !nodes.empty()) {
    text += fmt::format(" without the nodes {}", fmt::join(nodes, ", "));
  } else if (state.witnesses.nodes.size() == 1) {
    text = "the only witness that an override has left counts no more after a restart of the site";
  } else {
    text += ", since too many have lost their data, or a process has seen an epoch that none of them holds";
  }
  return text;
}

MapStoreHealth AssessMapStore(const ClusterView& view) {
  using enum MapStoreState;
  for (const Status& status : {view.log.GetStoreStatus(), view.probe.GetStatus(), view.sequences.GetLoadStatus()}) {
    if (status.code() == StatusCode::kNoSpace) return {kNoSpace, status.message()};
    if (!status.ok()) return {status.code() == StatusCode::kCorrupted ? kCorrupted : kUnavailable, status.message()};
  }
  const bool has_witnesses = view.log.GetState().HasWitnesses();
  if (view.log.IsStoreBehind() && !has_witnesses) {
    return {kBehind, view.GetMap().epoch == 0
                         ? "etcd holds no map, and no witness or backup has offered one; start the nodes"
                         : "etcd has lost epochs during an upgrade; start all nodes, and if this lasts, run `kaskade "
                           "rebuild-map` with release 0.2.0 on all servers"};
  }
  if (view.log.LacksQuorum() || !view.log.IsConfirmed())
    return {kNoQuorum, DescribeMissingQuorum(view) +
                           (view.log.LacksQuorum() ? "; start the absent nodes, or see `kaskade rebuild-map`" : "")};
  return view.log.IsStoreBehind() ? MapStoreHealth{kBehind, "etcd has lost epochs, and is being repaired"}
                                  : MapStoreHealth();
}

bool MayBeIsolated(const ClusterView& view) {
  return view.leadership.ListPeerEpochs().size() + 1 < view.options.monitor_count &&
         (AssessMapStore(view).state != MapStoreState::kOk || AreMostNodesUnheard(view) || IsAnyNodeSilent(view));
}

ClusterHealth SummarizeHealth(const ClusterView& view, const GroupCounts& counts) {
  const ClusterMap& map = view.GetMap();
  ClusterHealth health{.leader_index = view.options.index,
                       .epoch = map.epoch,
                       .group_count = counts.total,
                       .serving_group_count = counts.serving,
                       .clean_group_count = counts.clean,
                       .missing_count = counts.missing_objects,
                       .is_balanced = view.planner.IsBalanced(),
                       .is_map_store_ok = AssessMapStore(view).state == MapStoreState::kOk};
  health.handoff_count =
      std::ranges::count_if(map.groups, [](const GroupRow& row) { return row.primary.node != row.targets[0]; });
  health.oldest_status_age_us = ToMicroseconds(GetOldestReportAge(view));
  for (NodeId node = 0; node < map.nodes.size(); ++node) {
    health.node_count += map.nodes[node].address.empty() ? 0 : 1;
    health.up_node_count += view.reports.IsUp(node) ? 1 : 0;
  }
  return health;
}

json DescribeCluster(const ClusterView& view) {
  const ClusterMap& map = view.GetMap();
  const GroupCounts counts = view.reports.CountGroups();
  const ClusterHealth health = SummarizeHealth(view, counts);
  std::vector<GroupId> first_unavailable_groups;
  for (const GroupId group : map.groups.GetIds()) {
    if (first_unavailable_groups.size() == std::min(counts.total - counts.serving, kMaxListedIds)) break;
    if (view.reports.GetPresumedState(group) == GroupState::kPeering) first_unavailable_groups.push_back(group);
  }
  json result = health;
  result["serving"] = health.IsServing();
  const size_t full_group_count = CountFullGroups(view);
  result["full_group_count"] = full_group_count;
  result["unplaced_group_count"] = view.planner.GetGroupsWithoutSpace().size();
  uint64_t quarantined_count = 0;
  for (NodeId node = 0; node < map.nodes.size(); ++node)
    quarantined_count += CountQuarantinedVersions(view.log.GetState(), view.reports, node);
  result["quarantined_count"] = quarantined_count;
  result["clean"] = health.IsClean() && health.is_map_store_ok && full_group_count == 0;
  result["degraded_group_count"] = health.serving_group_count - health.clean_group_count;
  result["unavailable_group_count"] = health.group_count - health.serving_group_count;
  result["initial_node_count"] = view.options.initial_node_count;
  result["is_map_loaded"] = view.log.IsLoaded();
  result["starting_nodes"] = view.planner.ListStartingNodes();
  result["cluster_version"] = map.settings.GetVersion();
  json& outdated = result["outdated_servers"] = json::array();
  for (const PeerId server : ListOutdatedServers(view.options, view.log, view.arbiter)) {
    outdated.push_back(DescribePeer(server));
  }
  result["maintenance"] = map.settings.maintenance;
  result["recovery_bytes_per_s"] = map.settings.GetRecoveryLimit();
  const double recovery_rate = view.reports.GetRecoveryRate();
  result["recovery_objects_per_s"] = recovery_rate;
  const uint64_t pulled_count = health.missing_count - std::min(health.missing_count, CountPostponedObjects(view));
  result["recovery_remaining_s"] =
      pulled_count > 0 && recovery_rate > 0 ? json(static_cast<double>(pulled_count) / recovery_rate) : json();
  const MapStoreHealth store = AssessMapStore(view);
  result["map_store"] = kMapStoreStateNames.at(static_cast<size_t>(store.state));
  if (store.state != MapStoreState::kOk) result["map_store_error"] = store.cause;
  result["witness_count"] = view.log.GetState().witnesses.nodes.size();
  result["missing_witnesses"] =
      view.log.LacksQuorum() ? view.log.GetCertifier().ListMissingWitnesses() : std::vector<NodeId>();
  if (!map.HasVersion(ClusterVersion::kUpgradedClients)) {  // `trust-disks` of release 34df209 requires both.
    result["held_group_count"] = 0;
    result["unreported_nodes"] = json::array();
  }
  json& awaited = result["awaited_nodes"] = json::array();
  for (const auto& [node, groups] : view.waiting_groups.ListGroupsByAwaitedNode()) {
    awaited.push_back({{"node", node}, {"groups", groups}});
  }
  json& monitors = result["monitors"] = json::array();
  for (uint32_t index = 0; index < view.options.monitor_count; ++index) {
    monitors.push_back({{"index", index}, {"up", view.leadership.IsAlive(index)}});
  }
  result["first_unavailable_groups"] = first_unavailable_groups;
  result["incomplete_group_count"] = counts.incomplete;
  json& incomplete = result["first_incomplete_groups"] = json::array();
  for (const GroupId group : map.groups.GetIds()) {
    if (incomplete.size() == std::min(counts.incomplete, kMaxListedIds)) break;
    if (view.reports.MayLackObjects(group)) incomplete.push_back(group);
  }
  json& risks = result["single_points_of_failure"] = json::array();
  for (const DomainRisk& risk : ListDomainRisks(map)) {
    risks.push_back({{"kind", risk.kind}, {"name", risk.name}, {"group_count", risk.group_count}});
  }
  result["nodes"] = DescribeNodes(view);
  return result;
}

json ExplainGroup(const ClusterView& view, GroupId group) {
  const ClusterMap& map = view.GetMap();
  const GroupRow& row = map.groups[group];
  std::vector<NodeId> absent_voters;
  for (const Member voter : row.voters) {
    if (!view.reports.IsLive(voter)) absent_voters.push_back(voter.node);
  }
  const GroupState state = view.reports.GetPresumedState(group);
  std::string reason = "it serves, and all 3 targets hold every object";
  if (state != view.reports.GetGroupState(group)) {
    reason = fmt::format("node {} has just taken over as its primary", view.reports.GetActingPrimary(group).node);
  } else if (state == GroupState::kPeering) {
    reason = ExplainUnavailability(view, group, absent_voters);
  } else if (state == GroupState::kDegraded) {
    reason = ExplainDegradation(view, group);
  }
  if (view.planner.GetGroupsWithoutSpace().contains(group))
    reason += "; no node that may take its copy has the space for it, so add nodes or delete objects";
  if (view.reports.MayLackObjects(group)) {
    reason += "; no live voter holds all its objects, so some may be unreadable";
  }
  const MapStoreHealth store = AssessMapStore(view);
  if (store.state != MapStoreState::kOk) reason += fmt::format(" (this may be outdated: {})", store.cause);
  return {{"epoch", map.epoch},
          {"state", GetStateName(state)},
          {"reason", reason},
          {"absent_voters", absent_voters},
          {"is_map_store_ok", store.state == MapStoreState::kOk}};
}

Status CheckOkToStop(const ClusterView& view, const std::vector<NodeId>& nodes) {
  if (MayBeIsolated(view)) {
    return MakeError(StatusCode::kUnavailable, "monitor {} hears neither all monitors nor all nodes",
                     view.options.index);
  }
  const ClusterMap& map = view.GetMap();
  const std::set<NodeId> stopped(nodes.begin(), nodes.end());
  const bool is_any_up = std::ranges::any_of(nodes, [&](NodeId node) { return map.GetNode(node).up; });
  std::vector<GroupId> blocking_groups;
  const Duration oldest_report_age = GetOldestReportAge(view);
  bool are_reports_pending = true;  // Of all blocking groups. The caller then repeats its query.
  for (const GroupId group : map.groups.GetIds()) {
    const GroupRow& row = map.groups[group];
    const auto is_stopped = [&](Member member) { return stopped.contains(member.node) && map.GetNode(member.node).up; };
    const bool may_need_former_member = is_any_up && MayNeedFormerMember(view.reports, group, oldest_report_age);
    if (!may_need_former_member && std::ranges::none_of(row.voters, is_stopped) &&
        std::ranges::none_of(row.past_members, is_stopped))
      continue;
    const bool was_clean = view.reports.GetPresumedState(group, oldest_report_age) == GroupState::kClean;
    const auto remaining_count = std::ranges::count_if(row.voters, [&](Member voter) {
      // In an idle group, a copy stays complete although its disk hangs.
      const NodeStatus& status = view.reports.GetObservation(voter.node).status;
      return map.IsLive(voter) && !is_stopped(voter) &&
             (was_clean || view.reports.HasCompleteCopy(group, voter.node)) && status.space == SpaceState::kNormal &&
             !status.slow;
    });
    if (remaining_count >= 2) continue;
    blocking_groups.push_back(group);
    const bool is_changing_term = view.reports.GetPresumedState(group) != view.reports.GetGroupState(group);
    are_reports_pending &= (is_changing_term || view.reports.IsReportPending(group)) &&
                           map.CountLiveVoters(row) == row.voters.size() &&
                           IsQuorum(row.voters.size() - std::ranges::count_if(row.voters, is_stopped));
  }
  if (blocking_groups.empty()) return is_any_up ? CheckWitnessMajority(view.log.GetState(), stopped) : Status();
  return MakeError(are_reports_pending ? StatusCode::kUnavailable : StatusCode::kConditionFailed,
                   "{} groups would keep fewer than 2 complete live voters whose disks are neither full nor slow: {}",
                   blocking_groups.size(), FormatFirstIds(blocking_groups));
}

Status CheckSafeToDestroy(const ClusterView& view, const std::vector<NodeId>& nodes) {
  KASKADE_RETURN_IF_ERROR(CheckSafeToDestroy(view.log.GetState(), nodes));
  for (const NodeId node : nodes)
    KASKADE_RETURN_IF_ERROR(CheckQuarantineIsEmpty(view.log.GetState(), view.reports, node));
  const Duration oldest_report_age = GetOldestReportAge(view);
  std::vector<GroupId> groups;
  for (const GroupId group : view.GetMap().groups.GetIds()) {
    if (MayNeedFormerMember(view.reports, group, oldest_report_age)) groups.push_back(group);
  }
  if (groups.empty()) return {};
  return MakeError(StatusCode::kUnavailable,
                   "{} groups are unavailable or have no complete voter, and these nodes may hold their last copies as "
                   "former members: {}",
                   groups.size(), FormatFirstIds(groups));
}

Status CheckSafeToDestroy(const MonitorState& state, const std::vector<NodeId>& nodes) {
  const ClusterMap& map = state.map;
  const std::set<NodeId> destroyed(nodes.begin(), nodes.end());
  std::vector<GroupId> blocking_groups;
  for (const GroupId group : map.groups.GetIds()) {
    const std::vector<NodeId> members = ListMemberNodes(map.groups[group]);
    if (std::ranges::any_of(members, [&](NodeId node) { return destroyed.contains(node); })) {
      blocking_groups.push_back(group);
    }
  }
  if (blocking_groups.empty()) return {};
  return MakeError(StatusCode::kConditionFailed,
                   "{} groups still use these nodes; drain them and wait until the cluster is clean: {}",
                   blocking_groups.size(), FormatFirstIds(blocking_groups));
}

}  // namespace kaskade

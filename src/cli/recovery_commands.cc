#include <fmt/ranges.h>

#include <functional>
#include <memory>
#include <ranges>
#include <thread>

#include "admin/loss_assessment.h"
#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "cli/quorum_override.h"
#include "cli/s3_name.h"
#include "map/node_selection.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr double kDefaultRebuildTimeoutSeconds = 30;
constexpr Duration kDownMarkTimeout = 30s;
constexpr Duration kQuorumPollInterval = 200ms;
constexpr const char* kConfirmation = "lose data";

struct LossOptions {
  std::vector<std::string> selectors;
  bool is_dry_run = false;
  bool is_confirmed = false;
};

Status ConfirmLoss(const LossOptions& options) {
  if (options.is_confirmed) return {};
  fmt::print(stderr, "This cannot be undone. ");
  return AskForConfirmation(kConfirmation);
}

json DescribeLoss(const LossAssessment& assessment) {
  json result = {{"nodes", json::array()}, {"groups", json::array()}, {"waiting_groups", assessment.waiting_groups}};
  for (const Member member : assessment.lost_members) result["nodes"].push_back(member.node);
  for (const LostGroup& lost : assessment.groups) {
    json& group = result["groups"].emplace_back(json{{"group", lost.group}, {"restarts", true}, {"survivor", nullptr}});
    if (lost.survivors.empty()) continue;
    const GroupInspection& best = lost.survivors[0];
    group["survivor"] = {{"node", best.member.node},           {"was_voter", lost.has_surviving_voter},
                         {"was_catching_up", lost.is_partial}, {"last_term", best.last.term},
                         {"last_index", best.last.index},      {"missing_count", best.missing_count},
                         {"missing_keys", best.missing_keys},  {"is_damaged", lost.is_damaged}};
    group["has_newer_damaged_copy"] = lost.has_newer_damaged_copy;
  }
  for (const auto& [group, voter] : assessment.incomplete_groups) {
    const json survivor = {
        {"node", voter.member.node}, {"missing_count", voter.missing_count}, {"missing_keys", voter.missing_keys}};
    result["groups"].push_back({{"group", group}, {"restarts", false}, {"survivor", survivor}});
  }
  return result;
}

std::string FormatMissingObjects(const GroupInspection& copy) {
  return fmt::format("lacks the data of {} objects{}", copy.missing_count,
                     copy.missing_keys.empty() ? "" : ", such as " + DescribeKey(copy.missing_keys[0]));
}

std::string FormatGroupLoss(const LostGroup& lost) {
  if (lost.survivors.empty()) return "no copy survives; ALL ITS OBJECTS ARE LOST";
  const GroupInspection& best = lost.survivors[0];
  std::string text =
      fmt::format("restarts from node {} at term {} index {}; {}", best.member.node, best.last.term, best.last.index,
                  lost.has_surviving_voter ? "the last writes before the failure may be lost"
                                           : "that node was not a voter, so all writes since it fell behind are lost");
  if (lost.is_partial) text += "; it was catching up, so it may lack older objects or hold outdated versions";
  if (lost.is_damaged) {
    text +=
        "; THAT COPY IS DAMAGED, so it may lack objects, show deleted keys or outdated versions, or hold objects "
        "without their metadata and with term 0 in their version; its versions without a checksum or proof of commit "
        "are not served: `kaskade quarantine list` will name them, and reads of their keys fail until they are "
        "restored";
  }
  if (lost.has_newer_damaged_copy) text += "; the later writes on a damaged copy will be quarantined";
  if (best.missing_count > 0) text += "; it " + FormatMissingObjects(best);
  return text;
}

std::string FormatLoss(const LossAssessment& assessment) {
  constexpr size_t kMaxListedGroups = 40;
  const size_t empty_count =
      std::ranges::count_if(assessment.groups, [](const LostGroup& lost) { return lost.survivors.empty(); });
  std::string text = fmt::format(
      "The data of {} nodes will be given up. {} groups cannot recover by themselves, and {} of them have no copy "
      "left.",
      assessment.lost_members.size(), assessment.groups.size(), empty_count);
  for (const LostGroup& lost : assessment.groups | std::views::take(kMaxListedGroups)) {
    text += fmt::format("\n  group {}: {}", lost.group, FormatGroupLoss(lost));
  }
  if (!assessment.incomplete_groups.empty()) {
    text += fmt::format("\n{} other groups MAY LOSE OBJECTS, since no surviving voter holds all their data.",
                        assessment.incomplete_groups.size());
  }
  for (const auto& [group, voter] : assessment.incomplete_groups | std::views::take(kMaxListedGroups)) {
    text += fmt::format("\n  group {}: node {} {}", group, voter.member.node, FormatMissingObjects(voter));
  }
  if (!assessment.waiting_groups.empty()) {
    text += fmt::format(
        "\n{} groups wait for that data, and MAY LOSE THEIR LAST WRITES if the disk of another voter has lost synced "
        "writes. If a given-up disk returns, `kaskade quarantine list` names those.\n  groups {}",
        assessment.waiting_groups.size(),
        fmt::join(assessment.waiting_groups | std::views::take(kMaxListedGroups), ", "));
  }
  if (std::max({assessment.groups.size(), assessment.incomplete_groups.size(), assessment.waiting_groups.size()}) >
      kMaxListedGroups) {
    text += "\n  ... (--dry-run --json lists all)";
  }
  return text;
}

// Whether `current_map` has a later row than `assessment` for a group that it restarts.
bool HasOutdatedRow(const LossAssessment& assessment, const ClusterMap& current_map) {
  return std::ranges::any_of(assessment.groups, [&](const LostGroup& lost) {
    const GroupRow* row = current_map.groups.Find(lost.group);
    return row != nullptr && row->version != lost.row_version;
  });
}

// Whether the monitors are about to give a group of `assessment` a new term. They leave a failed primary's groups to a
// ballot for a moment. That term would void a plan that the operator has reviewed.
bool AwaitsAppointment(const LossAssessment& assessment, const ClusterMap& map) {
  return std::ranges::any_of(assessment.groups, [&](const LostGroup& lost) {
    const GroupRow* row = map.groups.Find(lost.group);
    return row != nullptr && !map.IsLive(row->primary) && map.CountLiveVoters(*row) != 0;
  });
}

// The inspection waits for nodes that are starting, and those answer only once a later map than `map` has registered
// them. So this updates `map`, and repeats the assessment until it matches the nodes' states.
Result<LossAssessment> AssessLossOnCurrentMap(const AdminSession& session, const std::vector<NodeId>& lost_nodes,
                                              ClusterMap& map) {
  constexpr int kMinAttemptCount = 3;  // A silent node makes an attempt take the whole timeout.
  const auto get_state = [](const NodeRecord& record) { return std::pair(record.incarnation, record.up); };
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  for (int attempt = 0; attempt < kMinAttemptCount || ReadSystemClock().now < deadline; ++attempt) {
    Result<LossAssessment> assessment = AssessLoss(session.client, map, lost_nodes, session.timeout);
    if (!assessment.ok() && ReadSystemClock().now >= deadline) return assessment;
    Result<ClusterMap> current_map = session.GetMap();
    KASKADE_RETURN_IF_ERROR(current_map.status());
    if (std::ranges::equal(map.nodes, current_map->nodes, {}, get_state, get_state) &&
        !(assessment.ok() && HasOutdatedRow(*assessment, *current_map))) {
      if (!assessment.ok() || !AwaitsAppointment(*assessment, *current_map) || ReadSystemClock().now >= deadline)
        return assessment;
      std::this_thread::sleep_for(kQuorumPollInterval);
    }
    map = *std::move(current_map);
  }
  return MakeError(StatusCode::kUnavailable, "nodes or groups have changed during each inspection; try again");
}

// The map shows a failure only after its detection, and the operator may have taken long to confirm. So the members are
// asked again, and must give the same `assessment`. If it `was_reviewed`, no best survivor may lack more payloads.
Status ConfirmWithMembers(const AdminSession& session, const ClusterMap& map, const std::vector<NodeId>& lost_nodes,
                          const LossAssessment& assessment, bool was_reviewed) {
  if (const std::optional<NodeId> node = session.client.FindRunningNode(lost_nodes)) {
    return MakeError(StatusCode::kConditionFailed, "node {} is marked down but answers, so it is not lost", *node);
  }
  Result<LossAssessment> current = AssessLoss(session.client, map, lost_nodes, session.timeout);
  KASKADE_RETURN_IF_ERROR(current.status());
  current->epoch = assessment.epoch;
  const bool were_all_shown = std::ranges::includes(assessment.incomplete_groups, current->incomplete_groups, {},
                                                    &IncompleteGroup::group, &IncompleteGroup::group);
  const auto get_missing_count = [](const LostGroup& lost) {
    return lost.survivors.empty() ? 0 : lost.survivors[0].missing_count;
  };
  const bool lacks_no_more =
      std::ranges::equal(current->groups, assessment.groups, std::less_equal(), get_missing_count, get_missing_count);
  const bool has_no_new_wait = std::ranges::includes(assessment.waiting_groups, current->waiting_groups);
  if (were_all_shown && ((lacks_no_more && has_no_new_wait) || !was_reviewed) &&
      MakeDeclareLostRequest(*current) == MakeDeclareLostRequest(assessment)) {
    return {};
  }
  return MakeError(StatusCode::kConditionFailed, "the surviving copies have changed since they were shown; try again");
}

// Commits `assessment`, which is based on `map`. The monitors change the terms and targets of stopped groups too, and
// then refuse it. If the voters and lineages are unchanged, it is confirmed with the members of the new rows and sent
// again. It keeps its epoch and its start time, so that the monitors still refuse it after any member's boot, or if a
// lost node has run since. In a new term the group may have served again, without a boot, so an assessment that
// `was_reviewed` at the prompt is not sent then.
Result<json> CommitLoss(const AdminSession& session, ClusterMap map, const std::vector<NodeId>& lost_nodes,
                        LossAssessment assessment, bool was_reviewed) {
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  while (true) {
    KASKADE_RETURN_IF_ERROR(
        ConfirmWithMembers(session, map, lost_nodes, assessment, was_reviewed).AddContext("nothing was changed"));
    json request = MakeDeclareLostRequest(assessment);
    request[kPlanAgeField] = ToMicroseconds(ReadSystemClock().now - assessment.start_time);
    Result<json> reply = session.CallMonitor(request);
    if (reply.code() != StatusCode::kConditionFailed || ReadSystemClock().now >= deadline) return reply;
    Result<ClusterMap> current_map = session.GetMap();
    if (!current_map.ok() || !HasOutdatedRow(assessment, *current_map)) return reply;
    for (LostGroup& lost : assessment.groups) {
      if (!current_map->groups.Contains(lost.group)) return reply;
      const GroupRow& row = current_map->groups[lost.group];
      const GroupRow& assessed_row = map.groups[lost.group];
      if (row.voters != assessed_row.voters || row.lineage != assessed_row.lineage) return reply;
      if (row.term != assessed_row.term && was_reviewed) return reply;
      lost.row_version = row.version;
    }
    map = *std::move(current_map);
  }
}

// Rule E5. Overrides the witnesses' quorum if it lacks only nodes that `options` declare lost. Fails in a dry run then,
// since the loss can be assessed only on a map that has those nodes down.
Status OverrideQuorumOfLostNodes(const AdminSession& session, const LossOptions& options) {
  const Result<ClusterHealth> health = session.client.GetHealth(session.timeout);
  KASKADE_RETURN_IF_ERROR(health.status());
  const Result<ClusterMap> map = session.GetMap(/*allows_outdated_map=*/true);
  KASKADE_RETURN_IF_ERROR(map.status());
  const Result<std::vector<NodeId>> nodes = SelectNodes(*map, options.selectors);
  KASKADE_RETURN_IF_ERROR(nodes.status());
  // A new leader reports a healthy store until the witness timeout, but answers PlanQuorumOverride only once it knows.
  // That takes an epoch, so it is asked only if a missing quorum would explain why a silent node is up.
  const auto is_up = [&](NodeId node) { return map->GetNode(node).up; };
  if (health->is_map_store_ok && (std::ranges::none_of(*nodes, is_up) || session.client.FindRunningNode(*nodes)))
    return {};
  const auto is_lost = [&](NodeId node) { return Contains(*nodes, node); };
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  Result<std::optional<QuorumOverride>> plan = PlanQuorumOverride(session);
  // The other witnesses may be starting.
  for (; plan.ok() && *plan && !std::ranges::all_of((*plan)->missing_witnesses, is_lost);
       plan = PlanQuorumOverride(session)) {
    if (ReadSystemClock().now >= deadline) {
      return MakeError(StatusCode::kUnavailable, "{}\nStart or name those nodes, or run `kaskade rebuild-map` first",
                       (*plan)->warning);
    }
    std::this_thread::sleep_for(kQuorumPollInterval);
  }
  if (!plan.ok() || !*plan) return plan.status();
  if (options.is_dry_run) {
    return MakeError(StatusCode::kUnavailable, "{}\nRun `kaskade rebuild-map` first, or omit --dry-run",
                     (*plan)->warning);
  }
  if (const std::optional<NodeId> node = session.client.FindRunningNode(*nodes)) {
    return MakeError(StatusCode::kConditionFailed, "node {} answers, so it is not lost; nothing was changed", *node);
  }
  fmt::print(stderr, "{}\n", (*plan)->warning);
  KASKADE_RETURN_IF_ERROR(ConfirmLoss(options));
  KASKADE_RETURN_IF_ERROR(CommitQuorumOverride(session, **plan).status());
  // It succeeds once each node has reported, or is marked down.
  return session.client.WaitForHealth([](const ClusterHealth& /*health*/) { return true; }, kDownMarkTimeout).status();
}

Status DeclareLost(const AdminSession& session, const LossOptions& options) {
  KASKADE_RETURN_IF_ERROR(OverrideQuorumOfLostNodes(session, options));
  Result<ClusterMap> map = session.GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  const Result<std::vector<NodeId>> nodes = SelectNodes(*map, options.selectors);
  KASKADE_RETURN_IF_ERROR(nodes.status());
  const Result<LossAssessment> assessment = AssessLossOnCurrentMap(session, *nodes, *map);
  KASKADE_RETURN_IF_ERROR(assessment.status());
  json result = DescribeLoss(*assessment);
  if (options.is_dry_run || (assessment->lost_members.empty() && assessment->groups.empty())) {
    session.PrintResult(result, FormatLoss(*assessment));
    return {};
  }
  fmt::print(stderr, "{}\n", FormatLoss(*assessment));
  KASKADE_RETURN_IF_ERROR(ConfirmLoss(options));
  // With --yes, the operator has confirmed no particular plan.
  const Result<json> reply =
      CommitLoss(session, *std::move(map), *nodes, *assessment, /*was_reviewed=*/!options.is_confirmed);
  KASKADE_RETURN_IF_ERROR(reply.status());
  result.update(*reply);
  session.PrintResult(result, fmt::format("{} groups restart", assessment->groups.size()));
  return {};
}

Status RebuildMap(const AdminSession& session, const LossOptions& options) {
  const Result<std::optional<QuorumOverride>> plan = PlanQuorumOverride(session);
  KASKADE_RETURN_IF_ERROR(plan.status());
  if (*plan && options.is_dry_run) {
    session.PrintResult({{"missing_witnesses", (*plan)->missing_witnesses}}, (*plan)->warning);
    return {};
  }
  if (*plan) {
    fmt::print(stderr, "{}\n", (*plan)->warning);
    KASKADE_RETURN_IF_ERROR(ConfirmLoss(options));
  }
  const Result<json> result =
      *plan ? CommitQuorumOverride(session, **plan) : session.CallMonitor({{"command", "health"}});
  KASKADE_RETURN_IF_ERROR(result.status());
  if (!options.selectors.empty()) return DeclareLost(session, options);
  const Epoch epoch = result->at("epoch");
  session.PrintResult({{"epoch", epoch}}, fmt::format("etcd holds the newest map, epoch {}", epoch));
  return {};
}

void AddLossOptions(CLI::App& command, const std::string& target_description, LossOptions& options) {
  command.add_option("TARGET", options.selectors, target_description);
  command.add_flag("--dry-run", options.is_dry_run, "Only show what may be lost");
  command.add_flag("--yes", options.is_confirmed, "Do not ask for confirmation");
}

}  // namespace

void AddRecoveryCommands(CommandLine& command_line) {
  auto options = std::make_shared<LossOptions>();
  CLI::App& declare_lost = AddAdminCommand(
      command_line, "declare-lost", "Give up destroyed nodes, and restart the groups that wait for them; may lose data",
      [options](const AdminSession& session) { return DeclareLost(session, *options); });
  AddLossOptions(declare_lost, "node:ID, host:NAME or rack:NAME; none if the nodes are already back with new disks",
                 *options);
  CLI::App& rebuild_map = AddAdminCommand(
      command_line, "rebuild-map",
      "Continue the map although its witnesses form no quorum; loses nothing if etcd is intact",
      [options](const AdminSession& session) { return RebuildMap(session, *options); }, kDefaultRebuildTimeoutSeconds);
  AddLossOptions(rebuild_map, "node:ID, host:NAME or rack:NAME of destroyed nodes, for which declare-lost then runs",
                 *options);
}

}  // namespace kaskade

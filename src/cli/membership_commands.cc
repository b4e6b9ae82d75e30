#include <algorithm>
#include <map>
#include <memory>
#include <thread>

#include "admin/pair_check.h"
#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "replication/options.h"
#include "wire/admin_json.h"
#include "wire/stage_messages.h"

namespace kaskade {
namespace {

using nlohmann::json;
using Selectors = std::vector<std::string>;

// A command that sends the selected nodes to the monitor as `request_field` of `request_command`.
struct NodeCommand {
  const char* name;
  const char* description;
  const char* request_command;
  const char* request_field;
  const char* success_text;
  bool checks_voters = false;
  bool waits_for_uploads = false;
};

constexpr auto kNodeCommands = std::to_array<NodeCommand>({
    {"add", "Give new or drained nodes their share of the groups now", "change-membership", "added",
     "added; `kaskade wait-clean` returns when they hold their share"},
    {"drain", "Move all groups off nodes, while they keep serving", "change-membership", "drained",
     "draining; `kaskade wait-clean` returns when they are empty"},
    {"remove", "Forget nodes that are drained and stopped", "remove", "nodes", "removed"},
    {"ok-to-stop", "Succeed only if every group would keep serving without these nodes", "ok-to-stop", "nodes",
     "ok to stop", true},
    {"safe-to-destroy", "Succeed only if no group needs the data of these nodes", "safe-to-destroy", "nodes",
     "safe to destroy", false, true},
});

// Succeeds only with a reply that rests on reports from after this call. In a partition, another leader may answer
// `request` than the one that has collected those reports.
Result<json> CallWithFreshReports(const AdminSession& session, const json& request) {
  const TimePoint start_time = ReadSystemClock().now;
  do {
    KASKADE_RETURN_IF_ERROR(
        session.client.WaitForHealth([](const ClusterHealth&) { return true; }, session.timeout).status());
    Result<json> result = session.CallMonitor(request);
    KASKADE_RETURN_IF_ERROR(result.status());
    const uint64_t age_us = result->value("oldest_status_age_us", uint64_t{0});
    result->erase("oldest_status_age_us");
    if (age_us <= ToMicroseconds(ReadSystemClock().now - start_time)) return result;
  } while (ReadSystemClock().now < start_time + session.timeout);
  return MakeError(StatusCode::kUnavailable, "the monitor that answers has no fresh reports of the nodes");
}

// No report of an idle group, or of one that is changing its term, shows that its voters can commit now.
Result<json> CallAndCheckVoters(const AdminSession& session, const json& request, const std::vector<NodeId>& nodes) {
  constexpr Duration kPairCheckTimeout = 3s;
  KASKADE_RETURN_IF_ERROR(CallWithFreshReports(session, request).status());
  // A voter counts as complete for this time after its disk has hung, so the first answer may miss recent writes.
  std::this_thread::sleep_for(GroupOptions().request_hold_time);
  Result<json> result = CallWithFreshReports(session, request);
  KASKADE_RETURN_IF_ERROR(result.status());
  const Result<ClusterMap> map = session.client.WaitForMap(result->at("epoch"), session.timeout);
  KASKADE_RETURN_IF_ERROR(map.status());
  KASKADE_RETURN_IF_ERROR(
      CheckRemainingPairs(session.client, *map, nodes, std::min(session.timeout, kPairCheckTimeout)));
  return result;
}

// The monitors do not know of the bytes that an unfinished put has staged, or that an open download reads. Repeats
// `request` until none of `nodes` reports such bytes. A node that does not answer is taken to have none.
Result<json> CallAfterUploads(const AdminSession& session, const json& request, const std::vector<NodeId>& nodes) {
  constexpr Duration kInspectionTimeout = 2s;
  constexpr Duration kPollInterval = 200ms;
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  const Result<ClusterMap> map = session.GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  std::map<NodeId, std::vector<GroupId>> groups_by_node;
  for (const NodeId node : nodes) {
    if (map->GetNode(node).up) groups_by_node[node] = {};
  }
  const auto is_upload_count = [](const Counter& gauge) {
    return gauge.name == kUploadGroupsGauge && gauge.value != 0;
  };
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const bool is_last_attempt = ReadSystemClock().now >= deadline;
    Result<json> result = session.CallMonitor(request);
    KASKADE_RETURN_IF_ERROR(result.status());
    const auto replies = session.client.InspectNodes(groups_by_node, std::min(session.timeout, kInspectionTimeout));
    const auto holder = std::ranges::find_if(
        replies, [&](const auto& reply) { return std::ranges::any_of(reply.second.gauges, is_upload_count); });
    if (holder == replies.end()) return result;
    if (is_last_attempt) {
      return MakeError(StatusCode::kConditionFailed,
                       "node {} may hold the bytes of an unfinished put or download; try again", holder->first);
    }
  }
}

Status RunNodeCommand(const AdminSession& session, const NodeCommand& command, const Selectors& selectors) {
  const Result<std::vector<NodeId>> nodes = session.SelectNodes(selectors);
  KASKADE_RETURN_IF_ERROR(nodes.status());
  const json request = {{"command", command.request_command}, {command.request_field, *nodes}};
  Result<json> result = command.checks_voters       ? CallAndCheckVoters(session, request, *nodes)
                        : command.waits_for_uploads ? CallAfterUploads(session, request, *nodes)
                                                    : session.CallMonitor(request);
  KASKADE_RETURN_IF_ERROR(result.status());
  (*result)["nodes"] = *nodes;
  session.PrintResult(*result,
                      fmt::format("{} node{} {}", nodes->size(), nodes->size() == 1 ? "" : "s", command.success_text));
  return {};
}

Status ReplaceNodes(const AdminSession& session, const std::string& old_selector, const std::string& new_selector) {
  const Result<std::vector<NodeId>> drained = session.SelectNodes({old_selector});
  KASKADE_RETURN_IF_ERROR(drained.status());
  const Result<std::vector<NodeId>> added = session.SelectNodes({new_selector});
  KASKADE_RETURN_IF_ERROR(added.status());
  Result<json> result =
      session.CallMonitor({{"command", "change-membership"}, {"added", *added}, {"drained", *drained}});
  KASKADE_RETURN_IF_ERROR(result.status());
  result->update({{"added", *added}, {"drained", *drained}});
  session.PrintResult(*result, "replacing; `kaskade wait-clean` returns when the old nodes are empty");
  return {};
}

Status ChangeSetting(const AdminSession& session, const json& request, const std::string& text) {
  const Result<json> result = session.CallMonitor(request);
  KASKADE_RETURN_IF_ERROR(result.status());
  session.PrintResult(*result, text);
  return {};
}

Status ReweightNodes(const AdminSession& session, const std::string& selector, uint32_t weight) {
  const Result<std::vector<NodeId>> nodes = session.SelectNodes({selector});
  KASKADE_RETURN_IF_ERROR(nodes.status());
  return ChangeSetting(session, {{"command", "reweight"}, {"nodes", *nodes}, {"weight", weight}},
                       fmt::format("{} has weight {}; `kaskade wait-clean` returns when the data has moved",
                                   EscapeText(selector), weight));
}

void AddSettingCommands(CommandLine& command_line) {
  auto mode = std::make_shared<std::string>();
  AddAdminCommand(command_line, "maintenance", "While on, no data moves because a node is down or new",
                  [mode](const AdminSession& session) {
                    return ChangeSetting(session, {{"command", "maintenance"}, {"enabled", *mode == "on"}},
                                         "maintenance is " + *mode);
                  })
      .add_option("MODE", *mode, "on or off")
      ->required()
      ->check(CLI::IsMember({"on", "off"}));
  auto rate = std::make_shared<uint64_t>();
  AddAdminCommand(command_line, "throttle", "Limit the rate at which each node pulls and serves data for recovery",
                  [rate](const AdminSession& session) {
                    return ChangeSetting(session, {{"command", "throttle"}, {"bytes_per_s", *rate}},
                                         *rate == 0
                                             ? "recovery paces itself"
                                             : fmt::format("each node recovers at most {} bytes a second", *rate));
                  })
      .add_option("BYTES_PER_S", *rate, "Such as 50MB or 1GiB; 0 removes the limit")
      ->required()
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
}

}  // namespace

void AddMembershipCommands(CommandLine& command_line) {
  for (const NodeCommand& command : kNodeCommands) {
    auto selectors = std::make_shared<Selectors>();
    AddAdminCommand(
        command_line, command.name, command.description,
        [&command, selectors](const AdminSession& session) { return RunNodeCommand(session, command, *selectors); })
        .add_option("TARGET", *selectors, "node:ID, host:NAME or rack:NAME")
        ->required();
  }
  auto pair = std::make_shared<std::pair<std::string, std::string>>();
  CLI::App& replace =
      AddAdminCommand(command_line, "replace", "Add new nodes and drain old ones in one step, so that data moves once",
                      [pair](const AdminSession& session) { return ReplaceNodes(session, pair->first, pair->second); });
  replace.add_option("OLD", pair->first, "node:ID, host:NAME or rack:NAME")->required();
  replace.add_option("NEW", pair->second, "node:ID, host:NAME or rack:NAME")->required();
  auto share = std::make_shared<std::pair<std::string, uint32_t>>();
  CLI::App& reweight = AddAdminCommand(
      command_line, "reweight", "Change the share of the data that nodes hold, without a restart",
      [share](const AdminSession& session) { return ReweightNodes(session, share->first, share->second); });
  reweight.add_option("TARGET", share->first, "node:ID, host:NAME or rack:NAME")->required();
  reweight.add_option("WEIGHT", share->second, "In percent of what its disk's size gives a node; 100 is the default")
      ->required();
  AddSettingCommands(command_line);
}

}  // namespace kaskade

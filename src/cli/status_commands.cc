#include <fmt/ranges.h>

#include <functional>
#include <memory>
#include <ranges>
#include <thread>
#include <tuple>

#include "admin/quarantine_client.h"
#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "cli/index_commands.h"
#include "cli/s3_location.h"
#include "cli/s3_name.h"
#include "client/object_codec.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr double kDefaultCleanTimeoutSeconds = 600;
constexpr Duration kInspectionTimeout = 2s;
constexpr Duration kReportTimeout = 2s;
constexpr double kGibibyte = 1 << 30;

// Writes runs of consecutive IDs as ranges, and fits one line.
std::string FormatNodeList(const std::vector<NodeId>& nodes) {
  constexpr size_t kMaxLength = 80;
  std::string text;
  for (size_t first = 0, last = 0; first < nodes.size(); first = ++last) {
    if (text.size() > kMaxLength) return fmt::format("{} and {} more", text, nodes.size() - first);
    while (last + 1 < nodes.size() && nodes[last + 1] == nodes[last] + 1) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ", ", nodes[first]);
    if (last > first) text += fmt::format("-{}", nodes[last]);
  }
  return text;
}

std::vector<std::string> ListConditions(const json& node) {
  std::vector<std::string> conditions;
  if (!node.at("up")) conditions.emplace_back("down");
  if (!node.at("in") && !node.at("joining")) conditions.emplace_back("out");
  for (const char* flag : {"slow", "full", "flapping", "stalling", "joining", "silent"}) {
    if (node.value(flag, false)) conditions.emplace_back(flag);
  }
  return conditions;
}

std::string FormatNodeConditions(const json& nodes) {
  std::map<std::string, std::vector<NodeId>> nodes_by_condition;
  std::map<std::string, size_t> up_counts_by_rack;
  for (const json& node : nodes) {
    for (const std::string& condition : ListConditions(node)) nodes_by_condition[condition].push_back(node.at("id"));
    up_counts_by_rack[node.at("rack")] += node.at("up") ? 1 : 0;
  }
  std::string text;
  for (const auto& [condition, ids] : nodes_by_condition) {
    text += fmt::format("\n  {:<9}{}{}", condition, FormatNodeList(ids),
                        condition == "stalling" ? " (keeps losing takeovers)" : "");
  }
  std::vector<std::string> down_racks;
  for (const auto& [rack, up_count] : up_counts_by_rack) {
    if (up_count == 0) down_racks.push_back(EscapeText(rack));
  }
  if (!down_racks.empty()) text += fmt::format("\n  no node is up in rack {}", fmt::join(down_racks, ", "));
  return text;
}

std::string FormatMonitors(const json& status) {
  std::vector<uint32_t> down;
  for (const json& monitor : status.at("monitors")) {
    if (!monitor.at("up")) down.push_back(monitor.at("index"));
  }
  const size_t count = status.at("monitors").size();
  std::string text = fmt::format("{} of {} up, monitor {} leads", count - down.size(), count,
                                 status.at("leader_index").get<uint32_t>());
  if (!down.empty()) text += fmt::format("\n  down     {}", FormatNodeList(down));
  const std::string cause = EscapeText(status.value("map_store_error", "no reply"));
  if (status.at("map_store") == "unavailable") text += "\n  etcd does not answer, so the map cannot change: " + cause;
  if (status.at("map_store") == "no_space") {
    text +=
        "\n  etcd is out of space (NOSPACE alarm), so the map cannot change; compact and defragment it, and run "
        "`etcdctl alarm disarm`";
  }
  if (status.at("map_store") == "corrupted") text += "\n  etcd holds damaged data, so the map cannot change: " + cause;
  // A monitor of release 34df209 says "unverified".
  if (Contains(std::array{"behind", "no_quorum", "unverified"}, status.at("map_store").get<std::string>()))
    text += "\n  the map cannot change: " + cause;
  return text;
}

std::string FormatGroups(const json& status, const ClusterHealth& health) {
  if (!status.value("is_map_loaded", true)) return "unknown, like the nodes, until the monitors can read the map";
  if (health.group_count == 0) {
    const auto nodes = status.value("starting_nodes", std::vector<NodeId>());
    return fmt::format("not placed until {} nodes have started{}", status.at("initial_node_count").get<size_t>(),
                       nodes.empty() ? "" : "; the nodes " + FormatNodeList(nodes) + " have");
  }
  std::string text = fmt::format("{} clean, {} degraded, {} unavailable", health.clean_group_count,
                                 health.serving_group_count - health.clean_group_count,
                                 health.group_count - health.serving_group_count);
  if (const std::vector<GroupId> groups = status.at("first_unavailable_groups"); !groups.empty()) {
    text += fmt::format("\n  try `kaskade explain GROUP` on {}", fmt::join(groups, ", "));
  }
  if (const size_t count = status.value("incomplete_group_count", size_t{0}); count > 0) {
    text += fmt::format("\n  {} have no live voter that holds all their objects; try `kaskade explain GROUP` on {}",
                        count, fmt::join(status.at("first_incomplete_groups").get<std::vector<GroupId>>(), ", "));
  }
  std::vector<NodeId> awaited_nodes;
  size_t waiting_count = 0;
  for (const json& awaited : status.value("awaited_nodes", json::array())) {
    awaited_nodes.push_back(awaited.at("node"));
    waiting_count += awaited.at("groups").size();
  }
  if (waiting_count > 0) {
    text += fmt::format(
        "\n  {} wait for the nodes {}, since other voters cannot prove their disks intact; start them on their disks, "
        "or see "
        "`kaskade trust-disks`",
        waiting_count, FormatNodeList(awaited_nodes));
  }
  if (const size_t count = status.value("held_group_count", size_t{0}); count > 0) {
    text += fmt::format("\n  {} get no new primary until the nodes {} report to the monitors of release 34df209", count,
                        FormatNodeList(status.at("unreported_nodes")));
  }
  if (const size_t count = status.value("full_group_count", size_t{0}); count > 0)
    text += fmt::format("\n  {} refuse puts for lack of space; delete objects or add nodes", count);
  if (const size_t count = status.value("unplaced_group_count", size_t{0}); count > 0)
    text += fmt::format(
        "\n  {} cannot move a copy, since no node that may take it has the space; add nodes or delete objects", count);
  if (health.handoff_count > 0)
    text += fmt::format("\n  {} are not led by their preferred primary", health.handoff_count);
  return text;
}

std::string FormatRecovery(const json& status, const ClusterHealth& health) {
  std::string text = health.missing_count == 0 ? "idle" : fmt::format("{} copies to restore", health.missing_count);
  if (const json& remaining = status.at("recovery_remaining_s"); !remaining.is_null()) {
    text += fmt::format(" at {:.0f} a second, about {:.0f} s left", status.at("recovery_objects_per_s").get<double>(),
                        remaining.get<double>());
  }
  if (const uint64_t limit = status.at("recovery_bytes_per_s"); limit != 0) {
    text += fmt::format(", throttled to {} bytes a second on each node", limit);
  }
  std::vector<NodeId> filled_nodes;
  for (const json& node : status.at("nodes")) {
    if (node.at("up") && node.value("refuses_copies", false)) filled_nodes.push_back(node.at("id"));
  }
  if (health.missing_count != 0 && !filled_nodes.empty()) {
    text += fmt::format("\n  the nodes {} have no space for the copies of failed nodes; add nodes or delete objects",
                        FormatNodeList(filled_nodes));
  }
  return text;
}

std::string FormatQuarantine(const json& status) {
  std::vector<NodeId> nodes;
  std::vector<NodeId> unmounted_nodes;
  for (const json& node : status.at("nodes")) {
    if (node.value("quarantined_count", uint64_t{0}) != 0) nodes.push_back(node.at("id"));
    if (node.value("unmounted_quarantined_count", uint64_t{0}) != 0) unmounted_nodes.push_back(node.at("id"));
  }
  if (nodes.empty()) return "";
  std::string text =
      fmt::format("\nquarantine {} COPIES OF WRITES THAT MAY BE LOST, on the nodes {}; see `kaskade quarantine list`",
                  status.at("quarantined_count").get<uint64_t>(), FormatNodeList(nodes));
  if (!unmounted_nodes.empty())
    text += "\n  start the nodes " + FormatNodeList(unmounted_nodes) + " on their previous disks, which hold them";
  return text;
}

std::string FormatRisks(const json& status) {
  constexpr size_t kMaxLineCount = 8;
  const json risks = status.value("single_points_of_failure", json::array());
  std::string text;
  for (size_t index = 0; index < std::min(risks.size(), kMaxLineCount); ++index) {
    const json& risk = risks[index];
    text += fmt::format("\n{:<11}the loss of {} {} would stop {} groups", index == 0 ? "risk" : "",
                        EscapeText(risk.at("kind").get<std::string>()), EscapeText(risk.at("name").get<std::string>()),
                        risk.at("group_count").get<size_t>());
  }
  if (risks.size() > kMaxLineCount) text += fmt::format(", and {} more; see --json", risks.size() - kMaxLineCount);
  return text;
}

// The monitor counts a group as unavailable until its new primary reports, and nodes postpone their reports during a
// failover. It counts a group as clean by reports from before the latest writes. So a reply to `request` for which
// `needs_confirmation` holds is confirmed with new reports.
Result<json> FetchConfirmedReply(const AdminSession& session, const json& request,
                                 const std::function<bool(const json&)>& needs_confirmation) {
  Result<json> reply = session.CallMonitor(request);
  if (!reply.ok() || !needs_confirmation(*reply) || !reply->value("is_map_store_ok", false)) return reply;
  // The reply is shown even if some nodes do not report.
  std::ignore = session.client.WaitForHealth([](const ClusterHealth&) { return true; }, kReportTimeout);
  return session.CallMonitor(request);
}

Status ShowStatus(const AdminSession& session) {
  Result<json> status = FetchConfirmedReply(session, {{"command", "status"}}, [](const json& reply) {
    return !reply.at("first_unavailable_groups").empty() || reply.get<ClusterHealth>().IsClean();
  });
  KASKADE_RETURN_IF_ERROR(status.status());
  const auto health = status->get<ClusterHealth>();
  double used_bytes = 0;
  double available_bytes = 0;
  for (const json& node : status->at("nodes")) {
    if (!node.at("up")) continue;
    used_bytes += node.at("used_bytes").get<double>();
    available_bytes += node.at("available_bytes").get<double>();
  }
  const char* summary = health.IsServing() ? "serving, but not clean" : "NOT SERVING ALL GROUPS";
  if (health.IsClean()) summary = "clean";
  if (health.IsServing() && status->value("full_group_count", 0) > 0) summary = "FULL, REFUSING PUTS";
  if (health.IsServing() && status->value("incomplete_group_count", 0) > 0) summary = "OBJECTS MAY BE UNREADABLE";
  if (!health.is_map_store_ok) summary = "THE MAP CANNOT CHANGE, and this report may be outdated";
  const std::string index_text = AddIndexStatus(session, *status);
  session.PrintResult(
      *status,
      fmt::format("health     {}{}, at epoch {}\nmonitors   {}\nnodes      {} of {} up{}\ngroups     {}\n"
                  "recovery   {}\nspace      {:.1f} GiB used, {:.1f} GiB available\nversion    {}{}{}",
                  summary, status->at("maintenance") ? ", in maintenance" : "", health.epoch, FormatMonitors(*status),
                  health.up_node_count, health.node_count, FormatNodeConditions(status->at("nodes")),
                  FormatGroups(*status, health), FormatRecovery(*status, health), used_bytes / kGibibyte,
                  available_bytes / kGibibyte, FormatClusterVersion(*status), index_text,
                  FormatRisks(*status) + FormatQuarantine(*status)));
  return {};
}

// Requires: all rows have the same size.
std::string FormatTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size() + 2);
  }
  std::string text;
  for (const auto& row : rows) {
    if (!text.empty()) text += '\n';
    for (size_t column = 0; column < row.size(); ++column) text += fmt::format("{:<{}}", row[column], widths[column]);
  }
  return text;
}

Status ShowNodes(const AdminSession& session) {
  const Result<json> status = session.CallMonitor({{"command", "status"}});
  KASKADE_RETURN_IF_ERROR(status.status());
  std::vector<std::vector<std::string>> rows = {
      {"ID", "RACK", "HOST", "ADDRESS", "WEIGHT", "GROUPS", "PRIMARIES", "USED_GIB", "FREE_GIB", "SINCE_S", "STATE"}};
  for (const json& node : status->at("nodes")) {
    const auto format_size = [&](const char* field) {
      return fmt::format("{:.1f}", node.at(field).get<double>() / kGibibyte);
    };
    const std::string host = node.value("host", "");
    std::vector<std::string> conditions = ListConditions(node);
    if (node.at("up")) conditions.insert(conditions.begin(), "up");
    rows.push_back({node.at("id").dump(), EscapeText(node.at("rack").get<std::string>()),
                    host.empty() ? "-" : EscapeText(host), EscapeText(node.at("address").get<std::string>()),
                    node.at("weight").dump(), node.at("target_count").dump(), node.at("primary_count").dump(),
                    format_size("used_bytes"), format_size("available_bytes"), node.at("state_age_s").dump(),
                    fmt::format("{}", fmt::join(conditions, ","))});
  }
  if (!status->value("is_map_store_ok", true))
    fmt::print(stderr, "The map cannot change, and this table may be outdated.\n");
  session.PrintResult({{"epoch", status->at("epoch")}, {"nodes", status->at("nodes")}}, FormatTable(rows));
  return {};
}

json DescribeRow(const ClusterMap& map, GroupId group) {
  const GroupRow& row = map.groups.at(group);
  const auto list_nodes = [](const auto& members) {
    const auto nodes = members | std::views::transform(&Member::node);
    return std::vector<NodeId>(nodes.begin(), nodes.end());
  };
  return {{"epoch", map.epoch},
          {"group", group},
          {"row_version", row.version.value()},
          {"term", row.term.value()},
          {"primary", row.primary.node},
          {"voters", list_nodes(row.voters)},
          {"targets", std::vector<NodeId>(row.targets.begin(), row.targets.end())},
          {"stand_in", row.stand_in == kNoNode ? nlohmann::json() : nlohmann::json(row.stand_in)},
          {"past_members", list_nodes(row.past_members)}};
}

// Describes the role of `node` in `row` in one line.
std::string FormatMember(const ClusterMap& map, const GroupRow& row, NodeId node) {
  const NodeRecord& record = map.GetNode(node);
  const Member member = map.GetMember(node);
  const char* role = Contains(row.targets, node) || node == row.stand_in ? "learner" : "past member";
  if (Contains(row.voters, member)) role = row.primary == member ? "primary" : "voter";
  return fmt::format("node {}: {}{}, {}, rack {}, {}", node, role, node == row.stand_in ? " (stand-in)" : "",
                     record.up ? "up" : "down", EscapeText(record.rack), EscapeText(record.address));
}

Status LocateKey(const AdminSession& session, const std::string& key) {
  KASKADE_RETURN_IF_ERROR(ValidateKey(key));
  const Result<ClusterMap> map = session.GetMap(/*allows_outdated_map=*/true);
  KASKADE_RETURN_IF_ERROR(map.status());
  if (map->groups.empty()) return MakeError(StatusCode::kUnavailable, "the groups are not placed yet");
  const GroupId group = map->GetGroupOfKey(key);
  const GroupRow& row = map->groups[group];
  std::string text = fmt::format("group {}, term {}", group, row.term);
  for (const NodeId node : ListMemberNodes(row)) text += "\n  " + FormatMember(*map, row, node);
  json result = DescribeRow(*map, group);
  result["key"] = key;
  session.PrintResult(result, text);
  return {};
}

Status ExplainGroup(const AdminSession& session, GroupId group) {
  Result<json> result = FetchConfirmedReply(session, {{"command", "explain"}, {"group", group}},
                                            [](const json& reply) { return reply.at("state") != "degraded"; });
  KASKADE_RETURN_IF_ERROR(result.status());
  const Result<ClusterMap> map = session.client.WaitForMap(result->at("epoch"), session.timeout);
  KASKADE_RETURN_IF_ERROR(map.status());
  KASKADE_RETURN_IF_ERROR(FindLeaf(*map, group).status());
  result->update(DescribeRow(*map, group));
  const GroupRow& row = map->groups[group];
  std::map<NodeId, std::vector<GroupId>> requests;
  for (const NodeId node : ListMemberNodes(row)) {
    if (map->GetNode(node).up) requests[node] = {group};
  }
  const std::map<NodeId, InspectReply> replies = session.client.InspectNodes(requests, kInspectionTimeout);
  std::string text = fmt::format("group {} is {} in term {}: {}", group, result->at("state").get<std::string>(),
                                 row.term, result->at("reason").get<std::string>());
  for (const NodeId node : ListMemberNodes(row)) {
    text += "\n  " + FormatMember(*map, row, node);
    const auto reply = replies.find(node);
    json member = {{"node", node}, {"up", map->GetNode(node).up}, {"answered", reply != replies.end()}};
    if (reply != replies.end() && !reply->second.groups.empty()) {
      const GroupInspection& copy = reply->second.groups[0];
      member.update({{"description", copy.description},
                     {"last_term", copy.last.term},
                     {"last_index", copy.last.index},
                     {"commit_index", copy.commit_index},
                     {"missing_count", copy.missing_count},
                     {"missing_keys", copy.missing_keys}});
      text += fmt::format("\n    {}; log ends at term {} index {}; {} objects missing", EscapeText(copy.description),
                          copy.last.term, copy.last.index, copy.missing_count);
      for (const std::string& key : copy.missing_keys) text += "\n      lacks " + DescribeKey(key);
    } else if (requests.contains(node)) {
      text += reply == replies.end() ? "\n    does not answer" : "\n    does not store the group";
      if (const Status connection = session.client.GetConnectionStatus(MakeNodePeer(node)); !connection.ok()) {
        member["connection_error"] = connection.message();
        text += ": " + connection.message();
      }
    }
    (*result)["members"].push_back(member);
  }
  session.PrintResult(*result, text);
  return {};
}

// Rule Q: a node deletes such a copy only once it has quarantined what the group's history lacks.
Status WaitForForkedCopies(const AdminSession& session, TimePoint deadline) {
  constexpr Duration kPollInterval = 200ms;
  while (true) {
    const Result<ClusterMap> map = session.GetMap(/*allows_outdated_map=*/true);
    KASKADE_RETURN_IF_ERROR(map.status());
    const std::vector<NodeId> nodes =
        QuarantineClient(session.client, *map, kInspectionTimeout).ListNodesWithForkedCopies();
    if (nodes.empty()) return {};
    if (ReadSystemClock().now >= deadline) {
      return MakeError(StatusCode::kUnavailable,
                       "timed out: the groups are clean, but the nodes {} may not have quarantined their former copies",
                       fmt::join(nodes, ", "));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status WaitUntilClean(const AdminSession& session) {
  const TimePoint deadline = ReadSystemClock().now + session.timeout;
  const Result<ClusterHealth> health = session.client.WaitForHealth(&ClusterHealth::IsClean, session.timeout);
  KASKADE_RETURN_IF_ERROR(health.status());
  KASKADE_RETURN_IF_ERROR(WaitForForkedCopies(session, deadline));
  session.PrintResult(*health, fmt::format("all {} groups are clean at epoch {}", health->group_count, health->epoch));
  return {};
}

}  // namespace

void AddStatusCommands(CommandLine& command_line) {
  AddAdminCommand(command_line, "status", "Show the health of the monitors, nodes and groups", ShowStatus);
  AddAdminCommand(command_line, "nodes", "Show a table of the nodes", ShowNodes);
  auto key = std::make_shared<std::string>();
  AddAdminCommand(command_line, "locate", "Show the group of a key, and its nodes",
                  [key, &command_line](const AdminSession& session) {
                    if (!key->starts_with(kS3Scheme)) return LocateKey(session, *key);
                    const Result<std::string> native_key =
                        ResolveS3Url(*command_line.GetConfigPath(), *key, session.timeout);
                    return native_key.ok() ? LocateKey(session, *native_key) : native_key.status();
                  })
      .add_option("KEY", *key, "The object's key, or s3://BUCKET/KEY; the object need not exist")
      ->required();
  auto group = std::make_shared<GroupId>();
  AddAdminCommand(command_line, "explain", "Say why a group is not serving or not clean, and on whom it waits",
                  [group](const AdminSession& session) { return ExplainGroup(session, *group); })
      .add_option("GROUP", *group, "A group's number, from `status` or `locate`")
      ->required();
  AddAdminCommand(command_line, "wait-clean", "Wait until every object has 3 copies where it belongs", WaitUntilClean,
                  kDefaultCleanTimeoutSeconds);
}

}  // namespace kaskade

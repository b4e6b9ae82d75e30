#include "cli/index_commands.h"

#include <fmt/ranges.h>

#include "admin/index_report.h"
#include "base/log.h"
#include "base/status.h"
#include "client/library/client_loop.h"
#include "gateway/usage.h"
#include "gateway/versions/version_keys.h"
#include "kaskade/blocking.h"
#include "map/index_slices.h"
#include "wire/admin_json.h"
#include "wire/key_access.h"

namespace kaskade {
namespace {

using nlohmann::json;

constexpr uint32_t kScanPageSize = 10'000;

// For a cluster without index servers.
Result<UsageReport> ScanUsage(const std::string& config_path, Duration timeout) {
  const auto client =
      OpenClientAs({Role::kAdmin}, config_path, {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)});
  KASKADE_RETURN_IF_ERROR(client.status());
  UsageReport report;
  for (const std::string_view prefix : {std::string_view(), kS3KeyPrefix, gateway::kVersionPrefix}) {
    ListOptions options{.prefix = std::string(prefix), .limit = kScanPageSize};
    for (bool has_more = true; has_more;) {
      const auto page = WaitForCallback<Result<ListPage>>([&](auto done) { (*client)->List(options, done); });
      KASKADE_RETURN_IF_ERROR(page.status());
      for (const ObjectInfo& info : page->objects) {
        // Below cluster version 3 the first listing has S3's keys too.
        const std::optional<BucketUsage> usage = gateway::MeasureUsage(info);
        if (usage && usage->name.empty() == prefix.empty()) report.AddUsage(*usage);
      }
      has_more = page->truncated;
      if (has_more) options.start_after = page->objects.back().key;
    }
  }
  return report;
}

Result<UsageReport> GetUsage(const AdminSession& session, const CommandLine& command_line) {
  if (session.config.index_servers.empty()) {
    fmt::print(stderr, "The cluster has no index servers, so every key is listed.\n");
    return ScanUsage(*command_line.GetConfigPath(), session.timeout);
  }
  const Result<ClusterMap> map = session.client.WaitForMap(1, session.timeout);
  KASKADE_RETURN_IF_ERROR(map.status());
  return FetchUsage(session.client, session.config, *map);
}

Status ShowUsage(const AdminSession& session, const CommandLine& command_line) {
  Result<UsageReport> report = GetUsage(session, command_line);
  KASKADE_RETURN_IF_ERROR(report.status());
  const auto format_line = [](const auto& objects, const auto& bytes, std::string_view name) {
    return fmt::format("{:>14} {:>20}  {}", objects, bytes, name);
  };
  const auto describe = [](const BucketUsage& usage) {
    return json{{"objects", usage.object_count}, {"bytes", usage.byte_count}};
  };
  json result = {{"buckets", json::array()}, {"native", describe({})}, {"exact", report->inexact_slices.empty()}};
  std::string text = format_line("OBJECTS", "BYTES", "BUCKET");
  BucketUsage total;
  for (const auto& [name, usage] : report->buckets) {
    total.object_count += usage.object_count;
    total.byte_count += usage.byte_count;
    text += "\n" + format_line(usage.object_count, usage.byte_count, name.empty() ? "(native keys)" : EscapeText(name));
    if (name.empty()) {
      result["native"] = describe(usage);
    } else {
      result["buckets"].emplace_back(describe(usage))["name"] = name;
    }
  }
  result["total"] = describe(total);
  text += "\n" + format_line(total.object_count, total.byte_count, "(total)");
  if (!report->inexact_slices.empty()) {
    text += fmt::format("\nNOT EXACT: the index servers of slice {} are not current; see `kaskade status`",
                        fmt::join(report->inexact_slices, ", "));
  }
  session.PrintResult(result, text);
  return report->status;
}

}  // namespace

std::string AddIndexStatus(const AdminSession& session, json& status) {
  const auto health = status.get<ClusterHealth>();
  const uint32_t needed_count = GetNeededIndexServerCount(health.node_count, health.group_count);
  status["needed_index_server_count"] = needed_count;
  status["index_servers"] = json::array();
  if (session.config.index_servers.empty()) {
    if (needed_count == 0) return {};
    return fmt::format("\nindex      NO INDEX SERVERS, so each listing asks every node; this cluster needs {}",
                       needed_count);
  }
  if (health.group_count == 0) return "\nindex      unknown without a map of the groups";
  const Result<ClusterMap> map = session.client.WaitForMap(1, session.timeout);
  if (!map.ok()) return "\nindex      UNKNOWN: " + EscapeText(map.status().message());
  const std::vector<IndexServerHealth> servers = FetchIndexHealth(session.client, session.config, *map);
  std::vector<bool> has_server(GetSliceCount(servers.size()));
  size_t current_count = 0;
  std::string lines;
  for (size_t index = 0; index < servers.size(); ++index) {
    const IndexServerHealth& server = servers[index];
    const bool is_up = server.error.empty();
    const bool is_current = is_up && server.omitted_group_count == 0;
    status["index_servers"].push_back({{"index", index},
                                       {"address", server.address},
                                       {"slice", server.slice},
                                       {"up", is_up},
                                       {"current", is_current},
                                       {"omitted_group_count", is_up ? json(server.omitted_group_count) : json()},
                                       {"error", is_up ? json() : json(server.error)}});
    current_count += is_current ? 1 : 0;
    if (is_up) has_server[server.slice] = true;
    if (!is_up) lines += "\n  down     " + EscapeText(server.error);
    if (!is_up || is_current) continue;
    lines += fmt::format("\n  behind   index server {} is copying, or cannot confirm, {} of its {} groups", index,
                         server.omitted_group_count, server.group_count);
  }
  for (size_t slice = 0; slice < has_server.size(); ++slice) {
    if (!has_server[slice]) lines += fmt::format("\n  SLICE {} HAS NO SERVER, so each listing asks every node", slice);
  }
  if (servers.size() < needed_count) lines += fmt::format("\n  this cluster needs {} index servers", needed_count);
  return fmt::format("\nindex      {} of {} servers current{}", current_count, servers.size(), lines);
}

void AddUsageCommand(CommandLine& command_line) {
  AddAdminCommand(command_line, "usage", "Show the objects and bytes of each bucket",
                  [&command_line](const AdminSession& session) { return ShowUsage(session, command_line); });
}

}  // namespace kaskade

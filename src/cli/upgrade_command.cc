#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "base/log.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "kaskade/blocking.h"
#include "kaskade/client.h"
#include "wire/admin_json.h"
#include "wire/names.h"

namespace kaskade {
namespace {

using nlohmann::json;

struct ClientSurvey {
  std::map<std::string, std::set<uint64_t>> instances_by_host;
  std::vector<std::string> silent_servers;
};

// Asks the monitors and nodes that `status` shows as up.
ClientSurvey SurveyOutdatedClients(const AdminSession& session, const json& status) {
  std::vector<PeerId> servers;
  for (const json& monitor : status.at("monitors")) {
    if (monitor.at("up")) servers.push_back(MakeMonitorPeer(monitor.at("index")));
  }
  for (const json& node : status.at("nodes")) {
    if (node.at("up")) servers.push_back(MakeNodePeer(node.at("id")));
  }
  auto clients_by_server = session.client.ListOutdatedClients(servers, session.timeout);
  ClientSurvey survey;
  for (const PeerId server : servers) {
    if (!clients_by_server.contains(server)) survey.silent_servers.push_back(DescribePeer(server));
    for (const OutdatedClient& client : clients_by_server[server]) {
      survey.instances_by_host[client.host].insert(client.instance);
    }
  }
  return survey;
}

std::string FormatSurvey(const ClientSurvey& survey) {
  std::string text =
      survey.instances_by_host.empty()
          ? "No client or gateway of release 0.2.0 is connected."
          : "Programs of release 0.2.0, or gateways without the servers' gateway key, are still connected:";
  for (const auto& [host, instances] : survey.instances_by_host) {
    text += fmt::format("\n  {} from {}", instances.size(), EscapeText(host));
  }
  if (!survey.silent_servers.empty()) {
    text += fmt::format("\nThis omits the clients of servers that did not answer: {}",
                        fmt::join(survey.silent_servers, ", "));
  }
  return text + "\nCluster version 3 refuses all such programs, also those that connect later.";
}

// Version 3 routes these keys by their last bytes, and so would look for them in other groups.
Status CheckReservedPrefixes(const CommandLine& command_line, Duration timeout) {
  const Result<std::unique_ptr<Client>> client =
      Client::Open(*command_line.GetConfigPath(), {.timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)});
  KASKADE_RETURN_IF_ERROR(client.status());
  for (const std::string_view prefix : {kRoutedKeyPrefix, kGroupLocalKeyPrefix}) {
    const auto page = WaitForCallback<Result<ListPage>>(
        [&](auto done) { (*client)->List({.prefix = std::string(prefix), .limit = 1}, done); });
    if (!page.ok()) return page.status().AddContext("checking that the reserved key prefixes are unused");
    if (page->objects.empty()) continue;
    return MakeError(
        StatusCode::kConditionFailed,
        "the key {} has the prefix {}, which cluster version 3 reserves; move all such objects to other keys",
        EscapeText(page->objects.front().key), EscapeText(prefix));
  }
  return {};
}

Status FinishUpgrade(const CommandLine& command_line, const AdminSession& session, bool is_confirmed) {
  KASKADE_RETURN_IF_ERROR(session.GetMap().status());
  const Result<json> status = session.CallMonitor({{"command", "status"}});
  KASKADE_RETURN_IF_ERROR(status.status());
  const ClusterVersion version = GetClusterVersion(*status);
  if (version == ClusterVersion::kMixedServers) {
    return MakeError(StatusCode::kConditionFailed, "the cluster version is {}", FormatClusterVersion(*status));
  }
  const ClusterVersion new_version = std::max(version, ClusterVersion::kUpgradedClients);
  json result = {{"cluster_version", new_version}, {"refused_clients", json::array()}};
  if (version == ClusterVersion::kUpgradedServers) {
    const ClientSurvey survey = SurveyOutdatedClients(session, *status);
    fmt::print(stderr, "{}\n", FormatSurvey(survey));
    if (!is_confirmed) {
      fmt::print(stderr, "This cannot be undone. ");
      KASKADE_RETURN_IF_ERROR(AskForConfirmation("finish"));
    }
    KASKADE_RETURN_IF_ERROR(CheckReservedPrefixes(command_line, session.timeout));
    KASKADE_RETURN_IF_ERROR(session.CallMonitor({{"command", "finish-upgrade"}}).status());
    for (const auto& [host, instances] : survey.instances_by_host) {
      result["refused_clients"].push_back({{"host", host}, {"count", instances.size()}});
    }
  }
  session.PrintResult(
      result, fmt::format("the upgrade is finished: the cluster version is {}", static_cast<uint32_t>(new_version)));
  return {};
}

}  // namespace

ClusterVersion GetClusterVersion(const json& status) {
  return status.value("cluster_version", ClusterVersion::kMixedServers);
}

std::string FormatClusterVersion(const json& status) {
  const ClusterVersion version = GetClusterVersion(status);
  std::string text = std::to_string(static_cast<uint32_t>(version));
  constexpr size_t kMaxListedServers = 10;
  auto servers = status.value("outdated_servers", std::vector<std::string>{"the leading monitor"});
  if (servers.size() > kMaxListedServers) {
    servers[kMaxListedServers - 1] = fmt::format("{} more", servers.size() - kMaxListedServers + 1);
    servers.resize(kMaxListedServers);
  }
  if (version == ClusterVersion::kUpgradedServers) {
    text += "; run `kaskade finish-upgrade` once all gateways and clients are upgraded";
  } else if (version == ClusterVersion::kMixedServers && status.at("epoch") != 0) {
    text += servers.empty() ? "; it rises to 2 once most nodes, and at least 3, run on disks that are not full"
                            : fmt::format("; it rises to 2 once these run release 0.3.0: {}", fmt::join(servers, ", "));
  } else if (version == ClusterVersion::kUpgradedClients) {
    text += servers.empty()
                ? "; it rises to 4 once all monitors and nodes run a release after 0.3.0"
                : fmt::format("; it rises to 4 once these run a release after 0.3.0: {}", fmt::join(servers, ", "));
  }
  return EscapeText(text);
}

void AddUpgradeCommand(CommandLine& command_line) {
  auto is_confirmed = std::make_shared<bool>();
  AddAdminCommand(command_line, "finish-upgrade",
                  "Raise the cluster version to 3, which refuses the clients and gateways of release 0.2.0",
                  [&command_line, is_confirmed](const AdminSession& session) {
                    return FinishUpgrade(command_line, session, *is_confirmed);
                  })
      .add_flag("--yes", *is_confirmed, "Do not ask for confirmation");
}

}  // namespace kaskade

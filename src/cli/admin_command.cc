#include "cli/admin_command.h"

#include <iostream>
#include <memory>

#include "base/status.h"
#include "map/node_selection.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

struct AdminOptions {
  double timeout_s = 0;
  bool prints_json = false;
};

Status RunAction(const CommandLine& command_line, AdminOptions& options,
                 const std::function<Status(const AdminSession&)>& action) {
  const Result<std::string> path = command_line.GetConfigPath();
  KASKADE_RETURN_IF_ERROR(path.status());
  const Result<Config> config = LoadConfig(*path);
  KASKADE_RETURN_IF_ERROR(config.status());
  const Result<std::unique_ptr<AdminClient>> client = AdminClient::Create(*config);
  KASKADE_RETURN_IF_ERROR(client.status());
  const auto timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.timeout_s));
  try {
    const AdminSession session{**client, *config, timeout, options.prints_json};
    Status status = action(session);
    options.prints_json &= !session.has_printed_result;  // The output is one JSON document.
    return status;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kCorrupted, "malformed reply from the monitor: {}", error.what());
  }
}

}  // namespace

Result<nlohmann::json> AdminSession::CallMonitor(const nlohmann::json& request) const {
  return client.CallMonitor(request, timeout);
}

Result<ClusterMap> AdminSession::GetMap(bool allows_outdated_map) const {
  Result<ClusterHealth> health = client.GetHealth(timeout);
  // A monitor refuses this request, with the cause, until its store is healthy.
  if (health.ok() && !health->is_map_store_ok && !allows_outdated_map)
    health = client.WaitForHealth([](const ClusterHealth&) { return true; }, timeout);
  KASKADE_RETURN_IF_ERROR(health.status());
  return client.WaitForMap(health->epoch, timeout);
}

Result<std::vector<NodeId>> AdminSession::SelectNodes(const std::vector<std::string>& selectors) const {
  const Result<ClusterMap> map = GetMap();
  KASKADE_RETURN_IF_ERROR(map.status());
  return kaskade::SelectNodes(*map, selectors);
}

void AdminSession::PrintResult(const nlohmann::json& result, const std::string& text) const {
  has_printed_result = true;
  fmt::print("{}\n", prints_json ? FormatJson(result, 2) : text);
}

Status AskForConfirmation(std::string_view phrase) {
  fmt::print(stderr, "Type \"{}\" to continue: ", phrase);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == phrase ? Status() : MakeError(StatusCode::kCancelled, "not confirmed; nothing was changed");
}

CLI::App& AddAdminCommand(CommandLine& command_line, const std::string& name, const std::string& description,
                          std::function<Status(const AdminSession&)> action, double default_timeout_s,
                          CLI::App* parent) {
  constexpr double kMaxTimeoutSeconds = 1e7;
  auto options = std::make_shared<AdminOptions>(AdminOptions{default_timeout_s});
  CLI::App& command = command_line.AddCommand(parent != nullptr ? *parent : command_line.GetRoot(), name, description,
                                              [&command_line, options, action = std::move(action)] {
                                                Status status = RunAction(command_line, *options, action);
                                                if (!status.ok() && options->prints_json)
                                                  fmt::print("{}\n", FormatJson({{"error", status.message()}}));
                                                return status;
                                              });
  command.add_flag("--json", options->prints_json, "Print the result as JSON");
  command.add_option("--timeout-s", options->timeout_s, "Give up after this many seconds")
      ->check(CLI::Range(0.0, kMaxTimeoutSeconds))
      ->capture_default_str();
  return command;
}

}  // namespace kaskade

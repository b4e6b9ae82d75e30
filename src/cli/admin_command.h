#pragma once

// What the operator's commands share.

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "cli/command.h"

namespace kaskade {

// One run of a command that needs the admin key.
struct AdminSession {
  AdminClient& client;
  const Config& config;
  Duration timeout;
  bool prints_json = false;
  mutable bool has_printed_result = false;

  Result<nlohmann::json> CallMonitor(const nlohmann::json& request) const;
  // Returns a map that is at least as new as the leading monitor's. Unless `allows_outdated_map`, it fails with the
  // cause while the map cannot change.
  Result<ClusterMap> GetMap(bool allows_outdated_map = false) const;
  // See SelectNodes.
  Result<std::vector<NodeId>> SelectNodes(const std::vector<std::string>& selectors) const;
  // Prints `result` if --json was given, and otherwise `text`.
  void PrintResult(const nlohmann::json& result, const std::string& text) const;
};

// Adds a command with the options --json and --timeout-s. With --json it prints an error as {"error": MESSAGE} too,
// unless `action` has printed a result. A null `parent` stands for the root.
CLI::App& AddAdminCommand(CommandLine& command_line, const std::string& name, const std::string& description,
                          std::function<Status(const AdminSession&)> action, double default_timeout_s = 10,
                          CLI::App* parent = nullptr);

// Asks the operator to type `phrase`. Fails with kCancelled on any other answer.
Status AskForConfirmation(std::string_view phrase);

// Both take the reply to the command "status". The text names the next step of an unfinished upgrade.
ClusterVersion GetClusterVersion(const nlohmann::json& status);
std::string FormatClusterVersion(const nlohmann::json& status);

void AddMonitorCommands(CommandLine& command_line);
void AddStatusCommands(CommandLine& command_line);
void AddMembershipCommands(CommandLine& command_line);
void AddRecoveryCommands(CommandLine& command_line);
void AddQuarantineCommands(CommandLine& command_line);
void AddSplitCommand(CommandLine& command_line);
void AddTrustCommand(CommandLine& command_line);
void AddUpgradeCommand(CommandLine& command_line);

}  // namespace kaskade

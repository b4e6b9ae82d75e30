#include <filesystem>
#include <memory>

#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "cli/admin_command.h"
#include "monitor/process/monitor_process.h"
#include "wire/admin_json.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kDefaultGroupsPerNode = 17;  // With 3 copies, a node then stores about 50 groups.
constexpr uint32_t kMinDefaultGroupCount = 256;

struct InitOptions {
  fs::path directory;
  Config config;
  bool prints_json = false;
};

Status CreateCluster(InitOptions options) {
  Config& config = options.config;
  std::error_code error;
  const fs::path directory = fs::absolute(options.directory, error);
  const fs::path path = directory / "kaskade.toml";
  config.client_key_file = directory / "client.key";
  config.admin_key_file = directory / "admin.key";
  config.cluster_key_file = directory / "cluster.key";
  config.gateway_key_file = GetDefaultGatewayKeyFile(config);
  const std::vector<fs::path> files = {path, config.client_key_file, config.admin_key_file, config.cluster_key_file,
                                       config.gateway_key_file};
  for (const fs::path& file : files) {
    if (fs::exists(file, error)) return MakeError(StatusCode::kInvalidArgument, "{} already exists", file.string());
  }
  for (fs::path* file : {&config.etcd.ca_file, &config.etcd.certificate_file, &config.etcd.key_file}) {
    if (!file->empty()) *file = fs::absolute(*file, error);
  }
  config.cluster_id = GenerateRandomHex(16);
  if (config.group_count == 0) {
    config.group_count = std::max(kMinDefaultGroupCount, config.initial_node_count * kDefaultGroupsPerNode);
  }
  fs::create_directories(directory, error);
  if (error) return MakeError(StatusCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  Status status = SaveConfig(config, path);
  if (status.ok()) status = LoadConfig(path).status();
  if (!status.ok()) {
    for (const fs::path& file : files) fs::remove(file, error);
    return status;
  }
  const nlohmann::json result = {
      {"cluster_id", config.cluster_id}, {"config", path.string()}, {"group_count", config.group_count}};
  fmt::print("{}\n", options.prints_json ? FormatJson(result, 2)
                                         : fmt::format("created cluster {} with {} groups in {}", config.cluster_id,
                                                       config.group_count, EscapeText(path.string())));
  return {};
}

void AddInitCommand(CommandLine& command_line) {
  auto options = std::make_shared<InitOptions>();
  Config& config = options->config;
  CLI::App& command = command_line.AddCommand(command_line.GetRoot(), "init",
                                              "Create the configuration, identity and keys of a new cluster",
                                              [options] { return CreateCluster(*options); });
  command.add_option("DIRECTORY", options->directory, "Receives kaskade.toml and four key files")->required();
  command.add_option("--monitors", config.monitors, "HOST:PORT of each monitor, separated by commas")
      ->required()
      ->delimiter(',');
  command.add_option("--index-servers", config.index_servers, "HOST:PORT of each index server, separated by commas")
      ->delimiter(',');
  command.add_option("--etcd", config.etcd.endpoints, "URL of each etcd member, separated by commas")
      ->required()
      ->delimiter(',');
  command.add_option("--nodes", config.initial_node_count, "The groups are placed once this many nodes have started")
      ->required()
      ->check(CLI::Range(3, 65536));
  command.add_option("--groups", config.group_count, "The initial count. Default: 17 for each node, at least 256")
      ->check(CLI::PositiveNumber);
  command.add_option("--auto-split", config.auto_split, "Whether groups split as nodes and objects are added")
      ->capture_default_str();
  command.add_option("--etcd-ca-file", config.etcd.ca_file, "The CA certificate that signed etcd's certificates");
  command.add_option("--etcd-certificate-file", config.etcd.certificate_file, "The monitors' client certificate");
  command.add_option("--etcd-key-file", config.etcd.key_file, "The key of that certificate");
  command.add_flag("--json", options->prints_json, "Print the result as JSON");
}

Status RunMonitor(const CommandLine& command_line, MonitorProcessOptions options) {
  const Result<std::string> path = command_line.GetConfigPath();
  KASKADE_RETURN_IF_ERROR(path.status());
  const Result<Config> config = LoadConfig(*path);
  KASKADE_RETURN_IF_ERROR(config.status());
  if (options.map_backup_file.empty()) {
    options.map_backup_file = fs::absolute(*path).replace_filename(fmt::format("monitor-{}.map", options.index));
  }
  SetUpLogging(fmt::format("monitor {}", options.index));
  return RunMonitorProcess(*config, options);
}

}  // namespace

void AddMonitorCommands(CommandLine& command_line) {
  AddInitCommand(command_line);
  auto options = std::make_shared<MonitorProcessOptions>();
  CLI::App& command =
      command_line.AddCommand(command_line.GetRoot(), "monitor", "Run a monitor, which maintains the cluster map",
                              [&command_line, options] { return RunMonitor(command_line, *options); });
  command.add_option("--index", options->index, "Its position in the configuration's list of monitors, from 0")
      ->required();
  command.add_option("--map-backup-file", options->map_backup_file,
                     "Its copy of the map, in case etcd is lost. Default: monitor-INDEX.map beside the configuration");
  command.add_option("--metrics-address", options->metrics_address, "Serve Prometheus metrics on this HOST:PORT");
  command.add_option("--fault-file", options->fault_file, "For tests: obey the fault switches in this file");
}

}  // namespace kaskade

#include <memory>

#include "base/log.h"
#include "cli/command.h"
#include "node_process/node_process.h"

namespace kaskade {

void AddNodeCommands(CommandLine& command_line) {
  const auto options = std::make_shared<NodeProcessOptions>();
  CLI::App& command = command_line.AddCommand(command_line.GetRoot(), "node", "Run a storage node until SIGTERM",
                                              [&command_line, options]() -> Status {
                                                const Result<std::string> path = command_line.GetConfigPath();
                                                if (!path.ok()) return path.status();
                                                const Result<Config> config = LoadConfig(*path);
                                                if (!config.ok()) return config.status();
                                                SetUpLogging(fmt::format("node-{}", options->node.id));
                                                return RunNodeProcess(*config, *options);
                                              });
  command.add_option("--id", options->node.id, "The node's number, unique in the cluster; keep them small")->required();
  command.add_option("--address", options->node.address, "HOST:PORT on which others reach it, for TCP and UDP")
      ->required();
  command.add_option("--rack", options->node.rack, "Its failure domain; copies go to different racks")->required();
  command.add_option("--data", options->data_directory, "Its data directory, created if absent")->required();
  command.add_option("--weight", options->node.weight, "Its share of the groups, relative to other nodes")
      ->capture_default_str();
  command.add_option("--capacity-bytes", options->capacity_bytes, "Disk space to use at most (default: all)");
  command.add_option("--metrics-address", options->metrics_address, "HOST:PORT on which to serve Prometheus metrics");
  command.add_option("--fault-file", options->fault_file, "For tests: the file through which faults are injected");
}

}  // namespace kaskade

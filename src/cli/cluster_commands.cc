#include <memory>
#include <nlohmann/json.hpp>
#include <random>

#include "base/status.h"
#include "cli/command.h"
#include "testbed/cold_start.h"
#include "testbed/local_cluster.h"

namespace kaskade {
namespace {

Status ConvertDelay(const char* name, std::optional<double> delay_ms, std::optional<uint32_t>& delay_us) {
  if (!delay_ms) return {};
  const Result<uint32_t> converted = ConvertDelayToMicroseconds(name, *delay_ms);
  if (converted.ok()) delay_us = *converted;
  return converted.status();
}

void AddStartCommand(CommandLine& command_line, CLI::App& parent) {
  struct Arguments {
    std::string directory;
    ClusterOptions options;
    std::optional<double> sync_delay_ms;
    std::optional<double> network_delay_ms;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.AddCommand(
      parent, "start", "Start the cluster in DIR, with its data if it exists, and wait until every group serves",
      [arguments]() -> Status {
        ClusterOptions& options = arguments->options;
        KASKADE_RETURN_IF_ERROR(ConvertDelay("--sync-delay-ms", arguments->sync_delay_ms, options.sync_delay_us));
        KASKADE_RETURN_IF_ERROR(
            ConvertDelay("--network-delay-ms", arguments->network_delay_ms, options.network_delay_us));
        const Result<ClusterLayout> layout = StartCluster(arguments->directory, options);
        if (!layout.ok()) return layout.status();
        fmt::print("{} nodes in {} racks serve. Use them with: kaskade -c {} COMMAND\n", layout->node_count,
                   layout->rack_count, layout->GetConfigPath().string());
        if (layout->has_gateway) fmt::print("The S3 endpoint and keys are in {}/s3.env\n", layout->directory.string());
        return {};
      });
  ClusterOptions& options = arguments->options;
  command.add_option("DIR", arguments->directory, "Directory for the configuration, data and logs")->required();
  command.add_option("--nodes", options.node_count, "Storage nodes (default 6); an existing cluster may grow");
  command.add_option("--racks", options.rack_count, "Racks (default 3); node N is in rack N modulo this count");
  command.add_option("--groups", options.group_count, "Placement groups (default 16 for each node)");
  command.add_option("--index-servers", options.index_server_count,
                     "Index servers (default: none below 10 nodes, then 2 for each 25000 groups)");
  command.add_option("--index-memory-mb", options.index_memory_mb, "The --memory-mb of each index server");
  command.add_option("--sync-delay-ms", arguments->sync_delay_ms, "Delay injected into every sync (default 0)");
  command.add_option("--network-delay-ms", arguments->network_delay_ms, "One-way delay of every message (default 0)");
  command.add_option("--capacity-bytes", options.capacity_bytes, "Disk size of each node (default: the file system's)");
  command
      .add_option("--disk-ratios", options.disk_ratios,
                  "Such as 1,2,4: the nodes of each rack multiply --capacity-bytes by these in turn")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--nodes-per-host", options.nodes_per_host, "Nodes of a rack that share a host (default 1)");
  command
      .add_option("--auto-split", options.auto_split,
                  "Whether a new cluster splits groups as nodes and objects are added")
      ->capture_default_str();
  command
      .add_option("--stand-in-voters", options.stand_in_voters,
                  "Whether a new cluster replaces evicted voters by stand-ins")
      ->capture_default_str();
  command
      .add_option("--eviction-delay-ms", options.eviction_delay_ms,
                  "Down time after which a new cluster drops a voter (default 30000)")
      ->check(CLI::Range(1, 60'000));
  command.add_flag("--s3", options.with_gateway, "Also start an S3 gateway, and write DIR/s3.env");
}

// The options of `cluster fault` that belong to one action each.
struct FaultParameters {
  std::optional<double> sync_delay_ms;
  std::optional<double> network_delay_ms;
  std::optional<double> mbit_per_s;
  std::optional<uint32_t> count;
  std::optional<double> steal_percent;
  std::optional<double> pause_ms;
};

Status ApplyParameters(const FaultParameters& parameters, Fault& fault) {
  const auto apply = [&](const char* name, std::optional<double> value, FaultAction action, auto convert,
                         uint32_t& field) -> Status {
    if (value && fault.action != action) {
      return MakeError(StatusCode::kInvalidArgument, "only {} takes {}", GetActionName(action), name);
    }
    const Result<uint32_t> converted = value ? convert(name, *value) : field;
    if (converted.ok()) field = *converted;
    return converted.status();
  };
  using enum FaultAction;
  const auto keep_count = [](const char* /*name*/, double count) { return static_cast<uint32_t>(count); };
  KASKADE_RETURN_IF_ERROR(apply("--count", parameters.count, kAddNodes, keep_count, fault.added_node_count));
  KASKADE_RETURN_IF_ERROR(
      apply("--sync-delay-ms", parameters.sync_delay_ms, kSlowDisk, ConvertDelayToMicroseconds, fault.sync_delay_us));
  KASKADE_RETURN_IF_ERROR(apply("--network-delay-ms", parameters.network_delay_ms, kSlowNetwork,
                                ConvertDelayToMicroseconds, fault.network_delay_us));
  KASKADE_RETURN_IF_ERROR(
      apply("--steal-percent", parameters.steal_percent, kStealCpu, ConvertStealToPermille, fault.steal_permille));
  KASKADE_RETURN_IF_ERROR(
      apply("--pause-ms", parameters.pause_ms, kStealCpu, ConvertDelayToMicroseconds, fault.mean_pause_us));
  return apply("--mbit-per-s", parameters.mbit_per_s, kLimitLink, ConvertRateToKilobits, fault.link_kbit_per_s);
}

void AddFaultCommand(CommandLine& command_line, CLI::App& parent) {
  struct Arguments {
    std::string directory;
    std::string action;
    std::string target;
    std::string direction;
    FaultParameters parameters;
    uint64_t seed = std::random_device()();
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      command_line.AddCommand(parent, "fault", "Inject a fault into the cluster in DIR, or end one", [arguments] {
        Result<Fault> fault = ParseFault(arguments->action, arguments->target, arguments->direction);
        if (!fault.ok()) return fault.status();
        KASKADE_RETURN_IF_ERROR(ApplyParameters(arguments->parameters, *fault));
        fault->seed = arguments->seed;
        const Result<ClusterLayout> layout = ClusterLayout::Load(arguments->directory);
        return layout.ok() ? ApplyFault(*layout, *fault) : layout.status();
      });
  command.add_option("DIR", arguments->directory, "The cluster's directory")->required();
  command.add_option("ACTION", arguments->action, ListActionNames())->required();
  command
      .add_option("TARGET", arguments->target,
                  "node:N, host:N, rack:N, monitor:N, monitor:leader, index:N, gateway or all")
      ->required();
  command.add_option("--direction", arguments->direction,
                     "For isolate and heal: only the traffic that goes in, or out");
  FaultParameters& parameters = arguments->parameters;
  command.add_option("--sync-delay-ms", parameters.sync_delay_ms, "For slow-disk: the delay of a sync (default 1000)");
  command.add_option("--network-delay-ms", parameters.network_delay_ms,
                     "For slow-network: the one-way delay (default 100)");
  command.add_option("--mbit-per-s", parameters.mbit_per_s, "For limit-link: the rate in each direction (default 10)");
  command.add_option("--steal-percent", parameters.steal_percent,
                     "For steal-cpu: the share of the time in pauses (default 20)");
  command.add_option("--pause-ms", parameters.pause_ms, "For steal-cpu: the mean length of a pause (default 20)");
  command.add_option("--count", parameters.count, "For add-nodes: the number of new nodes (default 1)");
  command.add_option("--seed", arguments->seed, "For corrupt and power-loss: selects the damage (default: random)");
}

void AddColdStartCommand(CommandLine& command_line, CLI::App& parent) {
  struct Arguments {
    std::string directory;
    std::string device;
    uint32_t page_cache_mb = DeviceOptions().page_cache_mb;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.AddCommand(
      parent, "cold-start", "Restart the nodes in DIR on modeled devices, with empty caches", [arguments] {
        const Result<DeviceKind> kind = ParseDeviceKind(arguments->device);
        if (!kind.ok()) return kind.status();
        const Result<ClusterLayout> layout = ClusterLayout::Load(arguments->directory);
        return layout.ok() ? RestartWithColdCaches(*layout, {*kind, arguments->page_cache_mb}) : layout.status();
      });
  command.add_option("DIR", arguments->directory, "The cluster's directory")->required();
  command.add_option("DEVICE", arguments->device, "flash, hard-disk or none")->required();
  command.add_option("--page-cache-mb", arguments->page_cache_mb, "The modeled page cache of each node, in MiB")
      ->check(CLI::Range(1U, kMaxPageCacheMb))
      ->capture_default_str();
}

void AddDeviceCountersCommand(CommandLine& command_line, CLI::App& parent) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      command_line.AddCommand(parent, "device-counters",
                              "Print the reads, writes and flushes of each node's modeled device as JSON", [directory] {
                                const Result<ClusterLayout> layout = ClusterLayout::Load(*directory);
                                if (!layout.ok()) return layout.status();
                                const Result<std::vector<DeviceUsage>> usage = ReadDeviceUsage(*layout);
                                if (usage.ok()) fmt::print("{}\n", FormatDeviceUsage(*usage).dump(1));
                                return usage.status();
                              });
  command.add_option("DIR", *directory, "The cluster's directory")->required();
}

void AddStopCommand(CommandLine& command_line, CLI::App& parent) {
  struct Arguments {
    std::string directory;
    bool kill = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.AddCommand(
      parent, "stop", "Stop every process of the cluster in DIR, and keep its data", [arguments] {
        const Result<ClusterLayout> layout = ClusterLayout::Load(arguments->directory);
        return layout.ok() ? StopCluster(*layout, /*graceful=*/!arguments->kill) : layout.status();
      });
  command.add_option("DIR", arguments->directory, "The cluster's directory")->required();
  command.add_flag("--kill", arguments->kill, "Send SIGKILL instead of stopping gracefully");
}

}  // namespace

void AddClusterCommands(CommandLine& command_line) {
  CLI::App& parent = *command_line.GetRoot().add_subcommand("cluster", "Run a test cluster on this machine");
  parent.require_subcommand(1);
  AddStartCommand(command_line, parent);
  AddFaultCommand(command_line, parent);
  AddColdStartCommand(command_line, parent);
  AddDeviceCountersCommand(command_line, parent);
  AddStopCommand(command_line, parent);
}

}  // namespace kaskade

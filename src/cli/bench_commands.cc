#include <cstdlib>
#include <map>
#include <memory>

#include "bench/bench.h"
#include "bench/payload.h"
#include "cli/command.h"
#include "map/cluster_map.h"

namespace kaskade {
namespace {

// Adds an option that takes one of the names in `choices`, and assigns the name's value to `variable`.
template <typename Variable, typename Value = Variable>
CLI::Option* AddChoice(CLI::App& command, const std::string& name, Variable& variable,
                       const std::map<std::string, Value>& choices, const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [&variable, choices](const std::string& choice) { variable = choices.at(choice); }, description)
      ->check(CLI::IsMember(choices));
}

CLI::Option* AddSeconds(CLI::App& command, const std::string& name, const std::string& description,
                        const std::function<void(std::chrono::milliseconds)>& assign) {
  return command
      .add_option_function<uint32_t>(
          name, [assign](uint32_t seconds) { assign(std::chrono::seconds(seconds)); }, description)
      ->check(CLI::Range(1, 1'000'000));
}

void AddOutputOptions(CLI::App& command, OutputPaths& outputs) {
  command.add_option("--json", outputs.json, "Write the report to this file");
  command.add_option("--history", outputs.history, "Write every request to this file, for `kaskade check`");
  command.add_option("--html", outputs.html, "Write a page that plots latency over time to this file");
}

void AddPeeringOptions(CLI::App& command, std::optional<uint8_t>& serial_steps) {
  static const std::map<std::string, uint8_t> steps = {
      {"peer-on-every-change", kPeerOnEveryChange},
      {"sync-map", kSyncMap},
      {"query-info", kQueryInfo},
      {"fetch-log", kFetchLog},
      {"query-missing", kQueryMissing},
      {"record-at-monitor", kRecordAtMonitor},
      {"activate", kActivate},
  };
  CLI::Option* peering = AddChoice<std::optional<uint8_t>, uint8_t>(
      command, "--peering", serial_steps, {{"pipelined", 0}, {"serial", kAllSerialSteps}},
      "serial runs the classic chain of peering steps, as a baseline (default: pipelined)");
  command
      .add_option_function<std::vector<std::string>>(
          "--serial-steps",
          [&serial_steps](const std::vector<std::string>& names) {
            for (const std::string& name : names) serial_steps = serial_steps.value_or(0) | steps.at(name);
          },
          "Run only these steps of classic peering, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(steps))
      ->excludes(peering);
}

void AddRunCommand(CommandLine& command_line) {
  struct Arguments {
    std::string workload_path;
    RunOptions options{.client = {.connect_eagerly = true}};
    OutputPaths outputs;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = command_line.AddCommand(
      command_line.GetRoot(), "bench", "Run a workload with faults, verify every answer, and report the stalls",
      [arguments, &command_line] {
        // With --directory, a cluster that only the environment names must not receive the load and the faults.
        const Result<std::string> config_path = command_line.GetConfigPath();
        const char* inherited_path = std::getenv("KASKADE_CONFIG");
        if (config_path.ok() &&
            (arguments->options.directory.empty() || inherited_path == nullptr || *config_path != inherited_path)) {
          arguments->options.config_path = *config_path;
        }
        return RunBench(arguments->workload_path, arguments->options, arguments->outputs);
      });
  RunOptions& options = arguments->options;
  command.add_option("WORKLOAD", arguments->workload_path, "A workload file (JSON)")->required();
  command.add_option("--directory", options.directory,
                     "Start the workload's cluster here, unless -c names a running one");
  AddOutputOptions(command, arguments->outputs);
  AddPeeringOptions(command, options.serial_steps);
  AddChoice<Interface>(command, "--interface", options.interface,
                       {{"native", Interface::kNative}, {"s3", Interface::kS3}},
                       "Use the client library (default), or the gateway that s3.env beside the configuration names");
  AddChoice<ReadPolicy>(command, "--read-policy", options.client.read_policy,
                        {{"pair", ReadPolicy::kPair}, {"primary", ReadPolicy::kPrimary}},
                        "Read from two voters or from the primary (default: pair)");
  command.add_option("--stand-in-voters", options.stand_in_voters,
                     "Whether stand-ins replace evicted voters: true or false");
  command.add_option("--clients", options.client_count, "Clients, each with a thread (default: by rate and cores)")
      ->check(CLI::Range(1U, kMaxClientCount));
  AddSeconds(command, "--timeout-s", "Limit for a request, retries included (default 60)",
             [&options](auto timeout) { options.client.timeout = timeout; });
  AddSeconds(command, "--clean-timeout-s", "Limit for the cluster to become clean after the load (default 120)",
             [&options](auto timeout) { options.clean_timeout = timeout; });
  AddChoice<FaultSource>(
      command, "--faults", options.fault_source,
      {{"inject", FaultSource::kInject}, {"external", FaultSource::kExternal}, {"map", FaultSource::kMap}},
      "Inject the workload's faults (default), expect them from outside, or take them from the map's changes");
  command.add_option("--start-at", options.start_unix_s, "Start the load at this Unix time, in seconds");
  command.add_option("--generators", options.generator_count, "Number of bench processes that share the workload")
      ->check(CLI::Range(1U, kMaxGeneratorCount));
  command.add_option("--generator", options.generator_index, "Index of this process among them, from 0");
  command.add_option("--run-id", options.run_id, "A number that the generators share, and no earlier run has used");
  command.add_option("--record", arguments->outputs.record, "Write this generator's observations, for bench-merge");
}

void AddMergeCommand(CommandLine& command_line) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  const auto outputs = std::make_shared<OutputPaths>();
  CLI::App& command =
      command_line.AddCommand(command_line.GetRoot(), "bench-merge", "Check and report a run of several generators",
                              [paths, outputs] { return MergeBench(*paths, *outputs); });
  command.add_option("RECORD", *paths, "The --record file of each generator")->required();
  AddOutputOptions(command, *outputs);
}

void AddPlotCommand(CommandLine& command_line) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  const auto svg_path = std::make_shared<std::string>();
  CLI::App& command =
      command_line.AddCommand(command_line.GetRoot(), "bench-plot", "Plot the latency of bench reports side by side",
                              [paths, svg_path] { return PlotBench(*paths, *svg_path); });
  command.add_option("REPORT", *paths, "Files written by `bench --json`")->required();
  command.add_option("--svg", *svg_path, "Write the image to this file")->required();
}

}  // namespace

void AddBenchCommands(CommandLine& command_line) {
  AddRunCommand(command_line);
  AddMergeCommand(command_line);
  AddPlotCommand(command_line);
}

}  // namespace kaskade

// The program that `kaskade index` runs.

#include <algorithm>

#include "base/log.h"
#include "base/memory_limit.h"
#include "base/status.h"
#include "cli/command.h"
#include "client/object_codec.h"
#include "gateway/usage.h"
#include "index/process/index_process.h"

namespace kaskade {
namespace {

std::optional<BucketUsage> MeasureRecord(const ObjectRecord& record) {
  const Result<ObjectInfo> info = MakeObjectInfo(record.key, record);
  return gateway::MeasureUsage(info.ok() ? *info : ObjectInfo{.key = record.key, .size = record.size});
}

Status RunIndexServer(const CommandLine& command_line, const IndexProcessOptions& options) {
  const Result<std::string> path = command_line.GetConfigPath();
  KASKADE_RETURN_IF_ERROR(path.status());
  const Result<Config> config = LoadConfig(*path);
  KASKADE_RETURN_IF_ERROR(config.status());
  SetUpLogging(fmt::format("index {}", options.index));
  return RunIndexProcess(*config, options);
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) {
  kaskade::CommandLine command_line;
  kaskade::IndexProcessOptions options{
      .memory_mb = static_cast<uint32_t>(std::clamp<size_t>(kaskade::GetMemoryLimit() >> 22, 16, 4096)),
      .scan_thread_count = 16,
      .measure_usage = kaskade::MeasureRecord};
  CLI::App& command = command_line.AddCommand(command_line.GetRoot(), "index", "Run an index server until SIGTERM",
                                              [&] { return kaskade::RunIndexServer(command_line, options); });
  command.add_option("--index", options.index, "Its position in the setting index_servers, from 0")->required();
  command.add_option("--data", options.data_directory, "Its data directory, created if absent")->required();
  command
      .add_option("--memory-mb", options.memory_mb,
                  "MiB for its caches (default: a quarter of the memory limit, at most 4096)")
      ->check(CLI::Range(16, 1 << 22));
  command.add_option("--scan-threads", options.scan_thread_count, "Scans that run or wait for the disk at once")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));
  command.add_option("--metrics-address", options.metrics_address, "Serve Prometheus metrics on this HOST:PORT");
  command.add_option("--fault-file", options.fault_file, "For tests: obey the fault switches in this file");
  return command_line.Run(argc, argv);
}

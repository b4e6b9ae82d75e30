// The program that `kaskade node` runs.

#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cctype>
#include <map>
#include <memory>

#include "admin/loss_assessment.h"
#include "base/log.h"
#include "base/status.h"
#include "base/text.h"
#include "cli/command.h"
#include "monitor/boot_registry.h"
#include "node/process/node_process.h"

// Options of jemalloc. The two threads of the event loop free each other's memory, so they share one arena.
extern "C" {
const char* malloc_conf = "narenas:1";
}

namespace kaskade {
namespace {

// Two names of a rack or a host that look equal must be equal, or one failure domain could get several copies.
std::string NormalizeDomainName(const std::string& argument) {
  const std::string_view name = TrimInvisible(argument);
  if (name.empty() || name.size() > kMaxNodeNameSize) throw CLI::ValidationError("the name must have 1 to 255 bytes");
  if (std::ranges::any_of(name, [](unsigned char character) { return std::iscntrl(character) != 0; }))
    throw CLI::ValidationError(fmt::format("the name '{}' has a control character", EscapeText(name)));
  return std::string(name);
}

// A node sleeps between requests, so each wake-up starts with an empty TLB. Huge pages for the code spare it a page
// walk for nearly every function that it calls. A kernel or file system without them ignores the advice.
void MapCodeOnHugePages() {
  constexpr uintptr_t kHugePageSize = uintptr_t{2} << 20;
  auto* const function = reinterpret_cast<char*>(&MapCodeOnHugePages);
  char* const start = function - reinterpret_cast<uintptr_t>(function) % kHugePageSize;
  ::madvise(start, kHugePageSize, MADV_HUGEPAGE);
  ::madvise(start, kHugePageSize, MADV_COLLAPSE);
}

std::string GetHostName() {
  utsname system{};
  ::uname(&system);
  return system.nodename;
}

// Succeeds if voters other than `node` hold every committed write that its salvage may lose.
Status CheckSalvage(const Config& config, NodeId node, const std::map<GroupId, LogPosition>& log_ends) {
  constexpr Duration kTimeout = 10s;
  const Result<std::unique_ptr<AdminClient>> client = AdminClient::Create(config);
  const Status status = client.ok() ? CheckOtherVotersHaveHistory(**client, node, log_ends, kTimeout) : client.status();
  if (status.ok()) return {};
  return MakeError(
      status.code(),
      "{}; start this node again once the file is readable or the other nodes are up and complete, or with "
      "--discard-unreadable-data if neither will happen",
      status.message());
}

Status RunNode(CommandLine& command_line, NodeProcessOptions options, bool discards_unreadable_data) {
  const Result<std::string> path = command_line.GetConfigPath();
  if (!path.ok()) return path.status();
  const Result<Config> config = LoadConfig(*path);
  if (!config.ok()) return config.status();
  SetUpLogging(fmt::format("node-{}", options.node.id));
  if (!discards_unreadable_data) {
    options.check_salvage = [&config, node = options.node.id](const auto& log_ends) {
      return CheckSalvage(*config, node, log_ends);
    };
  }
  return RunNodeProcess(*config, std::move(options));
}

void AddNodeCommand(CommandLine& command_line) {
  const auto options = std::make_shared<NodeProcessOptions>();
  const auto discards_unreadable_data = std::make_shared<bool>();
  CLI::App& command = command_line.AddCommand(command_line.GetRoot(), "node", "Run a storage node until SIGTERM",
                                              [&command_line, options, discards_unreadable_data] {
                                                return RunNode(command_line, *options, *discards_unreadable_data);
                                              });
  command.add_option("--id", options->node.id, "The node's number, unique in the cluster; keep them small")
      ->required()
      ->check(CLI::Range(NodeId{0}, kMaxNodeCount - 1));
  command.add_option("--address", options->node.address, "HOST:PORT on which others reach it, for TCP and UDP")
      ->required();
  command.add_option("--rack", options->node.rack, "Its failure domain; copies go to different racks")
      ->required()
      ->transform(NormalizeDomainName);
  options->node.host = GetHostName();
  command.add_option("--host", options->node.host, "Its machine; copies in one rack go to different hosts")
      ->capture_default_str()
      ->transform(NormalizeDomainName);
  command.add_option("--data", options->data_directory, "Its data directory, created if absent")->required();
  command
      .add_option("--weight", options->node.weight,
                  "Its share of the data, in percent of what its disk's size gives it")
      ->capture_default_str();
  command.add_option("--capacity-bytes", options->capacity_bytes, "Disk space to use at most (default: all)");
  command.add_option("--client-memory-mb", options->client_memory_mb, "MiB that the buffers of all clients may hold")
      ->capture_default_str()
      ->check(CLI::Range(16, 1 << 20));
  command.add_option("--scrub-period-hours", options->scrub_period_hours, "The time in which it reads all of its data")
      ->capture_default_str()
      ->check(CLI::Range(1, 24 * 365));
  command.add_option("--metrics-address", options->metrics_address, "HOST:PORT on which to serve Prometheus metrics");
  command.add_option(
      "--proof-file", options->proof_file,
      "A file in tmpfs, outside --data, that proves the disk intact after a crash (default: in /dev/shm)");
  command.add_flag(
      "--discard-unreadable-data", *discards_unreadable_data,
      "Start without the unreadable parts of its journal and index, even if no other node has their writes");
  command.add_option("--fault-file", options->fault_file, "For tests: the file through which faults are injected");
}

}  // namespace
}  // namespace kaskade

int main(int argc, char** argv) {
  kaskade::MapCodeOnHugePages();
  kaskade::CommandLine command_line;
  kaskade::AddNodeCommand(command_line);
  return command_line.Run(argc, argv);
}

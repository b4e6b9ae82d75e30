#include "testbed/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "admin/admin_client.h"
#include "base/config/config.h"
#include "base/file.h"
#include "base/random.h"
#include "base/status.h"
#include "gateway/auth/credentials.h"
#include "map/index_slices.h"
#include "net/socket.h"
#include "testbed/directory_ownership.h"
#include "testbed/etcd_member.h"
#include "testbed/fault_injector.h"
#include "testbed/lifecycle.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using enum Component::Kind;

constexpr uint32_t kDefaultNodeCount = 6;
constexpr uint32_t kDefaultGroupsPerNode = 16;
constexpr uint32_t kMaxGroupCount = 1'000'000;
constexpr Duration kStartTimeout = 180s;

std::string GenerateLoopbackHost() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

// Serializes the starts and stops of one cluster.
Result<FileDescriptor> LockDirectory(const fs::path& directory) {
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || ::flock(lock.get(), LOCK_EX) != 0) return MakeErrnoError("cannot lock {}", directory.string());
  return lock;
}

std::vector<Component> ListComponents(const ClusterLayout& layout, Component::Kind kind) {
  std::vector<Component> components = layout.ListComponents();
  std::erase_if(components, [&](Component component) { return component.kind != kind; });
  return components;
}

Status CheckRange(std::string_view name, uint32_t value, uint32_t minimum, uint32_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return MakeError(StatusCode::kInvalidArgument, "{} is {}; expected {} to {}", name, value, minimum, maximum);
}

// Fills in a new cluster's layout and configuration.
Status PlanCluster(const fs::path& directory, const ClusterOptions& options, ClusterLayout& layout, Config& config) {
  layout = {.directory = directory,
            .host = GenerateLoopbackHost(),
            .node_count = options.node_count.value_or(std::max(kDefaultNodeCount, options.rack_count.value_or(0))),
            .rack_count = options.rack_count.value_or(kReplicaCount),
            .disposable = options.disposable};
  config = {.cluster_id = GenerateRandomHex(16),
            .client_key_file = directory / "client.key",
            .admin_key_file = directory / "admin.key",
            .cluster_key_file = directory / "cluster.key",
            .gateway_key_file = directory / "gateway.key",
            .group_count = options.group_count.value_or(layout.node_count * kDefaultGroupsPerNode),
            .initial_node_count = layout.node_count,
            .auto_split = options.auto_split,
            .stand_in_voters = options.stand_in_voters,
            .injection = Config::Injection{.serial_steps = options.serial_steps,
                                           .eviction_delay_us = options.eviction_delay_ms * 1000}};
  for (uint32_t index = 0; index < kLocalMonitorCount; ++index) {
    config.monitors.push_back(layout.GetAddress({kMonitor, index}));
    config.etcd.endpoints.push_back("http://" + layout.GetAddress({kEtcd, index}));
  }
  KASKADE_RETURN_IF_ERROR(CheckRange("nodes", layout.node_count, kReplicaCount, kMaxLocalNodeCount));
  KASKADE_RETURN_IF_ERROR(CheckRange("racks", layout.rack_count, 1, layout.node_count));
  return CheckRange("groups", config.group_count, 1, kMaxGroupCount);
}

// Loads an existing cluster's configuration, and checks that `options` fit it.
Status ReopenCluster(const ClusterOptions& options, ClusterLayout& layout, Config& config) {
  Result<Config> loaded = LoadConfig(layout.GetConfigPath());
  if (!loaded.ok()) return loaded.status();
  config = *loaded;
  if (options.node_count.value_or(layout.node_count) < layout.node_count ||
      options.rack_count.value_or(layout.rack_count) != layout.rack_count ||
      options.group_count.value_or(config.group_count) != config.group_count) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} holds a cluster of {} nodes, {} racks and {} groups, of which only the node count can be raised",
        layout.directory.string(), layout.node_count, layout.rack_count, config.group_count);
  }
  layout.node_count = options.node_count.value_or(layout.node_count);
  layout.disposable = false;
  return CheckRange("nodes", layout.node_count, kReplicaCount, kMaxLocalNodeCount);
}

Status MakeForeignFileError(const fs::path& path) {
  return MakeError(StatusCode::kInvalidArgument, "{} exists, but is not a local cluster's; use another directory",
                   path.string());
}

Status RemoveCluster(const ClusterLayout& layout) {
  if (!FindProcesses(layout, layout.ListComponents()).empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the cluster in {0} is running; run kaskade cluster stop {0}",
                     layout.directory.string());
  }
  const Result<Config> config = LoadConfig(layout.GetConfigPath());
  if (config.ok() && config->monitors.front() != layout.GetAddress({kMonitor, 0})) {
    return MakeForeignFileError(layout.GetConfigPath());
  }
  return RemoveComponentDirectories(layout);
}

// Fails if a new cluster would overwrite or share a file of another.
Status CheckFilesAreAbsent(const ClusterLayout& layout, const Config& config) {
  for (const fs::path& path :
       {layout.GetConfigPath(), config.client_key_file, config.admin_key_file, config.cluster_key_file,
        config.gateway_key_file, layout.directory / "s3.keys", layout.directory / "s3.env"}) {
    if (fs::exists(fs::symlink_status(path))) return MakeForeignFileError(path);
  }
  return {};
}

Status WriteGatewayFiles(const ClusterLayout& layout) {
  const fs::path keys_path = layout.directory / "s3.keys";
  if (!fs::exists(keys_path)) {
    KASKADE_RETURN_IF_ERROR(gateway::AddS3Credential(keys_path, /*read_only=*/false, {}).status());
  }
  const Result<gateway::S3Credentials> credentials = gateway::LoadS3Credentials(keys_path);
  if (!credentials.ok()) return credentials.status();
  if (credentials->empty()) return MakeError(StatusCode::kInvalidArgument, "{} has no S3 key", keys_path.string());
  const auto& [access_key, credential] =
      *std::ranges::min_element(*credentials, {}, [](const auto& entry) { return entry.second.line_number; });
  return ReplaceFile(layout.directory / "s3.env",
                     fmt::format("AWS_ENDPOINT_URL=http://{}\nAWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}\n"
                                 "AWS_DEFAULT_REGION=us-east-1\n",
                                 layout.GetAddress({kGateway, 0}), access_key, credential.secret),
                     0600);
}

// Stops the processes that have read another list of index servers.
Status SetIndexServers(uint32_t count, ClusterLayout& layout, Config& config) {
  KASKADE_RETURN_IF_ERROR(
      CheckRange("index servers", count, 0, std::min(kMaxLocalIndexServerCount, 2 * config.group_count)));
  for (const Component::Kind kind : {kGateway, kIndex}) {
    TerminateProcesses(FindProcesses(layout, ListComponents(layout, kind)), SIGTERM, kStopTimeout);
  }
  layout.index_server_count = count;
  config.index_servers.clear();
  for (const Component server : ListComponents(layout, kIndex))
    config.index_servers.push_back(layout.GetAddress(server));
  return {};
}

Status SetDisksAndHosts(const ClusterOptions& options, ClusterLayout& layout) {
  constexpr uint32_t kMaxDiskRatio = 1000;
  layout.capacity_bytes = options.capacity_bytes.value_or(layout.capacity_bytes);
  if (!options.disk_ratios.empty()) layout.disk_ratios = options.disk_ratios;
  for (const uint32_t ratio : options.disk_ratios) {
    KASKADE_RETURN_IF_ERROR(CheckRange("a disk ratio", ratio, 1, kMaxDiskRatio));
    if (layout.capacity_bytes == 0)
      return MakeError(StatusCode::kInvalidArgument, "disk ratios need a capacity in bytes");
  }
  layout.nodes_per_host = options.nodes_per_host.value_or(layout.nodes_per_host);
  return CheckRange("nodes per host", layout.nodes_per_host, 1, kMaxLocalNodeCount);
}

// Creates or updates the cluster's files in `directory`.
Status PrepareCluster(const fs::path& directory, const ClusterOptions& options, ClusterLayout& layout, Config& config) {
  const Result<ClusterLayout> existing = ClusterLayout::Load(directory);
  if (!existing.ok() && existing.code() != StatusCode::kNotFound) return existing.status();
  const bool reopen = existing.ok() && !(existing->disposable && options.disposable);
  if (reopen) {
    layout = *existing;
    KASKADE_RETURN_IF_ERROR(ReopenCluster(options, layout, config));
  } else {
    KASKADE_RETURN_IF_ERROR(PlanCluster(directory, options, layout, config));
    KASKADE_RETURN_IF_ERROR(existing.ok() ? RemoveCluster(*existing) : CheckFilesAreAbsent(layout, config));
  }
  KASKADE_RETURN_IF_ERROR(SetDisksAndHosts(options, layout));
  const uint32_t needed_count = GetNeededIndexServerCount(layout.node_count, config.group_count);
  const bool needs_more = !reopen || needed_count > GetNeededIndexServerCount(existing->node_count, config.group_count);
  const uint32_t index_server_count = options.index_server_count.value_or(
      std::max({layout.index_server_count, options.min_index_server_count, needs_more ? needed_count : 0}));
  const bool has_new_index = index_server_count != layout.index_server_count;
  if (has_new_index) KASKADE_RETURN_IF_ERROR(SetIndexServers(index_server_count, layout, config));
  layout.index_memory_mb = options.index_memory_mb.value_or(layout.index_memory_mb);
  layout.has_gateway |= options.with_gateway;
  KASKADE_RETURN_IF_ERROR(CheckComponentDirectories(layout, layout.ListComponents()));
  KASKADE_RETURN_IF_ERROR(layout.Save());
  if (!reopen || has_new_index || options.sync_delay_us || options.network_delay_us) {
    Config::Injection injection = config.injection.value_or(Config::Injection{});
    injection.sync_delay_us = options.sync_delay_us.value_or(injection.sync_delay_us);
    injection.network_delay_us = options.network_delay_us.value_or(injection.network_delay_us);
    config.injection = injection;
    KASKADE_RETURN_IF_ERROR(SaveConfig(config, layout.GetConfigPath()));
  }
  return layout.has_gateway ? WriteGatewayFiles(layout) : Status();
}

Status CheckServing(const ClusterLayout& layout, const Config& config, AdminClient& admin) {
  // A reply takes up to 12 round trips if it waits for an earlier request's probe of etcd.
  const Duration travel_time =
      std::chrono::microseconds(config.injection ? config.injection->network_delay_us : 0) * 24;
  const Result<ClusterHealth> health = admin.GetHealth(3s + travel_time);
  if (!health.ok()) return health.status().AddContext("no monitor leads");
  if (health->up_node_count >= layout.node_count && health->IsServing())
    return admin.WaitUntilServing(5s + 3 * travel_time);
  return MakeError(StatusCode::kUnavailable, "{} of {} nodes are up, and {} of {} groups serve", health->up_node_count,
                   layout.node_count, health->serving_group_count, health->group_count);
}

// A new etcd member binds its port, and then queries its peers before it answers them. Members that start together wait
// 1 to 2 s for each other's timeouts, so each starts once the previous one has finished its queries and created its
// log.
Status StartEtcdMembers(const ClusterLayout& layout, std::vector<StartedProcess>& started) {
  const std::vector<Component> members = ListComponents(layout, kEtcd);
  if (!FindWipedEtcdMembers(layout, members).empty()) return StartComponents(layout, members, started);
  for (const Component member : members) {
    KASKADE_RETURN_IF_ERROR(StartComponents(layout, {&member, 1}, started, /*detects_wiped_etcd=*/false));
    KASKADE_RETURN_IF_ERROR(WaitWhileRunning(layout, started, kStartTimeout, [&] {
      if (fs::exists(layout.GetDataDirectory(member) / "member/wal")) return Status();
      return MakeError(StatusCode::kUnavailable, "{} has not created its log", member.GetName());
    }));
  }
  return {};
}

Status LaunchProcesses(const ClusterLayout& layout, const Config& config, std::vector<StartedProcess>& started) {
  KASKADE_RETURN_IF_ERROR(StartEtcdMembers(layout, started));
  for (const Component::Kind kind : {kMonitor, kNode}) {
    KASKADE_RETURN_IF_ERROR(StartComponents(layout, ListComponents(layout, kind), started));
  }
  const auto admin = AdminClient::Create(config);
  if (!admin.ok()) return admin.status();
  KASKADE_RETURN_IF_ERROR(
      WaitWhileRunning(layout, started, kStartTimeout, [&] { return CheckServing(layout, config, **admin); }));
  for (const Component::Kind kind : {kIndex, kGateway}) {
    const size_t first_index = started.size();
    KASKADE_RETURN_IF_ERROR(StartComponents(layout, ListComponents(layout, kind), started));
    KASKADE_RETURN_IF_ERROR(WaitUntilListening(layout, std::span(started).subspan(first_index)));
  }
  return {};
}

Result<uint32_t> QueryLeader(const ClusterLayout& layout) {
  const Result<Config> config = LoadConfig(layout.GetConfigPath());
  if (!config.ok()) return config.status();
  const auto admin = AdminClient::Create(*config);
  if (!admin.ok()) return admin.status();
  const Result<ClusterHealth> health = (*admin)->GetHealth(10s);
  if (!health.ok()) return health.status();
  return health->leader_index;
}

}  // namespace

Result<ClusterLayout> StartCluster(const fs::path& directory, const ClusterOptions& options) {
  RaiseDescriptorLimit();
  ClusterLayout layout;
  std::vector<StartedProcess> started;
  const Status status = CatchFileErrors([&]() -> Status {
    fs::create_directories(directory);
    const Result<FileDescriptor> lock = LockDirectory(directory);
    if (!lock.ok()) return lock.status();
    Config config;
    KASKADE_RETURN_IF_ERROR(PrepareCluster(fs::canonical(directory), options, layout, config));
    return LaunchProcesses(layout, config, started);
  });
  if (status.ok()) return layout;
  std::vector<Process> processes;
  processes.reserve(started.size());
  for (StartedProcess& entry : started) processes.push_back(std::move(entry.process));
  TerminateProcesses(processes, SIGKILL, kStopTimeout);
  return status;
}

Status StopCluster(const ClusterLayout& layout, bool graceful) {
  RaiseDescriptorLimit();
  return CatchFileErrors([&]() -> Status {
    const std::vector<Component> components = layout.ListComponents();
    // Before the lock too, so that a start in progress fails and releases it.
    if (!graceful) TerminateProcesses(FindProcesses(layout, components), SIGKILL, kStopTimeout);
    const Result<FileDescriptor> lock = LockDirectory(layout.directory);
    if (!lock.ok()) return lock.status();
    Status status = FinishPowerLoss(layout, components);
    // etcd is always killed: it has synced all that it confirmed, and on SIGTERM it waits to transfer its leadership.
    for (const Component::Kind kind : {kGateway, kIndex, kNode, kMonitor}) {
      if (graceful) TerminateProcesses(FindProcesses(layout, ListComponents(layout, kind)), SIGTERM, kStopTimeout);
    }
    TerminateProcesses(FindProcesses(layout, components), SIGKILL, kStopTimeout);
    return status;
  });
}

Result<ClusterLayout> AddNodesToLayout(ClusterLayout layout, uint32_t count) {
  KASKADE_RETURN_IF_ERROR(CheckRange("count", count, 1, kMaxLocalNodeCount - layout.node_count));
  layout.node_count += count;
  KASKADE_RETURN_IF_ERROR(CatchFileErrors([&] { return CheckComponentDirectories(layout, layout.ListComponents()); }));
  KASKADE_RETURN_IF_ERROR(layout.Save());
  return layout;
}

Status ApplyFault(const ClusterLayout& old_layout, const Fault& fault) {
  RaiseDescriptorLimit();
  const Result<ClusterLayout> layout =
      fault.action == FaultAction::kAddNodes ? AddNodesToLayout(old_layout, fault.added_node_count) : old_layout;
  if (!layout.ok()) return layout.status();
  const auto components = ResolveTarget(*layout, fault, [&] { return QueryLeader(*layout); });
  if (!components.ok()) return components.status();
  const auto started = InjectFault(*layout, fault, *components, [] {});
  if (!started.ok()) return started.status();
  return WaitUntilListening(*layout, *started);
}

}  // namespace kaskade

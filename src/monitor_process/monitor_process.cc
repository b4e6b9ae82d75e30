#include "monitor_process/monitor_process.h"

#include <csignal>
#include <memory>
#include <random>

#include "base/log.h"
#include "base/service_manager.h"
#include "base/status.h"
#include "metrics/metrics_endpoint.h"
#include "monitor/monitor.h"
#include "monitor_process/curl_library.h"
#include "monitor_process/etcd_epoch_store.h"
#include "monitor_process/map_backup.h"
#include "net/transport.h"

namespace kaskade {
namespace {

Status ValidateSettings(const Config& config, const MonitorProcessOptions& options) {
  const auto refuse = [](const std::string& message) { return Status(StatusCode::kInvalidArgument, message); };
  if (options.index >= config.monitors.size()) {
    return refuse(
        fmt::format("--index is {}, but the configuration has {} monitors", options.index, config.monitors.size()));
  }
  if (config.etcd.endpoints.empty()) return refuse("a monitor needs the setting etcd.endpoints");
  if (config.group_count == 0) return refuse("a monitor needs the setting group_count");
  if (config.initial_node_count < kReplicaCount) return refuse("initial_node_count must be at least 3");
  if (!options.fault_file.empty() && !config.injection) {
    return refuse("--fault-file needs the table [injection] in the configuration");
  }
  return {};
}

MonitorOptions MakeMonitorOptions(const Config& config, uint32_t index) {
  const Config::Injection injection = config.injection.value_or(Config::Injection());
  MonitorOptions options{
      .index = index,
      .monitor_count = static_cast<uint32_t>(config.monitors.size()),
      .group_count = config.group_count,
      .initial_node_count = config.initial_node_count,
      .initial_settings = {.serial_steps = injection.serial_steps, .read_lease_us = config.read_lease_us},
      .seed = std::random_device()(),
      .stand_in_voters = config.stand_in_voters};
  if (injection.eviction_delay_us != 0) options.eviction_delay = std::chrono::microseconds(injection.eviction_delay_us);
  return options;
}

void WriteMetrics(Monitor& monitor, const EtcdEpochStore& store, MetricsWriter& writer) {
  const ClusterHealth health = monitor.GetHealth();
  const auto add_gauge = [&](const char* name, const char* help, uint64_t value, const MetricLabels& labels = {}) {
    writer.AddGauge(fmt::format("kaskade_monitor_{}", name), help, static_cast<double>(value), labels);
  };
  add_gauge("leader", "1 if this monitor leads.", monitor.IsLeader() ? 1 : 0);
  add_gauge("epoch", "The newest epoch of the cluster map that this monitor has.", health.epoch);
  add_gauge("map_store_ok", "1 if etcd answers and holds the newest epoch.", health.is_map_store_ok ? 1 : 0);
  const auto add_nodes = [&](const char* state, size_t count) {
    add_gauge("nodes", "Nodes by state. Slow, full and out nodes are also up or down.", count, {{"state", state}});
  };
  const std::vector<NodeRecord>& nodes = monitor.GetMap().nodes;
  add_nodes("up", health.up_node_count);
  add_nodes("down", health.node_count - health.up_node_count);
  add_nodes("slow", std::ranges::count_if(nodes, &NodeRecord::slow));
  add_nodes("full", std::ranges::count_if(nodes, &NodeRecord::full));
  add_nodes("out", health.node_count - std::ranges::count_if(nodes, &NodeRecord::in));
  const auto add_groups = [&](const char* state, size_t count) {
    add_gauge("groups", "Groups by state.", count, {{"state", state}});
  };
  add_groups("clean", health.clean_group_count);
  add_groups("degraded", health.serving_group_count - health.clean_group_count);
  add_groups("unavailable", health.group_count - health.serving_group_count);
  add_gauge("missing_objects", "Payloads that live members lack.", health.missing_count);
  add_gauge("displaced_primaries", "Groups not led by their preferred primary.", health.handoff_count);
  writer.AddHistogram("kaskade_monitor_commit_seconds", "Time of a compare-and-swap in etcd.",
                      store.GetCommitSeconds());
  writer.AddCounter("kaskade_monitor_failed_commits_total", "Commits that failed or whose outcome was unknown.",
                    static_cast<double>(store.GetFailedCommitCount()));
}

}  // namespace

Status RunMonitorProcess(const Config& config, const MonitorProcessOptions& options) {
  KASKADE_RETURN_IF_ERROR(ValidateSettings(config, options));
  KASKADE_RETURN_IF_ERROR(LoadCurlLibrary().status());
  const Result<std::unique_ptr<EventLoop>> created_loop = EventLoop::Create();
  KASKADE_RETURN_IF_ERROR(created_loop.status());
  EventLoop& loop = **created_loop;
  for (const int signal : {SIGTERM, SIGINT}) loop.WatchSignal(signal, [&loop] { loop.Stop(); });
  Result<std::shared_ptr<FaultSwitches>> fault_switches = std::shared_ptr<FaultSwitches>();
  if (!options.fault_file.empty()) fault_switches = MapFaultSwitches(options.fault_file);
  KASKADE_RETURN_IF_ERROR(fault_switches.status());
  const std::string& address = config.monitors[options.index];
  const auto transport = Transport::Create(loop, config, {MakeMonitorPeer(options.index), address, *fault_switches});
  KASKADE_RETURN_IF_ERROR(transport.status());

  EtcdEpochStore store(config, options.index, *fault_switches,
                       [&loop](std::function<void()> task) { loop.Post(std::move(task)); });
  const std::unique_ptr<Monitor> monitor =
      Monitor::Create(MakeMonitorOptions(config, options.index), loop.GetClock(), **transport, store);
  (*transport)->Attach(*monitor);
  MapBackup backup(options.map_backup_file, config.cluster_id, *monitor);
  KASKADE_RETURN_IF_ERROR(backup.LoadFile().AddContext("--map-backup-file"));
  loop.AddPoller([&] { return backup.Poll(loop.GetClock().now); });
  Result<std::unique_ptr<MetricsEndpoint>> metrics = std::unique_ptr<MetricsEndpoint>();
  if (!options.metrics_address.empty()) {
    metrics = MetricsEndpoint::Create(loop, options.metrics_address,
                                      [&](MetricsWriter& writer) { WriteMetrics(*monitor, store, writer); });
  }
  KASKADE_RETURN_IF_ERROR(metrics.status());
  spdlog::info("listening on {}", EscapeText(address));
  NotifyServiceReady();
  loop.Run();
  return backup.WriteFinalState();
}

}  // namespace kaskade

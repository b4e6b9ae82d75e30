#include "monitor/process/monitor_process.h"

#include <csignal>
#include <cstdlib>
#include <memory>
#include <set>

#include "base/environment.h"
#include "base/log.h"
#include "base/random.h"
#include "base/service_manager.h"
#include "base/status.h"
#include "base/text.h"
#include "monitor/admin/admin_log.h"
#include "monitor/monitor.h"
#include "monitor/process/etcd_epoch_store.h"
#include "monitor/process/map_backup.h"
#include "monitor/process/monitor_metrics.h"
#include "net/address_check.h"
#include "net/injection.h"
#include "net/metrics/metrics_endpoint.h"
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
  return {};
}

MonitorOptions MakeMonitorOptions(const Config& config, uint32_t index) {
  const Config::Injection injection = config.injection.value_or(Config::Injection());
  MonitorOptions options{.index = index,
                         .monitor_count = static_cast<uint32_t>(config.monitors.size()),
                         .group_count = config.group_count,
                         .initial_node_count = config.initial_node_count,
                         .initial_settings = {.serial_steps = injection.serial_steps},
                         .seed = GenerateRandomInteger(),
                         .placement_seed = ReadEnvironmentNumber<uint64_t>("KASKADE_PLACEMENT_SEED"),
                         .initial_primary = ReadEnvironmentNumber<NodeId>("KASKADE_INITIAL_PRIMARY").value_or(kNoNode),
                         .uses_takeovers = config.takeover,
                         .splits_automatically = config.auto_split,
                         .stand_in_voters = config.stand_in_voters};
  if (injection.eviction_delay_us != 0) options.eviction_delay = std::chrono::microseconds(injection.eviction_delay_us);
  return options;
}

// Answers address checks and queries about connections, and passes all else to the monitor.
class MonitorActor final : public Actor {
 public:
  MonitorActor(Monitor& monitor, Transport& transport, const Clock& clock)
      : monitor_(monitor), transport_(transport), address_server_(transport, clock, monitor.GetMap()) {}

  void HandleMessage(PeerId sender, Message&& message) override {
    if (const auto* request = std::get_if<AdminRequest>(&message); request && logged_admins_.insert(sender).second) {
      LogAdminCaller(sender, transport_.DescribeAddress(sender), *request);
    }
    if (transport_.AnswerClientQuery(sender, message)) return;
    if (!address_server_.HandleMessage(sender, message)) monitor_.HandleMessage(sender, std::move(message));
  }
  void HandleDisconnect(PeerId peer, const Status& cause) override {
    logged_admins_.erase(peer);
    monitor_.HandleDisconnect(peer, cause);
  }
  TimePoint Poll() override { return monitor_.Poll(); }

 private:
  Monitor& monitor_;
  Transport& transport_;
  AddressCheckServer address_server_;
  std::set<PeerId> logged_admins_;  // Those that are connected.
};

}  // namespace

Status RunMonitorProcess(const Config& config, const MonitorProcessOptions& options) {
  KASKADE_RETURN_IF_ERROR(ValidateSettings(config, options));
  const Result<std::unique_ptr<EventLoop>> created_loop = EventLoop::Create();
  KASKADE_RETURN_IF_ERROR(created_loop.status());
  EventLoop& loop = **created_loop;
  for (const int signal : {SIGTERM, SIGINT}) loop.WatchSignal(signal, [&loop] { loop.Stop(); });
  const Result<std::shared_ptr<FaultSwitches>> fault_switches = MapFaultFile(config, options.fault_file);
  KASKADE_RETURN_IF_ERROR(fault_switches.status());
  const std::string& address = config.monitors[options.index];
  const auto transport = Transport::Create(loop, config, {MakeMonitorPeer(options.index), address, *fault_switches});
  KASKADE_RETURN_IF_ERROR(transport.status());
  loop.WatchSignal(SIGHUP, [&transport] { (*transport)->ReloadKeys(); });

  EtcdEpochStore store(config, options.index, *fault_switches,
                       [&loop](std::function<void()> task) { loop.Post(std::move(task)); });
  const std::unique_ptr<Monitor> monitor =
      Monitor::Create(MakeMonitorOptions(config, options.index), loop.GetClock(), **transport, store);
  MonitorActor actor(*monitor, **transport, loop.GetClock());
  (*transport)->Attach(actor);
  MapBackup backup(options.map_backup_file, config.cluster_id, *monitor);
  KASKADE_RETURN_IF_ERROR(backup.LoadFile().AddContext("--map-backup-file"));
  loop.AddPoller([&] { return backup.Poll(loop.GetClock().now); });
  Result<std::unique_ptr<MetricsEndpoint>> metrics = std::unique_ptr<MetricsEndpoint>();
  if (!options.metrics_address.empty()) {
    metrics = MetricsEndpoint::Create(loop, options.metrics_address,
                                      [&](MetricsWriter& writer) { WriteMonitorMetrics(*monitor, store, writer); });
  }
  KASKADE_RETURN_IF_ERROR(metrics.status());
  spdlog::info("listening on {}", EscapeText(address));
  NotifyServiceReady();
  loop.Run();
  return backup.WriteFinalState();
}

}  // namespace kaskade

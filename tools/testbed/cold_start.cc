#include "testbed/cold_start.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "admin/admin_client.h"
#include "base/status.h"
#include "testbed/lifecycle.h"

namespace kaskade {
namespace {

constexpr Duration kCleanTimeout = 300s;

std::vector<Component> ListNodes(const ClusterLayout& layout) {
  std::vector<Component> nodes = layout.ListComponents();
  std::erase_if(nodes, [](Component component) { return component.kind != Component::Kind::kNode; });
  return nodes;
}

Status VisitSwitches(const ClusterLayout& layout, const std::function<void(FaultSwitches&)>& visit) {
  for (const Component node : ListNodes(layout)) {
    const auto switches = MapFaultSwitches(layout.GetFaultFile(node));
    if (!switches.ok()) return switches.status();
    visit(**switches);
  }
  return {};
}

Status AgeStores(const ClusterLayout& layout) {
  KASKADE_RETURN_IF_ERROR(VisitSwitches(layout, [](FaultSwitches& switches) { switches.ages_store = true; }));
  return WaitWhileRunning(layout, {}, kCleanTimeout, [&] {
    size_t aging_count = 0;
    KASKADE_RETURN_IF_ERROR(
        VisitSwitches(layout, [&](FaultSwitches& switches) { aging_count += switches.ages_store ? 1 : 0; }));
    return aging_count == 0 ? Status()
                            : MakeError(StatusCode::kUnavailable, "{} nodes are still aging their stores", aging_count);
  });
}

}  // namespace

Result<DeviceKind> ParseDeviceKind(std::string_view name) {
  if (name == "none") return DeviceKind::kNone;
  if (name == "flash") return DeviceKind::kFlash;
  if (name == "hard-disk") return DeviceKind::kHardDisk;
  return MakeError(StatusCode::kInvalidArgument, "unknown device {:?}; expected flash, hard-disk or none", name);
}

Status RestartWithColdCaches(const ClusterLayout& layout, const DeviceOptions& device) {
  const Result<Config> config = LoadConfig(layout.GetConfigPath());
  if (!config.ok()) return config.status();
  const auto admin = AdminClient::Create(*config);
  if (!admin.ok()) return admin.status();
  KASKADE_RETURN_IF_ERROR((*admin)->WaitUntilClean(kCleanTimeout));
  const std::vector<Component> nodes = ListNodes(layout);
  if (device.ages_stores) KASKADE_RETURN_IF_ERROR(AgeStores(layout));
  // After a graceful stop, the primaries would return to their nodes during the measurement.
  TerminateProcesses(FindProcesses(layout, nodes), SIGKILL, kStopTimeout);
  KASKADE_RETURN_IF_ERROR(VisitSwitches(layout, [&](FaultSwitches& switches) {
    switches.device_kind = device.kind;
    switches.page_cache_mb = device.page_cache_mb;
  }));
  std::vector<StartedProcess> started;
  KASKADE_RETURN_IF_ERROR(CatchFileErrors([&] { return StartComponents(layout, nodes, started); }));
  KASKADE_RETURN_IF_ERROR(WaitUntilListening(layout, started));
  return (*admin)->WaitUntilClean(kCleanTimeout);
}

Status SuspendDeviceModel(const ClusterLayout& layout) {
  return VisitSwitches(layout, [](FaultSwitches& switches) { switches.device_counters.is_suspended = true; });
}

DeviceUsage DeviceUsage::operator-(const DeviceUsage& earlier) const {
  return {read_count - earlier.read_count,       read_bytes - earlier.read_bytes,   write_count - earlier.write_count,
          written_bytes - earlier.written_bytes, flush_count - earlier.flush_count, busy_ns - earlier.busy_ns};
}

Result<std::vector<DeviceUsage>> ReadDeviceUsage(const ClusterLayout& layout) {
  std::vector<DeviceUsage> nodes;
  bool has_device = false;
  KASKADE_RETURN_IF_ERROR(VisitSwitches(layout, [&](const FaultSwitches& switches) {
    const DeviceCounters& counters = switches.device_counters;
    has_device |= switches.device_kind != DeviceKind::kNone;
    nodes.push_back({counters.read_count, counters.read_bytes, counters.write_count, counters.written_bytes,
                     counters.flush_count, counters.busy_ns});
  }));
  return has_device ? nodes : std::vector<DeviceUsage>();
}

nlohmann::ordered_json FormatDeviceUsage(std::span<const DeviceUsage> nodes) {
  nlohmann::ordered_json array = nlohmann::ordered_json::array();
  for (const DeviceUsage& usage : nodes) {
    array.push_back({{"reads", usage.read_count},
                     {"read_bytes", usage.read_bytes},
                     {"writes", usage.write_count},
                     {"written_bytes", usage.written_bytes},
                     {"flushes", usage.flush_count},
                     {"busy_s", static_cast<double>(usage.busy_ns) / 1e9}});
  }
  return array;
}

}  // namespace kaskade

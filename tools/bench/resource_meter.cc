#include "bench/resource_meter.h"

#include <algorithm>
#include <ctime>

namespace kaskade {
namespace {

static_assert(CLOCKS_PER_SEC == 1'000'000);
uint64_t ReadOwnCpuMicroseconds() { return std::clock(); }

std::vector<DeviceUsage> ReadDevices(const ClusterLayout* layout) {
  const Result<std::vector<DeviceUsage>> devices =
      layout != nullptr ? ReadDeviceUsage(*layout) : std::vector<DeviceUsage>();
  return devices.ok() ? *devices : std::vector<DeviceUsage>();
}

}  // namespace

ResourceMeter::ResourceMeter(const ClusterLayout* layout) : layout_(layout), start_devices_(ReadDevices(layout)) {
  if (layout_ != nullptr) {
    for (const Component component : layout_->ListComponents()) entries_.push_back({component});
  }
  Update();
  usage_ = {};
  own_start_cpu_us_ = ReadOwnCpuMicroseconds();
}

void ResourceMeter::Update() {
  for (Entry& entry : entries_) {
    if (!entry.process || entry.process->HasExited()) entry = {entry.component, layout_->FindProcess(entry.component)};
    if (!entry.process) continue;
    const Duration cpu_time = std::max(entry.process->GetCpuTime().value_or(0s), entry.cpu_time);
    const uint64_t used_us = ToMicroseconds(cpu_time - std::exchange(entry.cpu_time, cpu_time));
    if (entry.component.kind == Component::Kind::kNode) usage_.node_cpu_us += used_us;
    if (entry.component.kind == Component::Kind::kMonitor) usage_.monitor_cpu_us += used_us;
    if (entry.component.kind == Component::Kind::kEtcd) usage_.etcd_cpu_us += used_us;
    if (entry.component.kind == Component::Kind::kGateway) usage_.gateway_cpu_us += used_us;
    if (entry.component.kind == Component::Kind::kIndex) usage_.index_cpu_us += used_us;
  }
}

ResourceUsage ResourceMeter::Finish() {
  usage_.client_cpu_us = ReadOwnCpuMicroseconds() - own_start_cpu_us_;
  Update();
  uint64_t total_bytes = 0;
  uint64_t node_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.component.kind != Component::Kind::kNode || !entry.process) continue;
    const uint64_t bytes = entry.process->GetResidentBytes();
    usage_.max_node_resident_bytes = std::max(usage_.max_node_resident_bytes, bytes);
    total_bytes += bytes;
    ++node_count;
  }
  usage_.mean_node_resident_bytes = total_bytes / std::max<uint64_t>(node_count, 1);
  const std::vector<DeviceUsage> devices = ReadDevices(layout_);
  for (size_t index = 0; index < std::min(devices.size(), start_devices_.size()); ++index) {
    usage_.devices.push_back(devices[index] - start_devices_[index]);
  }
  return usage_;
}

}  // namespace kaskade

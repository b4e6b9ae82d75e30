#pragma once

// Puts the nodes of a local cluster on modeled devices (docs/testbed.md).

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "base/fault_switches.h"
#include "testbed/cluster_layout.h"

namespace kaskade {

inline constexpr uint32_t kMaxPageCacheMb = 16'384;

struct DeviceOptions {
  DeviceKind kind = DeviceKind::kNone;
  uint32_t page_cache_mb = 256;  // Of each node.
  bool ages_stores = true;       // Each node first sorts its segments and merges its index, as it would in time.
};

// An error names the valid values.
Result<DeviceKind> ParseDeviceKind(std::string_view name);

// Restarts all nodes with empty caches, and returns when the cluster is clean. They keep `device` for later starts.
Status RestartWithColdCaches(const ClusterLayout& layout, const DeviceOptions& device);

// Lets the running nodes work at the speed of the real file system until their next start.
Status SuspendDeviceModel(const ClusterLayout& layout);

// A copy of one node's DeviceCounters.
struct DeviceUsage {
  DeviceUsage operator-(const DeviceUsage& earlier) const;

  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t flush_count = 0;
  uint64_t busy_ns = 0;
};

// Returns one element for each node, or none if no node has a modeled device.
Result<std::vector<DeviceUsage>> ReadDeviceUsage(const ClusterLayout& layout);
nlohmann::ordered_json FormatDeviceUsage(std::span<const DeviceUsage> nodes);

}  // namespace kaskade

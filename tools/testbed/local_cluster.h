#pragma once

// A cluster of separate processes on this machine's loopback interface.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/config/config.h"
#include "testbed/cluster_layout.h"
#include "testbed/fault.h"

namespace kaskade {

inline constexpr uint32_t kMaxLocalNodeCount = 10'000;

// An unset field keeps the value of an existing cluster, and takes a default for a new one.
struct ClusterOptions {
  std::optional<uint32_t> node_count;  // An existing cluster may grow.
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> group_count;
  std::optional<uint32_t> sync_delay_us;
  std::optional<uint32_t> network_delay_us;
  std::optional<uint64_t> capacity_bytes;
  std::vector<uint32_t> disk_ratios;  // See ClusterLayout.
  std::optional<uint32_t> nodes_per_host;
  std::optional<uint32_t> index_server_count;  // By default it rises with the nodes, by the sizing rule.
  uint32_t min_index_server_count = 0;         // Raises that default.
  std::optional<uint32_t> index_memory_mb;
  // For a new cluster; see Config.
  uint8_t serial_steps = 0;
  uint32_t eviction_delay_ms = 0;
  bool stand_in_voters = true;
  bool auto_split = kDefaultAutoSplit;

  bool with_gateway = false;
  // Replaces a stopped cluster in the directory if that one was disposable too.
  bool disposable = false;
};

// Creates the cluster in `directory` unless it exists, starts those of its processes that are not running, and returns
// when every node is up and every group serves. On failure it kills the processes that it started.
Result<ClusterLayout> StartCluster(const std::filesystem::path& directory, const ClusterOptions& options);

// Returns `layout` with `count` more nodes, and saves it. It does not start them.
Result<ClusterLayout> AddNodesToLayout(ClusterLayout layout, uint32_t count);

// Ends every process of the cluster, and keeps its data. Without `graceful` it kills them.
Status StopCluster(const ClusterLayout& layout, bool graceful);

// Applies `fault`, and returns when it is complete and the processes that it started listen.
Status ApplyFault(const ClusterLayout& layout, const Fault& fault);

}  // namespace kaskade

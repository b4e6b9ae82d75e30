#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "testbed/process.h"

namespace kaskade {

inline constexpr uint32_t kLocalMonitorCount = 3;
inline constexpr uint32_t kMaxLocalIndexServerCount = 100;

// One process of a local cluster.
struct Component {
  enum class Kind : uint8_t { kEtcd, kMonitor, kNode, kGateway, kIndex };

  Kind kind = Kind::kNode;
  uint32_t index = 0;

  // Also the name of its directory, such as "node-7".
  std::string GetName() const;
  auto operator<=>(const Component&) const = default;
};

// The directories, addresses and command lines of a local cluster. Saved as cluster.json.
struct ClusterLayout {
  // Fails with kNotFound if `directory` holds no cluster.
  static Result<ClusterLayout> Load(const std::filesystem::path& directory);
  Status Save() const;

  std::filesystem::path GetConfigPath() const { return directory / "kaskade.toml"; }
  std::filesystem::path GetDirectory(Component component) const { return directory / component.GetName(); }
  std::filesystem::path GetDataDirectory(Component component) const { return GetDirectory(component) / "data"; }
  // Stands for the memory of the node's machine: a power loss deletes it, and no snapshot includes it.
  std::filesystem::path GetProofFile(Component node) const { return GetDirectory(node) / "proof"; }
  std::filesystem::path GetFaultFile(Component component) const { return GetDirectory(component) / "faults"; }
  // Exists while the component has lost power and its unsynced writes are not dropped yet.
  std::filesystem::path GetPowerLossFile(Component component) const { return GetDirectory(component) / "power-loss"; }

  // In the order in which they start.
  std::vector<Component> ListComponents() const;
  uint32_t GetRack(Component node) const { return node.index % rack_count; }
  // Consecutive nodes of a rack share a host, and host H is in rack H modulo `rack_count`.
  uint32_t GetHost(Component node) const {
    return node.index / rack_count / nodes_per_host * rack_count + GetRack(node);
  }
  // Returns 0 for the size of the file system.
  uint64_t GetCapacityBytes(Component node) const {
    return capacity_bytes * (disk_ratios.empty() ? 1 : disk_ratios[node.index / rack_count % disk_ratios.size()]);
  }
  std::string GetAddress(Component component) const;
  std::string GetEtcdPeerUrl(uint32_t index) const;
  std::vector<std::string> BuildArguments(Component component) const;
  std::optional<Process> FindProcess(Component component) const { return Process::Find(GetDirectory(component)); }

  std::filesystem::path directory;  // Absolute.
  // A random address in 127.0.0.0/8. It separates clusters, so all use the same ports, below the ephemeral range.
  std::string host;
  uint32_t node_count = 0;
  uint32_t rack_count = 0;
  uint64_t capacity_bytes = 0;        // Of each node; 0 is the size of the file system.
  std::vector<uint32_t> disk_ratios;  // The nodes of each rack multiply `capacity_bytes` by these in turn.
  uint32_t nodes_per_host = 1;
  uint32_t index_server_count = 0;
  uint32_t index_memory_mb = 0;  // 0 is the default of `kaskade index`.
  bool has_gateway = false;
  bool disposable = false;  // A benchmark created it, and the next benchmark may replace it.
};

}  // namespace kaskade

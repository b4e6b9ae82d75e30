#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "base/config/config.h"
#include "node/options.h"

namespace kaskade {

struct NodeProcessOptions {
  NodeOptions node;  // RunNodeProcess sets `monitor_count` and `seed`.
  std::filesystem::path data_directory;
  uint64_t capacity_bytes = 0;       // 0 means that only the file system limits the store.
  std::filesystem::path fault_file;  // Empty, or see FaultSwitches. Requires Config::injection.
  std::string proof_file;            // See ProofFile. Empty selects a file in /dev/shm.
  std::string metrics_address;       // Empty serves no metrics.
  uint32_t client_memory_mb = 512;   // TransportOptions::client_memory_bytes, in MiB.
  uint32_t scrub_period_hours = 7 * 24;
  std::function<Status(const std::map<GroupId, LogPosition>&)> check_salvage;  // See DiskStoreOptions.
};

// Runs a storage node on real sockets and a real disk, until SIGTERM or SIGINT stops it or it cannot continue. Call it
// before any other thread starts.
Status RunNodeProcess(const Config& config, NodeProcessOptions options);

}  // namespace kaskade

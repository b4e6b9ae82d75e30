#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/config/config.h"
#include "index/options.h"

namespace kaskade {

struct IndexProcessOptions {
  uint32_t index = 0;  // Into Config::index_servers.
  std::filesystem::path data_directory;
  uint32_t memory_mb = 0;
  uint32_t scan_thread_count = 0;
  std::string metrics_address;
  std::filesystem::path fault_file;
  UsageFunction measure_usage;
};

// Runs an index server until SIGTERM or SIGINT. It replaces a damaged store by an empty one.
Status RunIndexProcess(const Config& config, const IndexProcessOptions& options);

}  // namespace kaskade

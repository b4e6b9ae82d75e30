#pragma once

#include <filesystem>
#include <string>

#include "base/config/config.h"

namespace kaskade {

struct MonitorProcessOptions {
  uint32_t index = 0;
  std::filesystem::path map_backup_file;  // Receives a copy of each new map within about a second.
  std::filesystem::path fault_file;
  std::string metrics_address;
};

// Runs a monitor until SIGTERM or SIGINT.
Status RunMonitorProcess(const Config& config, const MonitorProcessOptions& options);

}  // namespace kaskade

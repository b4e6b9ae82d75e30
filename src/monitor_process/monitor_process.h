#pragma once

#include <filesystem>
#include <string>

#include "config/config.h"

namespace kaskade {

struct MonitorProcessOptions {
  uint32_t index = 0;
  std::filesystem::path map_backup_file;  // If not empty, a copy of the map is kept here, at most a second old.
  std::filesystem::path fault_file;
  std::string metrics_address;
};

// Runs a monitor until SIGTERM or SIGINT.
Status RunMonitorProcess(const Config& config, const MonitorProcessOptions& options);

}  // namespace kaskade

#pragma once

#include <optional>
#include <string>

#include "bench/run_record.h"
#include "bench/workload.h"
#include "kaskade/client.h"

namespace kaskade {

enum class FaultSource : uint8_t {
  kInject,    // The benchmark injects the workload's faults into a local cluster.
  kExternal,  // Someone else injects them, at the times that the workload declares.
  kMap,       // Every node that goes down or comes up in the map counts as a fault.
};

enum class Interface : uint8_t { kNative, kS3 };

struct RunOptions {
  std::string directory;    // For a cluster that the run starts,
  std::string config_path;  // unless this names a running one.
  std::optional<uint8_t> serial_steps;
  std::optional<bool> stand_in_voters;
  Interface interface = Interface::kNative;
  ClientOptions client;
  std::optional<uint32_t> client_count;  // By default chosen from the rate and the number of cores.
  FaultSource fault_source = FaultSource::kInject;
  Duration clean_timeout = 120s;  // How long to wait after the load for the cluster to become clean.
  uint32_t generator_index = 0;
  uint32_t generator_count = 1;
  std::optional<uint32_t> run_id;      // Selects the key prefix.
  std::optional<double> start_unix_s;  // When the load starts, by generator 0's wall clock.
};

// Runs `workload`: preload, load with faults, and the final read. Writes its progress to standard error.
//
// Call it before other threads start. The first SIGINT during the load ends the load early. Any other SIGINT, SIGTERM
// or SIGHUP kills the cluster that the run started, and ends the process.
Result<RunRecord> RunWorkload(const Workload& workload, const RunOptions& options);

}  // namespace kaskade

#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace kaskade::simulation {

struct RunResult {
  std::string failure;  // Empty if the run passed. The text before the first colon names the kind of failure.
  uint64_t event_count = 0;
  Duration simulated_time{};
  uint64_t digest = 0;  // Depends on every random choice of the run.
};

// Starts a cluster, runs requests and faults, ends the faults, and checks that the cluster recovers. The result depends
// only on `seed` and on the planted bugs that are on. With `trace` it prints every message, sync, epoch and fault.
RunResult RunSimulation(uint64_t seed, bool trace);

}  // namespace kaskade::simulation

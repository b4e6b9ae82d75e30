#pragma once

// A workload file (docs/testbed.md).

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "testbed/cold_start.h"
#include "testbed/fault.h"
#include "testbed/local_cluster.h"

namespace kaskade {

// The kinds of request in `load.mix`.
enum class MixEntry : uint8_t { kGet, kHead, kCreate, kOverwrite, kDelete, kList, kGetRange, kCreateMultipart };

// S3 refuses a smaller part, unless it is the last.
inline constexpr uint64_t kMinPartSize = uint64_t{5} << 20;

// An interval with another rate than the load's.
struct LoadPhase {
  double at_s = 0;
  double duration_s = 0;
  double ops_per_s = 0;
};

struct Load {
  double GetRate(double time_s) const;
  double GetPeakRate() const;
  bool HasListings() const { return mix_weights[static_cast<size_t>(MixEntry::kList)] != 0; }

  double duration_s = 0;
  double ops_per_s = 0;      // 0 for a closed loop.
  uint32_t concurrency = 0;  // 0 for an open loop.
  uint32_t preload_objects = 0;
  uint64_t seed = 0;
  std::array<double, 8> mix_weights{};  // By MixEntry.
  // One entry longer than `size_weights`: the last is the size of probe writes.
  std::vector<uint64_t> sizes;
  std::vector<double> size_weights;
  uint64_t range_bytes = uint64_t{64} << 10;  // Of kGetRange.
  uint64_t part_bytes = kMinPartSize;         // Of kCreateMultipart.
  double zipf_exponent = 0;
  double recent_fraction = 0;
  std::vector<LoadPhase> phases;  // In time order, and disjoint.
};

struct ProbeSettings {
  double lead_s = 0.25;        // Probes start this long before a fault,
  double duration_s = 3;       // and end this long after it.
  double interval_ms = 0;      // 0 selects the standard interval for the number of affected groups.
  double interval_factor = 1;  // Stretches the standard interval.
  uint64_t bytes = 64;         // Of a write.
};

struct ScheduledFault {
  double at_s = 0;
  Fault fault;
};

struct Workload {
  uint64_t CountAddedNodes() const;

  std::string name;
  ClusterOptions cluster;
  std::optional<DeviceOptions> cold_start;  // Between the preload and the load.
  Load load;
  ProbeSettings probes;
  std::vector<ScheduledFault> faults;  // Repeats are expanded. In time order, and then in file order.
};

// Fails with a message that names the field. An unknown or duplicate field is an error.
Result<Workload> ParseWorkload(std::string_view text);

}  // namespace kaskade

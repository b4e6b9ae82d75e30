#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "gateway/buckets/bucket_sweeper.h"
#include "simulation/s3/request.h"

namespace kaskade::simulation::s3 {

enum class FaultKind : uint8_t {
  kCrash,
  kPause,
  kStepGatewayClock,
  kStepNodeClock,
  kGroupOutage,
  kFullCluster,
  kSplitGroup,
  kCount
};

// What a seed chooses before the run. Each seed turns on only some actions and faults, so that one cannot mask another.
struct Scenario {
  bool LosesData() const { return loses_group || loses_group_under_load; }

  uint32_t gateway_count = 0;
  uint32_t group_count = 0;
  gateway::SweepOptions sweep;
  Duration day_length{};       // Of lifecycle rules; 0 if no request sets any.
  uint32_t max_page_size = 0;  // Of a native listing.
  uint32_t cache_size = 0;     // Of each gateway; 0 for no cache.
  uint32_t cache_block_size = 0;
  uint32_t range_count = 0;  // Of the delayed cursors.

  // Gateways of release 0.2.0 get the first requests that write uploads, and then half of them for the overlap. The new
  // ones start their background jobs with the overlap.
  uint32_t released_request_count = 0;
  uint32_t overlap_request_count = 0;

  uint32_t client_count = 0;
  uint32_t request_count = 0;     // Before the loss of a group, and again after it.
  std::vector<uint32_t> objects;  // The objects in use.
  std::vector<Action> actions;    // Each as often as its weight.
  Duration request_gap{};
  double conditional_probability = 0;
  double duplicate_probability = 0;  // That a client sends a request again without waiting for its response.
  double large_body_probability = 0;

  Duration network_delay{};
  Duration max_delay{};  // Of a message, a write of unknown outcome, a pause or an outage.
  double long_delay_probability = 0;
  double failure_probability = 0;  // For each native request.
  double crash_probability = 0;    // Before and after each native write.
  double split_probability = 0;    // Of its group, just before each native write.
  double cancel_probability = 0;   // For each S3 request, as after a disconnect or its timeout.
  Duration max_clock_error{};
  std::vector<FaultKind> faults;
  Duration fault_gap{};

  bool has_versioning = false;
  bool supports_moves = true;  // The cluster version is 4.
  bool loses_group = false;    // While it is idle, between two workloads.
  bool loses_group_under_load = false;
  bool ends_full = false;     // From the end of the requests until everything is deleted.
  bool is_exhausted = false;  // Full disks admit no payload and no growth, even of a reclaiming put.
};

Scenario DrawScenario(uint32_t seed);
std::string Describe(const Scenario& scenario);

}  // namespace kaskade::simulation::s3

#pragma once

// The timing of a modeled storage device, for the test bed (docs/testbed.md). No I/O or clock access; not thread-safe.

#include <cstdint>

#include "base/clock.h"
#include "base/fault_switches.h"

namespace kaskade {

struct DeviceProfile {
  Duration access_time{};    // Occupies the device before each request that does not continue the previous one.
  double bytes_per_s = 0;    // For reads and writes together.
  Duration latency{};        // Follows each request, and overlaps with later requests.
  Duration flush_latency{};  // The same for a flush.
};

// Requires: `kind` is not kNone.
DeviceProfile GetDeviceProfile(DeviceKind kind);

// A range of one file. The model assumes that each file is contiguous on the device.
struct DeviceRange {
  uint64_t file_id = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Serves requests in the order of their submission. Each Submit function returns the request's completion time.
class DeviceQueue {
 public:
  DeviceQueue(DeviceProfile profile, DeviceCounters& counters) : profile_(profile), counters_(counters) {}

  TimePoint SubmitRead(TimePoint now, DeviceRange range);
  TimePoint SubmitWrite(TimePoint now, DeviceRange range);
  TimePoint SubmitFlush(TimePoint now);

  // When the device can start the next request.
  TimePoint idle_time() const { return idle_time_; }

 private:
  TimePoint SubmitTransfer(TimePoint now, DeviceRange range);
  TimePoint OccupyDevice(TimePoint now, Duration service_time);
  Duration ComputeTransferTime(uint64_t size) const;

  const DeviceProfile profile_;
  DeviceCounters& counters_;
  TimePoint idle_time_;
  DeviceRange previous_range_{.file_id = UINT64_MAX};
  bool has_unflushed_writes_ = false;
};

}  // namespace kaskade

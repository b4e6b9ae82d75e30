#include "store/files/device_queue.h"

#include <algorithm>
#include <utility>

namespace kaskade {

DeviceProfile GetDeviceProfile(DeviceKind kind) {
  if (kind == DeviceKind::kHardDisk) return {8ms, 200e6, 100us, 100us};
  return {2us, 2e9, 100us, 500us};
}

TimePoint DeviceQueue::SubmitRead(TimePoint now, DeviceRange range) {
  ++counters_.read_count;
  counters_.read_bytes += range.size;
  return SubmitTransfer(now, range);
}

TimePoint DeviceQueue::SubmitWrite(TimePoint now, DeviceRange range) {
  ++counters_.write_count;
  counters_.written_bytes += range.size;
  has_unflushed_writes_ = true;
  return SubmitTransfer(now, range);
}

TimePoint DeviceQueue::SubmitFlush(TimePoint now) {
  ++counters_.flush_count;
  if (!std::exchange(has_unflushed_writes_, false)) return now + profile_.latency;
  return OccupyDevice(now, profile_.access_time) + profile_.flush_latency;
}

// A short gap ahead of the previous request costs its transfer time, since a disk rotates over it.
TimePoint DeviceQueue::SubmitTransfer(TimePoint now, DeviceRange range) {
  const DeviceRange previous = std::exchange(previous_range_, range);
  const uint64_t previous_end = previous.offset + previous.size;
  Duration access_time = profile_.access_time;
  if (range.file_id == previous.file_id && range.offset >= previous_end) {
    access_time = std::min(access_time, ComputeTransferTime(range.offset - previous_end));
  }
  return OccupyDevice(now, access_time + ComputeTransferTime(range.size)) + profile_.latency;
}

TimePoint DeviceQueue::OccupyDevice(TimePoint now, Duration service_time) {
  if (counters_.is_suspended) return now - profile_.flush_latency;
  counters_.busy_ns += service_time / 1ns;
  return idle_time_ = std::max(idle_time_, now) + service_time;
}

Duration DeviceQueue::ComputeTransferTime(uint64_t size) const {
  return std::chrono::duration_cast<Duration>(1s * (static_cast<double>(size) / profile_.bytes_per_s));
}

}  // namespace kaskade

#include "gateway/http/arrival_clock.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace kaskade::gateway {

ArrivalClock::Sample ArrivalClock::ReadClocks() {
  const TimePoint now = std::chrono::steady_clock::now();
  // The system call reads the clock of the timestamps, also if a preloaded library shifts that of this process.
  timespec wall_time{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &wall_time);
  return {now, (wall_time.tv_sec * 1s) + (wall_time.tv_nsec * 1ns)};
}

// The timestamp is from before or from after a step. The wrong assumption gives a time in the future, or one that is
// earlier by the step.
TimePoint ArrivalClock::ConvertTimestamp(Duration timestamp, Sample sample) {
  const auto convert = [timestamp](const Sample& base) { return base.now + (timestamp - base.wall_time); };
  const TimePoint first = convert(std::exchange(previous_sample_, sample));
  const TimePoint second = convert(sample);
  const auto [earlier, later] = std::minmax(first, second);
  return later <= sample.now ? later : std::min(earlier, sample.now);
}

}  // namespace kaskade::gateway

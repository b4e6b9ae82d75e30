#pragma once

#include <chrono>
#include <cstdint>

namespace kaskade {

using Duration = std::chrono::steady_clock::duration;
using TimePoint = std::chrono::steady_clock::time_point;
using namespace std::chrono_literals;

inline constexpr TimePoint kNever = TimePoint::max();

// The time as the driver (event loop or simulator) last set it. State machines hold a reference and read no other
// clock.
struct Clock {
  TimePoint now;
  uint64_t unix_us = 0;  // Wall clock; it may step. Safety never depends on it.
};

inline uint64_t ToMicroseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

inline double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Returns the first multiple of `resolution` that is not before `time`. Requires: `resolution` is positive.
inline TimePoint RoundUpTime(TimePoint time, Duration resolution) {
  return time == kNever ? kNever : time + (resolution - time.time_since_epoch() % resolution) % resolution;
}

// Reads the system's clocks. For drivers only.
inline Clock ReadSystemClock() {
  return {std::chrono::steady_clock::now(), ToMicroseconds(std::chrono::system_clock::now().time_since_epoch())};
}

}  // namespace kaskade

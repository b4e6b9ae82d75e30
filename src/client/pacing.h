#pragma once

#include <algorithm>
#include <chrono>

#include "client/core_options.h"

namespace kaskade {

// Tracks the mean and the deviation of a latency, as TCP does (RFC 6298), and says when a reply is overdue.
class AdaptiveDelay {
 public:
  explicit AdaptiveDelay(const AdaptiveDelayOptions& options)
      : options_(options), mean_(options.initial / 2), delay_(options.initial) {}

  Duration GetDelay() const { return delay_; }

  void AddSample(Duration latency) {
    // A reply that waited for a failover says little about the next one.
    const Duration error = std::min(latency, 2 * delay_) - mean_;
    mean_ += error / 16;
    deviation_ += (std::chrono::abs(error) - deviation_) / 16;
    delay_ = std::clamp(mean_ + std::max(mean_, 4 * deviation_), options_.min, options_.max);
  }

 private:
  AdaptiveDelayOptions options_;
  Duration mean_;
  Duration deviation_{};
  Duration delay_;
};

// Admits one event per `interval` on average, and up to `burst` at once.
class RateLimiter {
 public:
  RateLimiter(Duration interval, uint32_t burst) : interval_(interval), tolerance_(interval * (burst - 1)) {}

  TimePoint GetAdmissionTime() const { return schedule_ - tolerance_; }

  bool TryAdmit(TimePoint now) {
    if (now < GetAdmissionTime()) return false;
    schedule_ = std::max(schedule_, now) + interval_;
    return true;
  }

 private:
  Duration interval_;
  Duration tolerance_;
  TimePoint schedule_ = TimePoint() - tolerance_;
};

}  // namespace kaskade

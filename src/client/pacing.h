#pragma once

#include <algorithm>

#include "client/core_options.h"

namespace kaskade {

// Says when a reply is overdue: after twice the 75th percentile of recent latencies. Unlike a mean and a deviation, a
// percentile ignores the minority of replies that waited for a commit or a failover (journal/client-hedging.md).
class AdaptiveDelay {
 public:
  explicit AdaptiveDelay(const AdaptiveDelayOptions& options) : options_(options), delay_(options.initial) {}

  Duration GetDelay() const { return delay_; }

  // The steps up and down balance when a quarter of the samples exceeds half of the delay.
  void AddSample(Duration latency) {
    const Duration step = delay_ / 64;
    delay_ = std::clamp(2 * latency > delay_ ? delay_ + 3 * step : delay_ - step, options_.min, options_.max);
  }

 private:
  AdaptiveDelayOptions options_;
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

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

}  // namespace kaskade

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
  bool HasSamples() const { return sample_count_ != 0; }

  // The steps up and down balance when a quarter of the samples exceeds half of the delay.
  void AddSample(Duration latency) {
    // Steps alone would leave a client with few requests at the initial delay for minutes.
    if (sample_count_ < kInitialSampleCount) {
      ++sample_count_;
      delay_ = std::min(delay_, (delay_ + 3 * latency) / 2);
    }
    const Duration step = delay_ / 64;
    delay_ = std::clamp(2 * latency > delay_ ? delay_ + 3 * step : delay_ - step, options_.min, options_.max);
  }

 private:
  static constexpr int kInitialSampleCount = 16;

  AdaptiveDelayOptions options_;
  Duration delay_;
  int sample_count_ = 0;
};

}  // namespace kaskade

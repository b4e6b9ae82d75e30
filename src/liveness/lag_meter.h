#pragma once

#include <algorithm>
#include <cmath>

#include "base/clock.h"
#include "liveness/options.h"

namespace kaskade {

// The maximum of some durations, each of which halves every `half_life` after it was recorded.
class DecayingMaximum {
 public:
  explicit DecayingMaximum(Duration half_life) : half_life_(half_life) {}

  // Returns whether `sample` is the new maximum.
  bool Record(Duration sample, TimePoint now) {
    if (sample <= GetValue(now)) return false;
    peak_ = sample;
    peak_time_ = now;
    return true;
  }

  Duration GetValue(TimePoint now) const {
    const double half_lives = std::chrono::duration<double>(now - peak_time_) / half_life_;
    return std::chrono::duration_cast<Duration>(peak_ * std::exp2(-half_lives));
  }

 private:
  Duration half_life_;
  Duration peak_{};
  TimePoint peak_time_;
};

// Measures how late an actor is polled, and keeps a running time that stands still while it is later than it recently
// was. Timeouts count running time, so a process that is suddenly starved or suspended does not report its peers.
class LagMeter {
 public:
  LagMeter(const LivenessOptions& options, const Clock& clock)
      : clock_(clock), max_lag_(options.max_lag), lag_(options.lag_half_life) {}

  // Call at the start of each Poll.
  void BeginPoll() {
    if (clock_.now <= deadline_) return;
    const Duration lag = clock_.now - deadline_;
    excluded_time_ += std::max(lag - expected_lag_, Duration{});
    if (lag <= max_lag_) lag_.Record(lag, clock_.now);
    expected_lag_ = GetRecentLag();
    deadline_ = kNever;
  }

  // Call at the end of each Poll with the running time of the next one. Returns that as a time of the clock.
  TimePoint EndPoll(TimePoint running_time) {
    deadline_ = std::max(running_time + excluded_time_, clock_.now);
    return deadline_;
  }

  TimePoint GetRunningTime() const {
    return std::min(clock_.now - expected_lag_, deadline_) + expected_lag_ - excluded_time_;
  }
  Duration GetRecentLag() const { return lag_.GetValue(clock_.now); }

 private:
  const Clock& clock_;
  const Duration max_lag_;
  DecayingMaximum lag_;
  Duration expected_lag_{};
  TimePoint deadline_ = kNever;
  Duration excluded_time_{};
};

}  // namespace kaskade

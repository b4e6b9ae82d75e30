#pragma once

#include <algorithm>

#include "base/clock.h"

namespace kaskade {

// Sums the time by which a client was polled later than it asked: its host paused it, or its thread was in a long
// batch. It could not see replies meanwhile, so that time says nothing about the cluster. The rest is its running time.
// Unlike LagMeter, this also counts pauses that recur.
class PauseMeter {
 public:
  explicit PauseMeter(const Clock& clock) : clock_(clock) {}

  // Call at the end of each Poll with the time of the next one.
  void RecordPollDeadline(TimePoint deadline) {
    paused_time_ = GetPausedTime();
    deadline_ = std::max(deadline, clock_.now);
  }

  Duration GetPausedTime() const {
    const TimePoint time = clock_.now - kMaxNormalLag;
    return time > deadline_ ? paused_time_ + (time - deadline_) : paused_time_;
  }
  TimePoint GetRunningTime() const { return clock_.now - GetPausedTime(); }

 private:
  static constexpr Duration kMaxNormalLag = 2ms;

  const Clock& clock_;
  TimePoint deadline_ = kNever;
  Duration paused_time_{};
};

}  // namespace kaskade

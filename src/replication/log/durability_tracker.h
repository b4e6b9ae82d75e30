#pragma once

#include "base/clock.h"
#include "base/types.h"

namespace kaskade {

// Tells whether a member's disk keeps up with the commit index. In a busy group one voter is nearly always behind it,
// so a member that has reached a sampled commit index has `timeout` to reach the next sample.
class DurabilityTracker {
 public:
  // Returns when to call it again at the latest.
  TimePoint Update(LogIndex durable_index, LogIndex commit_index, TimePoint now, Duration timeout) {
    const bool is_in_time = now < deadline_;
    if (durable_index >= sampled_index_) {
      is_keeping_up_ = durable_index >= commit_index || is_in_time;
      // Without a deadline, the member held all that was committed before this call.
      covered_time_ = deadline_ == kNever ? now : sample_time_;
      sample_time_ = now;
      sampled_index_ = commit_index;
      deadline_ = durable_index >= commit_index ? kNever : now + timeout;
    } else if (deadline_ == kNever || !is_in_time) {
      is_keeping_up_ = false;
    }
    return is_keeping_up_ ? deadline_ : kNever;
  }

  bool IsKeepingUp() const { return is_keeping_up_; }
  // Returns the time before which all commits are durable on a member that keeps up but lags, or else kNever.
  TimePoint GetCoveredTime() const { return is_keeping_up_ && deadline_ != kNever ? covered_time_ : kNever; }

 private:
  LogIndex sampled_index_ = 0;
  TimePoint sample_time_;
  TimePoint covered_time_;
  TimePoint deadline_ = TimePoint::min();
  bool is_keeping_up_ = false;
};

}  // namespace kaskade

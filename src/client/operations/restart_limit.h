#pragma once

#include "base/clock.h"

namespace kaskade {

// Limits how often a transfer starts again after its staged bytes or its version are lost. The client's timeout limits
// only the time without progress, so a long transfer may restart after `deadline` too.
class RestartLimit {
 public:
  static constexpr int kMaxLateCount = 5;

  explicit RestartLimit(TimePoint deadline) : deadline_(deadline) {}

  bool TryRestart(TimePoint now) { return now < deadline_ || ++late_count_ <= kMaxLateCount; }

 private:
  TimePoint deadline_;
  int late_count_ = 0;
};

}  // namespace kaskade

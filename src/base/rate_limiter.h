#pragma once

#include <algorithm>

#include "base/clock.h"

namespace kaskade {

// A token bucket whose unit is time. Each event has a cost, and is admitted once the costs of the earlier events have
// elapsed. Up to `burst_time` of unused time carries over.
class RateLimiter {
 public:
  explicit RateLimiter(Duration burst_time) : burst_time_(burst_time) {}

  TimePoint GetAdmissionTime() const { return admission_time_; }

  // Charges `cost` only if it returns true.
  bool TryAdmit(TimePoint now, Duration cost) {
    if (now < admission_time_) return false;
    ChargeCost(now, cost);
    return true;
  }

  void ChargeCost(TimePoint now, Duration cost) {
    admission_time_ = std::max(admission_time_, now - burst_time_) + cost;
  }

  void PauseUntil(TimePoint time) { admission_time_ = std::max(admission_time_, time); }

 private:
  Duration burst_time_;
  TimePoint admission_time_ = TimePoint() - burst_time_;
};

}  // namespace kaskade

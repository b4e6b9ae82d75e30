#pragma once

#include "base/rate_limiter.h"
#include "replication/catch_up/recovery_pacer.h"

namespace kaskade {

// The share of a node's time that listings and feed pages get together while it has other client traffic. Costs are
// estimates of CPU time, since the clock does not advance within a poll.
class ScanBudget {
 public:
  static constexpr Duration kSeekCost = 4us;
  static constexpr Duration kVisitCost = 300ns;
  static constexpr Duration kCopyCost = 600ns;
  static constexpr Duration kMaxPollCost = 50us;  // A poll of the event loop starts no further scan after this.

  ScanBudget(const Clock& clock, RecoveryPacer& pacer) : clock_(clock), pacer_(pacer) {}

  // Returns when the next step may run; the present time if it may now.
  TimePoint GetAdmissionTime() {
    return pacer_.HasClientTraffic() ? std::max(clock_.now, limiter_.GetAdmissionTime()) : clock_.now;
  }

  void ChargeCost(Duration cost) {
    if (!pacer_.HasClientTraffic()) return;
    const bool was_admitting = limiter_.GetAdmissionTime() <= clock_.now;
    limiter_.ChargeCost(clock_.now, kBusyCostFactor * cost);
    pause_count_ += was_admitting && limiter_.GetAdmissionTime() > clock_.now ? 1 : 0;
  }

  // Returns how often the budget has run out.
  uint64_t GetPauseCount() const { return pause_count_; }

 private:
  static constexpr int kBusyCostFactor = 8;
  static constexpr Duration kMaxBurstTime = 20ms;

  const Clock& clock_;
  RecoveryPacer& pacer_;
  RateLimiter limiter_{kMaxBurstTime};
  uint64_t pause_count_ = 0;
};

}  // namespace kaskade

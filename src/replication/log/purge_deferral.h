#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/types.h"

namespace kaskade {

// Rule F3: keeps the tombstones that running scans of one group's feed need, so that a purge does not restart them.
// It is only in memory. Safety does not depend on it, since a cursor notices each purge that it has missed.
class PurgeDeferral {
 public:
  static constexpr Duration kPageTimeout = std::chrono::seconds(5);
  static constexpr Duration kMaxDuration = std::chrono::minutes(10);

  // Call for a page from index 0 that ends before `applied_index`. A scan that overlaps another shares its limits.
  // `tombstone_bytes` is NodeContext::tombstone_bytes.
  void StartScan(TimePoint now, LogIndex applied_index, uint64_t tombstone_bytes) {
    if (now >= expiry_time_) {
      start_tombstone_bytes_ = tombstone_bytes;
      max_horizon_ = applied_index;
      deadline_ = now + kMaxDuration;
    }
    expiry_time_ = std::min(now + kPageTimeout, deadline_);
  }
  // Call for each later page that ends before the applied index.
  void ContinueScan(TimePoint now) {
    if (now < expiry_time_) expiry_time_ = std::min(now + kPageTimeout, deadline_);
  }

  // Returns a bound for the tombstones that this deferral keeps, together with all that started later on its node.
  uint64_t CountDeferredBytes(TimePoint now, uint64_t tombstone_bytes) const {
    return now < expiry_time_ ? tombstone_bytes - start_tombstone_bytes_ : 0;
  }
  // The running scans must start again after the next purge.
  void Cancel() { expiry_time_ = TimePoint::min(); }

  LogIndex LimitHorizon(TimePoint now, LogIndex purge_horizon) const {
    return now < expiry_time_ ? std::min(purge_horizon, max_horizon_) : purge_horizon;
  }

 private:
  LogIndex max_horizon_ = 0;
  uint64_t start_tombstone_bytes_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint deadline_;
};

}  // namespace kaskade

#pragma once

#include <algorithm>
#include <utility>

#include "node/options.h"
#include "store/store.h"

namespace kaskade {

// Tells from samples of a store's sync and read times whether its disk is slow. See NodeOptions::slow_sync_time.
class SlowDiskDetector {
 public:
  explicit SlowDiskDetector(const NodeOptions& options) : options_(options) {}

  // `scheduling_lag` is the delay that CPU contention alone may have added to a sync.
  void AddSample(const StoreStatistics& statistics, Sequence durable_sequence, Duration scheduling_lag, TimePoint now) {
    // Without a new sync, `last_sync_time` is an old sample.
    const bool synced = durable_sequence != durable_sequence_;
    durable_sequence_ = durable_sequence;
    // A sync that spans a suspension of the process says nothing about the disk, and `scheduling_lag` omits those.
    if (now > std::exchange(sample_time_, now) + options_.liveness.max_lag) ignored_until_ = now + kResumeTime;
    if (now < ignored_until_) return;
    const Duration sync_time = std::max(statistics.pending_sync_time, synced ? statistics.last_sync_time : Duration{});
    const Duration limit = std::max(options_.slow_sync_time, options_.slow_sync_factor * usual_sync_time_);
    const Duration lag_allowance = options_.liveness.lag_factor * scheduling_lag;
    if (sync_time >= limit + lag_allowance || statistics.pending_read_time >= options_.slow_read_time + lag_allowance) {
      slow_until_ = now + options_.slow_disk_hold_time;
    }
    if (!synced) return;
    // The bound keeps a disk that has been slow for long from counting as usual.
    usual_sync_time_ +=
        (std::min(statistics.last_sync_time, options_.slow_sync_time) - usual_sync_time_) / kAveragedSamples;
  }

  bool IsSlow(TimePoint now) const { return now < slow_until_; }

 private:
  static constexpr int kAveragedSamples = 64;
  static constexpr Duration kResumeTime = 1s;

  const NodeOptions& options_;
  Sequence durable_sequence_ = 0;
  Duration usual_sync_time_{};
  TimePoint sample_time_ = kNever - options_.liveness.max_lag;  // The first sample follows no suspension.
  TimePoint ignored_until_ = TimePoint::min();
  TimePoint slow_until_ = TimePoint::min();
};

}  // namespace kaskade

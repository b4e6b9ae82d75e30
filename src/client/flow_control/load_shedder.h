#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "client/core_options.h"

namespace kaskade {

// Detects that a client's own thread cannot keep up with its callers (journal/load-shedding.md). A queue then helps
// nobody, and costs the CPU time that is scarce. A burst, a slow cluster and an outage do not count: the first ends,
// and the others leave the thread idle.
class LoadShedder {
 public:
  explicit LoadShedder(const ClientCoreOptions& options)
      : min_backlog_wait_(options.min_shedding_time),
        start_time_(std::max<Duration>(options.min_shedding_time, Duration(options.client.timeout) / kTimeoutDivisor)),
        max_overload_time_(start_time_ + (kHysteresisIntervalCount * options.backlog_age)) {}

  bool IsShedding() const { return is_shedding_; }

  void RecordBusyTime(Duration time) { busy_time_ += time; }
  void RecordRefusal() { ++refusal_count_; }

  // Call at the end of each interval. `queue_growth` counts the requests that wait for the window, the oldest of which
  // has waited for `backlog_wait`.
  void Update(Duration elapsed, int64_t queue_growth, Duration backlog_wait) {
    const bool is_busy = 100 * std::exchange(busy_time_, Duration()) >= kMinBusyPercent * elapsed;
    const bool has_excess = queue_growth + std::exchange(refusal_count_, 0) > 0;
    // One long batch is a burst, or a pause of the process.
    const Duration step = is_busy && has_excess ? std::min(elapsed, start_time_ / 4) : -elapsed;
    overload_time_ = std::clamp(overload_time_ + step, Duration(), max_overload_time_);
    is_shedding_ = overload_time_ >= start_time_ && (is_shedding_ || backlog_wait >= min_backlog_wait_);
  }

 private:
  static constexpr int kTimeoutDivisor = 20;
  static constexpr int kHysteresisIntervalCount = 3;
  static constexpr int kMinBusyPercent = 80;

  const Duration min_backlog_wait_;
  const Duration start_time_;
  const Duration max_overload_time_;
  Duration busy_time_{};
  int64_t refusal_count_ = 0;
  Duration overload_time_{};  // Grows while the thread is busy and more requests arrive than start; shrinks otherwise.
  bool is_shedding_ = false;
};

}  // namespace kaskade

#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "net/tcp_sample.h"

namespace kaskade {

// Limits the unacknowledged bytes of one bulk connection, so that they hardly queue in a link. TCP by itself keeps
// hundreds of kilobytes of each connection there, and every small message waits behind them (journal/short-queues.md).
// The limit grows while the round trip shows no queue, and ends at `kMaxSize`.
class BulkWindow {
 public:
  static constexpr size_t kMaxSize = size_t{4} << 20;  // No limit.
  static constexpr size_t kMinWriteSize = size_t{8} << 10;

  // Returns the window of another connection, which probably shares a slow link with this one.
  BulkWindow MakeSibling() const {
    BulkWindow sibling;
    if (size_ > sibling.size_) return sibling;
    sibling.size_ = size_;
    sibling.has_seen_queue_ = has_seen_queue_;
    return sibling;
  }

  // Call before each write. Returns the most that it may take; if that is 0, call again at GetCheckTime.
  size_t ComputeWriteSize(const TcpSample& sample, TimePoint now);
  TimePoint GetCheckTime(TimePoint now) const;

  size_t GetSize() const { return static_cast<size_t>(size_); }

 private:
  Duration UpdateTarget(const TcpSample& sample, TimePoint now);
  void UpdateSize(const TcpSample& sample, double acknowledged_size, Duration target, bool is_late);

  double size_ = 64 << 10;
  bool has_seen_queue_ = false;  // Until then the size doubles in each round trip.
  uint64_t acknowledged_size_ = 0;
  TimePoint progress_time_;  // Of the latest acknowledgement or write.
  bool is_waiting_ = false;

  TimePoint delay_start_time_ = kNever;  // Since when the round trip has been far above the target.
  Duration foreign_delay_{};             // A round trip that this connection cannot shorten.
  TimePoint foreign_delay_end_time_;
};

}  // namespace kaskade

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace kaskade {

// The lowest of the delays that were added in the last 5 to 10 s.
class BaseDelay {
 public:
  static constexpr Duration kInterval = 5s;

  // Adds the sample `delay`, and returns the new base.
  Duration Update(TimePoint now, Duration delay);

 private:
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  TimePoint interval_end_;
};

// By how much delays exceed their base on average while this node causes no queue.
class Jitter {
 public:
  Duration mean() const { return count_ == 0 ? 0ms : sum_ / count_; }
  // The first sample of each measurement replaces those of the previous one.
  void AddSample(TimePoint now, Duration excess);

 private:
  Duration sum_{};
  int count_ = 0;
  TimePoint expiry_time_;
};

// The unused part of a tolerated delay. It is negative if the delay was longer.
struct Headroom {
  double reply = 1;
  double sync = 1;
};

// A congestion window in bytes. Slow replies reduce it to one request, and slow syncs further, to a pause between two.
class PullWindow {
 public:
  // `unit_bytes` is the smallest size into which requests are split.
  explicit PullWindow(uint64_t unit_bytes) : unit_bytes_(static_cast<double>(unit_bytes)), size_(4 * unit_bytes_) {}

  uint64_t size() const { return std::max<uint64_t>(static_cast<uint64_t>(size_), 1); }
  uint64_t in_flight_bytes() const { return in_flight_bytes_; }
  // Returns kNever while the window is full.
  TimePoint GetStartTime() const { return in_flight_bytes_ < size() ? resume_time_ : kNever; }

  void AddRequest(uint64_t size) { in_flight_bytes_ += size; }
  void RemoveRequest(uint64_t size) { in_flight_bytes_ -= size; }
  // Call before RemoveRequest.
  void HandleReply(TimePoint now, uint64_t size, Duration delay, Headroom headroom);
  void ShrinkToOneRequest() { size_ = std::min(size_, unit_bytes_); }

 private:
  double unit_bytes_;
  double size_;
  uint64_t in_flight_bytes_ = 0;
  TimePoint resume_time_;
};

}  // namespace kaskade

#include "replication/catch_up/pull_window.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {
namespace {

// In units.
constexpr double kMinSize = 1.0 / 4;
constexpr double kMaxSize = 256;
// Each timely reply adds this too, so that windows that share a link converge.
constexpr double kAdditiveStep = 1.0 / 64;
constexpr Duration kMaxJitterSample = 40ms;  // One stall must not hide a queue until the next measurement.

}  // namespace

Duration BaseDelay::Update(TimePoint now, Duration delay) {
  if (now >= interval_end_) {
    previous_minimum_ = minimum_;
    minimum_ = Duration::max();
    interval_end_ = now + kInterval;
  }
  minimum_ = std::min(minimum_, delay);
  return std::min(minimum_, previous_minimum_);
}

void Jitter::AddSample(TimePoint now, Duration excess) {
  if (now >= expiry_time_) {
    *this = {};
    expiry_time_ = now + BaseDelay::kInterval / 2;
  }
  sum_ += std::min(excess, kMaxJitterSample);
  ++count_;
}

// In one round trip the window changes by the factor 1 + headroom, so the mean delay settles at the tolerated one.
void PullWindow::HandleReply(TimePoint now, uint64_t size, Duration delay, Headroom headroom) {
  const double step =
      std::min(static_cast<double>(size), size_) * std::max(std::min(headroom.reply, headroom.sync), -0.5);
  if (step < 0) {
    KASKADE_COVER("recovery: yield after a slow reply");
    size_ = std::max(size_ + step, headroom.sync < 0 ? kMinSize * unit_bytes_ : unit_bytes_);
  } else if (2 * static_cast<double>(in_flight_bytes_) >= size_) {
    size_ = std::min(size_ + step + kAdditiveStep * unit_bytes_, kMaxSize * unit_bytes_);
  }
  if (size_ < unit_bytes_) resume_time_ = now + std::chrono::duration_cast<Duration>(delay * (unit_bytes_ / size_ - 1));
}

}  // namespace kaskade

#include "net/bulk_window.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace kaskade {
namespace {

constexpr Duration kQueueingDelay = 700us;
// A longer path has tunnels or virtual switches, whose jitter is no queue that a smaller window could shorten.
constexpr Duration kDirectRoundTrip = 100us;
constexpr int kJitterFactor = 16;
constexpr Duration kMaxJitter = 12ms;
constexpr double kMinSize = 3 * BulkWindow::kMinWriteSize;
constexpr double kMinBytesPerSecond = 1e6;  // Other traffic cannot starve a connection.
constexpr double kMaxSlowLinkSize = 256 << 10;
constexpr int kLateFactor = 4;        // A process that leaves its link idle for this many targets lacks CPU time.
constexpr double kMaxGrowth = 0.125;  // In each round trip.

// No event reports an acknowledgement.
constexpr Duration kMinCheckInterval = 200us;
constexpr Duration kMaxCheckInterval = 20ms;

constexpr int kForeignDelayFactor = 8;
constexpr Duration kForeignDelayDetectionTime = 2s;
constexpr Duration kForeignDelayLifetime = 30s;

}  // namespace

size_t BulkWindow::ComputeWriteSize(const TcpSample& sample, TimePoint now) {
  const Duration target = UpdateTarget(sample, now);
  if (const uint64_t size = sample.acknowledged_size - std::exchange(acknowledged_size_, sample.acknowledged_size)) {
    const bool is_late = now > std::exchange(progress_time_, now) + kLateFactor * target;
    UpdateSize(sample, std::min(static_cast<double>(size), size_), target, is_late);
  }
  if (GetSize() >= kMaxSize) return SIZE_MAX;
  // A receiver acknowledges every second segment at once if they have equal sizes. Otherwise it may wait for one more.
  const size_t write_size = std::max(kMinWriteSize, std::bit_floor(GetSize() / 4));
  const bool is_stalled = sample.unsent_size == 0 && now >= progress_time_ + target + sample.round_trip;
  is_waiting_ = sample.queued_size + write_size > GetSize() && !is_stalled;
  if (is_waiting_) return 0;
  progress_time_ = now;
  return write_size;
}

TimePoint BulkWindow::GetCheckTime(TimePoint now) const {
  return now + std::clamp<Duration>((now - progress_time_) / 4, kMinCheckInterval, kMaxCheckInterval);
}

// A delay that lasts although the window has long shrunk comes from a new route, or from traffic that does not yield.
Duration BulkWindow::UpdateTarget(const TcpSample& sample, TimePoint now) {
  foreign_delay_ = now < foreign_delay_end_time_ ? std::min(foreign_delay_, sample.round_trip) : Duration();
  const Duration jitter =
      std::clamp<Duration>(kJitterFactor * (sample.min_round_trip - kDirectRoundTrip), {}, kMaxJitter);
  const Duration target = kQueueingDelay + jitter + (3 * std::max(sample.min_round_trip, foreign_delay_) / 2);
  const bool has_paused = now > progress_time_ + kForeignDelayDetectionTime / 8 + sample.round_trip;
  delay_start_time_ =
      sample.round_trip < kForeignDelayFactor * target || has_paused ? kNever : std::min(delay_start_time_, now);
  if (delay_start_time_ <= now - kForeignDelayDetectionTime) {
    foreign_delay_ = sample.round_trip;
    foreign_delay_end_time_ = now + kForeignDelayLifetime;
  }
  return target;
}

void BulkWindow::UpdateSize(const TcpSample& sample, double acknowledged_size, Duration target, bool is_late) {
  const double excess = 1 - (ToSeconds(target) / ToSeconds(std::max<Duration>(sample.round_trip, 1us)));
  // A queue drains gradually. If all bytes were acknowledged at once, then a process or an acknowledgement was late.
  const bool has_drained = is_waiting_ && sample.queued_size == 0;
  if (has_drained || excess <= 0) {
    const double max_growth = has_seen_queue_ && !(has_drained && is_late) ? kMaxGrowth : 1;
    size_ += acknowledged_size * (has_drained ? max_growth : std::min(-excess, max_growth));
  } else if (!sample.is_receiver_limited) {
    // The kernel keeps an old, high rate while a window limits the sender. So the rate is only an upper bound.
    const double needed_size = static_cast<double>(sample.bytes_per_second) * ToSeconds(target);
    const bool is_slow_link = needed_size < kMaxSlowLinkSize;
    if (GetSize() >= kMaxSize && !is_slow_link) return;
    size_ -= acknowledged_size * excess / 2 * std::min(static_cast<double>(sample.queued_size) / size_, 1.0);
    if (is_slow_link && excess > 0.75) size_ = std::min(size_, acknowledged_size + (2 * needed_size));
    has_seen_queue_ = true;
  }
  const double min_size = std::max(kMinSize, kMinBytesPerSecond * ToSeconds(sample.round_trip));
  size_ = std::min<double>(std::max(size_, min_size), kMaxSize);
  if (GetSize() >= kMaxSize) has_seen_queue_ = false;
}

}  // namespace kaskade

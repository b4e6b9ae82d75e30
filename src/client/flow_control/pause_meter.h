#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace kaskade {

// Sums the time by which a client was polled later than it asked: its host paused it, or its thread was in a long
// batch. The rest is its running time. Unlike LagMeter, this also counts pauses that recur.
class PauseMeter {
 public:
  explicit PauseMeter(const Clock& clock) : clock_(clock) {}

  void RecordMessage() { ++message_count_; }
  // Call at the end of each Poll with the time of the next one.
  void RecordPollDeadline(TimePoint deadline) {
    if (std::exchange(message_count_, 0) < kMinFullBatchSize) drained_paused_time_ = paused_time_;
    paused_time_ = GetPausedTime();
    history_[poll_count_++ % history_.size()] = paused_time_;
    deadline_ = std::max(deadline, clock_.now);
  }

  uint32_t GetPollCount() const { return poll_count_; }
  Duration GetPausedTime() const {
    const TimePoint time = clock_.now - kMaxNormalLag;
    return time > deadline_ ? paused_time_ + (time - deadline_) : paused_time_;
  }

  // For a request that was sent when GetPollCount and GetPausedTime had these values, and whose reply is being handled.
  // Returns the paused time in which the request may not have left yet, or the reply may have arrived already. The
  // pauses between those count as latency: a thread that seldom gets a core must still notice a congestion.
  Duration GetOwnDelay(uint32_t poll_count, Duration paused_time) const {
    const Duration total_time = GetPausedTime() - paused_time;
    const uint32_t age = poll_count_ - poll_count;
    if (age < 2) return total_time;
    // The transport writes after the Poll of the batch, and so before the next one.
    const Duration send_delay =
        age <= history_.size() ? history_[(poll_count + 1) % history_.size()] - paused_time : Duration{};
    return std::min(total_time, send_delay + (GetPausedTime() - drained_paused_time_));
  }

 private:
  static constexpr Duration kMaxNormalLag = 2ms;
  // The event loop reads this many sockets in a batch. So one with fewer messages has left none unread.
  static constexpr uint32_t kMinFullBatchSize = 256;

  const Clock& clock_;
  TimePoint deadline_ = kNever;
  Duration paused_time_{};
  Duration drained_paused_time_{};  // Before the latest batch that read all sockets.
  uint32_t message_count_ = 0;
  uint32_t poll_count_ = 0;
  std::array<Duration, 256> history_{};  // `paused_time_` at the latest polls.
};

}  // namespace kaskade

#pragma once

#include <algorithm>
#include <array>

#include "base/clock.h"
#include "liveness/options.h"
#include "wire/takeover_messages.h"

namespace kaskade {

// Finds the longest pause of a process that recurs, at least every 5 s on average. A single pause counts for nothing,
// a burst is soon forgotten, and lasting noise is remembered for up to 50 s (journal/noisy-hosts.md).
class PauseHistory {
 public:
  static constexpr Duration kMinPause = 4ms;

  void Record(Duration pause, TimePoint now) {
    for (size_t index = 0; index < levels_.size() && pause >= GetLength(index); ++index) {
      Level& level = levels_[index];
      if (now < level.record_time + kRecordInterval) continue;
      level = {now, std::min(std::max(level.expiry_time, now) + kCredit, now + kMaxCredit)};
    }
  }

  // Returns 0, or a length from kMinPause to 256 ms.
  Duration GetRecurringPause(TimePoint now) const {
    for (size_t index = levels_.size(); index-- > 0;) {
      if (levels_[index].expiry_time > now + kMinCredit) return GetLength(index);
    }
    return {};
  }

 private:
  // Each second with a pause of a level's length earns it kCredit, which passing time uses up.
  static constexpr Duration kRecordInterval = 1s;
  static constexpr Duration kCredit = 5s;
  static constexpr Duration kMinCredit = 10s;
  static constexpr Duration kMaxCredit = 60s;

  struct Level {
    TimePoint record_time = TimePoint::min();
    TimePoint expiry_time = TimePoint::min();
  };

  static Duration GetLength(size_t index) { return kMinPause * (2 + (index % 2)) * (1 << (index / 2)) / 2; }

  std::array<Level, 13> levels_;
};

// The latest PauseReport of a node.
class ReportedPause {
 public:
  void Record(const PauseReport& report, TimePoint now) {
    pause_ = std::chrono::microseconds(report.pause_us);
    expiry_time_ = now + GetRepetitionTimeout(kPauseReportInterval);
  }
  Duration GetValue(TimePoint now) const { return now < expiry_time_ ? pause_ : Duration(); }

 private:
  Duration pause_{};
  TimePoint expiry_time_;
};

}  // namespace kaskade

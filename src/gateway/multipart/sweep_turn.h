#pragma once

#include <optional>
#include <string>

#include "gateway/layout.h"
#include "gateway/storage.h"

namespace kaskade::gateway {

// One gateway's view of the record through which sweepers take turns. The record also holds the sweep clock, which only
// advances by intervals that one gateway has measured on its monotonic clock while the record was unchanged. So it may
// run slower than real time but never faster, whatever any wall clock says. Not thread-safe. Throws S3Error.
class SweepTurn {
 public:
  SweepTurn(Storage& storage, Duration interval) : storage_(storage), interval_(interval) {}

  // Returns whether this gateway has seen the record unchanged for the interval. The other methods require that.
  Task<bool> IsDue();
  // Advances the clock and stores `cursor`. Returns false if another gateway has taken the turn.
  Task<bool> Save(std::string cursor);

  const std::string& GetCursor() const { return record_.cursor; }
  // Returns a time at which to start a timer now.
  SweepTime GetTimerStart() const;
  // Whether `time` is of this clock. A new one starts if the record is lost.
  bool IsOnClock(const SweepTime& time) const { return time.clock_id == record_.time.clock_id; }
  // Whether at least `duration` of real time has passed since GetTimerStart returned `start`.
  bool HasElapsed(const SweepTime& start, Duration duration) const;

 private:
  TimePoint GetMonotonicTime() const { return storage_.GetExecutor().ReadClock().now; }

  Storage& storage_;
  const Duration interval_;
  SweepRecord record_;
  std::optional<Version> version_;
  TimePoint version_seen_time_;  // No earlier than the write of `version_`.
  TimePoint save_start_time_;    // No later than that write, after Save.
};

}  // namespace kaskade::gateway

#pragma once

#include <optional>

#include "monitor/epochs/epoch_log.h"

namespace kaskade {

// Checks in rounds that the store accepts a write, and then has `log` read it. A store that is out of space still
// answers reads, and a monitor that was paused still holds a map, so neither proves that an answer is current.
class StoreProbe {
 public:
  StoreProbe(const MonitorOptions& options, const Clock& clock, EpochLog& log, EpochStore& store)
      : options_(options), clock_(clock), log_(log), store_(store), next_round_time_(clock.now) {}

  // Returns the number of a round that starts after this call, as soon as possible.
  uint64_t RequestRound();
  bool HasFinished(uint64_t round) const { return finished_round_ >= round; }
  // Returns the outcome of the latest round, or an error if the current one has exceeded its timeout.
  Status GetStatus() const;

  // Call before EpochLog::Poll. Returns when to call it again at the latest.
  TimePoint Poll();

 private:
  void FinishRound(const Status& status);

  const MonitorOptions& options_;
  const Clock& clock_;
  EpochLog& log_;
  EpochStore& store_;
  uint64_t started_round_ = 0;
  uint64_t finished_round_ = 0;
  std::optional<uint64_t> awaited_read_;
  TimePoint start_time_;
  TimePoint next_round_time_;
  Duration timeout_extension_{};  // From the duration of the latest successful round.
  Status status_;
};

}  // namespace kaskade

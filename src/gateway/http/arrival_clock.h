#pragma once

#include "base/clock.h"

namespace kaskade::gateway {

// Converts the kernel's receive timestamps of one connection, which are wall-clock times, to the monotonic clock.
class ArrivalClock {
 public:
  struct Sample {
    TimePoint now;
    Duration wall_time;
  };

  static Sample ReadClocks();

  explicit ArrivalClock(Sample sample = ReadClocks()) : creation_time_(sample.now), previous_sample_(sample) {}

  TimePoint GetCreationTime() const { return creation_time_; }
  // Returns the monotonic time of `timestamp`. If the wall clock has stepped since the previous call, the error is at
  // most the age of `timestamp`.
  TimePoint ConvertTimestamp(Duration timestamp, Sample sample = ReadClocks());

 private:
  TimePoint creation_time_;
  Sample previous_sample_;
};

}  // namespace kaskade::gateway

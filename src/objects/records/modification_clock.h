#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// Whether the encoded `metadata` has the entry kMonotonicTimeMetadataName.
bool RequiresMonotonicTime(std::string_view metadata);

// A primary's source of modification times that never decrease for one key, whatever its wall clock says.
class ModificationClock {
 public:
  // Returns the time of the write at `index`, which replaces the put or tombstone `previous`. Versions that are a
  // second apart get different seconds, which HTTP's conditions compare.
  uint64_t ComputeTime(const Clock& clock, LogIndex index, const std::optional<ObjectRecord>& previous);

 private:
  // A key's time advances to the next second once in each interval at most, so it keeps the rate of real time. An
  // interval ends after 1 s, or with its second of the wall clock, so that a steady wall clock needs no such advance.
  uint64_t interval_unix_s_ = 0;
  TimePoint interval_end_ = TimePoint::min();
  LogIndex interval_first_index_ = 0;
};

}  // namespace kaskade

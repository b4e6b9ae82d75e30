#include "objects/records/modification_clock.h"

#include <algorithm>

#include "base/codec.h"
#include "kaskade/object.h"

namespace kaskade {

bool RequiresMonotonicTime(std::string_view metadata) {
  static const std::string kEntry = Encode(std::string(kMonotonicTimeMetadataName)) + Encode(std::string());
  return metadata.find(kEntry) != std::string_view::npos;
}

uint64_t ModificationClock::ComputeTime(const Clock& clock, LogIndex index,
                                        const std::optional<ObjectRecord>& previous) {
  const uint64_t second_us = ToMicroseconds(1s);
  if (clock.now >= interval_end_ || clock.unix_us / second_us != interval_unix_s_) {
    interval_unix_s_ = clock.unix_us / second_us;
    interval_end_ = clock.now + 1s;
    interval_first_index_ = index;
  }
  if (!previous) return clock.unix_us;
  if (previous->position.index >= interval_first_index_) return std::max(clock.unix_us, previous->modified_unix_us);
  return std::max(clock.unix_us, (previous->modified_unix_us / second_us + 1) * second_us);
}

}  // namespace kaskade

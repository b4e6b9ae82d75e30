#include "objects/modification_clock.h"

#include "base/codec.h"
#include "kaskade/object.h"

namespace kaskade {

bool RequiresMonotonicTime(std::string_view metadata) {
  static const std::string kEntry = Encode(std::string(kMonotonicTimeMetadataName)) + Encode(std::string());
  return metadata.find(kEntry) != std::string_view::npos;
}

uint64_t ModificationClock::ComputeTime(const Clock& clock, LogIndex index,
                                        const std::optional<ObjectRecord>& previous) {
  if (clock.now >= interval_end_) {
    interval_end_ = clock.now + 1s;
    interval_first_index_ = index;
  }
  if (!previous || previous->modified_unix_us <= clock.unix_us) return clock.unix_us;
  if (previous->position.index >= interval_first_index_) return previous->modified_unix_us;
  const uint64_t second_us = ToMicroseconds(1s);
  return (previous->modified_unix_us / second_us + 1) * second_us;
}

}  // namespace kaskade

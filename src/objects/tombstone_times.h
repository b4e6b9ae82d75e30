#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "consensus/replica.h"

namespace kaskade {

// Bounds the modification times of a group's recent tombstones, which a shortage of space purges before the end of
// `tombstone_retention`. A generation is a range of that many log indexes. For each of the last two, a replicated
// record has the latest second. Older ones expire, so that a clock that was ahead does not misdate all later keys.
// Valid for one term of a primary.
class TombstoneTimes {
 public:
  // `find_record` returns the newest record of a key, committed or not.
  TombstoneTimes(const Replica& replica,
                 const std::function<std::optional<ObjectRecord>(std::string_view)>& find_record);

  // Returns the entry, if any, that the caller must append next, before a tombstone with `modified_unix_us`.
  std::optional<LogEntry> AddTombstone(uint64_t modified_unix_us);
  // Returns the records that stand for the tombstone of any key that has no record.
  std::vector<ObjectRecord> GetPurgedBounds() const;

 private:
  uint64_t GetGeneration(LogIndex index) const;

  const Replica& replica_;
  std::array<ObjectRecord, 2> records_;  // By the parity of the generation.
};

}  // namespace kaskade

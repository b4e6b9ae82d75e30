#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// Rule D: the time that each group expects in a write. A group that has accepted a timestamp from a wrong clock stays
// ahead of the others, so a refusal changes the time only of its own group, and of those that are not yet in use.
class GroupClocks {
 public:
  explicit GroupClocks(const Clock& clock) : clock_(clock) {}

  uint64_t GetUnixMicroseconds(GroupId group) {
    return clock_.unix_us + offsets_us_.try_emplace(group, latest_offset_us_).first->second;
  }
  void SetUnixMicroseconds(GroupId group, uint64_t unix_us) {
    offsets_us_[group] = latest_offset_us_ = unix_us - clock_.unix_us;
  }

 private:
  const Clock& clock_;
  // Offsets are added to the wall clock, modulo 2^64.
  boost::unordered_flat_map<GroupId, uint64_t> offsets_us_;
  uint64_t latest_offset_us_ = 0;
};

}  // namespace kaskade

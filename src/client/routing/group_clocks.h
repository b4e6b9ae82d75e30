#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// Rule D: the time that each group expects in a write. One refusal corrects the client's clock for all groups. But a
// group that has accepted a timestamp from a wrong clock stays ahead of the others, so the time that a group has stated
// remains its lower bound.
class GroupClocks {
 public:
  explicit GroupClocks(const Clock& clock) : clock_(clock) {}

  uint64_t GetUnixMicroseconds(GroupId group) const { return std::max(GetSharedTime(), GetLowerBound(group)); }
  void SetUnixMicroseconds(GroupId group, uint64_t unix_us) {
    const bool stays_ahead = std::min(GetLowerBound(group), unix_us) > GetSharedTime();
    if (!stays_ahead) shared_offset_us_ = unix_us - clock_.unix_us;
    group_offsets_us_[group] = unix_us - GetSteadyTime();
  }

 private:
  uint64_t GetSharedTime() const { return clock_.unix_us + shared_offset_us_; }
  uint64_t GetSteadyTime() const { return ToMicroseconds(clock_.now.time_since_epoch()); }
  uint64_t GetLowerBound(GroupId group) const {
    const auto found = group_offsets_us_.find(group);
    return found != group_offsets_us_.end() ? GetSteadyTime() + found->second : 0;
  }

  const Clock& clock_;
  // Offsets are added modulo 2^64: this one to the wall clock, and those of the groups to the clock that never steps.
  uint64_t shared_offset_us_ = 0;
  boost::unordered_flat_map<GroupId, uint64_t> group_offsets_us_;
};

}  // namespace kaskade

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string_view>

#include "base/clock.h"
#include "base/records.h"

namespace kaskade {

// Whether the encoded `metadata` has the entry kMonotonicTimeMetadataName.
bool RequiresMonotonicTime(std::string_view metadata);

// Rule M, for all groups of a node: a key's time never decreases, and stays in one second for less than a second of
// monotonic time. Every member records when it first saw a key in each second, so that a new primary continues where
// the old one stopped. A missing observation only advances a key to its next second early.
class ModificationClock {
 public:
  // Keeps the latest `generation_size` to 2 * `generation_size` observations at most, in 6 MiB by default.
  explicit ModificationClock(const Clock& clock, size_t generation_size = 100'000)
      : clock_(clock), generation_size_(generation_size) {}

  // Returns the time of a put of `key`, whose previous time is `previous_unix_us`, or 0.
  uint64_t AssignTime(GroupId group, std::string_view key, uint64_t previous_unix_us);
  // The same for a key without a record, in a group whose time floor is `floor_unix_us`.
  uint64_t AssignTimeAboveFloor(GroupId group, uint64_t floor_unix_us);
  // Call for each record that enters the log of `group`.
  void ObserveRecord(GroupId group, const ObjectRecord& record);

 private:
  // By a hash of the group, the key and the second: until when the key may stay in that second.
  using Deadlines = boost::unordered_flat_map<uint64_t, TimePoint>;

  // The highest second that any key of a group has had. Until `deadline`, no version in it is a second old.
  struct LatestSecond {
    uint64_t start_unix_us = 0;
    TimePoint deadline = TimePoint::min();
  };

  // Returns the time after `previous_unix_us`, whose second it may share until `deadline`.
  uint64_t ComputeTime(uint64_t previous_unix_us, TimePoint deadline) const;
  void RaiseLatestSecond(GroupId group, uint64_t unix_us, TimePoint deadline);
  // Returns TimePoint::min() for an unknown `hash`.
  TimePoint FindDeadline(uint64_t hash) const;
  // Does nothing if `hash` has a deadline.
  void AddDeadline(uint64_t hash, TimePoint deadline);

  const Clock& clock_;
  const size_t generation_size_;
  Deadlines current_;
  Deadlines previous_;
  TimePoint generation_end_ = TimePoint::min();
  boost::unordered_flat_map<GroupId, LatestSecond> latest_seconds_;
};

}  // namespace kaskade

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>

#include "base/clock.h"
#include "wire/monitor_messages.h"

namespace kaskade {

struct SizeEstimate {
  double bytes = 0;
  // Its change in about the last 5 s. Groups are counted at different times, so their sizes may disagree by that much.
  double uncertain_bytes = 0;
};

// The sizes of the groups, as their primaries last counted them. An entry outlasts its reporter.
class UsageTable {
 public:
  UsageTable(const Clock& clock, const ClusterMap& map) : clock_(clock), map_(map) {}

  void HandleReport(NodeId node, std::span<const GroupUsage> groups);

  // Returns null if no primary has reported `group` to this monitor.
  const GroupUsage* Find(GroupId group) const;
  // Until a leaf is counted, it has its part of the nearest counted ancestor.
  std::optional<SizeEstimate> EstimateSize(GroupId group) const;
  // Changes with the estimates.
  uint64_t GetVersion() const { return version_; }

 private:
  struct Entry {
    GroupUsage usage;
    double change_bytes = 0;  // As of `change_time`; it decays from then on.
    TimePoint change_time;
  };

  double GetRecentChangeBytes(const Entry& entry) const;

  const Clock& clock_;
  const ClusterMap& map_;
  boost::unordered_flat_map<GroupId, Entry> groups_;  // Retired groups stay. They are fewer than the leaves.
  uint64_t version_ = 0;
};

}  // namespace kaskade

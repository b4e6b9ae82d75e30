#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>

#include "base/clock.h"
#include "wire/monitor_messages.h"

namespace kaskade {

// The sizes of the groups, as their primaries last counted them. An entry outlasts its reporter.
class UsageTable {
 public:
  UsageTable(const Clock& clock, const ClusterMap& map) : clock_(clock), map_(map) {}

  void HandleReport(NodeId node, std::span<const GroupUsage> groups);

  // Returns null if no primary has reported `group` to this monitor.
  const GroupUsage* Find(GroupId group) const;
  // Until a leaf is counted, it has its part of the nearest counted ancestor.
  std::optional<double> EstimateBytes(GroupId group) const;
  // Returns by how many bytes the entries have changed in about the last 10 s. Counts are taken at different times, so
  // they may disagree by that much.
  double GetRecentChangeBytes() const;
  // Changes whenever an entry does, and for a while afterwards.
  uint64_t GetVersion() const { return version_; }

 private:
  const Clock& clock_;
  const ClusterMap& map_;
  boost::unordered_flat_map<GroupId, GroupUsage> groups_;  // Retired groups stay. They are fewer than the leaves.
  uint64_t version_ = 0;
  double change_bytes_ = 0;  // As of `change_time_`; it decays from then on.
  TimePoint change_time_;
};

}  // namespace kaskade

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>

#include "wire/monitor_messages.h"

namespace kaskade {

// The sizes of the groups, as their primaries last counted them. An entry outlasts its reporter.
class UsageTable {
 public:
  explicit UsageTable(const ClusterMap& map) : map_(map) {}

  void HandleReport(NodeId node, std::span<const GroupUsage> groups);

  // Returns null if no primary has reported `group` to this monitor.
  const GroupUsage* Find(GroupId group) const;
  // Until a leaf is counted, it has its part of the nearest counted ancestor.
  std::optional<double> EstimateBytes(GroupId group) const;
  // Changes whenever an entry does.
  uint64_t GetVersion() const { return version_; }

 private:
  const ClusterMap& map_;
  boost::unordered_flat_map<GroupId, GroupUsage> groups_;  // Retired groups stay. They are fewer than the leaves.
  uint64_t version_ = 0;
};

}  // namespace kaskade

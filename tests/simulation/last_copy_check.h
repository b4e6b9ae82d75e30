#pragma once

#include <set>
#include <string>
#include <utility>

#include "simulation/cluster.h"

namespace kaskade::simulation {

// Rule Q: no store erases the last copy of an acknowledged put, whichever history its group continues in. Only a later
// write that is applied on top of it ends that duty.
class LastCopyCheck {
 public:
  explicit LastCopyCheck(const Cluster& cluster) : cluster_(cluster) {}

  void AddAcknowledgement(const std::string& key, LogPosition position) { acknowledged_.emplace(key, position); }
  // Call it before `node` applies `entry`.
  void HandleApply(NodeId node, GroupId group, const LogEntry& entry);
  // Call it after `node` has dropped the put `record`, whose payload was intact. Throws a Failure.
  void HandleDrop(NodeId node, GroupId group, const ObjectRecord& record) const;

 private:
  const Cluster& cluster_;
  std::set<std::pair<std::string, LogPosition>> acknowledged_;
  std::set<std::pair<std::string, LogPosition>> superseded_;
};

}  // namespace kaskade::simulation

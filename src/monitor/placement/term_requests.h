#pragma once

#include <map>
#include <set>

#include "monitor/epochs/epoch_builder.h"
#include "monitor/report_table.h"

namespace kaskade {

// Rule T: the groups whose voters have asked for a new term, because no ballot can restore them.
class TermRequestQueue {
 public:
  explicit TermRequestQueue(const ClusterMap& map) : map_(map) {}

  // Ignores a request that is outdated, or is not from a member that is up. An evicted voter may still hold a promise.
  void AddRequest(NodeId sender, const TermRequest& request);
  void HandleMapChange();
  bool IsEmpty() const { return requests_.empty() && forked_groups_.empty(); }
  void ApplyRequests(EpochBuilder& builder, const ReportTable& reports) const;

 private:
  bool IsCurrent(const TermRequest& request) const;

  const ClusterMap& map_;
  std::map<GroupId, TermRequest> requests_;  // That with the highest term.
  // A node has forked these in an epoch that an override has abandoned, so it can only take part in their children.
  std::set<GroupId> forked_groups_;
};

}  // namespace kaskade

#pragma once

#include <vector>

#include "kaskade/status.h"
#include "liveness/failure_arbiter.h"

namespace kaskade {

// Rule X: since when each node is known to be down. If the nodes of a `declare-lost` return and fail again, their
// groups may have served in between, and the map need not show it: neither an up mark nor a ballot changes a row.
class DownMarkTable {
 public:
  explicit DownMarkTable(const FailureArbiter& arbiter) : arbiter_(arbiter) {}

  // Call for each delta that the monitor applies.
  void HandleDelta(const MapDelta& delta);

  // Fails with kConditionFailed unless `node` was down in each epoch from `plan_epoch` on, and has not reached this
  // monitor after `plan_time`. Requires: the map has `node` down.
  Status CheckNodeStayedDown(NodeId node, Epoch plan_epoch, TimePoint plan_time) const;

 private:
  const FailureArbiter& arbiter_;
  std::vector<Epoch> down_epochs_;  // For each node, the epoch of its down mark, or kUp.
  Epoch snapshot_epoch_ = 0;        // Of the latest snapshot, which omits the epochs before it.
};

}  // namespace kaskade

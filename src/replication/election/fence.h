#pragma once

#include "replication/replica.h"

namespace kaskade {

// Rule X: a member's promise to an operator's command that it accepts no group message under its current row, so that
// the group commits nothing between that command's inspection and its epoch. Only a newer row of the map ends it.
class Fence {
 public:
  // Has no effect if `replica` has an entry of its term, since its group may then be serving.
  void Start(const Replica& replica) {
    if (GetTerm(replica.log.last()) >= replica.row().term || KASKADE_PLANTED_BUG("release_without_fence")) return;
    row_version_ = RoundDownToEpoch(replica.row().version);
    deadline_ = replica.now() + kTimeoutSweepCount * replica.options().sweep_interval;
  }

  bool IsActive(const Replica& replica) const { return row_version_ == RoundDownToEpoch(replica.row().version); }

  // Asks for a new term if the command has not changed the row in time.
  void Sweep(const Replica& replica) const {
    if (!IsActive(replica) || replica.now() < deadline_) return;
    replica.context.host.RequestTerm({replica.group, replica.row().term, replica.row().primary.node});
  }

 private:
  static constexpr int kTimeoutSweepCount = 3;

  Epoch row_version_ = UINT64_MAX;
  TimePoint deadline_;
};

}  // namespace kaskade

#pragma once

#include <algorithm>
#include <optional>

#include "replication/replica.h"

namespace kaskade {

// Rule X: a member's promise to an operator's command that it accepts no group message under its current row, so that
// the group commits nothing between that command's inspection and its epoch. Only a newer row of the map ends it.
class Fence {
 public:
  // Has no effect if `replica` has an entry of its term, since its group may then be serving.
  void Start(const Replica& replica) {
    if (GetTerm(replica.log.last()) >= replica.row().term || KASKADE_PLANTED_BUG("release_without_fence")) return;
    // Without a new entry, the previous fence has ended before its release. A fixed timeout would let every attempt
    // fail where a commit of the monitors takes longer.
    if (!IsActive(replica)) {
      timeout_sweep_count_ = fenced_position_ == replica.log.last()
                                 ? std::min(2 * timeout_sweep_count_, kMaxTimeoutSweepCount)
                                 : kMinTimeoutSweepCount;
    }
    fenced_position_ = replica.log.last();
    row_version_ = RoundDownToEpoch(replica.row().version);
    deadline_ = replica.now() + timeout_sweep_count_ * replica.options().sweep_interval;
  }

  bool IsActive(const Replica& replica) const { return row_version_ == RoundDownToEpoch(replica.row().version); }

  // Asks for a new term if the command has not changed the row in time.
  void Sweep(const Replica& replica) const {
    if (!IsActive(replica) || replica.now() < deadline_) return;
    replica.context.host.RequestTerm({replica.group, replica.row().term, replica.row().primary.node});
  }

 private:
  static constexpr int kMinTimeoutSweepCount = 3;
  static constexpr int kMaxTimeoutSweepCount = 24;

  int timeout_sweep_count_ = kMinTimeoutSweepCount;
  std::optional<LogPosition> fenced_position_;  // The end of the log at the latest fence.
  Epoch row_version_ = UINT64_MAX;
  TimePoint deadline_;
};

}  // namespace kaskade

#include "node/data/damaged_file_expiry.h"

#include <algorithm>

namespace kaskade {

constexpr int kChecksPerRetention = 1000;

void DamagedFileExpiry::Sweep() {
  if (context_.clock.now < check_time_) return;
  check_time_ = context_.clock.now + context_.options.damaged_file_retention / kChecksPerRetention;
  if (MayHoldLastCopy()) return;
  context_.store.RemoveDamagedFiles();
  check_time_ = kNever;
}

bool DamagedFileExpiry::MayHoldLastCopy() const {
  const auto is_incomplete = [this](GroupId id) {
    const Group& group = *groups_.Find(id);
    return !group.replica().HasHistory() || group.replica().IsLogOnly() || group.IsCatchingUp() ||
           group.IsUnchecked() || context_.store.GetMissingCount(id) != 0;
  };
  // The salvage may have lost this store's whole copy of a group that was then restarted without it.
  const LeafTable& rows = context_.map.groups;
  const auto was_restarted = [&](GroupId id) { return rows[id].lineage != 0; };
  const Quarantine& quarantine = context_.quarantine;
  return context_.disk_trust.CountUntrustedGroups() != 0 || quarantine.GetReportedCount() != 0 ||
         quarantine.IsCounting() || quarantine.IsBusy() || std::ranges::any_of(groups_.ids(), is_incomplete) ||
         std::ranges::any_of(rows.GetIds(), was_restarted);
}

}  // namespace kaskade

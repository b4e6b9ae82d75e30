#pragma once

#include "replication/group_table.h"

namespace kaskade {

// Has the store delete what a salvage has set aside, once that cannot hold the last copy of a write. Only a start
// salvages, so this happens once, GroupOptions::damaged_file_retention after the boot at the earliest.
class DamagedFileExpiry {
 public:
  DamagedFileExpiry(NodeContext& context, const GroupTable& groups)
      : context_(context), groups_(groups), check_time_(context.clock.now + context.options.damaged_file_retention) {}

  // Call every GroupOptions::sweep_interval, unless the store has a group that the map lacks.
  void Sweep();

 private:
  bool MayHoldLastCopy() const;

  NodeContext& context_;
  const GroupTable& groups_;
  TimePoint check_time_;
};

}  // namespace kaskade

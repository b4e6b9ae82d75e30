#pragma once

#include <map>
#include <set>

#include "store/disk/store_state.h"
#include "store/journal/sync_mark.h"

namespace kaskade {

struct ReplayedJournal {
  Location end = 0;  // Of the last batch that was replayed.
  // Synced batches are lost, or may be. No one can tell which groups they changed.
  bool has_lost_batches = false;
  Sequence first_lost_sequence = UINT64_MAX;
  // The groups whose log does not continue across the lost batches, with their last known positions.
  std::map<GroupId, LogPosition> broken_logs;
  // Those whose log is known to continue after the last lost batch. Such a batch may have truncated any other tail.
  std::set<GroupId> continued_logs;
};

// Runs the operations from `start` on, up to the first batch that is invalid and was not synced.
//
// After a lost batch the outcomes that operations record no longer fit the state. From there on only the appends that
// provably continue their group's log are run, so each group is a consistent earlier state with a longer tail.
Result<ReplayedJournal> ReplayJournal(StoreState& state, Location start, const SyncMark& mark,
                                      const std::vector<SegmentId>& segment_ids);

}  // namespace kaskade

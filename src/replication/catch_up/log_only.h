#pragma once

// Rule C: a new stand-in joins the log at a source's applied position without copying a record, so that it can vote at
// once. Such a copy is log-only until its Backfill has copied the records through that position. A voter without space
// for the records that it has missed becomes log-only too, and so still forms a pair.

#include <vector>

#include "base/heap_optional.h"
#include "store/store.h"

namespace kaskade {

class Replica;

// The durable state of a log-only copy.
struct LogOnlyState {
  LogPosition start;  // The copy has the effect of every later entry.
  Epoch lineage = 0;
  LogIndex cursor = 0;  // The backfill has passed the records through this index.
  // The highest applied index and purge horizon of the backfill's sources. An entry through the first may have replaced
  // a record that the backfill therefore never saw.
  LogIndex required_index = 0;
  LogIndex purge_horizon = 0;
  // From cluster version 4: set if it was a voter that skipped records. It then answers no pair read.
  Extension<bool> lacked_space;
  bool is_complete = false;
  // From cluster version 4: the records through this index are of a former copy, and may have been replaced since.
  Extension<LogIndex> former_index;
};

// Whether `replica` is the learner that is to replace an evicted voter: the stand-in, or else a new target. Unless its
// copy is empty, it also needs MayKeepFormerRecords.
bool MayJoinLog(const Replica& replica);
// Also true for an unfinished rebuild that has nothing to quarantine if its newest record is of the group's history.
bool MayKeepFormerRecords(const Replica& replica);
// Makes it a log-only copy at `snapshot`, which has its results.
void JoinLog(Replica& replica, const GroupSnapshot& snapshot);
// Gives a voter the position of `snapshot`, without the records through `last_skipped`. Requires: a SkipPermit for that
// position, and a catch-up that has installed all later records.
void SkipToSnapshot(Replica& replica, const GroupSnapshot& snapshot, LogPosition last_skipped);
// Requires: Replica::IsLogOnly.
void SaveLogOnlyState(Replica& replica);
// Call once the backfill is complete.
void CompleteLogOnlyCopy(Replica& replica);
// Call after the copy was deleted.
void EraseLogOnlyMark(Store& store, GroupId group);
// Call after the copy was rebuilt, or has started a lineage.
void EraseLogOnlyState(Replica& replica);

// Sets Replica::log_only from the store.
void LoadLogOnlyState(Replica& replica);
// For the boot, before MarkLostGroups. A store that has lost mutations may lack a backfilled record or the state
// itself, without a gap in any log. This takes the history from the `groups` that may be affected, so that they are
// rebuilt. It removes kLogOnlyGroup from `groups`.
void MarkUncertainBackfills(Store& store, std::vector<StoredGroup>& groups);

}  // namespace kaskade

#pragma once

#include <optional>

#include "replication/replica.h"

namespace kaskade {

// Rule O: a primary whose entries no other member acknowledges appends a mark, and does not count its own copies of the
// uncommitted entries until a later entry is durable. So a log that ends in its owner's mark proves that the owner has
// helped to commit none of them, even if their other possible holder is destroyed.
class StallMark {
 public:
  explicit StallMark(const Replica& replica) : replica_(replica) {}

  // Returns the index through which the primary's own copies count toward a commit.
  LogIndex GetCountedIndex() const;
  bool EndsLog() const { return mark_index_ == replica_.log.last().index && mark_index_ != 0; }
  // Returns the no-op that the caller must append now, if any. `acknowledged_index` is the highest durable index of any
  // other member. Requires: the term's first entry is committed.
  std::optional<LogEntry> Poll(LogIndex acknowledged_index);
  // When to call Poll again at the latest.
  TimePoint GetDeadline() const { return EndsLog() ? kNever : mark_time_; }

 private:
  const Replica& replica_;
  LogIndex mark_index_ = 0;
  LogIndex marked_commit_index_ = 0;
  LogIndex stalled_commit_index_ = 0;  // The commit index when `mark_time_` was set.
  TimePoint mark_time_ = kNever;
};

// Whether `last_entry`, which ends the log of `owner`, proves that its copy at `position` counted toward no commit.
bool ProvesCopyUncounted(const LogEntry& last_entry, Member owner, LogPosition position);

}  // namespace kaskade

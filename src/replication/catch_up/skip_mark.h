#pragma once

// A catch-up without space skips records and installs later ones. The mark keeps the position of the first that it has
// skipped, so that rule X does not take the newest record for the copy's progress. It outlives a restart.

#include <optional>

#include "replication/replica.h"

namespace kaskade {

// Replaces the mark. Requires: the current pass has skipped no record before `position`.
void MarkSkippedRecord(Replica& replica, LogPosition position);
// Moves the mark of an earlier pass beyond `position`. Requires: the current pass has skipped no record through it.
void AdvanceSkipMark(Replica& replica, LogPosition position);
void ClearSkipMark(Replica& replica);
// Returns nothing once the log has passed the marked position.
std::optional<LogPosition> FindSkipMark(const Replica& replica);

}  // namespace kaskade

#pragma once

// The position of the last committed request of each term outlives that request's result. A snapshot lists these term
// ends before its results, so that its receiver can tell which of the versions that it drops are in that history
// (rule Q).

#include <vector>

#include "store/store.h"

namespace kaskade {

// For each group. Beyond it, the oldest are dropped.
inline constexpr size_t kMaxTermEndCount = 128;

// The first term end of a group whose term ends are complete. Index 1 is a no-op, so it precedes every result.
inline constexpr LogPosition kHistoryStart = {0, 1};

// Returns the saved term ends of `group` that precede the term and the index of `first_result`, in order.
std::vector<LogPosition> LoadTermEnds(Store& store, GroupId group, LogPosition first_result);
// Replaces the saved ones. Requires: `term_ends` is in order, and omits no term that has a committed request.
void SaveTermEnds(Store& store, GroupId group, std::vector<LogPosition> term_ends);

}  // namespace kaskade

#pragma once

// Rule S: a key is unresolved if its group has restarted from a damaged copy that cannot prove which of its versions is
// the newest committed one. The group then holds a record whose reads fail, until a write replaces it.

#include "map/ballot.h"

namespace kaskade {

// Whether `version` is of such a record. Like a retained value, it has the term of a lineage's snapshot, which no
// primary has.
constexpr bool IsUnresolvedVersion(LogPosition version) {
  return AllowsBallots(version.term) && GetBallot(Term(version.term + 1)) == 0;
}

}  // namespace kaskade

#pragma once

// Rules F4 and F6, for every consumer of the feed: a cursor continues only in a history that is proven to contain its
// own. In any other it starts again, and reports a loss.

#include "client/feed/feed_cursor.h"

namespace kaskade {

class MapCache;

enum class Continuity : uint8_t {
  kProven,
  kUndecided,  // The voter may only lag, or has not checked the cursor. Its page must not advance the cursor.
  kBroken,     // The history is another one, or the voter can no longer tell.
};

// Returns whether the history of `page` contains that of `cursor`.
Continuity CheckContinuity(const FeedCursor& cursor, const FeedPage& page);

// Whether the statuses of a pair show that the history of `cursor` is abandoned. Requires: the cursor knew that
// `known_index` was committed before the polls that they answer were sent.
bool IsRefutedByPair(const FeedCursor& cursor, LogIndex known_index, const FeedStatus& first, const FeedStatus& second);

// Whether a restore has abandoned `lineage`, and the voter of `status` has the lower one that its group has now. If
// `map` is too old to tell, the next refresh of `map_cache` asks a monitor.
bool IsLineageAbandoned(Epoch lineage, const FeedStatus& status, const ClusterMap& map, MapCache& map_cache);

}  // namespace kaskade

#include "client/feed/continuity.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace kaskade {

Continuity CheckContinuity(const FeedCursor& cursor, const FeedPage& page) {
  if (page.lineage < cursor.lineage && !KASKADE_PLANTED_BUG("feed_accepts_older_lineage"))
    return Continuity::kUndecided;
  // A restore of the site, or an override of the map, abandons committed entries without a new lineage.
  const bool is_checked = page.checked_source == cursor.source;
  if (page.lineage > cursor.lineage || cursor.Contradicts(page.applied) || (is_checked && page.has_forked))
    return Continuity::kBroken;
  if (page.applied < cursor.source && !KASKADE_PLANTED_BUG("feed_accepts_lagging_source"))
    return Continuity::kUndecided;
  const bool needs_check =
      cursor.source.index != 0 && page.applied.term > cursor.source.term && page.last_request != cursor.last_request;
  if (needs_check && !is_checked && !KASKADE_PLANTED_BUG("feed_accepts_unchecked_page")) return Continuity::kUndecided;
  return Continuity::kProven;
}

bool IsRefutedByPair(const FeedCursor& cursor, LogIndex known_index, const FeedStatus& first,
                     const FeedStatus& second) {
  // A pair holds each entry that was committed before its polls, unless the site was restored from a backup.
  const bool is_shorter =
      first.lineage == cursor.lineage && std::max(first.last_index, second.last_index) < known_index;
  return is_shorter || cursor.Contradicts(first) || cursor.Contradicts(second);
}

}  // namespace kaskade

#include "client/feed/feed_cursor.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "client/feed/continuity.h"

namespace kaskade {

FeedStep FeedCursor::HandlePage(const FeedPage& page) {
  if (page.range != range && !KASKADE_PLANTED_BUG("feed_ignores_hash_range")) return {};
  if (page.lineage > lineage && KASKADE_PLANTED_BUG("feed_ignores_lineage")) lineage = page.lineage;
  const FeedCursor previous = *this;
  FeedStep step;
  if (CheckContinuity(*this, page) == Continuity::kBroken) {
    if (source.index != 0 || lineage != 0) step.reset = FeedReset::kLoss;
    *this = {.range = range, .lineage = page.lineage};
  }
  if (CheckContinuity(*this, page) == Continuity::kProven &&
      (page.after_index <= position || KASKADE_PLANTED_BUG("feed_accepts_page_after_gap"))) {
    if (position == 0 || KASKADE_PLANTED_BUG("feed_raises_start_index")) start_index = page.applied.index;
    LogIndex max_horizon = std::max(position, start_index);
    // A restored history may have a delete in place of the no-ops before `source`, which only its tombstone shows.
    if (position != 0 && page.applied.term > source.term && page.last_request != last_request)
      max_horizon = std::min(max_horizon, last_request.index);
    source = page.applied;
    last_request = page.last_request;
    if (page.purge_horizon > max_horizon && !KASKADE_PLANTED_BUG("feed_ignores_purge_horizon")) {
      step.reset = FeedReset::kPurge;
      position = start_index = 0;
    } else {
      const auto is_known = [&](const ObjectRecord& record) { return record.position.index <= position; };
      step.records = {std::ranges::partition_point(page.records, is_known), page.records.end()};
      position = std::max(position, page.through_index);
    }
  }
  step.has_changed = *this != previous;
  return step;
}

// The logs of a pair end in the same term.
bool FeedCursor::IsUndecidedBy(const FeedStatus& first, const FeedStatus& second) const {
  const uint64_t last_term = first.last_term ? *first.last_term : first.applied_term;
  return first.lineage == lineage && last_term != source.term &&
         std::max(first.last_index, second.last_index) >= source.index &&
         std::max(first.applied_index, second.applied_index) < source.index &&
         !KASKADE_PLANTED_BUG("feed_confirms_undecided_pair");
}

FeedCursor FeedCursor::MakeChild(HashRange child_range) const {
  KASKADE_CHECK(range.Contains(child_range));
  FeedCursor child = *this;
  child.range = child_range;
  return child;
}

}  // namespace kaskade

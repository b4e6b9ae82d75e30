#pragma once

#include <span>

#include "wire/feed_messages.h"

namespace kaskade {

// Why a cursor starts again from index 0. The records that follow are then all that the group holds.
enum class FeedReset : uint8_t {
  kNone,
  kPurge,  // Rule F3: deletes were missed. A key that the cursor does not meet again before it is complete was deleted.
  kLoss,   // Rule F4: the group may have lost writes. Such a key was deleted or lost.
};

// What one page means to the consumer, which handles `reset` first. It stores the effects and the cursor atomically, or
// else the cursor last.
struct FeedStep {
  FeedReset reset = FeedReset::kNone;
  std::span<const ObjectRecord> records;  // Points into the page.
  bool has_changed = false;               // Whether the cursor has.
};

// A consumer's position in the feed of one group (rules F2 to F6). It does no I/O, and base/codec.h encodes it. A new
// one is `FeedCursor{GetGroupRange(map, group)}`.
struct FeedCursor {
  // Takes any page of any voter, in any order, also twice. All must have been made with the same filter.
  FeedStep HandlePage(const FeedPage& page);

  FeedQuery MakeQuery(GroupId group) const { return {group, position, std::nullopt, source, last_request}; }

  // Whether no history has both `source` and the committed position `applied`: in one, a later term has higher indexes.
  bool Contradicts(LogPosition applied) const {
    if (source.index == 0 || applied.term == source.term) return false;
    return applied.term > source.term ? applied.index <= source.index : applied.index >= source.index;
  }
  bool Contradicts(const FeedStatus& status) const {
    return status.lineage == lineage && Contradicts(LogPosition{status.applied_term, status.applied_index});
  }
  // If true, the records so far give the group's exact state after the entry at `position`.
  bool IsComplete() const { return position >= source.index; }
  // Whether its latest page was truncated. That voter may defer purges for it, but only while it keeps reading.
  bool IsScanning() const { return position != 0 && !IsComplete(); }
  // Whether the state of a complete cursor includes all that the eligible voter of `status` holds, apart from its tail
  // keys with an index above `position`. If it stays false, a page of that voter helps, unless its lineage is lower.
  bool Covers(const FeedStatus& status) const {
    return IsComplete() && lineage == status.lineage && position >= status.required_index && !Contradicts(status);
  }
  // Rule F6. Whether a pair of another term than `source` has an entry at its index, and has not applied it. That entry
  // may be one of a restored site.
  bool IsUndecidedBy(const FeedStatus& first, const FeedStatus& second) const;
  // Rule F5. Requires: `range` contains `child_range`.
  FeedCursor MakeChild(HashRange child_range) const;

  bool operator==(const FeedCursor&) const = default;

  HashRange range;
  Epoch lineage = 0;
  LogIndex position = 0;     // The `after_index` of the next query.
  LogIndex start_index = 0;  // The applied index of the page that it took at position 0.
  LogPosition source;        // The highest applied position of a page that it took.
  LogPosition last_request;  // Of that page.
};

}  // namespace kaskade

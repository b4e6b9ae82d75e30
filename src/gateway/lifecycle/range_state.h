#pragma once

// What the delayed cursors of one hash range store (docs/s3.md). No I/O and no clock.

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "client/feed/feed_cursor.h"
#include "client/feed/feed_source.h"

namespace kaskade::gateway {

// What a cursor knows of a rule.
struct RuleKey {
  auto operator<=>(const RuleKey&) const = default;

  uint64_t age_us = 0;
  uint64_t fingerprint = 0;
};

struct RangeState {
  struct Group {
    bool operator==(const Group&) const = default;

    // Returns the feed's cursor at the newest checkpoint.
    FeedCursor MakeFeedCursor() const;
    // Takes the answer to a query of that cursor, and returns the position for a new checkpoint. The cursors start
    // again unless the page proves that its history continues theirs.
    LogPosition HandlePage(const FeedPage& page);

    HashRange range;
    Epoch lineage = 0;                     // Of `cursor_indexes`.
    std::vector<LogPosition> positions;    // For each checkpoint, one that was applied before it.
    std::vector<LogIndex> cursor_indexes;  // For each cursor; the records through it are handled.
  };

  // It serves rules of one age.
  struct Cursor {
    bool operator==(const Cursor&) const = default;

    uint64_t age_us = 0;
    std::vector<uint64_t> fingerprints;  // Sorted.
  };

  // Returns nothing if `payload` is malformed.
  static std::optional<RangeState> Parse(std::string_view payload);
  std::string Serialize() const;

  // Gives `groups` the order of `current_groups`. A child takes over its parent's state (rule F5). If the
  // map lacks a split that the state has, the parent gets the lower positions of its children.
  void SetGroups(std::span<const FeedGroup> current_groups);
  // Adds a checkpoint at `clock_us`, and thins the older ones. A group without a position keeps its last one.
  void AddCheckpoint(std::span<const std::optional<LogPosition>> positions, Duration day_length);
  // Returns the index of the newest checkpoint that is at least `age_us` old.
  std::optional<size_t> FindCheckpoint(uint64_t age_us) const;
  // Starts a cursor at index 0 for the new ones of the sorted `rules`, and merges cursors that have met. If `rules` are
  // all that exist, it also forgets the others. If not, those get cursors of their own, and so do `lagging_rules`.
  void SetRules(std::span<const RuleKey> rules, bool are_all_rules, const std::set<RuleKey>& lagging_rules = {});

  bool operator==(const RangeState&) const = default;

  // It advances only by what one gateway has measured on its monotonic clock while the stored state was unchanged. So
  // it may run slower than real time but never faster, whatever any wall clock says.
  uint64_t clock_us = 0;
  std::vector<uint64_t> checkpoint_times_us;  // Ascending readings of that clock.
  std::vector<Cursor> cursors;
  std::vector<Group> groups;
};

}  // namespace kaskade::gateway

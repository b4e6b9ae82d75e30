#pragma once

#include <deque>

#include "wire/feed_messages.h"

namespace kaskade {

// The records of the entries that one member has applied last, so that a poll gets them without a scan of the store.
// It holds 64 KiB at most.
class RecentChanges {
 public:
  explicit RecentChanges(LogIndex applied_index) : base_index_(applied_index) {}

  // Call it for each entry that is applied, in order.
  void AddEntry(const LogEntry& entry);
  // Gives `sequence` to the records that were added since the previous call.
  void AssignSequence(uint64_t sequence);
  // Sets the `after_index` and `records` of `page` from the records with a higher sequence than `sequence`, as far as
  // it still has them.
  void FillPage(uint64_t sequence, FeedPage& page) const;

 private:
  struct Change {
    uint64_t sequence = UINT64_MAX;
    ObjectRecord record;
  };

  LogIndex base_index_;  // It has all records after this index.
  std::deque<Change> changes_;
  size_t byte_count_ = 0;
};

}  // namespace kaskade

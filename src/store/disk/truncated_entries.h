#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "store/disk/journal_writer.h"

namespace kaskade {

// The puts and deletes that the logs have dropped without applying them. Their operations may outlast the one that
// dropped them, and the index, so a salvage reads them from a file of their own (docs/formats.md). For the node's
// thread only.
class TruncatedEntries {
 public:
  // Entries of one term.
  struct Range {
    GroupId group = 0;
    Epoch term = 0;
    LogIndex first_index = 0;
    LogIndex last_index = 0;
    // Excludes the deletes at or below it, which may be committed although no tombstone shows that.
    LogIndex purge_horizon = 0;
  };

  // Beyond it, the ranges of the oldest terms are dropped.
  static constexpr size_t kMaxRangeCount = 16384;

  explicit TruncatedEntries(StoreContext& context) : context_(context) {}

  // Call these before and after the replay, which ends at `sequence`.
  void Load();
  void FinishReplay(Sequence sequence);

  // Both are for the operation at `sequence`, and do nothing if the loaded file includes it.
  void AddRange(Sequence sequence, const Range& range);
  // Notes that the group holds the entry at `position` again, and so the earlier ones of its term.
  void RestoreThrough(Sequence sequence, GroupId group, LogPosition position);

  bool Contains(GroupId group, const RecordView& record) const;
  bool IsEmpty() const { return ranges_.empty(); }

  // Saves any changes, one write at a time. Returns the next deadline.
  TimePoint Poll(TimePoint now, JournalWriter& journal);
  // Saves any changes once `journal` is synced, and before a checkpoint that starts later.
  void StartSave(JournalWriter& journal);
  void RequestRewrite() { has_changes_ |= !IsEmpty(); }

 private:
  void MarkChanged() { has_changes_ = context_.has_background_event = true; }
  void DropOldestRanges();

  StoreContext& context_;
  boost::unordered_flat_map<std::pair<Epoch, GroupId>, Range> ranges_;
  Sequence loaded_sequence_ = 0;  // 0 after the replay.
  bool has_changes_ = false;
  size_t running_save_count_ = 0;
  bool has_failed_ = false;  // Since the last Poll.
  TimePoint retry_time_;
};

}  // namespace kaskade

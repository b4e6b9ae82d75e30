#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/index/cached_record.h"
#include "store/journal/journal_writer.h"

namespace kaskade {

// The puts and deletes that the logs have dropped without applying them. Their operations may outlast the one that
// dropped them, and the index, so a salvage reads them from a file of their own (docs/formats.md). For the node's
// thread only.
class TruncatedEntries {
 public:
  // Has no term, since a survivor has none. So it also matches a retry with the same index.
  struct EntryKey {
    GroupId group = 0;
    uint32_t content_hash = 0;  // Of the key, the kind and the payload's checksum.
    LogIndex index = 0;

    bool operator==(const EntryKey&) const = default;
  };

  // Beyond it, the oldest are dropped.
  static constexpr size_t kMaxEntryCount = 32768;

  explicit TruncatedEntries(StoreContext& context) : context_(context) {}

  static EntryKey MakeEntryKey(GroupId group, const RecordView& record);

  // Call these before and after the replay, which ends at `sequence`.
  void Load();
  void FinishReplay(Sequence sequence);

  // These are for the operation at `sequence`, and do nothing if the loaded file includes it.
  void AddEntry(Sequence sequence, GroupId group, const CachedRecord& record);
  void AddEntry(Sequence sequence, const EntryKey& key);
  void RemoveEntry(Sequence sequence, GroupId group, const CachedRecord& record);

  bool Contains(GroupId group, const RecordView& record) const;

  // Saves any changes, one write at a time. Returns the next deadline.
  TimePoint Poll(TimePoint now, JournalWriter& journal);
  // Saves any changes once `journal` is synced, and before a checkpoint that starts later.
  void StartSave(JournalWriter& journal);
  void RequestRewrite() { has_changes_ |= !entries_.empty(); }

 private:
  struct EntryHash {
    size_t operator()(const EntryKey& key) const { return key.index << 32 | key.content_hash; }
  };

  void MarkChanged() { has_changes_ = context_.has_background_event = true; }
  void DropOldestEntries();

  StoreContext& context_;
  boost::unordered_flat_map<EntryKey, Sequence, EntryHash> entries_;  // With the operation that dropped each.
  Sequence loaded_sequence_ = 0;                                      // 0 after the replay.
  bool has_changes_ = false;
  size_t running_save_count_ = 0;
  bool has_failed_ = false;  // Since the last Poll.
  TimePoint retry_time_;
};

}  // namespace kaskade

#pragma once

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "store/index/cached_record.h"
#include "store/index/deleted_ranges.h"
#include "store/index/group_index.h"
#include "store/store.h"

namespace kaskade {

// The entries of the index that changes replace. They take space until a merge reaches them.
struct IndexGarbage {
  void AddReplacement(uint64_t old_bytes, uint64_t new_bytes) {
    replaced_bytes += old_bytes;
    shrinkage_bytes += SubtractOrZero(old_bytes, new_bytes);
  }

  uint64_t replaced_bytes = 0;
  uint64_t shrinkage_bytes = 0;  // The part by which they are larger than their replacements.
};

// Shared by the record tables of one store.
struct CacheTotals {
  Generation active_generation = 1;
  Generation committed_generation = 0;  // The index holds this generation and all before it.
  uint64_t memory_bytes = 0;
  uint64_t change_count = 0;  // In the active generation.
  uint64_t change_bytes = 0;
  uint64_t change_index_bytes = 0;  // What their checkpoint will add to the index.
  IndexGarbage index_garbage;       // What they replace.
  uint64_t frozen_index_bytes = 0;  // Of the checkpoint that is running.
  // A record that was read from the index for the running callback of a prefetch, and is not worth caching.
  GroupInstance transient_instance = 0;
  RecordPointer transient_record;
};

// Stored with each checkpoint. It may also be the difference of two such values, modulo 2^64.
struct RecordCounts {
  // `sign` is 1 or -1. Neither call changes `max_index`.
  void Add(const CachedRecord& record, int64_t sign);
  void Add(const RecordCounts& other, int64_t sign);
  uint64_t GetBlobCount() const { return missing_or_blob_count - missing_count; }

  LogIndex max_index = 0;  // No record of the group ever had a higher index.
  uint64_t missing_count = 0;
  uint64_t missing_or_blob_count = 0;
  uint64_t blob_bytes = 0;
};

// The versions that one group's keys got in one generation, in order.
using ChangeList = std::vector<RecordPointer>;

// How far a scan got without waiting for the disk.
struct ScanTrial {
  bool needs_disk = false;
  IndexRange range;
  size_t index_entry_count = 0;
};

// One group's records: a write-back hash table in front of the index. Changed records stay in it until their checkpoint
// is committed. For the node's thread only.
class RecordTable {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(const RecordView&)>;

  // `counts` are those of the group's own instance. `is_new` says that `index` has no record.
  RecordTable(GroupIndex::Pointer index, CacheTotals& totals, const RecordCounts& counts, bool is_new);
  RecordTable(const RecordTable&) = delete;
  RecordTable& operator=(const RecordTable&) = delete;
  ~RecordTable();

  // Whether Find does not read the index.
  bool IsCached(std::string_view key) const { return complete_ || records_.contains(key); }
  // Whether Set does not read the index.
  bool CanSetWithoutIndex(std::string_view key) const { return HasAllMissingAndBlobs() || IsCached(key); }

  // Returns the key's put or tombstone, or null. The pointer is valid until the next Set, Evict or prefetch.
  const CachedRecord* Find(std::string_view key);
  // For PrefetchStoreMemory. FindByHash accesses no record, so it may return that of another key.
  static size_t ComputeHash(std::string_view key) { return SlotFunctions()(key); }
  void PrefetchForFind() const { PrefetchBytes(&records_, sizeof(records_) + sizeof(complete_)); }
  const CachedRecord* FindByHash(size_t hash) const {
    const auto slot = records_.find(hash);
    return slot == records_.end() ? nullptr : slot->record.get();
  }
  // Caches `record` unless its key is cached. Requires: no checkpoint was committed since it was read from the index.
  void AddFromIndex(RecordPointer record);
  // Makes `record` its key's newest version. Returns the previous one, or null if it is absent or unknown.
  RecordPointer Set(RecordPointer record);

  // Visits at most `query.limit` records, but kByIndex finishes an index; for kKeys, erased keys count too. With a
  // `trial`, it stops instead of waiting for the disk.
  void Scan(const ScanQuery& query, const Visitor& visit, ScanTrial* trial = nullptr);

  // Store::ScanKeys.
  KeyScan ScanKeys(std::string_view prefix, std::string_view start_after, bool may_wait, const KeySelector& select);

  // Ends the active generation, and returns its changes. Requires: the previous one is committed.
  std::shared_ptr<const ChangeList> FreezeChanges();
  void HandleCommit();

  // Gives the uncommitted changes to the new tables of `children`, and returns those of the shared keys, newest
  // versions only. The counts of this table then describe its instance as the running checkpoint leaves it, and it may
  // only be counted and destroyed.
  ChangeList SplitChanges(const std::array<RecordTable*, 2>& children);
  // `source_counts` are those of all sources of `index`.
  void SetSources(GroupIndex::Pointer index, const RecordCounts& source_counts);
  // The group's own instance and its changes. A change may subtract a record that is still in a source.
  RecordCounts GetOwnCounts() const;
  void AddToOwnCounts(const RecordCounts& difference) { counts_.Add(difference, 1); }

  // Returns the cached records, for destruction on another thread. The table may then only be destroyed.
  std::shared_ptr<void> TakeCachedRecords();

  // Continues the CLOCK sweep over at most `step_count` records. Returns true when it has passed the last one.
  bool Evict(size_t step_count);

  // These are upper bounds while the group has sources, whose records all count.
  const RecordCounts& counts() const { return counts_; }
  // No record of an ended generation has a higher index.
  LogIndex max_frozen_index() const { return max_frozen_index_; }
  const GroupIndex::Pointer& index() const { return index_; }

 private:
  // Holds the key's hash, so that growing the table touches no record.
  struct Slot {
    explicit Slot(RecordPointer pointer) : hash(SlotFunctions()(pointer->key())), record(std::move(pointer)) {}

    size_t hash;
    mutable RecordPointer record;  // May be replaced by another version of the same key.
  };
  struct SlotFunctions {
    using is_transparent = void;
    size_t operator()(std::string_view key) const { return std::hash<std::string_view>()(key); }
    size_t operator()(size_t hash) const { return hash; }
    bool operator()(size_t hash, const Slot& slot) const { return hash == slot.hash; }
    size_t operator()(const Slot& slot) const { return slot.hash; }
    bool operator()(std::string_view key, const Slot& slot) const { return key == slot.record->key(); }
    bool operator()(const Slot& left, const Slot& right) const {
      return left.hash == right.hash && left.record->key() == right.record->key();
    }
  };
  using RecordSet = boost::unordered_flat_set<Slot, SlotFunctions, SlotFunctions>;

  // The uncommitted changes that one kind of scan can return, sorted when such a scan runs.
  struct SortedChanges {
    std::vector<const CachedRecord*> records;
    size_t consumed_count = 0;  // Of the frozen changes followed by the active ones.
  };

  bool HasAllMissingAndBlobs() const { return cached_missing_or_blob_count_ == counts_.missing_or_blob_count; }
  bool IsUncommitted(const CachedRecord& record) const { return record.generation > totals_.committed_generation; }
  RecordSet::iterator LoadFromIndex(std::string_view key);
  // `sign` is 1 for a record that enters the table and -1 for one that leaves it.
  void CountMemory(const CachedRecord& record, int64_t sign);
  void CountRecord(const CachedRecord& record, int64_t sign);

  template <typename Order>
  void SortChanges(SortedChanges& sorted);
  template <typename Order>
  void MergeScan(SortedChanges& sorted, LogIndex first, IndexKeySpace space, const Visitor& visit, ScanTrial* trial);
  void ScanByIndex(LogIndex after_index, const Visitor& visit, ScanTrial* trial);
  void ScanMissing(LogIndex after_index, const Visitor& visit, ScanTrial* trial);
  // Visits the keys that start with `prefix`, from `first` on. An erased key has a record of kind kNoop.
  template <typename KeyVisitor>
  void ScanAllKeys(std::string_view prefix, const std::string& first, const KeyVisitor& visit, ScanTrial* trial);
  // The same above `start_after`, but it seeks past `deleted_ranges_`, and adds those that it finds.
  template <typename KeyVisitor>
  void ScanByKey(std::string_view prefix, std::string_view start_after, const KeyVisitor& visit, ScanTrial* trial);

  GroupIndex::Pointer index_;
  CacheTotals& totals_;
  RecordCounts counts_;
  LogIndex max_frozen_index_ = counts_.max_index;

  RecordSet records_;
  bool complete_;  // Every key with a record is in `records_`.
  // No missing record has the location of damaged bytes, which only its entry by key holds.
  bool has_no_kept_locations_ = counts_.missing_count == 0;
  uint64_t cached_missing_or_blob_count_ = 0;
  uint64_t memory_bytes_ = 0;  // This table's part of `totals_`.
  std::string eviction_cursor_;

  std::shared_ptr<const ChangeList> frozen_changes_;
  ChangeList changes_;
  ChangeList replaced_records_;  // The missing or blob records of earlier generations that `changes_` replace.
  RecordCounts source_counts_;   // Part of `counts_`.
  SortedChanges by_index_;
  SortedChanges by_key_;
  SortedChanges missing_;
  DeletedRanges deleted_ranges_;
  LogIndex missing_lower_bound_ = 0;  // Lets ScanMissing skip the index's deletion markers of repaired records.
};

}  // namespace kaskade

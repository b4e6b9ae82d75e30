#include "store/index/record_table.h"

#include <algorithm>

#include "kaskade/batch.h"
#include "store/fork.h"

namespace kaskade {
namespace {

// Up to this many new changes are inserted one by one, since a merge would access every sorted record.
constexpr ptrdiff_t kMaxInsertionCount = 16;

// Each order says which records a scan visits, and how they sort.

struct IndexOrder {
  using Key = LogIndex;
  static Key GetKey(const CachedRecord* record) { return record->index; }
  static bool Includes(const CachedRecord& record) { return record.exists(); }
};

struct MissingOrder : IndexOrder {
  static bool Includes(const CachedRecord& record) { return record.missing; }
};

struct KeyOrder {
  using Key = std::string_view;
  static Key GetKey(const CachedRecord* record) { return record->key(); }
  static bool Includes(const CachedRecord& /*record*/) { return true; }
};

}  // namespace

void RecordCounts::Add(const CachedRecord& record, int64_t sign) {
  if (!record.IsMissingOrBlob()) return;
  missing_or_blob_count += sign;
  if (record.missing) {
    missing_count += sign;
  } else {
    blob_bytes += sign * record.Parse().size;
  }
}

void RecordCounts::Add(const RecordCounts& other, int64_t sign) {
  missing_count += sign * other.missing_count;
  missing_or_blob_count += sign * other.missing_or_blob_count;
  blob_bytes += sign * other.blob_bytes;
}

RecordTable::RecordTable(GroupIndex::Pointer index, CacheTotals& totals, const RecordCounts& counts, bool is_new)
    : index_(std::move(index)), totals_(totals), counts_(counts), complete_(is_new) {}

RecordTable::~RecordTable() { totals_.memory_bytes -= memory_bytes_; }

std::shared_ptr<void> RecordTable::TakeCachedRecords() { return std::make_shared<RecordSet>(std::move(records_)); }

void RecordTable::CountMemory(const CachedRecord& record, int64_t sign) {
  totals_.memory_bytes += sign * record.GetMemoryBytes();
  memory_bytes_ += sign * record.GetMemoryBytes();
  if (record.IsMissingOrBlob()) cached_missing_or_blob_count_ += sign;
}

void RecordTable::CountRecord(const CachedRecord& record, int64_t sign) {
  CountMemory(record, sign);
  counts_.Add(record, sign);
}

RecordTable::RecordSet::iterator RecordTable::LoadFromIndex(std::string_view key) {
  const auto slot = records_.insert(Slot(index_->ReadRecord(key))).first;
  CountMemory(*slot->record, 1);
  return slot;
}

const CachedRecord* RecordTable::Find(std::string_view key) {
  auto slot = records_.find(key);
  if (slot == records_.end()) {
    if (complete_) return nullptr;
    if (const CachedRecord* record = totals_.transient_record.get();
        record != nullptr && totals_.transient_instance == index_->instance() && record->key() == key) {
      return record->exists() ? record : nullptr;
    }
    slot = LoadFromIndex(key);
  }
  CachedRecord& record = *slot->record;
  record.referenced = true;
  return record.exists() ? &record : nullptr;
}

void RecordTable::AddFromIndex(RecordPointer record) {
  if (complete_) return;
  record->referenced = true;
  const auto [slot, inserted] = records_.insert(Slot(std::move(record)));
  if (inserted) CountMemory(*slot->record, 1);
}

RecordPointer RecordTable::Set(RecordPointer record) {
  using Predecessor = CachedRecord::Predecessor;
  if (!CanSetWithoutIndex(record->key())) LoadFromIndex(record->key());
  record->generation = totals_.active_generation;
  record->predecessor = complete_ ? Predecessor::kAbsent : Predecessor::kUnknown;
  RecordPointer previous;
  if (const auto [slot, inserted] = records_.insert(Slot(record)); !inserted) {
    previous = std::exchange(slot->record, record);
    previous->superseded = true;
    CountRecord(*previous, -1);
    record->referenced = previous->referenced;
    record->predecessor = previous->missing ? Predecessor::kMissing : Predecessor::kPresent;
    record->predecessor_index = previous->index;
    record->equals_predecessor = previous->encoded() == record->encoded();
    if (previous->generation != record->generation && previous->exists()) {
      // A relocation replaces only the entry by key.
      const size_t bytes = previous->GetIndexBytes() / (record->equals_predecessor ? 2 : 1);
      totals_.index_garbage.AddReplacement(bytes, record->GetIndexBytes());
      if (previous->IsMissingOrBlob()) replaced_records_.push_back(previous);
    }
    if (!previous->exists()) {
      record->predecessor = Predecessor::kAbsent;
      previous = nullptr;
    }
  }
  CountRecord(*record, 1);
  if (record->kind == EntryKind::kPut) deleted_ranges_.ExcludeKey(record->key());
  counts_.max_index = std::max(counts_.max_index, record->index);
  if (record->missing) missing_lower_bound_ = std::min(missing_lower_bound_, record->index);
  if (counts_.missing_count == 0) has_no_kept_locations_ = true;
  if (record->missing && record->location != 0) has_no_kept_locations_ = false;
  ++totals_.change_count;
  totals_.change_bytes += record->GetMemoryBytes();
  totals_.change_index_bytes += record->GetIndexBytes();
  changes_.push_back(std::move(record));
  return previous;
}

template <typename Order>
void RecordTable::SortChanges(SortedChanges& sorted) {
  std::vector<const CachedRecord*>& records = sorted.records;
  const size_t frozen_count = frozen_changes_ ? frozen_changes_->size() : 0;
  const auto old_size = std::ssize(records);
  for (size_t& count = sorted.consumed_count; count < frozen_count + changes_.size(); ++count) {
    const CachedRecord& record = count < frozen_count ? *(*frozen_changes_)[count] : *changes_[count - frozen_count];
    if (!record.superseded && Order::Includes(record)) records.push_back(&record);
  }
  auto middle = records.begin() + old_size;
  const auto find_position = [&] {
    return std::ranges::upper_bound(records.begin(), middle, Order::GetKey(*middle), {}, Order::GetKey);
  };
  if (records.end() - middle <= kMaxInsertionCount) {
    for (; middle != records.end(); ++middle) std::rotate(find_position(), middle, middle + 1);
    return;
  }
  std::ranges::sort(middle, records.end(), {}, Order::GetKey);
  std::ranges::inplace_merge(find_position(), middle, records.end(), {}, Order::GetKey);
}

// A checkpoint may be committed to the index at any time during a scan. That is harmless, because the keys that it
// changes count as uncommitted until HandleCommit, and their values in the index are ignored.
template <typename Order>
void RecordTable::MergeScan(SortedChanges& sorted, LogIndex first, IndexKeySpace space, const Visitor& visit,
                            ScanTrial* trial) {
  SortChanges<Order>(sorted);
  const std::vector<const CachedRecord*>& records = sorted.records;
  auto change = std::ranges::lower_bound(records, first, {}, Order::GetKey);
  // Visits the changes that sort before `limit`, or all that are left.
  const auto visit_changes = [&](const RecordView* limit) {
    for (; change != records.end() && (!limit || Order::GetKey(*change) < limit->position.index); ++change) {
      if (!(*change)->superseded && !visit((*change)->Parse())) return false;
    }
    return true;
  };
  bool more = true;
  size_t entry_count = 0;
  const auto visit_value = [&](std::string_view value) {
    ++entry_count;
    const RecordView record = RecordView::ParseTrusted(value);
    more = visit_changes(&record);
    if (!more) return false;
    if (sorted.consumed_count != 0) {
      const auto slot = records_.find(record.key);
      if (slot != records_.end() && IsUncommitted(*slot->record)) return true;
    }
    more = visit(record);
    return more;
  };
  IndexRange range = IndexRange::FromIndex(space, first);
  const bool is_complete =
      index_->ScanValues(range, visit_value, trial != nullptr ? DiskWait::kForbidden : DiskWait::kAllowed);
  if (trial != nullptr) *trial = {!is_complete, std::move(range), entry_count};
  if (more && is_complete) visit_changes(nullptr);
}

template <typename KeyVisitor>
void RecordTable::ScanAllKeys(std::string_view prefix, const std::string& first, const KeyVisitor& visit,
                              ScanTrial* trial) {
  if (!first.starts_with(prefix)) return;
  SortChanges<KeyOrder>(by_key_);
  const std::vector<const CachedRecord*>& changes = by_key_.records;
  auto change = std::ranges::lower_bound(changes, std::string_view(first), {}, KeyOrder::GetKey);
  bool more = true;
  const auto visit_change = [&] {
    const CachedRecord& record = **change++;
    if (!record.superseded) more = visit(record.exists() ? record.Parse() : RecordView{.key = record.key()});
  };
  IndexRange range{IndexKeySpace::kByKey, first, std::string(prefix)};
  size_t entry_count = 0;
  const auto visit_entry = [&](std::string_view key, IndexValue value) {
    ++entry_count;
    while (more && change != changes.end() && (*change)->key() < key) visit_change();
    const bool is_changed = change != changes.end() && (*change)->key() == key;
    if (more && !is_changed) more = visit(value ? IndexedRecord::Parse(*value).record : RecordView{.key = key});
    return more;
  };
  const bool is_complete =
      index_->ScanEntries(range, visit_entry, trial != nullptr ? DiskWait::kForbidden : DiskWait::kAllowed);
  if (trial != nullptr) *trial = {!is_complete, std::move(range), entry_count};
  while (more && is_complete && change != changes.end() && (*change)->key().starts_with(prefix)) visit_change();
}

// `visit` gets the first key of each range that the scan reaches, so that it bounds the number of seeks too.
template <typename KeyVisitor>
void RecordTable::ScanByKey(std::string_view prefix, std::string_view start_after, const KeyVisitor& visit,
                            ScanTrial* trial) {
  std::string first = prefix > start_after ? std::string(prefix) : MakeSuccessorKey(start_after);
  DeletedRanges::Range run{.begin = first};  // The keys since the latest put. It has no `end` while there are none.
  std::vector<DeletedRanges::Range> found_ranges;
  const auto end_run = [&] {
    if (!run.end.empty()) found_ranges.push_back(std::exchange(run, {}));
  };
  const DeletedRanges::Range* next_range = deleted_ranges_.FindRangeFrom(first);
  bool is_at_range = next_range != nullptr && next_range->begin <= first;
  const auto visit_key = [&](const RecordView& record) {
    // The index may have dropped all keys of a range.
    if (next_range != nullptr && record.key >= next_range->end) next_range = deleted_ranges_.FindRangeFrom(record.key);
    if (record.kind == EntryKind::kPut) {
      end_run();
      run.begin.assign(record.key).push_back('\0');
      return visit(record);
    }
    const bool is_known = next_range != nullptr && record.key >= next_range->begin;
    run.end.assign(record.key).push_back('\0');
    run.key_count += is_known ? 0 : 1;
    const bool more = visit(record);
    is_at_range = more && is_known;
    return more && !is_known;
  };
  do {
    if (std::exchange(is_at_range, false)) {
      first = next_range->end;
      next_range = deleted_ranges_.FindRangeFrom(first);
    }
    ScanAllKeys(prefix, first, visit_key, trial);
  } while (is_at_range);
  end_run();
  for (DeletedRanges::Range& range : found_ranges) deleted_ranges_.AddRange(std::move(range));
}

KeyScan RecordTable::ScanKeys(std::string_view prefix, std::string_view start_after, bool may_wait,
                              const KeySelector& select) {
  KeyScan scan;
  const auto visit = [&](const RecordView& record) {
    const KeyAction action = select(record.key, record.kind == EntryKind::kPut);
    if (action == KeyAction::kCopy) scan.records.push_back(record.ToRecord());
    return action != KeyAction::kStop;
  };
  ScanTrial trial;
  ScanByKey(prefix, start_after, visit, may_wait ? nullptr : &trial);
  scan.needs_prefetch = trial.needs_disk;
  return scan;
}

void RecordTable::Scan(const ScanQuery& query, const Visitor& visit, ScanTrial* trial) {
  if (query.limit == 0) return;
  size_t count = 0;
  const Visitor visit_until_limit = [&](const RecordView& record) { return visit(record) && ++count < query.limit; };
  switch (query.kind) {
    case ScanQuery::Kind::kByIndex: {
      LogIndex last_index = 0;
      const Visitor visit_whole_indexes = [&](const RecordView& record) {
        const bool starts_index = std::exchange(last_index, record.position.index) != record.position.index;
        return (count++ < query.limit || !starts_index) && visit(record);
      };
      return ScanByIndex(query.after_index, visit_whole_indexes, trial);
    }
    case ScanQuery::Kind::kByKey:
      return ScanByKey(
          query.prefix, query.start_after,
          [&](const RecordView& record) { return record.kind != EntryKind::kPut || visit_until_limit(record); }, trial);
    case ScanQuery::Kind::kKeys:
      return ScanByKey(query.prefix, query.start_after, visit_until_limit, trial);
    case ScanQuery::Kind::kMissing:
      return ScanMissing(query.after_index, visit_until_limit, trial);
  }
}

void RecordTable::ScanByIndex(LogIndex after_index, const Visitor& visit, ScanTrial* trial) {
  if (after_index >= counts_.max_index) return;
  MergeScan<IndexOrder>(by_index_, after_index + 1, IndexKeySpace::kByIndex, visit, trial);
}

void RecordTable::ScanMissing(LogIndex after_index, const Visitor& visit, ScanTrial* trial) {
  if (counts_.missing_count == 0 || after_index >= counts_.max_index) return;
  const LogIndex first = std::max(after_index + 1, missing_lower_bound_);
  bool finds_lowest = first == std::max<LogIndex>(missing_lower_bound_, 1);
  MergeScan<MissingOrder>(
      missing_, first, IndexKeySpace::kMissing,
      [&](const RecordView& record) {
        if (std::exchange(finds_lowest, false)) missing_lower_bound_ = record.position.index;
        // Its repair follows, and then needs no lookup in the index.
        if (has_no_kept_locations_ && !IsCached(record.key)) AddFromIndex(CachedRecord::Create(record, true, 0));
        return visit(record);
      },
      trial);
}

std::shared_ptr<const ChangeList> RecordTable::FreezeChanges() {
  frozen_changes_ = std::make_shared<const ChangeList>(std::exchange(changes_, {}));
  replaced_records_ = {};
  max_frozen_index_ = counts_.max_index;
  return frozen_changes_;
}

void RecordTable::HandleCommit() {
  frozen_changes_ = nullptr;
  by_index_ = by_key_ = missing_ = {};
}

// This is most of a fork's time, so it touches each record once (journal/store-fork.md).
ChangeList RecordTable::SplitChanges(const std::array<RecordTable*, 2>& children) {
  constexpr size_t kPrefetchDistance = 8;
  // Calls `visit` with each of `records` and its child, which is null for a shared key.
  const auto visit_records = [&](auto& records, const auto& visit) {
    for (size_t rank = 0; rank < records.size(); ++rank) {
      if (rank + kPrefetchDistance < records.size()) records[rank + kPrefetchDistance]->PrefetchMemory();
      const std::string_view key = records[rank]->key();
      const uint64_t hash = GetKeyHash(key);
      RecordTable* child = children[children[0]->index_->range().ContainsHash(hash) ? 0 : 1];
      visit(records[rank], !IsSharedKey(key) && child->index_->range().ContainsHash(hash) ? child : nullptr);
    }
  };
  ChangeList shared_changes;
  const auto add_to_cache = [&](const RecordPointer& record, RecordTable* child) {
    if (record->superseded) return;
    if (child == nullptr) return shared_changes.push_back(record);
    child->records_.insert(Slot(record));
    child->CountMemory(*record, 1);
  };
  const auto move_counts = [this](const CachedRecord& record, RecordTable* child, int64_t sign) {
    counts_.Add(record, -sign);
    if (child != nullptr) child->counts_.Add(record, sign);
  };
  const ChangeList no_changes;
  const ChangeList& frozen_changes = frozen_changes_ ? *frozen_changes_ : no_changes;
  for (RecordTable* child : children) {
    child->records_.reserve((frozen_changes.size() + changes_.size()) * 9 / 16);
    child->missing_lower_bound_ = missing_lower_bound_;
  }
  std::array<ChangeList, 2> frozen_parts;
  visit_records(frozen_changes, [&](const RecordPointer& record, RecordTable* child) {
    add_to_cache(record, child);
    if (child != nullptr) frozen_parts[child == children[0] ? 0 : 1].push_back(record);
  });
  for (const size_t side : {0, 1})
    children[side]->frozen_changes_ = std::make_shared<const ChangeList>(std::move(frozen_parts[side]));
  visit_records(changes_, [&](RecordPointer& record, RecordTable* child) {
    if (!record->superseded) move_counts(*record, child, 1);
    add_to_cache(record, child);
    if (child != nullptr) child->changes_.push_back(std::move(record));
  });
  visit_records(replaced_records_, [&](RecordPointer& record, RecordTable* child) {
    move_counts(*record, child, -1);
    if (child != nullptr) child->replaced_records_.push_back(std::move(record));
  });
  return shared_changes;
}

void RecordTable::SetSources(GroupIndex::Pointer index, const RecordCounts& source_counts) {
  index_ = std::move(index);
  if (source_counts.missing_count > source_counts_.missing_count) has_no_kept_locations_ = false;
  counts_.Add(std::exchange(source_counts_, source_counts), -1);
  counts_.Add(source_counts, 1);
}

RecordCounts RecordTable::GetOwnCounts() const {
  RecordCounts counts = counts_;
  counts.Add(source_counts_, -1);
  return counts;
}

bool RecordTable::Evict(size_t step_count) {
  auto slot = records_.find(std::string_view(eviction_cursor_));
  if (slot == records_.end()) slot = records_.begin();
  auto next_slot = slot;
  for (size_t count = 0; next_slot != records_.end() && count < step_count; ++count) {
    next_slot++->record->PrefetchMemory();
  }
  for (; slot != records_.end() && step_count > 0; --step_count) {
    CachedRecord& record = *slot->record;
    if (IsUncommitted(record) || std::exchange(record.referenced, false)) {
      ++slot;
      continue;
    }
    if (record.exists()) complete_ = false;
    CountMemory(record, -1);
    records_.erase(slot++);
  }
  eviction_cursor_ = slot == records_.end() ? std::string_view() : slot->record->key();
  return slot == records_.end();
}

}  // namespace kaskade

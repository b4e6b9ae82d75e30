#include "store/index/key_changes.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/instrumentation.h"
#include "store/fork.h"

namespace kaskade {
namespace {

using Predecessor = CachedRecord::Predecessor;

std::string_view GetKey(const KeyChange& change) { return change.record->key(); }

RecordPointer ParseRecord(std::string_view value) {
  const IndexedRecord indexed = IndexedRecord::Parse(value);
  return CachedRecord::Create(indexed.record, indexed.missing, indexed.location);
}

// Returns one change for each key, in key order.
std::vector<KeyChange> CollectKeyChanges(const ChangeList& changes) {
  std::vector<const CachedRecord*> versions;
  versions.reserve(changes.size());
  for (const RecordPointer& record : changes) versions.emplace_back(record.get())->PrefetchMemory();
  std::ranges::stable_sort(versions, {}, &CachedRecord::key);
  std::vector<KeyChange> key_changes;
  key_changes.reserve(versions.size());
  for (const CachedRecord* version : versions) {
    if (key_changes.empty() || key_changes.back().record->key() != version->key()) {
      key_changes.push_back({version, version->predecessor, version->predecessor_index, version->equals_predecessor});
    } else {
      key_changes.back().record = version;
      key_changes.back().equals_predecessor &= version->equals_predecessor;
    }
  }
  return key_changes;
}

struct NewEntry {
  std::pair<LogIndex, uint64_t> index_and_hash;
  KeyChange* change;
};

// Makes the suffixes of `entries`, which ascend, long where the index has a record of `group` with the short one.
void AvoidStoredSuffixes(const GroupIndex& group, std::span<const NewEntry> entries) {
  constexpr size_t kMaxPassedEntryCount = 256;  // A seek reads about as much.
  std::string suffix;                           // Of the first of `entries`.
  const auto skip_entries = [&](size_t count) {
    entries = entries.subspan(count);
    suffix.clear();
    if (!entries.empty()) AppendShortSuffix(entries[0].index_and_hash.first, entries[0].index_and_hash.second, suffix);
  };
  skip_entries(0);
  for (bool needs_seek = !entries.empty(); std::exchange(needs_seek, false);) {
    size_t passed_count = 0;
    const auto visit = [&](std::string_view stored_suffix, IndexValue value) {
      for (; !entries.empty() && suffix <= stored_suffix; skip_entries(1)) {
        if (value && suffix == stored_suffix) entries[0].change->suffix = SuffixForm::kLong;
        passed_count = 0;
      }
      needs_seek = ++passed_count > kMaxPassedEntryCount;
      return !entries.empty() && !needs_seek;
    };
    group.ScanEntries({IndexKeySpace::kByIndex, suffix}, visit, DiskWait::kAllowed);
  }
}

}  // namespace

void KeyChanges::AddGroup(const GroupChanges& group) {
  std::vector<KeyChange>& changes = changes_[group.index->instance()] = CollectKeyChanges(*group.changes);
  sorted_counts_[group.index->instance()] = changes.size();
  for (KeyChange& change : changes) {
    ResolvePredecessor(*group.index, change);
    if (change.predecessor == Predecessor::kAbsent) continue;
    change.predecessor_suffix = FindSuffixForm(group.GetInstance(), GetKey(change), change.predecessor_index);
    if (change.record->index == change.predecessor_index) change.suffix = change.predecessor_suffix;
  }
}

// A suffix is unique among a group's records in all its instances, so a record keeps it when it leaves a source.
bool KeyChanges::ChooseSuffixes(const GroupChanges& group) {
  std::vector<NewEntry> entries;
  for (KeyChange& change : changes_.at(group.GetInstance())) {
    if (change.HasRecord() && !change.suffix)
      entries.push_back({{change.record->index, HashKey(GetKey(change))}, &change});
  }
  std::ranges::sort(entries, {}, &NewEntry::index_and_hash);
  for (size_t rank = 0; rank < entries.size(); ++rank) {
    const bool is_taken = rank != 0 && entries[rank - 1].index_and_hash == entries[rank].index_and_hash;
    entries[rank].change->suffix = is_taken ? SuffixForm::kLong : SuffixForm::kShort;
  }
  const auto may_be_stored = [&](const NewEntry& entry) {
    return entry.index_and_hash.first <= group.max_stored_index;
  };
  AvoidStoredSuffixes(*group.index, {entries.begin(), std::ranges::partition_point(entries, may_be_stored)});
  return std::ranges::any_of(entries, [](const NewEntry& entry) { return entry.change->suffix == SuffixForm::kLong; });
}

// The hash tables answer this without a read, unless the suffix is long.
SuffixForm KeyChanges::FindSuffixForm(GroupInstance instance, std::string_view key, LogIndex index) {
  std::string index_key = MakeIndexKey(instance, IndexKeySpace::kByIndex);
  AppendShortSuffix(index, HashKey(key), index_key);
  const IndexValue value = *index_.Get(*index_.GetVersion(), index_key.append(key), DiskWait::kAllowed, buffer_);
  return value ? SuffixForm::kLong : SuffixForm::kShort;
}

RecordPointer KeyChanges::ReadRecord(GroupInstance instance, std::string_view key) {
  const IndexValue value = *index_.Get(*index_.GetVersion(), MakeIndexKey(instance, IndexKeySpace::kByKey, key),
                                       DiskWait::kAllowed, buffer_);
  return value ? ParseRecord(*value) : nullptr;
}

// The node's thread has subtracted a known predecessor from the group's counts, whichever instance holds it. An unknown
// one is neither missing nor a blob.
void KeyChanges::ResolvePredecessor(const GroupIndex& group, KeyChange& change) {
  if (change.predecessor == Predecessor::kAbsent) return;
  const bool was_known = change.predecessor != Predecessor::kUnknown;
  const std::string_view key = change.record->key();
  RecordPointer previous;
  for (size_t rank = 0; !previous && rank < group.sources().size() && group.InheritsKey(key); ++rank) {
    previous = ReadRecord(group.sources()[rank], key);
    if (!previous || KASKADE_PLANTED_BUG("change_stays_in_source")) continue;
    const SuffixForm suffix = RemoveFromSource(group.sources()[rank], previous);
    if (change.record->index == previous->index) change.suffix = suffix;
  }
  if (previous) {
    change.predecessor = Predecessor::kAbsent;
    job_.count_changes[group.instance()].Add(*previous, 1);
  } else if (!was_known) {
    previous = ReadRecord(group.instance(), key);
    change.predecessor = previous ? Predecessor::kPresent : Predecessor::kAbsent;
    if (!previous) return;
    change.predecessor_index = previous->index;
  }
  if (was_known) return;
  FreePayload(*previous);
  job_.index_garbage.AddReplacement(2 * previous->encoded().size(), change.record->GetIndexBytes());
}

SuffixForm KeyChanges::RemoveFromSource(GroupInstance source, const RecordPointer& record) {
  const SuffixForm suffix = FindSuffixForm(source, record->key(), record->index);
  job_.count_changes[source].Add(*record, -1);
  changes_[source].push_back({.record = source_records_.emplace_back(record).get(),
                              .predecessor = record->missing ? Predecessor::kMissing : Predecessor::kPresent,
                              .predecessor_index = record->index,
                              .is_removal = true,
                              .predecessor_suffix = suffix});
  return suffix;
}

void KeyChanges::SeparateSources() {
  SortChanges();
  if (!job_.checkpoint.forks) return;
  WorkBudget budget = job_.separation_budget;
  for (RetiredInstance& source : job_.checkpoint.forks->retired_instances) {
    if (!source.is_separated && !budget.IsSpent()) SeparateSource(source, budget);
  }
  SortChanges();
}

void KeyChanges::SeparateSource(RetiredInstance& source, WorkBudget& budget) {
  std::vector<const GroupIndex*> heirs;
  for (const GroupChanges& group : job_.groups) {
    if (std::ranges::count(group.index->sources(), source.instance) != 0) heirs.push_back(group.index.get());
  }
  if (heirs.empty()) return;
  const std::vector<KeyChange>& removals = changes_[source.instance];
  const size_t changed_count = removals.size();
  source.is_separated = true;
  GroupIndex(index_, source.instance).ScanValues({.first = source.next_key}, [&](std::string_view value) {
    const RecordPointer record = ParseRecord(value);
    const std::string_view key = record->key();
    if (budget.IsSpent()) {
      source.next_key = key;
      return source.is_separated = false;
    }
    if (std::ranges::binary_search(std::span(removals).first(changed_count), key, {}, GetKey)) return true;
    const SuffixForm suffix = RemoveFromSource(source.instance, record);
    budget.Charge(record->GetIndexBytes() + key.size());
    job_.index_garbage.AddReplacement(2 * value.size(), 0);
    const auto heir = std::ranges::find_if(heirs, [&](const GroupIndex* group) { return group->InheritsKey(key); });
    if (heir != heirs.end() && (heirs.size() > 1 || !KASKADE_PLANTED_BUG("delete_drops_source"))) {
      changes_[(*heir)->instance()].push_back({.record = record.get(), .suffix = suffix});
      job_.count_changes[(*heir)->instance()].Add(*record, 1);
    } else if (!IsSharedKey(key)) {
      FreePayload(*record);
      FreeBlob(*record, source.blob_instance);
    }
    return true;
  });
}

uint64_t KeyChanges::DropInstance(const RemovedInstance& instance) {
  uint64_t bytes = 0;
  if (instance.is_separated) return bytes;
  GroupIndex(index_, instance.instance).ScanValues({}, [&](std::string_view value) {
    const RecordPointer record = ParseRecord(value);
    FreePayload(*record);
    if (!instance.removes_all_blobs) FreeBlob(*record, instance.blob_instance);
    bytes += 2 * value.size();  // It is in the key space kByIndex too.
    return true;
  });
  return bytes;
}

void KeyChanges::FreePayload(const CachedRecord& record) {
  if (record.location != 0)
    job_.dead_bytes[GetSegment(record.location)] += GetChargedBytes(record.location, record.Parse());
}

void KeyChanges::FreeBlob(const CachedRecord& record, GroupInstance blob_instance) {
  const std::optional<RequestId> blob = record.has_blob ? record.Parse().blob : std::nullopt;
  if (blob) (record.missing ? job_.unneeded_kept_blobs : dead_blobs_).push_back({blob_instance, *blob});
}

void KeyChanges::SortChanges() {
  for (auto& [instance, changes] : changes_) {
    const auto middle =
        changes.begin() + static_cast<ptrdiff_t>(std::exchange(sorted_counts_[instance], changes.size()));
    if (!std::ranges::is_sorted(middle, changes.end(), {}, GetKey))
      std::ranges::sort(middle, changes.end(), {}, GetKey);
    std::ranges::inplace_merge(changes, middle, {}, GetKey);
  }
}

}  // namespace kaskade

#include "store/index/key_changes.h"

#include <algorithm>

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

}  // namespace

void KeyChanges::AddGroup(const GroupChanges& group) {
  std::vector<KeyChange>& changes = changes_[group.index->instance()] = CollectKeyChanges(*group.changes);
  sorted_counts_[group.index->instance()] = changes.size();
  for (KeyChange& change : changes) ResolvePredecessor(*group.index, change);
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
    if (previous && !KASKADE_PLANTED_BUG("change_stays_in_source")) RemoveFromSource(group.sources()[rank], previous);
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

void KeyChanges::RemoveFromSource(GroupInstance source, const RecordPointer& record) {
  job_.count_changes[source].Add(*record, -1);
  changes_[source].push_back({.record = source_records_.emplace_back(record).get(),
                              .predecessor = record->missing ? Predecessor::kMissing : Predecessor::kPresent,
                              .predecessor_index = record->index,
                              .is_removal = true});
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
    RemoveFromSource(source.instance, record);
    budget.Charge(record->GetIndexBytes() + key.size());
    job_.index_garbage.AddReplacement(2 * value.size(), 0);
    const auto heir = std::ranges::find_if(heirs, [&](const GroupIndex* group) { return group->InheritsKey(key); });
    if (heir != heirs.end() && (heirs.size() > 1 || !KASKADE_PLANTED_BUG("delete_drops_source"))) {
      changes_[(*heir)->instance()].push_back({record.get()});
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

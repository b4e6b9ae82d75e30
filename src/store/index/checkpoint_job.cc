#include "store/index/checkpoint_job.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "store/blob/pack_store.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

using Predecessor = CachedRecord::Predecessor;

// The net change of one key in a generation.
struct KeyChange {
  const CachedRecord* record = nullptr;            // Its last version.
  Predecessor predecessor = Predecessor::kAbsent;  // What the index holds.
  LogIndex predecessor_index = 0;
  bool equals_predecessor = false;
};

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

void CountDeadPayload(const IndexedRecord& indexed, CheckpointJob& job) {
  if (indexed.location == 0) return;
  job.dead_bytes[GetSegment(indexed.location)] += GetChargedBytes(indexed.location, indexed.record);
}

void ResolvePredecessors(const RecordIndex& index, GroupInstance instance, std::vector<KeyChange>& changes,
                         CheckpointJob& job) {
  std::string key = MakeIndexKey(instance, IndexKeySpace::kByKey);
  const size_t prefix_size = key.size();
  std::string buffer;
  for (KeyChange& change : changes) {
    if (change.predecessor != Predecessor::kUnknown) continue;
    key.resize(prefix_size);
    key.append(change.record->key());
    const IndexValue value = *index.Get(key, DiskWait::kAllowed, buffer);
    change.predecessor = value ? Predecessor::kPresent : Predecessor::kAbsent;
    if (!value) continue;
    const IndexedRecord indexed = IndexedRecord::Parse(*value);
    change.predecessor_index = indexed.record.position.index;
    CountDeadPayload(indexed, job);
    job.index_garbage.AddReplacement(2 * value->size(), change.record->GetIndexBytes());
  }
}

// Writes the key space kByIndex or kMissing.
void WriteIndexOrder(GroupInstance instance, IndexKeySpace space, const std::vector<KeyChange>& changes,
                     IndexUpdate& writer) {
  struct Item {
    std::pair<LogIndex, uint64_t> index_and_hash;
    const CachedRecord* record;  // Null for a deletion.
  };
  const bool only_missing = space == IndexKeySpace::kMissing;
  std::vector<Item> items;
  for (const KeyChange& change : changes) {
    const CachedRecord& record = *change.record;
    const bool was_listed =
        only_missing ? change.predecessor == Predecessor::kMissing : change.predecessor != Predecessor::kAbsent;
    const bool is_listed = only_missing ? record.missing : record.exists();
    if (was_listed == is_listed && (!is_listed || change.equals_predecessor)) continue;
    const uint64_t hash = HashKey(record.key());
    if (is_listed) items.push_back({{record.index, hash}, &record});
    if (was_listed && !(is_listed && change.predecessor_index == record.index)) {
      items.push_back({{change.predecessor_index, hash}, nullptr});
    }
  }
  std::ranges::sort(items, {}, &Item::index_and_hash);
  std::string key = MakeIndexKey(instance, space);
  const size_t prefix_size = key.size();
  for (const Item& item : items) {
    key.resize(prefix_size);
    AppendBigEndian(item.index_and_hash.first, key);
    AppendBigEndian(item.index_and_hash.second, key);
    if (item.record != nullptr) {
      writer.Add(key, item.record->encoded());
    } else {
      writer.Add(key, std::nullopt);
    }
  }
}

void WriteKeyOrder(GroupInstance instance, const std::vector<KeyChange>& changes, IndexUpdate& writer) {
  std::string key = MakeIndexKey(instance, IndexKeySpace::kByKey);
  const size_t prefix_size = key.size();
  std::string value;
  for (const KeyChange& change : changes) {
    const CachedRecord& record = *change.record;
    key.resize(prefix_size);
    key.append(record.key());
    if (record.exists()) {
      value.clear();
      IndexedRecord::AppendValue(record.encoded(), record.missing, record.location, value);
      writer.Add(key, value);
    } else if (change.predecessor != Predecessor::kAbsent) {
      writer.Add(key, std::nullopt);
    }
  }
}

void WriteGroup(const GroupChanges& group, const std::vector<KeyChange>& changes, Sequence sequence,
                IndexUpdate& writer) {
  for (const KeyChange& change : changes) change.record->PrefetchMemory();
  WriteIndexOrder(group.instance, IndexKeySpace::kByIndex, changes, writer);
  WriteKeyOrder(group.instance, changes, writer);
  WriteIndexOrder(group.instance, IndexKeySpace::kMissing, changes, writer);
  for (const Sequence chunk : group.dropped_result_chunks) {
    writer.Add(MakeIndexKey(group.instance, IndexKeySpace::kResults, chunk), std::nullopt);
  }
  if (group.new_results.empty()) return;
  writer.Add(MakeIndexKey(group.instance, IndexKeySpace::kResults, sequence), Encode(group.new_results));
}

// Bounds the work that the node's thread has with the tombstones, and the space that their removal needs at first.
struct PurgeBudget {
  bool IsSpent() const { return count == 0 || bytes == 0; }

  size_t count = 0;
  uint64_t bytes = 0;
};

void FindTombstones(const RecordIndex& index, GroupChanges& group, PurgeBudget& budget) {
  if (group.purged_through >= group.purge_horizon || budget.IsSpent()) return;
  const std::string begin = MakeIndexKey(group.instance, IndexKeySpace::kByIndex, group.purged_through + 1);
  group.purged_through = group.purge_horizon;
  index.Scan(begin, MakeIndexLimit(group.instance, IndexKeySpace::kByIndex), [&](std::string_view value) {
    const RecordView record = RecordView::ParseTrusted(value);
    if (record.position.index > group.purge_horizon) return false;
    if (record.kind != EntryKind::kDelete) return true;
    group.tombstones.push_back(CachedRecord::Create(record, false, 0));
    budget = {budget.count - 1, SubtractOrZero(budget.bytes, group.tombstones.back()->GetIndexBytes())};
    if (budget.IsSpent()) group.purged_through = record.position.index - 1;
    return !budget.IsSpent();
  });
}

void SyncSurvivorSegments(StoreContext& context, const std::vector<SegmentId>& segments) {
  context.DelaySync();
  for (const SegmentId segment : segments) {
    const auto file = File::Open(context.layout.GetSegmentPath(segment));
    context.RequireOk(file.ok() ? context.file_system.Sync(**file) : file.status());
  }
  context.RequireOk(context.file_system.SyncDirectory(context.layout.segments()));
}

}  // namespace

void RunCheckpointJob(StoreContext& context, RecordIndex& index, CheckpointJob& job,
                      std::atomic<uint64_t>& unprocessed_change_count) {
  // Each of the two passes over a group counts for half of its changes. A pass may be repeated on a full disk.
  const auto count_pass = [&](const GroupChanges& group) {
    unprocessed_change_count -= std::min<uint64_t>(unprocessed_change_count, group.changes->size() / 2);
  };
  if (job.has_new_survivors) SyncSurvivorSegments(context, job.unsynced_segments);
  std::vector<DroppedInstance> dropped_instances;
  for (const GroupInstance instance : job.removed_instances) {
    DroppedInstance& dropped = dropped_instances.emplace_back(DroppedInstance{instance});
    index.Scan(MakeIndexKey(instance, IndexKeySpace::kByKey), MakeIndexLimit(instance, IndexKeySpace::kByKey),
               [&](std::string_view value) {
                 CountDeadPayload(IndexedRecord::Parse(value), job);
                 dropped.bytes += 2 * value.size();  // It is in the key space kByIndex too.
                 return true;
               });
    context.RequireOk(context.file_system.Remove(context.layout.GetBlobDirectory(instance)));
    context.RequireOk(context.packs->RemoveInstance(instance));
  }

  std::ranges::sort(job.groups, {}, &GroupChanges::instance);
  std::vector<std::vector<KeyChange>> key_changes;
  for (const GroupChanges& group : job.groups) {
    ResolvePredecessors(index, group.instance, key_changes.emplace_back(CollectKeyChanges(*group.changes)), job);
    count_pass(group);
  }
  for (SavedSegment& segment : job.checkpoint.segments) {
    const auto dead = job.dead_bytes.find(segment.id);
    if (dead != job.dead_bytes.end()) segment.live_bytes = SubtractOrZero(segment.live_bytes, dead->second);
  }

  const auto fill_update = [&](IndexUpdate& writer) {
    writer.Add(MakeCheckpointKey(), Encode(job.checkpoint));
    for (size_t group = 0; group < job.groups.size(); ++group) {
      WriteGroup(job.groups[group], key_changes[group], job.checkpoint.sequence, writer);
      count_pass(job.groups[group]);
    }
  };
  if (!context.RetryWhileDiskFull([&] { return index.Commit(job.index_file_bytes, dropped_instances, fill_update); }))
    return;

  for (auto& [segment, file] : job.removed_segments) {
    // A file that the journal or a pending read still has open must not become another segment.
    SegmentId expected = segment;
    const bool is_open = context.open_journal_segment.compare_exchange_strong(expected, 0) || file.use_count() > 1;
    context.RequireOk(is_open ? context.file_system.Remove(context.layout.GetSegmentPath(segment))
                              : context.spare_segments.Add(segment));
    file = nullptr;
  }
  PurgeBudget purge_budget{context.options.checkpoint_records / 2 + 1, job.max_purge_bytes};
  for (GroupChanges& group : job.groups) FindTombstones(index, group, purge_budget);
}

}  // namespace kaskade

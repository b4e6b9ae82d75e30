#include "store/index/checkpoint_job.h"

#include <algorithm>
#include <tuple>

#include "base/checksum.h"
#include "base/codec.h"
#include "store/blob/pack_store.h"
#include "store/blob/stored_blobs.h"
#include "store/disk/arithmetic.h"
#include "store/index/key_changes.h"

namespace kaskade {
namespace {

using Predecessor = CachedRecord::Predecessor;

// Writes the key space kByIndex or kMissing.
void WriteIndexOrder(GroupInstance instance, IndexKeySpace space, const std::vector<KeyChange>& changes,
                     IndexUpdate& writer) {
  struct Item {
    std::tuple<LogIndex, uint64_t, std::string_view> suffix;  // A short one has no key.
    const CachedRecord* record;                               // Null for a deletion.
  };
  const bool only_missing = space == IndexKeySpace::kMissing;
  std::vector<Item> items;
  for (const KeyChange& change : changes) {
    const CachedRecord& record = *change.record;
    const bool was_listed =
        only_missing ? change.predecessor == Predecessor::kMissing : change.predecessor != Predecessor::kAbsent;
    const bool is_listed = change.HasRecord() && (record.missing || !only_missing);
    if (was_listed == is_listed && (!is_listed || change.equals_predecessor)) continue;
    const uint64_t hash = HashKey(record.key());
    const auto get_key = [&](std::optional<SuffixForm> form) { return form == SuffixForm::kLong ? record.key() : ""; };
    if (is_listed) items.push_back({{record.index, hash, get_key(change.suffix)}, &record});
    if (was_listed && !(is_listed && change.predecessor_index == record.index)) {
      items.push_back({{change.predecessor_index, hash, get_key(change.predecessor_suffix)}, nullptr});
    }
  }
  std::ranges::sort(items, {}, &Item::suffix);
  std::string key = MakeIndexKey(instance, space);
  const size_t prefix_size = key.size();
  for (const Item& item : items) {
    key.resize(prefix_size);
    const auto& [index, hash, record_key] = item.suffix;
    AppendShortSuffix(index, hash, key);
    key.append(record_key);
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
    if (change.HasRecord()) {
      value.clear();
      IndexedRecord::AppendValue(record.encoded(), record.missing, record.location, value);
      writer.Add(key, value);
    } else if (change.predecessor != Predecessor::kAbsent) {
      writer.Add(key, std::nullopt);
    }
  }
}

// The IDs ascend, since results are dropped from the oldest on.
void WriteResults(const RecordIndex& index, const GroupChanges& group, Sequence sequence, IndexUpdate& writer) {
  const auto make_key = [&](Sequence chunk) {
    return MakeIndexKey(group.GetInstance(), IndexKeySpace::kResults, chunk);
  };
  for (const Sequence chunk : group.dropped_result_chunks) writer.Add(make_key(chunk), std::nullopt);
  std::string buffer;
  for (const auto& [chunk, holder] : group.inherited_result_chunks) {
    const std::string key = MakeIndexKey(holder, IndexKeySpace::kResults, chunk);
    std::optional<std::string_view> value = *index.Get(*index.GetVersion(), key, DiskWait::kAllowed, buffer);
    if (auto results = value ? Decode<std::vector<RequestResult>>(*value) : std::nullopt) {
      std::erase_if(*results, [&](const RequestResult& item) { return item.position.index <= group.trimmed_index; });
      value = buffer = Encode(*results);
    }
    writer.Add(make_key(chunk), value);
  }
  if (!group.new_results.empty()) writer.Add(make_key(sequence), Encode(group.new_results));
}

void WriteRecords(GroupInstance instance, const std::vector<KeyChange>& changes, IndexUpdate& writer) {
  for (const KeyChange& change : changes) change.record->PrefetchMemory();
  WriteIndexOrder(instance, IndexKeySpace::kByIndex, changes, writer);
  WriteKeyOrder(instance, changes, writer);
  WriteIndexOrder(instance, IndexKeySpace::kMissing, changes, writer);
}

void FindTombstones(GroupChanges& group, WorkBudget& budget) {
  if (group.purged_through >= group.purge_horizon || budget.IsSpent()) return;
  const IndexRange range = IndexRange::FromIndex(IndexKeySpace::kByIndex, group.purged_through + 1);
  group.purged_through = group.purge_horizon;
  group.index->ScanValues(range, [&](std::string_view value) {
    const RecordView record = RecordView::ParseTrusted(value);
    if (record.position.index > group.purge_horizon) return false;
    if (record.kind != EntryKind::kDelete) return true;
    budget.Charge(group.tombstones.emplace_back(CachedRecord::Create(record, false, 0))->GetIndexBytes());
    if (budget.IsSpent()) group.purged_through = record.position.index - 1;
    return !budget.IsSpent();
  });
}

// Applies the job's findings to the state that it saves.
void CorrectCheckpoint(CheckpointJob& job) {
  for (SavedSegment& segment : job.checkpoint.segments) {
    const auto dead = job.dead_bytes.find(segment.id);
    if (dead != job.dead_bytes.end()) segment.live_bytes = SubtractOrZero(segment.live_bytes, dead->second);
  }
  for (SavedGroup& group : job.checkpoint.groups) group.counts.Add(job.count_changes[group.header.instance], 1);
  if (!job.checkpoint.forks) return;
  for (RetiredInstance& retired : job.checkpoint.forks->retired_instances)
    retired.counts.Add(job.count_changes[retired.instance], 1);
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
  KeyChanges key_changes(index, job);
  std::vector<DroppedInstance> dropped_instances;
  for (const RemovedInstance& removed : job.removed_instances) {
    dropped_instances.push_back({removed.instance, key_changes.DropInstance(removed)});
    if (!removed.removes_all_blobs) continue;
    context.RequireOk(context.file_system.Remove(context.layout.GetBlobDirectory(removed.blob_instance)));
    context.RequireOk(context.packs->RemoveInstance(removed.blob_instance));
  }

  std::ranges::sort(job.groups, {}, &GroupChanges::GetInstance);
  for (const GroupChanges& group : job.groups) {
    key_changes.AddGroup(group);
    if (key_changes.ChooseSuffixes(group))
      context.RequireOk(context.identity->RaiseFormatVersion(kLongSuffixFormatVersion));
    count_pass(group);
  }
  key_changes.SeparateSources();
  // This precedes the commit, after which nothing would name them. The deletions of their groups are durable.
  if (!key_changes.dead_blobs().empty()) RemoveBlobs(context, key_changes.dead_blobs());
  CorrectCheckpoint(job);

  const auto fill_update = [&](IndexUpdate& writer) {
    writer.Add(MakeCheckpointKey(), Encode(job.checkpoint));
    auto group = job.groups.begin();
    for (const auto& [instance, changes] : key_changes.changes()) {
      WriteRecords(instance, changes, writer);
      if (group == job.groups.end() || group->GetInstance() != instance) continue;
      WriteResults(index, *group, job.checkpoint.sequence, writer);
      count_pass(*group++);
    }
  };
  const auto commit = [&] {
    // It reads the checkpoint back from the new run, for the backup of the manifest.
    Status status = index.Commit(job.index_file_bytes, dropped_instances, fill_update);
    if (status.code() != StatusCode::kNoSpace) context.RequireIntactIndex(status);
    return status;
  };
  if (!context.RetryWhileDiskFull(commit)) return;

  for (auto& [segment, file] : job.removed_segments) {
    // A file that the journal or a pending read still has open must not become another segment.
    SegmentId expected = segment;
    const bool is_open = context.open_journal_segment.compare_exchange_strong(expected, 0) || file.use_count() > 1;
    context.RequireOk(is_open ? context.file_system.Remove(context.layout.GetSegmentPath(segment))
                              : context.spare_segments.Add(segment));
    file = nullptr;
  }
  for (GroupChanges& group : job.groups) FindTombstones(group, job.purge_budget);
}

}  // namespace kaskade

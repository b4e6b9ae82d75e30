#include "store/index/checkpointer.h"

#include "base/instrumentation.h"
#include "store/salvage/commit_proof_file.h"
#include "store/time_floor.h"

namespace kaskade {

constexpr Duration kGroupRemovalDelay = 1s;  // Lets several deleted groups share their two checkpoints.
constexpr uint64_t kMaxPendingCheckpoints = 4;
constexpr uint64_t kMaxPendingCheckpointsInBacklog = 5;
constexpr uint64_t kTypicalRecordBytes = 256;
constexpr uint64_t kTypicalOperationsPerRecord = 3;
constexpr int kStepIntervalFactor = 2;  // Jobs that separate sources run during at most half of the time.

bool Checkpointer::HasChangesFor(uint64_t checkpoint_count) const {
  const DiskStoreOptions& options = state_.context.options;
  const uint64_t record_count = checkpoint_count * options.checkpoint_records;
  return state_.payload_bytes_to_replay >= checkpoint_count * options.checkpoint_bytes ||
         state_.totals.change_count >= record_count ||
         state_.totals.change_bytes >= record_count * kTypicalRecordBytes ||
         state_.sequence - state_.checkpoint_sequence >= record_count * kTypicalOperationsPerRecord;
}

// Counting the running job's backlog admits writes at the rate of its progress, instead of stopping them until it ends.
bool Checkpointer::IsBacklogged() const {
  return HasChangesFor(kMaxPendingCheckpoints) ||
         state_.totals.change_count + unprocessed_change_count_ >=
             kMaxPendingCheckpoints * state_.context.options.checkpoint_records;
}

bool Checkpointer::HasMaxChanges() const { return HasChangesFor(kMaxPendingCheckpointsInBacklog); }

LogIndex Checkpointer::GetPurgeLimit(const CheckpointedGroup& group) const {
  // Its rebuild installs the source's tombstones, and then the source's horizon, which may be lower than its own.
  return group.snapshot.lineage == kDamagedLineage || store_ == nullptr ? 0 : group.snapshot.purge_horizon;
}

bool Checkpointer::CanPurgeTombstones() const {
  return state_.max_purge_bytes != 0 && std::ranges::any_of(state_.groups, [this](const auto& item) {
           const CheckpointedGroup& header = item.second->header;
           return header.purged_through < GetPurgeLimit(header);
         });
}

bool Checkpointer::CanSeparateSources() const {
  const auto has_sources = [](const auto& item) { return !item.second->records.index()->sources().empty(); };
  return !state_.retired_instances.empty() && state_.context.options.separation_records != 0 &&
         state_.max_separation_bytes != 0 && !IsBacklogged() && std::ranges::any_of(state_.groups, has_sources);
}

TimePoint Checkpointer::Poll(TimePoint now) {
  if (running_) return kNever;
  const TimePoint next_step_time = CanSeparateSources() ? step_time_ + kStepIntervalFactor * step_duration_ : kNever;
  const bool runs_step = now >= next_step_time;
  if (state_.HasRemovableInstances()) Request(now + kGroupRemovalDelay);
  const uint64_t bytes = std::max(state_.totals.change_index_bytes, state_.totals.index_garbage.shrinkage_bytes);
  if (now < deadline_ && !runs_step && !HasChangesFor(1) && bytes <= state_.max_change_bytes)
    return std::min(deadline_, next_step_time);
  if (runs_step) step_time_ = now;
  StartJob(runs_step);
  return kNever;
}

void Checkpointer::RunNow() {
  const std::shared_ptr<CheckpointJob> job = CaptureJob(/*separates_sources=*/false);
  state_.journal->SyncAndWait();
  RunCheckpointJob(state_.context, state_.index, *job, unprocessed_change_count_);
  FinishJob(*job);
}

void Checkpointer::StartJob(bool separates_sources) {
  const std::shared_ptr<CheckpointJob> job = CaptureJob(separates_sources);
  const bool removes_proofs =
      !job->removed_segments.empty() && job->removed_segments.begin()->first < kFirstSurvivorSegment;
  state_.journal->RunAfterSync([this, job, proofs = removes_proofs ? EncodeCommitProofs(state_) : std::string()] {
    StoreContext& context = state_.context;
    context.maintenance.Submit([this, job, proofs, &context] {
      if (!proofs.empty()) context.RequireOk(WriteCommitProofs(context, proofs));
      RunCheckpointJob(context, state_.index, *job, unprocessed_change_count_);
      context.Post([this, job] { FinishJob(*job); });
    });
  });
}

std::shared_ptr<CheckpointJob> Checkpointer::CaptureJob(bool separates_sources) {
  running_ = true;
  start_time_ = std::chrono::steady_clock::now();
  deadline_ = kNever;
  state_.journal->SealBatch();

  auto job = std::make_shared<CheckpointJob>();
  Checkpoint& checkpoint = job->checkpoint;
  checkpoint.sequence = state_.sequence;
  checkpoint.journal_end = state_.journal->end();
  checkpoint.next_survivor_segment = state_.next_survivor_segment;
  checkpoint.scrub_cursor = state_.scrub_cursor;
  job->index_file_bytes = state_.index_file_bytes;
  const DiskStoreOptions& options = state_.context.options;
  job->purge_budget = {options.checkpoint_records / 2 + 1, state_.max_purge_bytes};
  if (separates_sources) job->separation_budget = {options.separation_records, state_.max_separation_bytes};
  job->index_garbage = std::exchange(state_.totals.index_garbage, {});
  CaptureSegments(*job);
  for (const auto& [id, group] : state_.groups) CaptureGroup(*group, *job);
  for (const auto& [key, blob] : state_.released_blobs) {
    checkpoint.released_blobs.push_back({key.instance, key.id, blob.size});
  }
  if (!state_.move_targets.empty()) checkpoint.moves.emplace();
  for (const auto& [blob, key] : state_.move_targets) checkpoint.moves->push_back({blob.instance, blob.id, key});
  CaptureRemovals(*job);
  state_.forgotten_blobs.StartCheckpoint();
  ++state_.totals.active_generation;
  unprocessed_change_count_ = std::exchange(state_.totals.change_count, 0);
  state_.totals.change_bytes = 0;
  state_.totals.frozen_index_bytes = std::exchange(state_.totals.change_index_bytes, 0);
  state_.checkpoint_sequence = state_.sequence;
  state_.payload_bytes_to_replay = 0;
  state_.has_unknown_predecessors = false;
  return job;
}

void Checkpointer::CaptureSegments(CheckpointJob& job) {
  for (const auto& [id, segment] : state_.segments.segments()) {
    if (segment.collected) {
      job.removed_segments[id] = nullptr;
    } else {
      const auto unclaimed = state_.unclaimed_bytes.find(id);
      const uint64_t unclaimed_bytes = unclaimed != state_.unclaimed_bytes.end() ? unclaimed->second : 0;
      job.checkpoint.segments.push_back({id, segment.size, SubtractOrZero(segment.live_bytes, unclaimed_bytes)});
    }
  }
  state_.removing_segment_bytes = state_.segments.collected_bytes();
  for (auto& [id, file] : job.removed_segments) file = state_.segments.Remove(id);
  job.has_new_survivors = !state_.unsynced_survivor_segments.empty();
  for (const auto& [id, has_unsynced_bytes] : std::exchange(state_.unsynced_survivor_segments, {})) {
    if (has_unsynced_bytes && state_.segments.segments().contains(id)) job.unsynced_segments.push_back(id);
  }
}

void Checkpointer::CaptureGroup(GroupStorage& group, CheckpointJob& job) {
  CheckpointedGroup& header = group.header;
  if (!group.new_results.empty()) {
    header.result_chunks.push_back({state_.sequence, group.new_results.back().position.index});
  }
  group.lowest_new_tombstone = std::numeric_limits<LogIndex>::max();
  job.groups.push_back({.index = group.records.index(),
                        .max_stored_index = group.records.max_frozen_index(),
                        .changes = group.records.FreezeChanges(),
                        .inherited_result_chunks = std::exchange(group.inherited_result_chunks, {}),
                        .trimmed_index = header.result_chunks.empty() ? 0 : header.result_chunks[0].trimmed_through,
                        .new_results = std::exchange(group.new_results, {}),
                        .dropped_result_chunks = std::exchange(group.dropped_result_chunks, {}),
                        .purged_through = header.purged_through,
                        .purge_horizon = GetPurgeLimit(header)});
  SavedGroup& saved = job.checkpoint.groups.emplace_back(SavedGroup{header, group.records.GetOwnCounts()});
  if (group.blob_instance != header.instance)
    saved.inheritance.emplace() = {group.blob_instance, group.records.index()->sources()};
  for (const TailEntry& entry : group.tail) {
    saved.tail.push_back({std::string(entry.record->encoded()), entry.request, entry.issued_unix_us, entry.result,
                          entry.record->missing, entry.record->location});
    if (entry.side_records.empty()) continue;
    std::vector<std::string>& side_records = saved.tail.back().side_records.emplace();
    for (const RecordPointer& record : entry.side_records) side_records.emplace_back(record->encoded());
  }
  for (const auto& [id, size] : group.unused_blobs) saved.unused_blobs.push_back({group.blob_instance, id, size});
}

// A deleted group's last changes enter the index first. The next job can then count its payloads in one scan.
void Checkpointer::CaptureRemovals(CheckpointJob& job) {
  for (const GroupInstance instance : state_.checkpointed_deleted_instances) {
    const auto retired = state_.retired_instances.extract(instance);
    const GroupInstance blob_instance = retired ? retired.mapped().blob_instance : instance;
    job.removed_instances.push_back(
        {instance, blob_instance, retired && retired.mapped().is_separated,
         state_.ListRelatives(blob_instance).empty() || KASKADE_PLANTED_BUG("delete_removes_shared_blobs")});
  }
  std::set<GroupInstance> unused_instances;
  for (const auto& [instance, retired] : state_.retired_instances) unused_instances.insert(instance);
  for (DeletedGroup& group : std::exchange(state_.deleted_groups, {})) {
    unused_instances.insert(group.index->instance());
    job.groups.push_back({.index = std::move(group.index), .changes = std::move(group.changes)});
  }
  for (const GroupChanges& group : job.groups) {
    for (const GroupInstance source : group.index->sources()) unused_instances.erase(source);
  }
  job.checkpoint.deleted_instances.assign(unused_instances.begin(), unused_instances.end());
  state_.checkpointed_deleted_instances = job.checkpoint.deleted_instances;
  if (state_.tree.root_count == 0 || !state_.context.writes_commit_proofs) return;
  SavedForks& forks = job.checkpoint.forks.emplace() = {state_.tree};
  for (const auto& [instance, retired] : state_.retired_instances) forks.retired_instances.push_back(retired);
}

// A group of the job may have been forked or deleted since, and then has a retired instance.
void Checkpointer::ApplyCountChanges(const CheckpointJob& job) {
  for (const auto& [id, group] : state_.groups) {
    const auto change = job.count_changes.find(group->header.instance);
    if (change != job.count_changes.end()) group->records.AddToOwnCounts(change->second);
  }
  for (auto& [instance, retired] : state_.retired_instances) {
    const auto change = job.count_changes.find(instance);
    if (change != job.count_changes.end()) retired.counts.Add(change->second, 1);
  }
  if (!job.checkpoint.forks) return;
  for (const RetiredInstance& saved : job.checkpoint.forks->retired_instances) {
    RetiredInstance& retired = state_.retired_instances.at(saved.instance);
    retired.next_key = saved.next_key;
    retired.is_separated = saved.is_separated;
  }
  state_.UpdateSources();
}

void Checkpointer::FinishJob(CheckpointJob& job) {
  running_ = false;
  const Duration duration = std::chrono::steady_clock::now() - start_time_;
  state_.checkpoint_duration = std::max(state_.checkpoint_duration * 7 / 8, duration);
  if (!job.separation_budget.IsSpent()) step_duration_ = duration;
  unprocessed_change_count_ = 0;
  state_.removing_segment_bytes = 0;
  state_.forgotten_blobs.FinishCheckpoint();
  ++state_.totals.committed_generation;
  state_.totals.frozen_index_bytes = 0;
  state_.index_garbage.replaced_bytes += job.index_garbage.replaced_bytes;
  state_.index_garbage.shrinkage_bytes += job.index_garbage.shrinkage_bytes;
  for (const auto& [segment, bytes] : job.dead_bytes) state_.segments.RemoveLiveBytes(segment, bytes);
  for (const BlobKey& blob : job.unneeded_kept_blobs) state_.ReleaseKeptBlob(blob);
  ApplyCountChanges(job);
  std::vector<std::pair<GroupStorage*, const GroupChanges*>> purges;
  for (const auto& [id, group] : state_.groups) {
    group->records.HandleCommit();
    const auto changes = std::ranges::lower_bound(job.groups, group->header.instance, {}, &GroupChanges::GetInstance);
    if (changes == job.groups.end() || changes->GetInstance() != group->header.instance) continue;
    purges.emplace_back(&*group, &*changes);
  }
  // A purge writes a time floor, which may add a group to `state_.groups`.
  for (const auto& [group, changes] : purges) PurgeTombstones(*group, *changes);
  // Releasing the changes touches every record, which takes milliseconds.
  state_.context.maintenance.Submit([groups = std::move(job.groups)] {});
}

void Checkpointer::PurgeTombstones(GroupStorage& group, const GroupChanges& changes) {
  CheckpointedGroup& header = group.header;
  const LogIndex horizon = header.snapshot.purge_horizon;
  header.purged_through = std::min({changes.purged_through, group.lowest_new_tombstone - 1, horizon});
  if (changes.tombstones.empty()) return;
  const uint64_t now_unix_us = ReadSystemClock().unix_us;
  TombstoneTimes times;
  std::vector<std::string_view> keys;
  for (const RecordPointer& tombstone : changes.tombstones) {
    group.records.AddFromIndex(tombstone);
    const CachedRecord* current = group.records.Find(tombstone->key());
    if (current == nullptr || current->kind != EntryKind::kDelete || current->index > horizon) continue;
    keys.push_back(tombstone->key());
    times.AddTime(current->Parse().modified_unix_us, now_unix_us);
  }
  // The journal keeps this order, so a crash cannot lose a tombstone together with its time.
  RaiseTimeFloors(*store_, header.id, times, now_unix_us);
  for (const std::string_view key : keys) state_.EraseRecord(header.id, key);
}

}  // namespace kaskade

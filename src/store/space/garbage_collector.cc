#include "store/space/garbage_collector.h"

#include <limits>

#include "base/instrumentation.h"
#include "base/status.h"
#include "store/index/record_cursor.h"

namespace kaskade {
namespace {

constexpr size_t kMaxStepPayloadCount = 96;  // Bounds the time that a step takes on the node's thread.
constexpr uint64_t kMaxStepBytes = uint64_t{4} << 20;
constexpr uint64_t kReadaheadBytes = uint64_t{1} << 20;  // The kernel shortens a much larger request.
constexpr uint64_t kMinGarbageDivisor = 32;              // A victim is at least 1/32 garbage.
constexpr uint64_t kMinGarbageBytes = uint64_t{16} << 10;
constexpr uint64_t kMinCheckpointBytes = uint64_t{32} << 10;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kMaxRemovalDelay = 5s;
constexpr Duration kMinDamageRetryDelay = 1s;
constexpr Duration kMaxDamageRetryDelay = 5min;

// The sort's steps take at most a quarter of the time.
constexpr int kSortIntervalFactor = 4;
constexpr Duration kSortTimePerMebibyte = 30ms;

using Candidate = SurvivorCandidate;

}  // namespace

// Copies `copying`, which the previous step read, and reads `next`.
struct GarbageCollector::Step {
  Status Run(StoreContext& context) {
    is_survivor_lost = IsSurvivorLost(context.layout);
    if (is_survivor_lost) return {};
    KASKADE_RETURN_IF_ERROR(CopySurvivors(context, copying, survivor_end, survivor_file));
    if (IsSurvivorFull()) KASKADE_RETURN_IF_ERROR(CloseSurvivor(context.file_system));
    if (is_sort) return {};
    const auto victim = File::OpenRequired(context.layout.GetSegmentPath(GetSegment(end)));
    is_victim_absent = victim.code() == StatusCode::kCorrupted;
    if (position == end) return {};
    Status status = victim.status();
    for (const Location start = position;
         status.ok() && position < end && next.size() < kMaxStepPayloadCount && position - start < kMaxStepBytes;) {
      status = ReadCandidates(context, **victim, position, next);
    }
    if (!IsDamage(status)) return status;
    found_damage = true;
    position = end;
    return {};
  }

  // A write would hide the loss from the FileAuditor, and create a file that the open descriptors do not read.
  bool IsSurvivorLost(const Layout& layout) const {
    if (GetOffset(survivor_end) == 0) return false;
    const Result<uint64_t> size = GetFileSize(layout.GetSegmentPath(GetSegment(survivor_end)));
    return !size.ok() || *size < GetOffset(survivor_end);
  }

  bool IsSurvivorFull() const { return survivor_file && GetOffset(survivor_end) >= segment_bytes; }

  // Drops the rest of a spare. The sync shortens the next checkpoint, for which the victims' space waits.
  Status CloseSurvivor(FileSystem& file_system) const {
    if (survivor_file->GetSize() > GetOffset(survivor_end)) {
      KASKADE_RETURN_IF_ERROR(file_system.Resize(*survivor_file, GetOffset(survivor_end)));
    }
    return file_system.Sync(*survivor_file);
  }

  // Survivors stay sorted or unsorted, unless this is a sort.
  bool WritesSortedSegment() const { return is_sort || IsSortedSegment(GetSegment(end)); }
  Location& GetWorkerEnd() const { return worker.survivor_ends[WritesSortedSegment() ? 1 : 0]; }

  Worker& worker;
  Location position = 0;
  Location end = 0;
  Location survivor_end = 0;
  uint64_t segment_bytes = 0;
  Generation committed_generation = 0;  // At the start of the step.
  std::vector<Candidate> copying;
  std::vector<Candidate> next;
  bool is_sort = false;  // Its candidates come from `sort_`.
  bool found_damage = false;
  bool is_victim_absent = false;
  bool is_survivor_lost = false;  // The step has done nothing, and must run again with a new survivor segment.
  bool has_survivors = false;     // In this step or an earlier one.
  std::shared_ptr<File> survivor_file;
  std::optional<RecordCursor> cursor;  // Yields the candidates, if the batches do not.
};

TimePoint GarbageCollector::Poll(TimePoint now) {
  const SegmentTable& segments = state_.segments;
  if (std::exchange(disk_was_full_, false)) retry_time_ = now + kRetryInterval;
  for (auto& [id, failure] : failures_) failure.retry_time = failure.retry_time.value_or(now + failure.retry_delay);
  std::erase_if(unsynced_files_,
                [&](const auto& item) { return item.second.generation <= state_.totals.committed_generation; });
  const uint64_t freeing_bytes = state_.CountFreeingBytes();
  const bool is_short = space_.available_bytes() + freeing_bytes < space_.reserve_bytes() + space_.headroom_bytes() ||
                        space_.IsShortOfInodes();
  const uint64_t tolerated_bytes = std::max(segments.live_bytes(), space_.GetToleratedGarbageBytes());
  has_excess_garbage_ = is_short || segments.GetGarbageBytes() > tolerated_bytes;
  const bool is_due = has_excess_garbage_ || segments.damaged_count() != 0;

  // While writes are refused, survivors may take a part of the reserve. Each victim would need its own checkpoint.
  const uint64_t kept_bytes =
      space_.IsBacklogged() ? space_.reserve_bytes() / 2 + space_.segment_bytes() : space_.reserve_bytes();
  TimePoint deadline = kNever;
  for (Worker& worker : workers_) {
    if (!is_due || worker.victim != 0) continue;
    // Survivors take space at once, and their victim returns it only with the next checkpoint.
    const size_t running_count = CountRunningWorkers();
    const bool has_space = space_.available_bytes() >= kept_bytes + (2 + running_count) * space_.segment_bytes();
    if (running_count != 0 ? !has_space || !is_short : !has_space && freeing_bytes != 0) break;
    if (now >= retry_time_ && StartWorker(now, worker)) continue;
    if (running_count == 0 && now >= retry_time_) retry_time_ = now + kRetryInterval;
    if (running_count == 0) deadline = retry_time_;
    break;
  }
  RequestCheckpoint(now, is_short);
  return std::min(deadline, PollSort(now, is_short));
}

size_t GarbageCollector::CountRunningWorkers() const {
  return workers_.size() - std::ranges::count(workers_, 0U, &Worker::victim);
}

bool GarbageCollector::IsInUse(SegmentId id) const {
  if (sort_ && (sort_->victims.contains(id) || sort_worker_.IsWritingTo(id))) return true;
  return std::ranges::any_of(workers_, [&](const Worker& worker) {
    return worker.victim != 0 && (id == worker.victim || worker.IsWritingTo(id));
  });
}

bool GarbageCollector::IsOpen(SegmentId id) const {
  return id == GetSegment(state_.journal->end()) || sort_worker_.IsWritingTo(id) ||
         std::ranges::any_of(workers_, [&](const Worker& worker) { return worker.IsWritingTo(id); });
}

bool GarbageCollector::StartWorker(TimePoint now, Worker& worker) {
  const std::optional<SegmentId> victim = ChooseVictim(now);
  if (!victim) return false;
  if (*victim == GetSegment(state_.journal->end())) state_.journal->SealSegment();
  if (*victim < kFirstSurvivorSegment && *victim >= GetSegment(state_.journal->GetWrittenEnd())) return false;
  for (Worker& other : workers_) other.CloseSegment(*victim);
  sort_worker_.CloseSegment(*victim);
  worker.victim = *victim;
  LoadSegment(*victim);
  if (const std::optional<SegmentId> next_victim = ChooseVictim(now)) LoadSegment(*next_victim);
  StartVictim(worker);
  return true;
}

void GarbageCollector::RequestCheckpoint(TimePoint now, bool is_short) {
  if (const uint64_t collected_bytes = state_.segments.collected_bytes(); collected_bytes != 0) {
    const bool uses_headroom = space_.available_bytes() < space_.reserve_bytes() + space_.headroom_bytes();
    const bool is_urgent = (uses_headroom || space_.IsShort()) &&
                           (collected_bytes >= std::max(space_.reserve_bytes() / 2, space_.headroom_bytes() / 3) ||
                            (is_short && CountRunningWorkers() == 0) || space_.state() != SpaceState::kNormal);
    const bool needs_spares =
        collected_bytes >= state_.context.options.tolerated_garbage_bytes &&
        state_.context.spare_segments.bytes() + state_.removing_segment_bytes <= 2 * space_.segment_bytes();
    checkpointer_.Request(is_urgent || needs_spares ? now : now + kMaxRemovalDelay);
  }
  if (is_short && state_.has_unknown_predecessors) checkpointer_.Request(now + kRetryInterval);
}

// A victim has usually left the page cache, and the steps would wait for the disk once for each small read
// (journal/store-garbage-collection.md). They also report any error.
void GarbageCollector::LoadSegment(SegmentId segment) {
  StoreContext& context = state_.context;
  if (context.is_in_memory || std::exchange(loaded_segment_, segment) == segment) return;
  context.blob_readers.Submit(
      [path = context.layout.GetSegmentPath(segment), size = state_.segments.segments().at(segment).size] {
        const auto file = File::Open(path);
        for (uint64_t offset = 0; file.ok() && offset < size; offset += kReadaheadBytes) {
          (*file)->StartReadahead(offset, kReadaheadBytes);
        }
      });
}

std::optional<SegmentId> GarbageCollector::ChooseVictim(TimePoint now) const {
  std::optional<SegmentId> victim;
  double best_score = 0;
  // Relocations add up to half of a payload's entries to the index. While deletes wait for the merges, a victim must
  // free more than that, and their garbage will make the others cheaper.
  const double index_bytes_per_live_byte = space_.AreDeletesWaiting(now)
                                               ? static_cast<double>(state_.index.directory().file_bytes()) /
                                                     static_cast<double>(2 * state_.segments.live_bytes() + 1)
                                               : 0;
  for (const auto& [id, segment] : state_.segments.segments()) {
    const uint64_t garbage_bytes = segment.GetGarbageBytes();
    const bool frees_space = has_excess_garbage_ && garbage_bytes * kMinGarbageDivisor >= segment.size;
    if (segment.collected || !(frees_space || segment.has_damaged_batch)) continue;
    if (IsInUse(id) || IsPostponed(now, id, segment)) continue;
    if (static_cast<double>(garbage_bytes) < index_bytes_per_live_byte * static_cast<double>(segment.live_bytes))
      continue;
    // Each relocation also adds an entry to the index.
    if (segment.live_bytes != 0 && (compactor_.IsBacklogged() || !HasSpaceForSurvivors(segment.live_bytes))) continue;
    // Space gained for each byte copied, weighted by age: a young segment will soon hold more garbage by itself.
    const auto age = static_cast<double>(state_.segments.written_bytes() - segment.birth);

    double score = static_cast<double>(garbage_bytes) / static_cast<double>(segment.live_bytes + 1) * age;
    if (segment.has_damaged_batch) {
      score = std::max(score, std::numeric_limits<double>::min());
    } else if (IsOpen(id)) {
      if (garbage_bytes < kMinGarbageBytes) continue;
      score = std::numeric_limits<double>::min();  // A segment that is still being written is the last choice.
    }
    if (score > best_score) std::tie(victim, best_score) = std::pair(id, score);
  }
  return victim;
}

bool GarbageCollector::HasSpaceForSurvivors(uint64_t bytes) const {
  const uint64_t index_bytes = state_.totals.change_index_bytes + state_.totals.frozen_index_bytes;
  return bytes * 9 / 8 + index_bytes + kMinCheckpointBytes <= space_.GetDiskAvailableBytes();
}

bool GarbageCollector::IsPostponed(TimePoint now, SegmentId id, const Segment& segment) const {
  const auto failure = failures_.find(id);
  if (failure == failures_.end() || (failure->second.is_absent && segment.live_bytes == 0)) return false;
  return now < failure->second.retry_time;
}

void GarbageCollector::StartVictim(Worker& worker) {
  const SegmentId victim = worker.victim;
  const auto step = std::make_shared<Step>(
      Step{worker, MakeLocation(victim, 0), MakeLocation(victim, state_.segments.segments().at(victim).size)});
  // A lost directory has many absent files, and their live bytes usually fall to 0 as the payloads are replaced.
  const auto failure = failures_.find(victim);
  if (failure == failures_.end() || (failure->second.is_absent && failure->second.retry_delay < kMaxDamageRetryDelay)) {
    return StartStep(step);
  }
  step->position = step->end;
  step->cursor.emplace(state_, ScanQuery::Kind::kByKey, [](const GroupStorage& /*group*/) { return true; });
  // The tails come first, since their entries may be applied behind the cursor.
  for (const auto& [id, group] : state_.groups) {
    for (const TailEntry& entry : group->tail) {
      const CachedRecord& record = *entry.record;
      if (GetSegment(record.location) != victim) continue;
      step->next.push_back({id, record.index, std::string(record.key()), record.inline_size, record.location});
    }
    for (const auto& [index, payload] : group->unclaimed_payloads) {
      if (GetSegment(payload.location) == victim)
        step->next.push_back({id, index, payload.key, payload.size, payload.location});
    }
  }
  ContinueVictim(step);
}

void GarbageCollector::StartStep(const std::shared_ptr<Step>& step) {
  Location& survivor_end = step->GetWorkerEnd();
  if (survivor_end == 0) {
    survivor_end =
        MakeLocation(state_.next_survivor_segment++ | (step->WritesSortedSegment() ? kSortedSegmentFlag : 0), 0);
  }
  step->survivor_end = survivor_end;
  step->segment_bytes = space_.segment_bytes();
  step->committed_generation = state_.totals.committed_generation;
  StoreContext& context = state_.context;
  context.RunInBackground(
      context.collectors, [step, &context] { return step->Run(context); },
      [this, step, &context](const Status& status) {
        if (step->is_survivor_lost) {
          step->GetWorkerEnd() = 0;
          return StartStep(step);
        }
        if (status.code() != StatusCode::kNoSpace) {
          context.RequireOk(status);
          return FinishStep(step);
        }
        // Waiting for space here would block the checkpoint that frees it.
        step->worker.victim = 0;
        disk_was_full_ = true;
        if (step->is_sort) DropSort();
      });
}

void GarbageCollector::FinishStep(const std::shared_ptr<Step>& step) {
  if (step->survivor_file) {
    const SegmentId survivor = GetSegment(step->survivor_end);
    step->has_survivors = true;
    state_.segments.Extend(step->survivor_end);
    step->GetWorkerEnd() = step->IsSurvivorFull() ? 0 : step->survivor_end;
    state_.unsynced_survivor_segments[survivor] = !step->IsSurvivorFull();
    unsynced_files_[survivor] = {std::exchange(step->survivor_file, nullptr), state_.totals.active_generation};
  }
  // After a checkpoint a record may be stale: a newer version may have been written, committed and evicted.
  const bool has_current_records = step->committed_generation == state_.totals.committed_generation;
  for (Candidate& candidate : step->copying) {
    GroupStorage* group = state_.FindGroup(candidate.group, candidate.group_index->instance());
    if (group == nullptr) {
      if (KASKADE_PLANTED_BUG("collector_drops_forked_step")) continue;
      // After a fork, the step may have looked for a record that had moved to a child. The next step repeats it.
      (step->is_sort ? sort_->candidates : step->next)
          .push_back({candidate.group, candidate.index, std::move(candidate.key), candidate.size, candidate.location});
      continue;
    }
    const auto mark_missing = [&](Location location) {
      const CachedRecord* record = group->records.Find(candidate.key);
      if (record != nullptr) state_.MarkMissing(candidate.group, candidate.key, record->Parse().position, location);
    };
    if (candidate.is_unreadable) {
      step->found_damage = true;
      if (step->is_sort) KeepSortVictim(GetSegment(candidate.location));
      mark_missing(candidate.location);
    }
    if (candidate.new_location == 0) continue;
    if (!candidate.is_cached && has_current_records) group->records.AddFromIndex(std::move(candidate.record));
    state_.RelocatePayload(*group, candidate.key, candidate.index, candidate.location, candidate.new_location);
    // The running pass of the scrub may not reach the copy.
    if (candidate.has_wrong_checksum) mark_missing(candidate.new_location);
  }
  step->is_sort ? FinishSortStep(*step) : ContinueVictim(step);
}

bool GarbageCollector::MaySort(SegmentId id) const {
  const auto segment = state_.segments.segments().find(id);
  if (segment == state_.segments.segments().end() || segment->second.collected) return false;
  const bool is_written = id >= kFirstSurvivorSegment || id < GetSegment(state_.journal->GetWrittenEnd());
  return is_written && !segment->second.has_damaged_batch && !failures_.contains(id) && !IsInUse(id) && !IsOpen(id);
}

void GarbageCollector::StartSort(std::set<SegmentId> victims, std::vector<SurvivorCandidate> candidates) {
  std::erase_if(victims, [this](SegmentId id) { return !MaySort(id); });
  sort_ = {std::move(victims), std::move(candidates)};
}

// Ordinary collection finds the damage again, and looks for the payloads through their records.
void GarbageCollector::KeepSortVictim(SegmentId id) {
  sort_->victims.erase(id);
  state_.segments.MarkDamaged(id);
}

// A sort that ends early leaves victims with much garbage.
TimePoint GarbageCollector::PollSort(TimePoint now, bool is_short) {
  if (!sort_ || sort_->is_running) return kNever;
  if (is_short || space_.IsShort()) {
    DropSort();
    return kNever;
  }
  if (compactor_.IsBacklogged() || checkpointer_.IsBacklogged()) return now + kRetryInterval;
  if (now < sort_->next_step_time && !state_.context.IsAgingRequested()) return sort_->next_step_time;
  const auto step = std::make_shared<Step>(Step{.worker = sort_worker_, .is_sort = true});
  uint64_t bytes = 0;
  for (size_t count = 0; count < kMaxStepPayloadCount && bytes < kMaxStepBytes && !sort_->IsFinished(); ++count) {
    Candidate& candidate = sort_->candidates[sort_->next_index++];
    if (!sort_->victims.contains(GetSegment(candidate.location))) continue;
    bytes += candidate.size;
    step->copying.push_back(std::move(candidate));
  }
  FilterCandidates(*step);
  sort_->is_running = true;
  sort_->step_time = now;
  sort_->step_clock_time = std::chrono::steady_clock::now();
  StartStep(step);
  return kNever;
}

void GarbageCollector::FinishSortStep(const Step& step) {
  uint64_t bytes = 0;
  for (const Candidate& candidate : step.copying) bytes += candidate.new_location != 0 ? candidate.size : 0;
  const Duration duration = std::chrono::steady_clock::now() - sort_->step_clock_time;
  sort_->is_running = false;
  sort_->next_step_time =
      sort_->step_time + std::max<Duration>(kSortIntervalFactor * duration, kSortTimePerMebibyte * bytes / (1 << 20));
  if (!sort_->IsFinished()) return;
  for (const SegmentId id : sort_->victims) state_.segments.MarkCollected(id);
  DropSort();
}

// Destroying the candidates takes milliseconds.
void GarbageCollector::DropSort() {
  state_.context.collectors.Submit([candidates = std::move(sort_->candidates)] {});
  sort_.reset();
}

void GarbageCollector::ContinueVictim(const std::shared_ptr<Step>& step) {
  const SegmentId victim = GetSegment(step->end);
  step->copying = std::exchange(step->next, {});
  FilterCandidates(*step);
  // Small payloads with large records add far more to the index than their segment holds. A later attempt continues.
  if (step->has_survivors && !step->copying.empty() && space_.IsBelowFloor() &&
      state_.totals.change_index_bytes > state_.max_change_bytes) {
    step->worker.victim = 0;
    disk_was_full_ = true;
    return;
  }
  if (step->position < step->end || !step->copying.empty()) return StartStep(step);
  if (step->cursor && !step->cursor->IsAtEnd()) {
    return step->cursor->LoadPage(prefetcher_, [this, step, victim](const RecordPage& page) {
      for (const auto& [record, missing, location] : page.objects) {
        if (GetSegment(location) != victim) continue;
        step->next.push_back(
            {page.group, record.position.index, record.key, static_cast<uint32_t>(record.size), location});
      }
      ContinueVictim(step);
    });
  }
  step->worker.victim = 0;
  if (step->found_damage && !(step->is_victim_absent && state_.segments.segments().at(victim).live_bytes == 0)) {
    state_.damage_suspected |= !failures_.contains(victim);
    failures_[victim] = {std::clamp(2 * failures_[victim].retry_delay, kMinDamageRetryDelay, kMaxDamageRetryDelay),
                         step->is_victim_absent};
  } else {
    failures_.erase(victim);
    state_.segments.MarkCollected(victim);
  }
}

void GarbageCollector::FilterCandidates(Step& step) const {
  std::erase_if(step.copying, [this](Candidate& candidate) {
    GroupStorage* group = state_.FindOwner(candidate.group, candidate.key);
    if (KASKADE_PLANTED_BUG("collector_uses_written_group")) group = state_.FindGroup(candidate.group);
    if (group == nullptr) return true;
    candidate.group = group->header.id;
    candidate.group_index = group->records.index();
    if (const UnclaimedPayload* payload = group->FindUnclaimedPayload(candidate.index, candidate.location)) {
      candidate.is_cached = true;
      candidate.crc32c = payload->crc32c;
      return false;
    }
    const CachedRecord* record = group->FindTailRecord(candidate.index);
    if (record == nullptr || record->location != candidate.location) {
      if (!group->records.IsCached(candidate.key)) return false;
      record = group->records.Find(candidate.key);
      if (record == nullptr || record->location != candidate.location) return true;
      candidate.record = CachedRecord::Create(record->Parse(), record->missing, record->location);
    } else {
      candidate.tail_record = CachedRecord::Create(record->Parse(), record->missing, record->location);
    }
    candidate.is_cached = true;
    candidate.crc32c = record->Parse().crc32c;
    return false;
  });
}

}  // namespace kaskade

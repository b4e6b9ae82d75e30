#include "disk_store/garbage_collector.h"

#include <limits>

#include "base/status.h"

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

// A payload in the victim that may be live.
struct Candidate {
  GroupId group = 0;
  LogIndex index = 0;
  std::string key;
  uint32_t size = 0;
  Location location = 0;

  GroupInstance instance = 0;
  bool is_cached = false;  // Otherwise the index says whether it is live.
  RecordPointer indexed_record;
  Location new_location = 0;  // 0 if it was not copied.
};

// Appends candidates from the batches at `position`, and advances it. Damage ends the scan at `end`.
Status ReadCandidates(StoreContext& context, const File& victim, Location& position, Location end,
                      std::vector<Candidate>& candidates) {
  for (const Location start = position;
       position < end && candidates.size() < kMaxStepPayloadCount && position - start < kMaxStepBytes;) {
    const Result<ParsedBatch> batch = ReadBatch(victim, context.journal_salt, position);
    if (!batch.ok()) return batch.status();
    position += batch->header.GetBatchSize();
    for (const JournalOperation& operation : batch->operations) {
      if (operation.payload_size == 0) continue;
      RecordView record{.position = {.index = operation.index}, .key = operation.data};
      if (operation.kind != OperationKind::kSurvivor) record = RecordView::ParseTrusted(operation.data);
      candidates.push_back({operation.group, record.position.index, std::string(record.key), operation.payload_size,
                            operation.location});
    }
  }
  return {};
}

// Writes the live candidates as one batch at `end`, and advances it. A payload is copied without being verified: its
// checksum is in its record, so damage stays detectable.
Status CopySurvivors(StoreContext& context, const RecordIndex& index, const File& victim,
                     std::vector<Candidate>& candidates, Location& end, bool& found_damage) {
  BatchBuilder batch(end, 0);
  bool is_empty = true;
  for (Candidate& candidate : candidates) {
    if (!candidate.is_cached) {
      candidate.indexed_record = ReadIndexedRecord(index, candidate.instance, candidate.key);
      if (candidate.indexed_record->location != candidate.location) continue;
    }
    const Result<Bytes> payload = victim.ReadBytes(GetOffset(candidate.location), candidate.size);
    if (payload.code() == StatusCode::kCorrupted) {
      found_damage = true;
      continue;
    }
    if (!payload.ok()) return payload.status();
    JournalOperation operation{
        .kind = OperationKind::kSurvivor, .group = candidate.group, .data = candidate.key, .index = candidate.index};
    batch.Add(operation, *payload);
    candidate.new_location = operation.location;
    is_empty = false;
  }
  if (is_empty) return {};
  batch.Seal(context.journal_salt, 0);
  std::vector<std::string_view> parts;
  batch.AppendParts(parts);
  const auto file = context.file_system.CreateFile(context.layout.GetSegmentPath(GetSegment(end)));
  if (!file.ok()) return file.status();
  if (Status status = context.file_system.Write(**file, GetOffset(end), parts); !status.ok()) {
    KASKADE_RETURN_IF_ERROR(context.file_system.Resize(**file, GetOffset(end)));
    return status;
  }
  // The next checkpoint must sync these bytes, and collection waits meanwhile.
  if (!context.is_in_memory) (*file)->StartWriteback(GetOffset(end), batch.end() - end);
  end = batch.end();
  return {};
}

}  // namespace

// Copies `copying`, which the previous step read, and reads `next`.
struct GarbageCollector::Step {
  Status Run(StoreContext& context, const RecordIndex& index) {
    const auto victim = File::Open(context.layout.GetSegmentPath(GetSegment(end)));
    Status status = victim.status();
    if (status.ok()) status = CopySurvivors(context, index, **victim, copying, survivor_end, found_damage);
    if (status.ok()) status = ReadCandidates(context, **victim, position, end, next);
    if (status.code() != StatusCode::kCorrupted && status.code() != StatusCode::kNotFound) return status;
    // The payloads after the damage cannot be enumerated. The scrub will mark them as missing.
    found_damage = true;
    position = end;
    return {};
  }

  Location position = 0;
  Location end = 0;
  Location survivor_end = 0;
  std::vector<Candidate> copying;
  std::vector<Candidate> next;
  bool found_damage = false;
};

TimePoint GarbageCollector::Poll(TimePoint now) {
  const SegmentTable& segments = state_.segments;
  if (std::exchange(disk_was_full_, false)) retry_time_ = now + kRetryInterval;
  const uint64_t freeing_bytes = segments.collected_bytes() + checkpointer_.removing_bytes();
  const bool is_short = space_.available_bytes() + freeing_bytes < space_.reserve_bytes() * 7 / 4;
  const uint64_t tolerated_bytes = std::max(segments.live_bytes(), space_.GetToleratedGarbageBytes());
  const bool is_due = is_short || segments.GetGarbageBytes() > tolerated_bytes;

  // Survivors take space at once, and their victim returns it only with the next checkpoint.
  const bool awaits_checkpoint =
      freeing_bytes != 0 && space_.available_bytes() < space_.reserve_bytes() + 2 * space_.segment_bytes();

  // Each relocation also adds an entry to the index.
  const bool may_start = is_due && !awaits_checkpoint && !compactor_.IsBacklogged();

  if (may_start && !running_ && now >= retry_time_) {
    const std::optional<SegmentId> victim = ChooseVictim(/*excluded=*/std::nullopt);
    if (victim == GetSegment(state_.journal->end())) state_.journal->SealSegment();
    if (victim == GetSegment(survivor_end_)) survivor_end_ = 0;
    if (victim && (*victim >= kFirstSurvivorSegment || *victim < state_.journal->GetFirstUnwrittenSegment())) {
      running_ = true;
      LoadSegment(*victim);
      if (const std::optional<SegmentId> next_victim = ChooseVictim(victim)) LoadSegment(*next_victim);
      StartStep(std::make_shared<Step>(
          Step{MakeLocation(*victim, 0), MakeLocation(*victim, segments.segments().at(*victim).size)}));
    } else {
      retry_time_ = now + kRetryInterval;
    }
  }

  if (segments.collected_bytes() != 0) {
    const bool is_urgent = space_.IsShort() && (segments.collected_bytes() >= space_.reserve_bytes() / 2 ||
                                                (is_short && !running_) || space_.state() != SpaceState::kNormal);
    const bool needs_spares =
        segments.collected_bytes() >= state_.context.options.tolerated_garbage_bytes &&
        state_.context.spare_segments.bytes() + checkpointer_.removing_bytes() <= 2 * space_.segment_bytes();
    checkpointer_.Request(is_urgent || needs_spares ? now : now + kMaxRemovalDelay);
  }
  if (is_short && state_.has_unknown_predecessors) checkpointer_.Request(now + kRetryInterval);
  return may_start && !running_ ? retry_time_ : kNever;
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

std::optional<SegmentId> GarbageCollector::ChooseVictim(std::optional<SegmentId> excluded) const {
  std::optional<SegmentId> victim;
  double best_score = 0;
  for (const auto& [id, segment] : state_.segments.segments()) {
    const uint64_t garbage_bytes = segment.GetGarbageBytes();
    if (id == excluded || segment.collected || garbage_bytes * kMinGarbageDivisor < segment.size) continue;
    const uint64_t required_bytes = segment.live_bytes * 9 / 8 + 2 * state_.totals.change_bytes + kMinCheckpointBytes;
    if (segment.live_bytes != 0 && required_bytes > space_.GetDiskAvailableBytes()) continue;
    // Space gained for each byte copied, weighted by age: a young segment will soon hold more garbage by itself.
    const auto age = static_cast<double>(state_.segments.written_bytes() - segment.birth);

    double score = static_cast<double>(garbage_bytes) / static_cast<double>(segment.live_bytes + 1) * age;
    if (id == GetSegment(state_.journal->end()) || id == GetSegment(survivor_end_)) {
      if (garbage_bytes < kMinGarbageBytes) continue;
      score = std::numeric_limits<double>::min();  // A segment that is still being written is the last choice.
    }
    if (score > best_score) std::tie(victim, best_score) = std::pair(id, score);
  }
  return victim;
}

void GarbageCollector::StartStep(const std::shared_ptr<Step>& step) {
  if (survivor_end_ == 0 || GetOffset(survivor_end_) >= space_.segment_bytes()) {
    survivor_end_ = MakeLocation(state_.next_survivor_segment++, 0);
  }
  step->survivor_end = survivor_end_;
  StoreContext& context = state_.context;
  context.RunInBackground(
      context.maintenance, [this, step, &context] { return step->Run(context, state_.index); },
      [this, step, &context](const Status& status) {
        if (status.code() != StatusCode::kNoSpace) {
          context.RequireOk(status);
          return FinishStep(step);
        }
        // Waiting for space here would block the checkpoint that frees it.
        context.maintenance.Submit([&context] { context.ReleaseReserve(); });
        running_ = false;
        disk_was_full_ = true;
      });
}

void GarbageCollector::FinishStep(const std::shared_ptr<Step>& step) {
  if (step->survivor_end != survivor_end_) {
    survivor_end_ = step->survivor_end;
    state_.segments.Extend(survivor_end_);
    state_.unsynced_survivor_segments.insert(GetSegment(survivor_end_));
  }
  for (Candidate& candidate : step->copying) {
    GroupStorage* group = state_.FindGroup(candidate.group, candidate.instance);
    if (candidate.new_location == 0 || group == nullptr) continue;
    // Checkpoints share the step's thread, so none was committed since the step read this record.
    if (candidate.indexed_record) group->records.AddFromIndex(std::move(candidate.indexed_record));
    state_.RelocatePayload(*group, candidate.key, candidate.index, candidate.location, candidate.new_location);
  }
  step->copying = std::exchange(step->next, {});
  FilterCandidates(*step);
  if (step->position < step->end || !step->copying.empty()) return StartStep(step);
  state_.segments.MarkCollected(GetSegment(step->end));
  state_.damage_suspected |= step->found_damage;
  running_ = false;
}

void GarbageCollector::FilterCandidates(Step& step) const {
  std::erase_if(step.copying, [this](Candidate& candidate) {
    GroupStorage* group = state_.FindGroup(candidate.group);
    if (group == nullptr) return true;
    candidate.instance = group->header.instance;
    const CachedRecord* record = group->FindTailRecord(candidate.index);
    candidate.is_cached = record != nullptr && record->location == candidate.location;
    if (candidate.is_cached || !group->records.IsCached(candidate.key)) return false;
    candidate.is_cached = true;
    record = group->records.Find(candidate.key);
    return record == nullptr || record->location != candidate.location;
  });
}

}  // namespace kaskade

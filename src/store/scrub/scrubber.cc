#include "store/scrub/scrubber.h"

#include "base/codec.h"
#include "store/blob/stored_blobs.h"
#include "store/disk/arithmetic.h"
#include "store/index/sealed_block.h"

namespace kaskade {
namespace {

constexpr uint32_t kStepBytes = uint32_t{1} << 20;
constexpr uint64_t kMinChargedBytes = 4096;  // A small payload costs a whole disk read.
constexpr Duration kTailPollInterval = 1s;
constexpr Duration kCountInterval = 10s;
constexpr size_t kCursorFileBytes = 4096;
// The rate is this multiple of what the period requires, which leaves time to yield, and for new objects.
constexpr double kRateMargin = 1.25;
constexpr double kDamageRateFactor = 8;  // Of the lowest rate. Damage rarely affects a single payload.
// The scrub reads during at most a quarter of the time. Clients that keep the disk busy make its steps take longer, and
// so slow it down.
constexpr int kMinIntervalFactor = 4;

}  // namespace

Duration ComputeScrubStepInterval(const DiskStoreOptions& options, uint64_t total_bytes, bool follows_damage,
                                  uint64_t step_bytes, Duration step_duration) {
  using Seconds = std::chrono::duration<double>;
  const auto min_rate = static_cast<double>(std::max<uint64_t>(options.scrub_bytes_per_second, 1));
  const double rate = std::max(follows_damage ? kDamageRateFactor * min_rate : min_rate,
                               kRateMargin * static_cast<double>(total_bytes) / Seconds(options.scrub_period).count());
  return std::max(std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(step_bytes) / rate)),
                  kMinIntervalFactor * step_duration);
}

struct Scrubber::StepResult {
  // Verifies about kStepBytes from `cursor`, and advances it.
  void Run(const StoreContext& context, const RecordIndex& index) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const GroupInstance instance = cursor.instance;
    index.Scan(MakeIndexKey(instance, IndexKeySpace::kByKey, cursor.key),
               MakeIndexLimit(instance, IndexKeySpace::kByKey), [&](std::string_view value) {
                 const IndexedRecord indexed = IndexedRecord::Parse(value);
                 if (cursor.key != indexed.record.key) cursor = {instance, std::string(indexed.record.key)};
                 group_finished = charged_bytes < kStepBytes && VerifyRecord(context, indexed);
                 return group_finished;
               });
    duration = std::chrono::steady_clock::now() - start_time;
  }

  // Returns false if part of a blob is left for the next step.
  bool VerifyRecord(const StoreContext& context, const IndexedRecord& indexed) {
    const RecordView& record = indexed.record;
    const uint64_t remaining_bytes = SubtractOrZero(record.size, cursor.blob_offset);
    charged_bytes += std::clamp<uint64_t>(remaining_bytes, kMinChargedBytes, kStepBytes);
    if (record.kind != EntryKind::kPut || indexed.missing) return true;
    const Status status = record.blob ? VerifyBlobRange(context, {cursor.instance, *record.blob}, record.size,
                                                        cursor.blob_offset, kStepBytes)
                                      : ReadInlinePayload(context.layout, indexed.location, record).status();
    if (IsDamage(status)) {
      suspects.push_back(CachedRecord::Create(record, false, indexed.location));
      return true;
    }
    cursor.blob_offset += kStepBytes;
    return !record.blob || cursor.blob_offset >= record.size;
  }

  ScrubCursor cursor;
  bool group_finished = true;
  uint64_t charged_bytes = 0;
  Duration duration{};
  std::vector<RecordPointer> suspects;  // Damaged, unless they were replaced since the last checkpoint.
};

TimePoint Scrubber::Poll(TimePoint now) {
  StoreContext& context = state_.context;
  if (running_) return kNever;
  if (state_.scrub_cursor.instance == 0) {
    next_pass_time_ = std::min(next_pass_time_, now + context.options.scrub_interval);
    follows_damage_ = HaveSuspectTailsBeenApplied() || state_.damage_suspected;
    if (follows_damage_) next_pass_time_ = now;
    if (now < next_pass_time_) {
      return suspect_tails_.empty() ? next_pass_time_ : std::min(next_pass_time_, now + kTailPollInterval);
    }
    if (state_.damage_suspected) RecordSuspectTails();
    next_pass_time_ = kNever;
    state_.damage_suspected = false;
    total_bytes_ = 0;
    next_count_time_ = now;
    AdvanceToNextGroup(0);
    if (state_.scrub_cursor.instance == 0) return now + context.options.scrub_interval;
    coverage_.StartPass(state_);
    required_generation_ = state_.totals.active_generation - 1;
    if (state_.totals.change_count != 0) {
      ++required_generation_;
      checkpointer_.Request(now);
    }
  }
  if (state_.totals.committed_generation < required_generation_) return kNever;
  if (now < next_step_time_) return next_step_time_;
  running_ = true;
  completion_count_ = blobs_.completion_count();
  context.RunInBackground(
      context.maintenance,
      [this, result = StepResult{state_.scrub_cursor}]() mutable {
        result.Run(state_.context, state_.index);
        return std::move(result);
      },
      [this, now](const StepResult& result) { FinishStep(now, result); });
  return kNever;
}

ScrubProgress Scrubber::GetProgress() const {
  ScrubProgress progress = totals_;
  if (state_.scrub_cursor.instance == 0) return progress;
  size_t finished_count = 0;
  for (const auto& [id, group] : state_.groups)
    finished_count += group->header.instance < state_.scrub_cursor.instance ? 1 : 0;
  progress.finished_fraction =
      static_cast<double>(finished_count) / static_cast<double>(std::max<size_t>(state_.groups.size(), 1));
  return progress;
}

void Scrubber::LoadCursor() {
  const auto file = File::Open(state_.context.layout.scrub_cursor());
  if (!file.ok()) return;
  const auto block = ReadSealedBlock(**file, 0, std::max<size_t>((*file)->GetSize(), kCursorFileBytes));
  if (!block.ok()) return;
  Decoder decoder(*block);
  decoder.Read(state_.scrub_cursor);
  decoder.Read(coverage_);
}

// An idle store writes no checkpoint. If this write fails, a start only repeats a part of the pass.
void Scrubber::SaveCursor() {
  StoreContext& context = state_.context;
  const std::string content = Encode(state_.scrub_cursor) + Encode(coverage_);
  const size_t block_size = ((content.size() + sizeof(uint32_t)) / kCursorFileBytes + 1) * kCursorFileBytes;
  context.maintenance.Submit([&context, block = SealBlock(content, block_size)] {
    const auto file = context.file_system.CreateFile(context.layout.scrub_cursor());
    if (file.ok()) std::ignore = context.file_system.WriteBytes(**file, 0, block);
  });
}

void Scrubber::RecordSuspectTails() {
  for (const auto& [id, group] : state_.groups) {
    if (!group->tail.empty()) suspect_tails_[id] = group->last_index();
  }
}

bool Scrubber::HaveSuspectTailsBeenApplied() {
  const size_t applied_count = std::erase_if(suspect_tails_, [&](const auto& tail) {
    const GroupStorage* group = state_.FindGroup(tail.first);
    return group == nullptr || group->tail.empty() || group->header.snapshot.applied.index >= tail.second;
  });
  return applied_count > 0 && suspect_tails_.empty();
}

void Scrubber::AdvanceToNextGroup(GroupInstance instance) {
  GroupInstance next = 0;
  for (const auto& [id, group] : state_.groups) {
    const GroupInstance candidate = group->header.instance;
    if (candidate > instance && (next == 0 || candidate < next) && group->records.counts().max_index != 0) {
      next = candidate;
    }
  }
  state_.scrub_cursor = {next};
}

uint64_t Scrubber::CountPayloadBytes() const {
  uint64_t bytes = state_.segments.live_bytes();
  for (const auto& [id, group] : state_.groups) bytes += group->records.counts().blob_bytes;
  return bytes;
}

void Scrubber::FinishStep(TimePoint start_time, const StepResult& result) {
  running_ = false;
  if (start_time >= next_count_time_) {
    next_count_time_ = start_time + kCountInterval;
    total_bytes_ = std::max(total_bytes_, CountPayloadBytes());
  }
  // Damage that a reader finds during a pass speeds it up, since the next pass waits for it.
  next_step_time_ = start_time + ComputeScrubStepInterval(state_.context.options, total_bytes_,
                                                          follows_damage_ || state_.damage_suspected,
                                                          result.charged_bytes, result.duration);
  // A repair may have replaced a blob since it was read, so the step is repeated.
  const auto may_be_repaired = [this](const RecordPointer& suspect) {
    const std::optional<RequestId> blob = suspect->Parse().blob;
    return blob && blobs_.MayHaveCompleted(*blob, completion_count_);
  };
  if (std::ranges::any_of(result.suspects, may_be_repaired)) return;
  state_.scrub_cursor = result.cursor;
  GroupStorage* group = state_.FindInstance(result.cursor.instance);
  if (group == nullptr || result.group_finished) AdvanceToNextGroup(result.cursor.instance);
  if (state_.scrub_cursor.instance == 0) coverage_.FinishPass();
  totals_.pass_count += state_.scrub_cursor.instance == 0 ? 1 : 0;
  totals_.read_bytes += result.charged_bytes;
  SaveCursor();
  if (group == nullptr) return;
  // What this pass finds is no reason for another pass.
  const bool damage_was_suspected = state_.damage_suspected;
  for (const RecordPointer& suspect : result.suspects) {
    const RecordView record = suspect->Parse();
    if (record.blob) {
      blobs_.DiscardDamagedBlob(*group, *record.blob, std::string(record.key));
    } else {
      state_.MarkMissing(group->header.id, record.key, record.position, suspect->location);
    }
  }
  state_.damage_suspected = damage_was_suspected;
}

}  // namespace kaskade

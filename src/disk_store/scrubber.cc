#include "disk_store/scrubber.h"

namespace kaskade {
namespace {

constexpr uint32_t kStepBytes = uint32_t{1} << 20;
constexpr uint64_t kMinChargedBytes = 4096;  // A small payload costs a whole disk read.
constexpr Duration kTailPollInterval = 1s;

}  // namespace

struct Scrubber::StepResult {
  // Verifies about kStepBytes from `cursor`, and advances it.
  void Run(const Layout& layout, const RecordIndex& index) {
    const GroupInstance instance = cursor.instance;
    index.Scan(MakeIndexKey(instance, IndexKeySpace::kByKey, cursor.key),
               MakeIndexLimit(instance, IndexKeySpace::kByKey), [&](std::string_view value) {
                 const IndexedRecord indexed = IndexedRecord::Parse(value);
                 if (cursor.key != indexed.record.key) cursor = {instance, std::string(indexed.record.key)};
                 group_finished = charged_bytes < kStepBytes && VerifyRecord(layout, indexed);
                 return group_finished;
               });
  }

  // Returns false if part of a blob is left for the next step.
  bool VerifyRecord(const Layout& layout, const IndexedRecord& indexed) {
    const RecordView& record = indexed.record;
    charged_bytes += std::clamp<uint64_t>(record.size, kMinChargedBytes, kStepBytes);
    if (record.kind != EntryKind::kPut || indexed.missing) return true;
    const StatusCode code = record.blob ? ReadBlobFile(layout.GetBlobPath(cursor.instance, *record.blob), *record.blob,
                                                       record.size, cursor.blob_offset, kStepBytes)
                                              .code()
                                        : ReadInlinePayload(layout, indexed.location, record).code();
    if (code == StatusCode::kCorrupted) {
      suspects.push_back(CachedRecord::Create(record, false, indexed.location));
      return true;
    }
    cursor.blob_offset += kStepBytes;
    return !record.blob || cursor.blob_offset >= record.size;
  }

  ScrubCursor cursor;
  bool group_finished = true;
  uint64_t charged_bytes = 0;
  std::vector<RecordPointer> suspects;  // Damaged, unless they were replaced since the last checkpoint.
};

TimePoint Scrubber::Poll(TimePoint now) {
  StoreContext& context = state_.context;
  if (running_) return kNever;
  if (state_.scrub_cursor.instance == 0) {
    next_pass_time_ = std::min(next_pass_time_, now + context.options.scrub_interval);
    if (HaveSuspectTailsBeenApplied()) next_pass_time_ = now;
    if (now < next_pass_time_ && !state_.damage_suspected) {
      return suspect_tails_.empty() ? next_pass_time_ : std::min(next_pass_time_, now + kTailPollInterval);
    }
    if (state_.damage_suspected) RecordSuspectTails();
    next_pass_time_ = kNever;
    state_.damage_suspected = false;
    AdvanceToNextGroup(0);
    if (state_.scrub_cursor.instance == 0) return now + context.options.scrub_interval;
    required_generation_ = state_.totals.active_generation - 1;
    if (state_.totals.change_count != 0) {
      ++required_generation_;
      checkpointer_.Request(now);
    }
  }
  if (state_.totals.committed_generation < required_generation_) return kNever;
  if (now < next_step_time_) return next_step_time_;
  running_ = true;
  context.RunInBackground(
      context.maintenance,
      [this, result = StepResult{state_.scrub_cursor}]() mutable {
        result.Run(state_.context.layout, state_.index);
        return std::move(result);
      },
      [this, now](const StepResult& result) { FinishStep(now, result); });
  return kNever;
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

void Scrubber::FinishStep(TimePoint start_time, const StepResult& result) {
  running_ = false;
  const uint64_t rate = std::max<uint64_t>(state_.context.options.scrub_bytes_per_second, 1);
  next_step_time_ = start_time + std::chrono::microseconds(result.charged_bytes * 1'000'000 / rate);
  state_.scrub_cursor = result.cursor;
  GroupStorage* group = state_.FindInstance(result.cursor.instance);
  if (group == nullptr || result.group_finished) AdvanceToNextGroup(result.cursor.instance);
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

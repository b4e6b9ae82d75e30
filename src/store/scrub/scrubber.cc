#include "store/scrub/scrubber.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "store/blob/pack_store.h"
#include "store/index/sealed_block.h"

namespace kaskade {
namespace {

using Seconds = std::chrono::duration<double>;

// A step reads what is due in this time. A large store on a hard disk needs steps that are long beside their seek.
constexpr Seconds kStepInterval = 250ms;
constexpr uint64_t kStepUnitBytes = uint64_t{1} << 20;
constexpr uint64_t kMaxStepUnitCount = 16;
constexpr Duration kTailPollInterval = 1s;
constexpr Duration kCountInterval = 10s;
constexpr int kMinDelayDivisor = 20;  // Leaves the disk to the catch-up of a node that has just started.
constexpr size_t kCursorFileBytes = 4096;
// The rate is this multiple of what the period requires, which leaves time to yield, and for new objects.
constexpr double kRateMargin = 1.25;
constexpr double kDamageRateFactor = 8;  // Of the lowest rate. Damage rarely affects a single payload.
// The scrub reads during at most a quarter of the time. Clients that keep the disk busy make its steps take longer, and
// so slow it down.
constexpr int kMinIntervalFactor = 4;

double ComputeRate(const DiskStoreOptions& options, uint64_t total_bytes, bool follows_damage) {
  const auto min_rate = static_cast<double>(std::max<uint64_t>(options.scrub_bytes_per_second, 1));
  return std::max(follows_damage ? kDamageRateFactor * min_rate : min_rate,
                  kRateMargin * static_cast<double>(total_bytes) / Seconds(options.scrub_period).count());
}

uint64_t ComputeStepBytes(const DiskStoreOptions& options, uint64_t total_bytes) {
  const double unit_count = ComputeRate(options, total_bytes, false) * kStepInterval.count() / kStepUnitBytes;
  return kStepUnitBytes * static_cast<uint64_t>(std::clamp<double>(unit_count, 1, kMaxStepUnitCount));
}

void WriteCursor(StoreContext& context, std::string_view block) {
  const auto file = context.file_system.CreateFile(context.layout.scrub_cursor());
  if (file.ok()) std::ignore = context.file_system.WriteBytes(**file, 0, block);
}

}  // namespace

Duration ComputeScrubStepInterval(const DiskStoreOptions& options, uint64_t total_bytes, bool follows_damage,
                                  uint64_t step_bytes, Duration step_duration) {
  const double rate = ComputeRate(options, total_bytes, follows_damage);
  return std::max(std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(step_bytes) / rate)),
                  kMinIntervalFactor * step_duration);
}

TimePoint Scrubber::Poll(TimePoint now) {
  StoreContext& context = state_.context;
  if (running_ || pending_suspect_count_ != 0) return kNever;
  if (!replacement_time_) replacement_time_ = now + (state_.damage_suspected ? context.options.scrub_interval : 0s);
  if (state_.scrub_cursor.instance == 0) {
    next_pass_time_ = std::min(next_pass_time_, now + pass_delay_);
    follows_damage_ = HaveSuspectTailsBeenApplied() || state_.damage_suspected;
    if (follows_damage_) next_pass_time_ = now;
    if (first_save_time_ == TimePoint::min())
      first_save_time_ = now + context.options.scrub_interval / kMinDelayDivisor;
    if (now >= first_save_time_) {
      first_save_time_ = kNever;
      SaveCursor();
    }
    if (now < next_pass_time_) {
      return std::min({next_pass_time_, first_save_time_, suspect_tails_.empty() ? kNever : now + kTailPollInterval});
    }
    if (state_.damage_suspected) RecordSuspectTails();
    next_pass_time_ = kNever;
    state_.damage_suspected = false;
    total_bytes_ = 0;
    next_count_time_ = now;
    AdvanceToNextGroup(0);
    coverage_.StartPass(state_);
    required_generation_ = state_.totals.active_generation - 1;
    if (state_.totals.change_count != 0) {
      ++required_generation_;
      checkpointer_.Request(now);
    }
  }
  if (state_.totals.committed_generation < required_generation_) return kNever;
  if (now < next_step_time_) return next_step_time_;
  const Location segment_end = state_.scrub_cursor.instance == kScrubbedSegments ? SeekNextBatch() : 0;
  if (state_.scrub_cursor.instance == 0) {
    coverage_.FinishPass();
    pass_delay_ = context.options.scrub_interval;
    ++totals_.pass_count;
    SaveCursor();
    return now;
  }
  running_ = true;
  completion_count_ = blobs_.completion_count();
  context.RunInBackground(
      context.maintenance,
      [this, step = MakeStep(segment_end)]() mutable {
        step.Run(state_.context);
        return std::move(step);
      },
      [this, now](const ScrubStep& step) { FinishStep(now, step); });
  return kNever;
}

ScrubStep Scrubber::MakeStep(Location segment_end) const {
  ScrubStep step{state_.scrub_cursor, ComputeStepBytes(state_.context.options, total_bytes_), segment_end};
  for (const auto& [id, group] : state_.groups) {
    if (step.cursor.instance == kScrubbedPacks || step.cursor.instance == group->header.instance)
      step.groups.push_back({group->records.index(), group->blob_instance});
  }
  return step;
}

// The running pass reaches the children, whose instances are higher, but its step may have missed moved records.
void Scrubber::HandleFork(GroupInstance parent_instance, GroupId parent) {
  std::vector<ScrubCoverage::Group>& groups = coverage_.finished.groups;
  const auto found = std::ranges::find(groups, parent_instance, &ScrubCoverage::Group::instance);
  const std::optional covered = found != groups.end() ? std::optional(*found) : std::nullopt;
  const auto suspect_tail = suspect_tails_.extract(parent);
  for (const GroupStorage* child : state_.ListLeaves(parent)) {
    if (covered) groups.push_back({child->header.instance, covered->lineage, covered->applied_index});
    if (suspect_tail) suspect_tails_[child->header.id] = suspect_tail.mapped();
  }
}

ScrubProgress Scrubber::GetProgress() const {
  ScrubProgress progress = totals_;
  const ScrubCursor& cursor = state_.scrub_cursor;
  if (cursor.instance == 0) return progress;
  const PackStore& packs = *state_.context.packs;
  const double pack_fraction = cursor.instance == kScrubbedPacks ? packs.GetFractionBefore(cursor.blob_offset)
                                                                 : (cursor.instance == kScrubbedSegments ? 1 : 0);
  double bytes = 0;
  for (const auto& [blob_instance, counts] : state_.CountRecordsByBlobInstance()) {
    const uint64_t packed_bytes = std::min(packs.GetTotals(blob_instance).bytes, counts.blob_bytes);
    bytes += pack_fraction * static_cast<double>(packed_bytes);
    if (blob_instance < cursor.instance) bytes += static_cast<double>(counts.blob_bytes - packed_bytes);
  }
  for (const auto& [id, segment] : state_.segments.segments()) {
    if (cursor.instance != kScrubbedSegments) break;
    bytes += static_cast<double>(std::min(segment.size, SubtractOrZero(cursor.blob_offset, MakeLocation(id, 0))));
  }
  progress.finished_fraction = bytes / static_cast<double>(CountPayloadBytes() + 1);
  return progress;
}

Duration Scrubber::LoadCursor() {
  if (const auto file = File::Open(state_.context.layout.scrub_cursor()); file.ok()) {
    if (const auto block = ReadSealedBlock(**file, 0, std::max<size_t>((*file)->GetSize(), kCursorFileBytes));
        block.ok()) {
      Decoder decoder(*block);
      decoder.Read(state_.scrub_cursor);
      decoder.Read(coverage_);
    }
  }
  const uint64_t now_unix_us = ReadSystemClock().unix_us;
  uint64_t start_unix_us = std::max(coverage_.running.start_unix_us, coverage_.finished.start_unix_us);
  if (start_unix_us == 0 || start_unix_us > now_unix_us) {  // A pass without groups covers nothing.
    coverage_ = {.finished = {.start_unix_us = now_unix_us}};
    start_unix_us = now_unix_us;
    first_save_time_ = TimePoint::min();
  }
  const Duration interval = state_.context.options.scrub_interval;
  const std::chrono::microseconds age(std::min(now_unix_us - start_unix_us, ToMicroseconds(interval)));
  pass_delay_ = std::max<Duration>(interval - age, interval / kMinDelayDivisor);
  return pass_delay_;
}

// An idle store writes no checkpoint. If this write fails, a start only repeats a part of the pass.
void Scrubber::SaveCursor() {
  ++queued_save_count_;
  state_.context.maintenance.Submit([this, block = EncodeCursor()] {
    WriteCursor(state_.context, block);
    --queued_save_count_;
  });
}

void Scrubber::FinishSaves() {
  if (queued_save_count_ != 0) WriteCursor(state_.context, EncodeCursor());
}

std::string Scrubber::EncodeCursor() const {
  const std::string content = Encode(state_.scrub_cursor) + Encode(coverage_);
  return SealBlock(content, ((content.size() + sizeof(uint32_t)) / kCursorFileBytes + 1) * kCursorFileBytes);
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
  GroupInstance next = kScrubbedPacks;
  for (const auto& [id, group] : state_.groups) {
    if (group->header.instance > instance && group->records.counts().GetBlobCount() != 0)
      next = std::min(next, group->header.instance);
  }
  state_.scrub_cursor = {next};
}

Location Scrubber::SeekNextBatch() {
  Location& position = state_.scrub_cursor.blob_offset;
  const auto& segments = state_.segments.segments();
  if (!pending_segments_) {
    pending_segments_.emplace();
    for (const auto& [id, segment] : segments) pending_segments_->push_back(id);
    std::ranges::sort(*pending_segments_, std::greater());
  }
  for (; !pending_segments_->empty(); pending_segments_->pop_back()) {
    const SegmentId id = pending_segments_->back();
    const auto segment = segments.find(id);
    if (segment == segments.end() || segment->second.collected) continue;
    position = std::max(position, MakeLocation(id, 0));
    Location end = MakeLocation(id, segment->second.size);
    if (id < kFirstSurvivorSegment) end = std::min(end, state_.journal->GetWrittenEnd());
    if (position < end) return end;
  }
  pending_segments_.reset();
  state_.scrub_cursor = {};
  return 0;
}

uint64_t Scrubber::CountPayloadBytes() const { return state_.segments.total_bytes() + state_.CountUsedBlobBytes(); }

void Scrubber::FinishStep(TimePoint start_time, const ScrubStep& step) {
  running_ = false;
  if (start_time >= next_count_time_) {
    next_count_time_ = start_time + kCountInterval;
    total_bytes_ = std::max(total_bytes_, CountPayloadBytes());
  }
  // Damage that a reader finds during a pass speeds it up, since the next pass waits for it.
  next_step_time_ = start_time + ComputeScrubStepInterval(state_.context.options, total_bytes_,
                                                          follows_damage_ || state_.damage_suspected,
                                                          step.charged_bytes, step.duration);
  // A repair may have replaced a blob since it was read, so the step is repeated.
  const auto may_be_repaired = [this](const ScrubStep::SuspectBlob& suspect) {
    return blobs_.MayHaveCompleted(suspect.blob.id, completion_count_);
  };
  if (std::ranges::any_of(step.suspect_blobs, may_be_repaired)) return;
  for (const ScrubStep::SuspectBlob& suspect : step.suspect_blobs) {
    ReportDamage([&] { blobs_.DiscardDamagedBlob(suspect.blob, suspect.key); });
  }
  for (const ScrubStep::SuspectPayload& suspect : step.suspect_payloads) CheckSuspectPayload(suspect);

  totals_.read_bytes += step.charged_bytes;
  state_.scrub_cursor = step.cursor;
  const GroupInstance instance = step.cursor.instance;
  if (instance == kScrubbedSegments) {
    const SegmentId id = GetSegment(step.segment_end);
    if (step.is_finished) state_.scrub_cursor.blob_offset = MakeLocation(id, UINT32_MAX);
    if (!step.batch_status.ok() && state_.segments.segments().contains(id)) {
      spdlog::warn("store: scrub: {}", step.batch_status.message());
      if (IsDamage(step.batch_status) && start_time >= replacement_time_) state_.segments.MarkDamaged(id);
      coverage_.running.groups.clear();  // Its payloads are verified only when they are copied.
    }
  } else if (instance == kScrubbedPacks) {
    if (step.is_finished) state_.scrub_cursor = {kScrubbedSegments};
  } else if (step.is_finished || state_.FindInstance(instance) == nullptr) {
    AdvanceToNextGroup(instance);
  }
  SaveCursor();
}

void Scrubber::CheckSuspectPayload(const ScrubStep::SuspectPayload& suspect) {
  const GroupStorage* owner = state_.FindOwner(suspect.group, suspect.key);
  if (owner == nullptr) return;
  ++pending_suspect_count_;
  prefetcher_.LoadRecord(owner->header.id, suspect.key, [this, suspect] {
    --pending_suspect_count_;
    GroupStorage* group = state_.FindOwner(suspect.group, suspect.key);
    const CachedRecord* cached = group != nullptr ? group->records.Find(suspect.key) : nullptr;
    if (cached == nullptr || cached->Parse().crc32c == suspect.crc32c) return;
    ReportDamage([&] { state_.MarkMissing(suspect.group, suspect.key, cached->Parse().position, suspect.location); });
  });
}

void Scrubber::ReportDamage(const std::function<void()>& mark) {
  const bool damage_was_suspected = state_.damage_suspected;
  mark();
  state_.damage_suspected = damage_was_suspected;
}

}  // namespace kaskade

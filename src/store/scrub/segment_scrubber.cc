#include "store/scrub/segment_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "store/scrub/scrubber.h"

namespace kaskade {
namespace {

constexpr uint64_t kStepBytes = uint64_t{1} << 20;

struct StepResult {
  Status status;
  Location position = 0;
  Duration duration{};
};

// Verifies the batches that start in the next kStepBytes from `start`, and before `end`.
StepResult VerifyBatches(const StoreContext& context, Location start, Location end) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto file = File::OpenRequired(context.layout.GetSegmentPath(GetSegment(start)));
  StepResult result{file.status(), start};
  while (result.status.ok() && result.position < std::min(end, start + kStepBytes)) {
    const Result<ParsedBatch> batch = ReadBatch(**file, context.journal_salt, result.position);
    result.status = batch.status();
    if (batch.ok()) result.position += batch->header.GetBatchSize();
  }
  result.duration = std::chrono::steady_clock::now() - start_time;
  return result;
}

}  // namespace

TimePoint SegmentScrubber::Poll(TimePoint now) {
  if (running_) return kNever;
  StoreContext& context = state_.context;
  if (pending_positions_.empty()) {
    next_pass_time_ = std::min(next_pass_time_, now + context.options.scrub_interval);
    if (now < next_pass_time_) return next_pass_time_;
    next_pass_time_ = kNever;
    StartPass();
  }
  if (now < next_step_time_) return next_step_time_;
  const auto& segments = state_.segments.segments();
  while (!pending_positions_.empty()) {
    const Location start = pending_positions_.back();
    const SegmentId id = GetSegment(start);
    const auto segment = segments.find(id);
    Location end = segment == segments.end() ? 0 : MakeLocation(id, segment->second.size);
    if (id < kFirstSurvivorSegment) end = std::min(end, state_.journal->GetWrittenEnd());
    pending_positions_.pop_back();
    if (start >= end) continue;
    running_ = true;
    context.RunInBackground(
        context.maintenance, [&context, start, end] { return VerifyBatches(context, start, end); },
        [this, now, start, id](const StepResult& result) {
          running_ = false;
          next_step_time_ = now + ComputeScrubStepInterval(state_.context.options, state_.segments.total_bytes(), false,
                                                           result.position - start, result.duration);
          if (result.status.ok()) return pending_positions_.push_back(result.position);
          if (!IsDamage(result.status) || !state_.segments.segments().contains(id)) return;
          spdlog::warn("store: scrub: {}; replacing the segment", result.status.message());
          state_.segments.MarkDamaged(id);
        });
    return kNever;
  }
  return now + context.options.scrub_interval;
}

// No cursor is saved. In a random order, frequent restarts keep no segment from being verified.
void SegmentScrubber::StartPass() {
  for (const auto& [id, segment] : state_.segments.segments()) pending_positions_.push_back(MakeLocation(id, 0));
  std::ranges::shuffle(pending_positions_, std::mt19937_64(GenerateRandomInteger()));
}

}  // namespace kaskade

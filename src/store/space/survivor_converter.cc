#include "store/space/survivor_converter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "base/status.h"
#include "store/scrub/scrubber.h"

namespace kaskade {
namespace {

constexpr Duration kCollectionPollInterval = 100ms;
constexpr Duration kCollectionTimeout = 5min;
constexpr Duration kSpacePollInterval = 10s;

// One process writes a whole survivor segment, so its first batch shows the release.
Result<bool> HasCommitProofs(const StoreContext& context, SegmentId id) {
  const auto file = File::OpenRequired(context.layout.GetSegmentPath(id));
  KASKADE_RETURN_IF_ERROR(file.status());
  const Result<ParsedBatch> batch = ReadBatch(**file, context.journal_salt, MakeLocation(id, 0));
  KASKADE_RETURN_IF_ERROR(batch.status());
  return !std::ranges::all_of(batch->operations, [](const JournalOperation& operation) {
    return operation.IsSurvivor() && !operation.IsCommittedSurvivor();
  });
}

}  // namespace

TimePoint SurvivorConverter::Poll(TimePoint now) {
  if (!pending_segments_) pending_segments_ = ListSurvivorSegments();
  if (!state_.context.writes_commit_proofs) return kNever;  // A salvage could not serve the copies either (rule S).
  if (is_running_ || pending_segments_->empty()) return kNever;
  if (now < next_step_time_) return next_step_time_;
  const auto& segments = state_.segments.segments();
  const auto is_uncollected = [&](SegmentId id) { return segments.contains(id) && !segments.at(id).collected; };
  if (is_uncollected(marked_segment_) && now < collection_deadline_) return now + kCollectionPollInterval;
  while (!pending_segments_->empty() && !is_uncollected(pending_segments_->back())) pending_segments_->pop_back();
  if (pending_segments_->empty()) return kNever;
  const SegmentId id = pending_segments_->back();
  if (!HasSpaceForCopy(segments.at(id))) return next_step_time_ = now + kSpacePollInterval;
  pending_segments_->pop_back();
  ConvertSegment(now, id, segments.at(id).size);
  return kNever;
}

std::vector<SegmentId> SurvivorConverter::ListSurvivorSegments() const {
  std::vector<SegmentId> ids;
  for (const auto& [id, segment] : state_.segments.segments()) {
    if (id >= kFirstSurvivorSegment) ids.push_back(id);
  }
  std::ranges::sort(ids, std::greater());
  return ids;
}

bool SurvivorConverter::HasSpaceForCopy(const Segment& segment) const {
  // Each relocation writes its record again, so even a small segment can add half of the index until the next merge.
  const uint64_t required_bytes =
      2 * (space_.reserve_bytes() + segment.size) + space_.headroom_bytes() + state_.index.directory().file_bytes();
  return space_.state() == SpaceState::kNormal && !space_.IsShortOfInodes() &&
         space_.available_bytes() >= required_bytes;
}

void SurvivorConverter::ConvertSegment(TimePoint now, SegmentId id, uint64_t segment_bytes) {
  StoreContext& context = state_.context;
  is_running_ = true;
  context.RunInBackground(
      context.maintenance, [&context, id] { return HasCommitProofs(context, id); },
      [this, now, id, segment_bytes](const Result<bool>& has_proofs) {
        is_running_ = false;
        if (!has_proofs.ok()) return;  // The scrub has a damaged segment replaced.
        // There is no downgrade, so all later segments have proofs too.
        if (*has_proofs) return pending_segments_->clear();
        if (marked_segment_ == 0) spdlog::info("store: rewriting the survivor segments of earlier releases");
        state_.segments.MarkDamaged(marked_segment_ = id);
        collection_deadline_ = now + kCollectionTimeout;
        next_step_time_ = now + ComputeScrubStepInterval(state_.context.options, state_.segments.total_bytes(),
                                                         /*follows_damage=*/false, segment_bytes, Duration());
      });
}

}  // namespace kaskade

#include "store/space/spare_reclaimer.h"

#include "store/blob/pack_store.h"

namespace kaskade {
namespace {

constexpr uint64_t kSegmentStepBytes = uint64_t{8} << 20;
// The time from one step to the next, as multiples of the step's duration.
constexpr int kBusyIntervalFactor = 200;
constexpr int kIdleIntervalFactor = 2;
// After a step that found only pages that a reader still holds.
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kUrgentRetryInterval = 5ms;

}  // namespace

TimePoint SpareReclaimer::Poll(TimePoint now) {
  const bool shrinks_segments = context_.spare_segments.bytes() > space_.useful_spare_segment_bytes();
  if (running_ || !(shrinks_segments || context_.packs->HasReclaimableSpace())) return kNever;
  const bool is_urgent = space_.NeedsSpareBytes();
  Duration interval = step_duration_ * (is_urgent ? 0 : space_.IsIdle() ? kIdleIntervalFactor : kBusyIntervalFactor);
  if (!has_reclaimed_) interval = is_urgent ? kUrgentRetryInterval : kRetryInterval;
  // The store may become idle meanwhile.
  if (now < step_time_ + interval) return std::min(step_time_ + interval, now + kRetryInterval);
  running_ = true;
  step_time_ = now;
  context_.RunInBackground(
      context_.remover,
      [this, shrinks_segments] {
        const TimePoint start_time = std::chrono::steady_clock::now();
        if (shrinks_segments) context_.RequireOk(context_.spare_segments.Shrink(kSegmentStepBytes));
        const Result<bool> has_reclaimed = shrinks_segments ? true : context_.packs->Reclaim();
        context_.RequireOk(has_reclaimed.status());
        return std::pair(*has_reclaimed, std::chrono::steady_clock::now() - start_time);
      },
      [this](std::pair<bool, Duration> result) {
        std::tie(has_reclaimed_, step_duration_) = result;
        running_ = false;
      });
  return kNever;
}

}  // namespace kaskade

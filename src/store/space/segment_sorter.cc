#include "store/space/segment_sorter.h"

#include <algorithm>
#include <tuple>

#include "store/files/read_plan.h"

namespace kaskade {
namespace {

constexpr uint64_t kStepBytes = uint64_t{4} << 20;
constexpr size_t kMaxCandidateCount = 400'000;  // No further segment is listed. They take about 50 MB.
constexpr int kIntervalFactor = 2;              // The listing reads during at most half of the time.
constexpr Duration kSearchInterval = 1s;

}  // namespace

struct SegmentSorter::Window {
  // Lists the next kStepBytes of `ends[listed_count]`.
  void RunStep(const StoreContext& context) {
    const Location end = ends[listed_count];
    if (GetSegment(position) != GetSegment(end)) position = MakeLocation(GetSegment(end), 0);
    const Location step_end = std::min(end, position + kStepBytes);
    const auto file = File::OpenRequired(context.layout.GetSegmentPath(GetSegment(end)));
    Status status = file.status();
    if (file.ok() && !context.is_in_memory) {
      ReadPlan plan;
      plan.AddRange(*file, GetOffset(position), step_end - position);
      plan.Load(context.readers);
    }
    while (status.ok() && position < step_end) status = ReadCandidates(context, **file, position, candidates);
    if (!status.ok() || position >= end) FinishSegment(status.ok());
  }

  void FinishSegment(bool is_intact) {
    const SegmentId id = GetSegment(ends[listed_count++]);
    (is_intact ? victims : damaged_segments).insert(id);
    if (candidates.size() >= kMaxCandidateCount) ends.resize(listed_count);
    if (!IsListed()) return;
    std::ranges::sort(candidates, {},
                      [](const SurvivorCandidate& candidate) { return std::tie(candidate.group, candidate.index); });
  }

  bool IsListed() const { return listed_count == ends.size(); }

  std::vector<Location> ends;  // Of the segments.
  size_t listed_count = 0;
  Location position = 0;
  std::vector<SurvivorCandidate> candidates;
  std::set<SegmentId> victims;
  std::set<SegmentId> damaged_segments;
};

TimePoint SegmentSorter::Poll(TimePoint now) {
  const StoreContext& context = state_.context;
  if (!aging_time_ || now >= *aging_time_) {
    cold_bytes_ = std::exchange(next_cold_bytes_, state_.segments.written_bytes());
    aging_time_ = now + context.options.sort_delay;
  }
  if (is_running_ || collector_.IsSorting()) return kNever;
  if (now < next_step_time_ && !context.IsAgingRequested()) return is_idle_ ? *aging_time_ : next_step_time_;
  if (!window_) window_ = ChooseWindow();
  is_idle_ = !window_;
  if (is_idle_) {
    next_step_time_ = now + std::min(kSearchInterval, context.options.sort_delay);
    return *aging_time_;
  }
  StartStep(now);
  return kNever;
}

std::shared_ptr<SegmentSorter::Window> SegmentSorter::ChooseWindow() const {
  const StoreContext& context = state_.context;
  const uint64_t window_bytes = context.options.sort_window_bytes;
  const bool sorts_all = context.IsAgingRequested();
  if (!context.writes_commit_proofs || window_bytes == 0 || (cold_bytes_ < window_bytes && !sorts_all)) return nullptr;
  std::vector<Location> ends;
  for (const auto& [id, segment] : state_.segments.segments()) {
    const bool is_cold = sorts_all || segment.birth + segment.size <= cold_bytes_;
    if (is_cold && !IsSortedSegment(id) && !damaged_segments_.contains(id) && collector_.MaySort(id))
      ends.push_back(MakeLocation(id, segment.size));
  }
  std::ranges::sort(ends);
  uint64_t bytes = 0;
  auto next = ends.begin();
  for (; next != ends.end() && bytes < window_bytes; ++next) bytes += GetOffset(*next);
  ends.erase(next, ends.end());
  const uint64_t required_bytes = 2 * (space_.reserve_bytes() + bytes) + space_.headroom_bytes();
  if (bytes < (sorts_all ? 1 : window_bytes) || space_.available_bytes() < required_bytes) return nullptr;
  return std::make_shared<Window>(Window{std::move(ends)});
}

// Garbage collection may delete a segment meanwhile. Its listing then fails, or the collector leaves it out.
void SegmentSorter::StartStep(TimePoint now) {
  is_running_ = true;
  StoreContext& context = state_.context;
  context.RunInBackground(
      context.collectors,
      [&context, window = window_] {
        const TimePoint start_time = std::chrono::steady_clock::now();
        window->RunStep(context);
        return std::chrono::steady_clock::now() - start_time;
      },
      [this, now](Duration duration) {
        is_running_ = false;
        next_step_time_ = now + kIntervalFactor * duration;
        if (!window_->IsListed()) return;
        const std::shared_ptr<Window> window = std::exchange(window_, nullptr);
        std::erase_if(damaged_segments_, [this](SegmentId id) { return !state_.segments.segments().contains(id); });
        damaged_segments_.merge(window->damaged_segments);
        collector_.StartSort(std::move(window->victims), std::move(window->candidates));
      });
}

}  // namespace kaskade

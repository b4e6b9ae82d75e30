#include "store/index/index_compactor.h"

#include <algorithm>

#include "base/status.h"
#include "store/index/index_keys.h"
#include "store/index/run_writer.h"

namespace kaskade {
namespace {

// A run is merged with the newer ones once they hold `min_percent` of its bytes, or half if there are too many runs.
struct TierPolicy {
  uint64_t min_percent = 0;
  size_t max_run_count = 0;
};
constexpr TierPolicy kNarrowTiers = {250, 12};  // Few runs make lookups and scans cheap.
// A nearly full store checkpoints often, to free segments. Wide tiers rewrite those small runs fewer times.
constexpr TierPolicy kWideTiers = {950, 24};
constexpr size_t kMinMergeWidth = 4;
constexpr size_t kMinLaggingRunCount = 28;
constexpr size_t kMaxBackloggedRunCount = 40;
constexpr uint64_t kMaxStepBytes = uint64_t{4} << 20;
constexpr Duration kRetryInterval = 1s;

// Replaces the keys of the runs for which `is_input` holds, up to `next_key` or all, with `output`.
void ReplaceInput(IndexVersion& version, const std::function<bool(const SortedRun&)>& is_input, SortedRun output,
                  const std::optional<std::string>& next_key) {
  std::vector<SortedRun>& runs = version.runs;
  auto run =
      std::ranges::find_if(runs, [&](const SortedRun& other) { return other.id == output.id || is_input(other); });
  if (run->id == output.id) {
    run->files.insert(run->files.end(), output.files.begin(), output.files.end());
  } else {
    run = runs.insert(run, std::move(output));
  }
  for (++run; run != runs.end() && is_input(*run); ++run) {
    std::erase_if(run->files, [&](const auto& file) { return !next_key || file->last_key() < *next_key; });
    if (next_key) run->first_key = std::max(run->first_key, *next_key);
  }
  std::erase_if(runs, [](const SortedRun& other) { return other.files.empty(); });
}

}  // namespace

bool IndexCompactor::Merge::HasInput(const SortedRun& run) const {
  return std::ranges::count(input_run_ids, run.id) != 0;
}

// A purge adds to the journal and the index, and frees space only through a merge.
TimePoint IndexCompactor::Poll(TimePoint now) {
  const TimePoint deadline = PollMerges(now);
  const bool may_purge = HasSpaceForStep() && !IsBacklogged();
  state_.max_purge_bytes = may_purge ? std::min(space_.reserve_bytes() / 8 + space_.available_bytes() / 16,
                                                space_.GetDiskAvailableBytes() / 8)
                                     : 0;
  // So does a step of a separation. In a nearly full store, each waits for the merge that the last one has made due.
  state_.max_separation_bytes = IsNearlyFull() && !IsIdle() ? 0 : state_.max_purge_bytes;
  return deadline;
}

TimePoint IndexCompactor::PollMerges(TimePoint now) {
  if (std::exchange(disk_was_full_, false)) retry_time_ = now + kRetryInterval;
  if (running_) return kNever;
  if (now < retry_time_) return retry_time_;
  // While space is short, a merge may become due without a new version.
  if (const uint64_t version_id = directory_.version_id();
      version_id != planned_version_id_ || space_.IsShort() ||
      state_.index_garbage.replaced_bytes != planned_replaced_bytes_) {
    planned_version_id_ = version_id;
    PlanMerge(*directory_.GetVersion());
    planned_replaced_bytes_ = state_.index_garbage.replaced_bytes;
  }
  if (merges_.empty()) return kNever;
  if (!HasSpaceForStep()) return now + kRetryInterval;

  running_ = true;
  StoreContext& context = directory_.context();
  context.RunInBackground(
      context.compactor,
      [this, max_file_bytes = space_.index_file_bytes(), file_count = CountStepFiles(), is_short = space_.IsShort()] {
        return RunStep(merges_.back(), max_file_bytes, file_count, is_short);
      },
      [this, &context](const Result<bool>& is_complete) {
        running_ = false;
        disk_was_full_ = is_complete.code() == StatusCode::kNoSpace;
        if (disk_was_full_) return;
        context.RequireIntactIndex(is_complete.status());
        if (*is_complete) merges_.pop_back();
        if (merges_.empty()) merging_garbage_bytes_ = 0;
      });
  return kNever;
}

// What another program has left of the reserve is for deletes and garbage collection.
bool IndexCompactor::HasSpaceForStep() const {
  return space_.GetDiskAvailableBytes() >= space_.reserve_bytes() / 4 + 2 * space_.index_file_bytes();
}

bool IndexCompactor::IsBacklogged() const {
  if (merges_.empty() || !HasSpaceForStep()) return false;
  if (run_count_ > kMaxBackloggedRunCount || IsReserveLow()) return true;
  return space_.IsShort() && waiting_bytes_ > std::max(space_.reserve_bytes(), directory_.file_bytes()) / 4;
}

double IndexCompactor::GetLag() const {
  if (merges_.empty() || !HasSpaceForStep()) return 0;
  return static_cast<double>(SubtractOrZero(run_count_, kMinLaggingRunCount)) /
         (kMaxBackloggedRunCount - kMinLaggingRunCount);
}

// The commit of a step costs four syncs, and a small store has small files.
size_t IndexCompactor::CountStepFiles() const {
  if (directory_.context().options.index_file_bytes != 0) return 1;
  const uint64_t bytes = std::max(SubtractOrZero(space_.available_bytes(), space_.reserve_bytes()) / 8,
                                  std::min(space_.reserve_bytes(), space_.GetDiskAvailableBytes()) / 4);
  return std::max<size_t>(std::min(bytes, kMaxStepBytes) / space_.index_file_bytes(), 1);
}

void IndexCompactor::PlanMerge(const IndexVersion& version) {
  const std::vector<SortedRun>& runs = version.runs;
  uint64_t dropped_bytes = 0;
  for (const DroppedInstance& dropped : version.dropped_instances) dropped_bytes += dropped.bytes;
  // The garbage that the size of the newer runs does not show.
  uint64_t garbage_bytes = state_.index_garbage.shrinkage_bytes + dropped_bytes;
  // Merges of newer runs may have freed much of what was replaced.
  uint64_t max_garbage_bytes = garbage_bytes;
  for (size_t rank = 0; rank + 1 < runs.size(); ++rank) max_garbage_bytes += runs[rank].bytes;
  unmerged_garbage_bytes_ = std::min(state_.index_garbage.replaced_bytes + dropped_bytes, max_garbage_bytes);
  has_merged_all_runs_ |= runs.size() <= 1;
  if (!has_merged_all_runs_ && IsNearlyFull()) garbage_bytes = directory_.file_bytes();
  run_count_ = runs.size();
  waiting_bytes_ = 0;
  for (const SortedRun& run : runs) {
    if (merges_.empty() || merges_.front().UsesRun(run)) break;
    waiting_bytes_ += run.bytes;
  }

  const TierPolicy& tiers = IsNearlyFull() ? kWideTiers : kNarrowTiers;
  const uint64_t min_percent = runs.size() > tiers.max_run_count ? 50 : tiers.min_percent;
  size_t due_count = 0;
  uint64_t newer_bytes = 0;
  for (size_t count = 1; count <= runs.size(); ++count) {
    const SortedRun& run = runs[count - 1];
    if (!merges_.empty() && merges_.back().UsesRun(run)) break;
    const uint64_t bytes = run.bytes;
    const bool fills_tier = count >= kMinMergeWidth && newer_bytes >= bytes * min_percent / 100;
    const bool frees_space = count == runs.size() && newer_bytes + 4 * garbage_bytes >= GetMaxNewerBytes(bytes);
    if (fills_tier || frees_space) due_count = count;
    newer_bytes += bytes;
  }
  if (due_count == 0) return;
  if (due_count == runs.size()) {
    has_merged_all_runs_ = true;
    merging_garbage_bytes_ = std::exchange(unmerged_garbage_bytes_, 0);
    state_.index_garbage = {};
  }
  Merge& merge = merges_.emplace_back(
      Merge{.output_run_id = directory_.AllocateId(), .includes_oldest_run = due_count == runs.size()});
  uint64_t input_bytes = 0;
  uint64_t bytes_without_parity = 0;
  for (const SortedRun& run : std::span(runs).first(due_count)) {
    merge.input_run_ids.push_back(run.id);
    input_bytes += run.bytes;
    for (const auto& file : run.files)
      bytes_without_parity += file->lacks_parity() ? file->info().GetContentBytes() : 0;
  }
  merge.lacks_parity = 2 * bytes_without_parity > input_bytes;
  for (const DroppedInstance& dropped : version.dropped_instances) merge.dropped_instances.push_back(dropped.instance);
  std::ranges::sort(merge.dropped_instances);
}

// The newer runs replace entries of the oldest, so their size and the shrinkage bound the index's garbage.
uint64_t IndexCompactor::GetMaxNewerBytes(uint64_t oldest_run_bytes) const {
  const uint64_t min_bytes = space_.reserve_bytes() / 4;
  if (space_.state() != SpaceState::kNormal || space_.IsBacklogged() || IsReserveLow()) return min_bytes;
  if (IsNearlyFull())
    return state_.retired_instances.empty() ? std::max(min_bytes, oldest_run_bytes * 2 / 3) : min_bytes;
  return std::max(directory_.context().options.tolerated_garbage_bytes, 2 * oldest_run_bytes);
}

Result<bool> IndexCompactor::RunStep(Merge& merge, uint64_t max_file_bytes, size_t file_count, bool is_short) {
  const auto is_input = [&](const SortedRun& run) { return merge.HasInput(run); };
  RunWriter writer(directory_, max_file_bytes);
  writer.set_omits_parity(merge.lacks_parity && is_short);  // It would come out of the reserve.
  std::optional<std::string> next_key;
  {
    const std::shared_ptr<const IndexVersion> version = directory_.GetVersion();
    const auto first_input = std::ranges::find_if(version->runs, is_input);
    MergingCursor cursor({first_input, std::find_if_not(first_input, version->runs.end(), is_input)},
                         DiskWait::kAllowed);
    KASKADE_RETURN_IF_ERROR(cursor.Seek(merge.next_key));
    while (cursor.is_valid() && writer.files().size() < file_count && writer.status().ok() &&
           !directory_.context().closing) {
      if ((cursor.value() || !merge.includes_oldest_run) &&
          !std::ranges::binary_search(merge.dropped_instances, ParseIndexKeyInstance(cursor.key()))) {
        writer.Add(cursor.key(), cursor.value());
      }
      KASKADE_RETURN_IF_ERROR(cursor.Advance());
    }
    if (cursor.is_valid()) next_key = cursor.key();
  }
  KASKADE_RETURN_IF_ERROR(writer.Finish());
  KASKADE_RETURN_IF_ERROR(directory_.InstallVersion([&](IndexVersion& version) {
    ReplaceInput(version, is_input, {.id = merge.output_run_id, .files = writer.files()}, next_key);
    if (next_key || !merge.includes_oldest_run) return;
    std::erase_if(version.dropped_instances, [&](const DroppedInstance& dropped) {
      return std::ranges::binary_search(merge.dropped_instances, dropped.instance);
    });
  }));
  writer.KeepFiles();
  if (next_key) merge.next_key = *next_key;
  return !next_key;
}

}  // namespace kaskade

#include "replication/catch_up/recovery_schedule.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "map/quorum.h"

namespace kaskade {
namespace {

// A hard disk then seeks for under 3% of its time, and a group with one damaged payload waits for no long rebuild.
constexpr uint64_t kSliceBytes = uint64_t{64} << 20;
constexpr Duration kMaxSliceTime = 3s;
// A split costs a seek, and what the source reads ahead past the end of a run. So this much, in bytes or in time at the
// present rate, must remain.
constexpr double kMinSplitBytes = 32 << 20;
constexpr Duration kMinSplitTime = 200ms;

}  // namespace

void RecoverySchedule::AddGroup(GroupId group) {
  if (std::ranges::count(runs_, group, &RecoveryRun::group) == 0)
    runs_.push_back({.id = ++last_id_, .group = group, .slice_number = ++last_slice_number_});
}

void RecoverySchedule::RemoveRun(uint64_t id) {
  runs_.remove_if([id](const RecoveryRun& run) { return run.id == id; });
}

RecoveryRun* RecoverySchedule::FindRun(uint64_t id) {
  const auto found = std::ranges::find(runs_, id, &RecoveryRun::id);
  return found != runs_.end() ? &*found : nullptr;
}

std::vector<RecoveryRun*> RecoverySchedule::ListCurrentRuns() {
  std::vector<RecoveryRun*> current_runs;
  size_t best_priority = kQuorumSize;
  for (auto next = runs_.begin(); next != runs_.end();) {
    RecoveryRun& run = *next;
    const GroupInfo info = describe_group_(run.group);
    if (info.sources.empty()) {
      next = runs_.erase(next);
      continue;
    }
    if (!Contains(info.sources, run.source)) AssignSource(run, info);
    SplitRun(run, info);
    ++next;
    // Each sweep repeats the pass of a group whose payloads no live node has, so it must not keep its priority.
    const size_t priority = run.has_failed ? kQuorumSize : std::min(info.live_voter_count, kQuorumSize);
    if (priority > best_priority) continue;
    if (std::exchange(best_priority, priority) > priority) current_runs.clear();
    const auto rival = std::ranges::find(current_runs, run.source, &RecoveryRun::source);
    if (rival == current_runs.end()) {
      current_runs.push_back(&run);
    } else if (run.slice_number < (*rival)->slice_number) {
      *rival = &run;
    }
  }
  return current_runs;
}

void RecoverySchedule::RecordTurn(RecoveryRun& run, std::span<const ObjectRecord> records, TimePoint now) {
  uint64_t size = 0;
  for (const ObjectRecord& record : records) size += record.size;
  // Only the first turn may follow a long range without missing records.
  const LogIndex after_index = run.cursor == 0 ? records.front().position.index - 1 : run.cursor;
  run.cursor = records.back().position.index;
  run.bytes_per_index = static_cast<double>(size) / static_cast<double>(run.cursor - after_index);
  run.scan_limit = 4 * records.size();
  run.slice_bytes += size;
  run.slice_start_time = std::min(run.slice_start_time, now);
  const std::chrono::duration<double> slice_time = now - run.slice_start_time;
  run.min_split_bytes = kMinSplitBytes;
  if (run.has_awaited_source && slice_time >= kMinSplitTime / 2)
    run.min_split_bytes = std::min(kMinSplitBytes, static_cast<double>(run.slice_bytes) * (kMinSplitTime / slice_time));
  const bool is_slow = slice_time >= kMaxSliceTime;
  if (!is_slow && run.slice_bytes < kSliceBytes && !run.has_failed) return;
  if (std::exchange(run.has_awaited_source, false) && is_slow) run.slow_source = std::exchange(run.source, kNoNode);
  run.slice_number = ++last_slice_number_;
  run.slice_bytes = 0;
  run.slice_start_time = kNever;
}

void RecoverySchedule::AvoidSource(GroupId group, NodeId source) {
  for (RecoveryRun& run : runs_) {
    if (run.group != group) continue;
    run.avoided_source = source;
    if (run.source == source) run.source = kNoNode;
  }
}

void RecoverySchedule::MarkFailed(GroupId group, bool has_failed) {
  for (RecoveryRun& run : runs_) {
    if (run.group == group) run.has_failed = has_failed;
  }
}

size_t RecoverySchedule::CountRuns(NodeId source) const {
  return std::ranges::count(runs_, source, &RecoveryRun::source);
}

void RecoverySchedule::AssignSource(RecoveryRun& run, const GroupInfo& info) const {
  run.source = std::ranges::min(info.sources, {}, [&](NodeId source) {
    return std::tuple(source == run.avoided_source, CountRuns(source), source == run.slow_source);
  });
}

void RecoverySchedule::SplitRun(RecoveryRun& run, const GroupInfo& info) {
  const LogIndex index_count = std::max(std::min(run.end_index, info.last_index), run.cursor) - run.cursor;
  if (index_count < 2 || run.bytes_per_index * static_cast<double>(index_count) < run.min_split_bytes) return;
  const auto is_idle = [&](NodeId source) { return source != run.avoided_source && CountRuns(source) == 0; };
  const auto idle_source = std::ranges::find_if(info.sources, is_idle);
  if (idle_source == info.sources.end()) return;
  const LogIndex middle_index = run.cursor + index_count / 2;
  runs_.push_back({.id = ++last_id_,
                   .group = run.group,
                   .cursor = middle_index,
                   .end_index = std::exchange(run.end_index, middle_index),
                   .source = *idle_source,
                   .slice_number = ++last_slice_number_});
}

}  // namespace kaskade

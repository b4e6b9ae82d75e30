#include "disk_store/space_monitor.h"

#include <algorithm>
#include <bit>

#include "disk_store/arithmetic.h"

namespace kaskade {
namespace {

constexpr uint64_t kKibibyte = 1024;
constexpr uint64_t kMebibyte = 1024 * kKibibyte;
constexpr Duration kPollInterval = 1s;
constexpr Duration kPollIntervalWhenShort = 100ms;
constexpr uint64_t kMaxSpareSeconds = 60;  // Spare segments hold at most the writes of this time.
// The start of a segment takes three syncs instead of one, so a small store that is written fast has larger segments.
constexpr uint64_t kSegmentsPerSecond = 4;
constexpr uint64_t kMaxRateSegmentBytes = 8 * kMebibyte;
constexpr uint64_t kToleratedGarbageSegmentCount = 8;

// 1% of a disk that the store fills, but little of a large disk that is nearly full of other data.
uint64_t ComputeReserveBytes(uint64_t capacity_bytes, uint64_t used_bytes) {
  return std::max(kMebibyte, std::min(capacity_bytes / 100, 64 * kMebibyte + used_bytes / 100));
}

}  // namespace

SpaceMonitor::SpaceMonitor(StoreState& state, std::function<uint64_t()> count_other_bytes)
    : state_(state), count_other_bytes_(std::move(count_other_bytes)) {}

uint64_t SpaceMonitor::CountUnmeasuredBytes() const {
  return written_bytes_ + SubtractOrZero(state_.segments.total_bytes(), measured_segment_bytes_);
}

uint64_t SpaceMonitor::GetDiskAvailableBytes() const {
  return SubtractOrZero(disk_available_bytes_, CountUnmeasuredBytes());
}

uint64_t SpaceMonitor::GetToleratedGarbageBytes() const {
  const DiskStoreOptions& options = state_.context.options;
  if (options.segment_bytes != 0) return options.tolerated_garbage_bytes;
  return std::max(options.tolerated_garbage_bytes, kToleratedGarbageSegmentCount * segment_bytes_);
}

void SpaceMonitor::Poll(TimePoint now) {
  const auto& switches = state_.context.options.fault_switches;
  const bool disk_full = switches && switches->disk_full;

  if (now < next_poll_time_ && CountUnmeasuredBytes() < reserve_bytes_ / 16 &&
      disk_full == used_bytes_at_disk_full_.has_value() && measured_generation_ == state_.totals.committed_generation) {
    return;
  }

  written_bytes_ = 0;
  measured_segment_bytes_ = state_.segments.total_bytes();
  measured_generation_ = state_.totals.committed_generation;
  used_bytes_ = measured_segment_bytes_ + state_.index.directory().file_bytes() + count_other_bytes_();
  if (disk_full != used_bytes_at_disk_full_.has_value()) {
    used_bytes_at_disk_full_ = disk_full ? std::optional(used_bytes_) : std::nullopt;
  }
  MeasureWriteRate(now);
  MeasureSpace();
  UpdateSpaceState();
  LimitSpareSegments();
  next_poll_time_ = now + (IsShort() ? kPollIntervalWhenShort : kPollInterval);
}

void SpaceMonitor::MeasureWriteRate(TimePoint now) {
  const WriteSample sample{now, state_.segments.written_bytes()};
  if (!rate_start_) rate_start_ = sample;
  const uint64_t bytes = sample.written_bytes - rate_start_->written_bytes;
  if (const Duration elapsed = now - rate_start_->time; elapsed >= 1s) {
    bytes_per_second_ = bytes * 1000 / (elapsed / 1ms);
    rate_start_ = sample;
  } else {
    bytes_per_second_ = std::max(bytes_per_second_, bytes);
  }
  const uint64_t size = std::min(std::bit_floor(bytes_per_second_ / kSegmentsPerSecond), kMaxRateSegmentBytes);
  if (size > rate_segment_bytes_ || size < rate_segment_bytes_ / 4) rate_segment_bytes_ = size;
}

void SpaceMonitor::MeasureSpace() {
  StoreContext& context = state_.context;
  const DiskSpace disk = context.file_system.GetSpace(context.layout.directory);
  uint64_t capacity_bytes = disk.total_bytes;
  available_bytes_ = disk_available_bytes_ =
      SubtractOrZero(disk.available_bytes + context.reserve_file_bytes + context.spare_segments.bytes(),
                     state_.journal->unwritten_bytes());
  const auto limit_capacity = [&](uint64_t limit) {
    capacity_bytes = std::min(capacity_bytes, limit);
    available_bytes_ = std::min(available_bytes_, SubtractOrZero(limit, used_bytes_));
  };
  if (context.options.capacity_bytes != 0) limit_capacity(context.options.capacity_bytes);
  if (const auto used = used_bytes_at_disk_full_) limit_capacity(*used + ComputeReserveBytes(*used, *used) * 7 / 8);
  // The checkpoints of these changes will add about as much to the index.
  available_bytes_ = SubtractOrZero(available_bytes_, state_.totals.change_bytes + state_.totals.frozen_change_bytes);
  reserve_bytes_ = ComputeReserveBytes(capacity_bytes, used_bytes_);
  // The reserve file counts as available, so it must stay within the half of the reserve that no payload uses.
  state_.max_change_bytes = reserve_bytes_ / 8;
  // A compaction keeps one partly merged file of each input run, and all those must fit in the reserve.
  state_.index_file_bytes =
      context.options.index_file_bytes != 0 ? context.options.index_file_bytes : reserve_bytes_ / 32;
  // In a full store, the index takes its space from the garbage, and collection then copies more
  // (journal/store-garbage-collection.md).
  state_.index.directory().set_compresses(
      context.options.compresses_index.value_or(available_bytes_ < used_bytes_ / 2));

  segment_bytes_ = context.options.segment_bytes;
  if (segment_bytes_ == 0) {
    // Powers of two change rarely, so a spare segment usually has the right size.
    const uint64_t preferred_bytes = std::max(std::bit_floor(used_bytes_ / 32), rate_segment_bytes_);
    segment_bytes_ = std::clamp(std::min(preferred_bytes, capacity_bytes / 1024), 128 * kKibibyte, 128 * kMebibyte);
  }
  state_.journal->set_segment_bytes(segment_bytes_);
  GrowReserveFile(disk.available_bytes);
}

void SpaceMonitor::UpdateSpaceState() {
  const uint64_t hysteresis_bytes = space_state_ == SpaceState::kNormal ? 0 : reserve_bytes_ / 8;
  const bool uses_reserve = available_bytes_ < reserve_bytes_ + hysteresis_bytes;
  // Garbage collection frees this much for certain, because some segment then has its minimum share of garbage.
  const uint64_t total_bytes = state_.segments.total_bytes();
  const bool has_garbage =
      SubtractOrZero(total_bytes, state_.segments.live_bytes()) > reserve_bytes_ + total_bytes / 32;
  if (available_bytes_ < reserve_bytes_ / 2) {
    space_state_ = SpaceState::kExhausted;
  } else if (uses_reserve && (!has_garbage || space_state_ != SpaceState::kNormal)) {
    space_state_ = SpaceState::kFull;
  } else {
    space_state_ = SpaceState::kNormal;
  }
  backlogged_ = uses_reserve && space_state_ == SpaceState::kNormal;
}

// Spares take no part of the reserve, and an idle store has none.
void SpaceMonitor::LimitSpareSegments() {
  StoreContext& context = state_.context;
  const uint64_t max_bytes = std::min({kMaxSpareSeconds * bytes_per_second_, 2 * context.options.checkpoint_bytes,
                                       SubtractOrZero(available_bytes_, reserve_bytes_)});
  context.spare_segments.set_max_bytes(max_bytes);
  if (context.spare_segments.bytes() <= max_bytes || std::exchange(trimming_spare_segments_, true)) return;
  context.RunInBackground(
      context.maintenance, [&context, max_bytes] { return context.spare_segments.Trim(max_bytes); },
      [this, &context](const Status& status) {
        context.RequireOk(status);
        trimming_spare_segments_ = false;
      });
}

// The reserve above is only a threshold. The file holds real space, for a disk that another program fills:
// enough to collect one segment and to commit the checkpoint that deletes it.
void SpaceMonitor::GrowReserveFile(uint64_t disk_available_bytes) {
  StoreContext& context = state_.context;
  const uint64_t size = 2 * segment_bytes_ + 2 * std::min(state_.totals.change_bytes, state_.max_change_bytes);
  if (growing_reserve_file_ || used_bytes_ == 0 || size * 3 / 4 < context.reserve_file_bytes ||
      disk_available_bytes < size + reserve_bytes_) {
    return;
  }
  growing_reserve_file_ = true;
  context.RunInBackground(
      context.maintenance,
      [&context, size] {
        const auto file = context.file_system.CreateFile(context.layout.reserve());
        const bool allocated = file.ok() && context.file_system.Allocate(**file, size).ok();
        if (allocated) context.reserve_file_bytes = size;
        return allocated;
      },
      [this](bool /*allocated*/) { growing_reserve_file_ = false; });
}

}  // namespace kaskade

#include "store/space/space_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "store/blob/pack_store.h"
#include "store/disk/arithmetic.h"

namespace kaskade {
namespace {

constexpr uint64_t kKibibyte = 1024;
constexpr uint64_t kMebibyte = 1024 * kKibibyte;
constexpr Duration kPollInterval = 1s;
constexpr Duration kPollIntervalWhenShort = 100ms;
constexpr uint64_t kMaxSpareSeconds = 60;  // Spare segments are useful for the writes of this time.
constexpr uint64_t kMaxSpareSegmentBytes = 8192 * kMebibyte;
// The start of a segment takes three syncs instead of one, so a small store that is written fast has larger segments.
constexpr uint64_t kSegmentsPerSecond = 4;
constexpr uint64_t kMaxRateSegmentBytes = 8 * kMebibyte;
constexpr uint64_t kToleratedGarbageSegmentCount = 8;
// Half of it must hold a checkpoint, a merge of all runs, and the segments of the journal and of garbage collection.
constexpr uint64_t kMinReserveInodes = 32;
constexpr uint64_t kMaxReserveInodes = 4096;
constexpr uint64_t kMaxInodeSavingFileBytes = 32 * kMebibyte;
constexpr double kHeadroomCheckpointCount = 10;
constexpr Duration kHeadroomHalfLife = 20s;
constexpr Duration kNoSpaceHoldTime = 1s;
constexpr Duration kQuotaHoldTime = 1h;
constexpr uint64_t kMaxBurstBytes = 80 * kMebibyte;  // Of the journal in memory, after which no use has credit.
constexpr Duration kPauseHoldTime = 1s;
constexpr uint64_t kMinMaintenanceBytes = 2 * kMebibyte;  // Unless the store is tiny.
constexpr uint64_t kMinSalvageBytes = 6 * kMebibyte;
constexpr uint64_t kMinDeleteRoundBytes = 16 * kKibibyte;
constexpr Duration kMinIdleTime = 150ms;  // Garbage collection looks for a victim in this time.

// 1% of a disk that the store fills, but little of a large disk that is nearly full of other data.
uint64_t ComputeReserveBytes(uint64_t capacity_bytes, uint64_t used_bytes) {
  return std::max(kMebibyte, std::min(capacity_bytes / 100, 64 * kMebibyte + used_bytes / 100));
}

// Writes to the open files of a deleted store still succeed, but no start would find them.
void RequireStoreFiles(StoreContext& context) {
  const auto is_absent = [](const std::filesystem::path& path) {
    return GetFileSize(path).code() == StatusCode::kNotFound;
  };
  const Layout& layout = context.layout;
  // The scrub writes the identity and the sync mark again if only they are gone.
  const bool lacks_all_files =
      is_absent(layout.identity()) && is_absent(layout.sync_mark()) && is_absent(layout.reserve());
  if (lacks_all_files || is_absent(layout.segments())) {
    context.Fail(StoreFailure::kIoError, "the store in " + context.layout.directory.string() + " was deleted or moved");
  }
}

}  // namespace

SpaceMonitor::SpaceMonitor(StoreState& state, std::function<Usage()> get_usage)
    : state_(state), get_usage_(std::move(get_usage)) {}

uint64_t SpaceMonitor::CountUnmeasuredBytes() const {
  return written_bytes_ + state_.segments.written_bytes() - measured_segment_bytes_;
}

int64_t SpaceMonitor::GetFreeBytes() const {
  return free_bytes_ -
         static_cast<int64_t>(CountUnmeasuredBytes() + state_.accepted_index_bytes - measured_index_bytes_);
}

uint64_t SpaceMonitor::GetCredit(SpaceUse use) const {
  // Another program may have taken the space, and a pause would then only let background work spend the reserve file.
  const bool has_own_writes = state_.accepted_index_bytes >= round_start_index_bytes_ + kMinDeleteRoundBytes;
  if (has_own_writes && GetFreeBytes() < pause_level_) return 0;
  if (IsDeniedByState(use, space_state_)) return 0;  // Also for lack of inodes, and under a quota.
  // Unlike the capacity, the end of the file system cannot be passed. Its last bytes are for no-ops.
  constexpr uint64_t kJournalBytes = ReservingFileSystem::kJournalBytes;
  const uint64_t kept_bytes = use == SpaceUse::kDelete ? kJournalBytes / 2 : kJournalBytes * 3 / 2;
  const uint64_t bytes = std::min(ComputeCredit(use, GetFreeBytes(), reserve_bytes_, maintenance_bytes_),
                                  SubtractOrZero(disk_available_bytes_, CountUnmeasuredBytes() + kept_bytes));
  // The merge that drops the purged tombstones may need that much.
  return use == SpaceUse::kRetention ? SubtractOrZero(bytes, state_.index.directory().file_bytes()) : bytes;
}

// The next failure at a quota comes without warning, and the file must then pay for all that waits for the disk.
uint64_t SpaceMonitor::GetMaxReserveFileBytes() const {
  return maintenance_bytes_ + (has_quota_ ? 2 * reserve_bytes_ + kMaxBurstBytes : reserve_bytes_ * 3 / 4);
}

int64_t SpaceMonitor::ComputePauseLevel() const {
  const uint64_t round_bytes = std::clamp(GetDiskAvailableBytes() / 8, kMinDeleteRoundBytes, reserve_bytes_ / 4);
  return std::min(GetFreeBytes(), GetFloorBytes()) - static_cast<int64_t>(round_bytes);
}

// A delete needs no more space than it frees, but frees it only through a checkpoint, a merge and a collection. So the
// deletes continue when their space is back, or when only more of them can give that work something to free.
TimePoint SpaceMonitor::ReportBackgroundWork(TimePoint now, bool is_idle) {
  const bool is_paused = GetCredit(SpaceUse::kDelete) == 0;
  if (is_paused) pause_time_ = now;
  if (!is_paused || !is_idle) {
    idle_time_.reset();
    return is_paused ? now + kPollIntervalWhenShort : kNever;
  }
  if (!idle_time_) idle_time_ = now;
  if (now < *idle_time_ + kMinIdleTime) return *idle_time_ + kMinIdleTime;
  idle_time_.reset();
  pause_level_ = ComputePauseLevel();
  round_start_index_bytes_ = state_.accepted_index_bytes;
  return kNever;
}

bool SpaceMonitor::AreDeletesWaiting(TimePoint now) const { return pause_time_ && now < *pause_time_ + kPauseHoldTime; }

bool SpaceMonitor::AdmitFile() {
  if (SubtractOrZero(available_inodes_, created_file_count_) < reserve_inodes_ / 2) return false;
  ++created_file_count_;
  return true;
}

bool SpaceMonitor::NeedsSpareBytes() const {
  const StoreContext& context = state_.context;
  return space_state_ != SpaceState::kNormal || IsShortOfInodes() ||
         available_bytes_ < context.packs->GetSpareBytes() + context.spare_segments.bytes() + 2 * reserve_bytes_;
}

uint64_t SpaceMonitor::GetDiskAvailableBytes() const {
  return SubtractOrZero(disk_available_bytes_, CountUnmeasuredBytes() + ReservingFileSystem::kJournalBytes);
}

uint64_t SpaceMonitor::GetToleratedGarbageBytes() const {
  const DiskStoreOptions& options = state_.context.options;
  if (options.segment_bytes != 0) return options.tolerated_garbage_bytes;
  return std::max(options.tolerated_garbage_bytes, kToleratedGarbageSegmentCount * segment_bytes_);
}

void SpaceMonitor::Poll(TimePoint now) {
  const auto& switches = state_.context.options.fault_switches;
  const bool disk_full = switches && switches->disk_full;

  if (now < next_poll_time_ && free_bytes_ - GetFreeBytes() < static_cast<int64_t>(reserve_bytes_ / 16) &&
      (reserve_inodes_ == 0 || created_file_count_ < reserve_inodes_ / 8) &&
      measured_no_space_count_ == state_.context.file_system.no_space_count() &&
      disk_full == used_bytes_at_disk_full_.has_value() && measured_generation_ == state_.totals.committed_generation) {
    return;
  }

  RequireStoreFiles(state_.context);
  written_bytes_ = created_file_count_ = 0;
  measured_segment_bytes_ = state_.segments.written_bytes();
  measured_index_bytes_ = state_.accepted_index_bytes;
  measured_generation_ = state_.totals.committed_generation;
  usage_ = get_usage_();
  used_bytes_ = SubtractOrZero(state_.segments.total_bytes(), state_.segments.absent_bytes()) +
                state_.index.directory().file_bytes() + usage_.other_bytes;
  if (disk_full != used_bytes_at_disk_full_.has_value()) {
    used_bytes_at_disk_full_ = disk_full ? std::optional(used_bytes_) : std::nullopt;
  }
  MeasureWriteRate(now);
  MeasureSpace(now);
  UpdateSpaceState(now);
  MeasureHeadroom(now);
  LimitSpareSegments();
  next_poll_time_ =
      now + (IsShort() || available_bytes_ < reserve_bytes_ + headroom_bytes_ ? kPollIntervalWhenShort : kPollInterval);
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

void SpaceMonitor::MeasureSpace(TimePoint now) {
  StoreContext& context = state_.context;
  if (context.file_system.is_at_quota()) quota_end_time_ = now + kQuotaHoldTime;
  has_quota_ = now < quota_end_time_;
  const DiskSpace disk = context.file_system.GetSpace(context.layout.directory);
  uint64_t capacity_bytes = disk.total_bytes;
  disk_available_bytes_ = SubtractOrZero(
      disk.available_bytes + context.spare_segments.bytes() + context.packs->GetSpareBytes(), usage_.unwritten_bytes);
  if (context.options.capacity_bytes != 0) capacity_bytes = std::min(capacity_bytes, context.options.capacity_bytes);
  if (const auto used = used_bytes_at_disk_full_) {
    capacity_bytes = std::min(capacity_bytes, *used + ComputeReserveBytes(*used, *used) * 7 / 8);
  }
  capacity_bytes_ = capacity_bytes;
  // On a disk that another program has filled, a small store's reserve file must still give credit to records.
  reserve_bytes_ = std::min(ComputeReserveBytes(has_quota_ ? used_bytes_ : capacity_bytes, used_bytes_),
                            std::max(kMebibyte, (used_bytes_ + disk_available_bytes_) / 16));
  // Unlike the capacity, the end of the file system cannot be passed for the moment of a merge or a collection.
  // A salvage writes the whole index again before it frees the damaged one. A store that is mostly index would lose
  // half of its disk to that, and be full after its upgrade.
  const uint64_t salvage_bytes = std::min(state_.index.directory().file_bytes(), kMinSalvageBytes + used_bytes_ / 32);
  maintenance_bytes_ =
      std::max(std::min(std::max(reserve_bytes_, kMinMaintenanceBytes), used_bytes_ / 8), salvage_bytes);
  if (free_bytes_ >= GetFloorBytes()) round_start_index_bytes_ = state_.accepted_index_bytes;
  // A store that has only its reserve file is full, however large that is.
  const uint64_t surplus_bytes = SubtractOrZero(context.file_system.reserve_bytes(), GetMaxReserveFileBytes());
  free_bytes_ = static_cast<int64_t>(disk_available_bytes_ - maintenance_bytes_ - surplus_bytes);
  if (capacity_bytes < disk.total_bytes) {
    free_bytes_ = std::min(free_bytes_, static_cast<int64_t>(capacity_bytes - used_bytes_));
  }
  free_bytes_ -= static_cast<int64_t>(state_.CountPendingIndexBytes());
  available_bytes_ = std::max<int64_t>(free_bytes_, 0);
  pause_level_ = std::max(pause_level_, ComputePauseLevel());
  state_.max_change_bytes = reserve_bytes_ / 8;
  // A compaction keeps one partly merged file of each input run, and all those must fit in the reserve.
  state_.index_file_bytes =
      context.options.index_file_bytes != 0 ? context.options.index_file_bytes : reserve_bytes_ / 32;
  // In a full store, the index takes its space from the garbage, and collection then copies more
  // (journal/store-garbage-collection.md).
  state_.index.directory().set_compresses(
      context.options.compresses_index.value_or(available_bytes_ < used_bytes_ / 2));
  // A merge of files that lack their parity would otherwise need more space than it frees.
  state_.index.directory().set_adds_parity(free_bytes_ >= 0);

  segment_bytes_ = context.options.segment_bytes;
  if (segment_bytes_ == 0) {
    // Powers of two change rarely, so a spare segment usually has the right size.
    const uint64_t preferred_bytes = std::max(std::bit_floor(used_bytes_ / 32), rate_segment_bytes_);
    // The survivors of several segments must fit in the reserve.
    const uint64_t max_bytes = std::min(capacity_bytes / 1024, std::bit_floor(reserve_bytes_ / 4));
    segment_bytes_ = std::clamp(std::min(preferred_bytes, max_bytes), 128 * kKibibyte, 128 * kMebibyte);
  }
  MeasureInodes(disk);
  state_.journal->set_segment_bytes(segment_bytes_);
  ResizeReserveFile(now, disk);
}

void SpaceMonitor::MeasureInodes(const DiskSpace& disk) {
  available_inodes_ = disk.available_inodes;
  reserve_inodes_ =
      disk.total_inodes == 0 ? 0 : std::clamp(disk.total_inodes / 100, kMinReserveInodes, kMaxReserveInodes);
  if (!IsShortOfInodes()) return;
  // With large files, deletes and the work that frees their space need few inodes.
  const uint64_t file_bytes = std::min(std::bit_floor(available_bytes_ / 32), kMaxInodeSavingFileBytes);
  segment_bytes_ = std::max(segment_bytes_, file_bytes);
  state_.index_file_bytes = std::max(state_.index_file_bytes, file_bytes);
}

void SpaceMonitor::UpdateSpaceState(TimePoint now) {
  // A quota of inodes and a lack of descriptors do not show in the measurement, but only in failed changes.
  const ReservingFileSystem& file_system = state_.context.file_system;
  measured_no_space_count_ = file_system.no_space_count();
  const uint64_t quota_error_count = file_system.quota_error_count();
  if (std::exchange(measured_quota_error_count_, quota_error_count) != quota_error_count &&
      !file_system.is_at_quota() &&
      SubtractOrZero(disk_available_bytes_, maintenance_bytes_ + state_.context.spare_segments.bytes()) >
          2 * reserve_bytes_ + usage_.freeing_bytes) {
    no_space_end_time_ = now + kNoSpaceHoldTime;
  }
  const bool was_normal = space_state_ == SpaceState::kNormal;
  const bool uses_inode_reserve = available_inodes_ < reserve_inodes_ + (was_normal ? 0 : reserve_inodes_ / 8);
  const uint64_t hysteresis_bytes = was_normal ? 0 : reserve_bytes_ / 8;
  const bool uses_reserve = available_bytes_ <= reserve_bytes_ + hysteresis_bytes;
  const bool will_have_space =
      MayHaveUnknownGarbage(uses_reserve) || HasGarbage() || usage_.freeing_bytes > reserve_bytes_ / 2;
  // The credits protect the reserve meanwhile. Only another program takes most of the maintenance reserve.
  const bool awaits_space = was_normal && will_have_space && disk_available_bytes_ >= maintenance_bytes_ / 2;
  if ((available_bytes_ < reserve_bytes_ / 2 && !awaits_space) || available_inodes_ < reserve_inodes_ / 2) {
    space_state_ = SpaceState::kExhausted;
  } else if ((uses_reserve && !awaits_space) || uses_inode_reserve || now < no_space_end_time_) {
    space_state_ = SpaceState::kFull;
  } else {
    space_state_ = SpaceState::kNormal;
  }
  backlogged_ = uses_reserve && space_state_ == SpaceState::kNormal;
  if (was_normal && space_state_ != SpaceState::kNormal) {
    spdlog::warn("store: full, with {} bytes and {} inodes available; the reserve is {} bytes and {} inodes",
                 available_bytes_, available_inodes_, reserve_bytes_, reserve_inodes_);
  }
}

bool SpaceMonitor::MayHaveUnknownGarbage(bool uses_reserve) {
  const CacheTotals& totals = state_.totals;
  if (!uses_reserve) {
    counted_generation_.reset();
  } else if (!counted_generation_) {
    // The garbage collector requests the checkpoint of the active generation. That of the one before may be running.
    counted_generation_ = totals.active_generation - (state_.has_unknown_predecessors ? 0 : 1);
  }
  return counted_generation_ > totals.committed_generation;
}

// Garbage collection frees this much for certain, because some segment then has its minimum share of garbage.
bool SpaceMonitor::HasGarbage() const {
  const uint64_t total_bytes = state_.segments.total_bytes();
  return SubtractOrZero(total_bytes, state_.segments.live_bytes()) > reserve_bytes_ + total_bytes / 32;
}

// A victim waits for the rest of one checkpoint and for the whole next one, and the writes of that time need space.
// That space holds no garbage, so more of it makes collection copy more. It shrinks slowly, because a lack of it lowers
// the write rate.
void SpaceMonitor::MeasureHeadroom(TimePoint now) {
  using Seconds = std::chrono::duration<double>;
  const double checkpoint_bytes = static_cast<double>(bytes_per_second_) * Seconds(state_.checkpoint_duration).count();
  const double decay = std::exp2(-Seconds(now - std::exchange(headroom_time_, now)) / kHeadroomHalfLife);
  const auto needed_bytes = static_cast<uint64_t>(
      std::max(kHeadroomCheckpointCount * checkpoint_bytes, decay * static_cast<double>(headroom_bytes_)));
  freeing_bytes_ = state_.CountFreeingBytes();
  const uint64_t unused_bytes = available_bytes_ + freeing_bytes_ + state_.segments.GetGarbageBytes();
  headroom_bytes_ = std::max(reserve_bytes_ * 3 / 4, std::min(needed_bytes, unused_bytes / 4));
}

double SpaceMonitor::GetCollectionLag() const {
  if (space_state_ != SpaceState::kNormal || !HasGarbage()) return 0;
  const auto get_headroom_share = [this](uint64_t bytes) {
    return static_cast<double>(SubtractOrZero(bytes, reserve_bytes_)) / static_cast<double>(headroom_bytes_);
  };
  return std::max((0.75 - get_headroom_share(available_bytes_ + freeing_bytes_)) * 2,
                  (0.25 - get_headroom_share(available_bytes_)) * 4);
}

// An idle store needs no spares, except for what the reserve file lacks. A start must delete them all.
void SpaceMonitor::LimitSpareSegments() {
  StoreContext& context = state_.context;
  const uint64_t lacking_bytes = SubtractOrZero(reserve_file_bytes_ * 3 / 4, context.file_system.reserve_bytes());
  const uint64_t free_bytes = SubtractOrZero(available_bytes_ + state_.removing_segment_bytes, reserve_bytes_);
  const uint64_t max_bytes = IsShortOfInodes() ? 0 : std::min(free_bytes, kMaxSpareSegmentBytes);
  context.spare_segments.set_max_bytes(std::max(max_bytes, lacking_bytes));
  useful_spare_segment_bytes_ = std::max(
      lacking_bytes, std::min({kMaxSpareSeconds * bytes_per_second_, 2 * context.options.checkpoint_bytes, max_bytes}));
}

// On a disk that another program fills, the file is all that the store has: it is then full, and has all its other
// credits. A small store holds less, but enough to collect one segment and to commit the checkpoint that deletes it.
void SpaceMonitor::ResizeReserveFile(TimePoint now, const DiskSpace& disk) {
  StoreContext& context = state_.context;
  context.file_system.KeepBytes(maintenance_bytes_);
  context.file_system.set_short(disk.available_bytes < context.file_system.reserve_bytes() + 2 * reserve_bytes_);
  const uint64_t min_bytes = 2 * (segment_bytes_ + std::min(state_.totals.change_index_bytes, state_.max_change_bytes));
  // The maintenance reserve is no part of a configured capacity.
  const uint64_t size =
      has_quota_ ? GetMaxReserveFileBytes()
                 : std::min(capacity_bytes_ < disk.total_bytes ? reserve_bytes_ * 3 / 4 : GetMaxReserveFileBytes(),
                            maintenance_bytes_ + ReservingFileSystem::kJournalBytes + min_bytes + used_bytes_ / 16);
  const bool is_first_call = std::exchange(reserve_file_bytes_, size) == 0;
  const uint64_t actual_size = context.file_system.reserve_bytes();
  // Only an attempt to grow it shows whether a quota has room.
  const bool probes_quota = context.file_system.is_at_quota() || (now < no_space_end_time_ && actual_size < size);
  const bool grows = probes_quota || (actual_size < size * 15 / 16 && disk.available_bytes > actual_size);
  // A surplus is safer in the file while another program takes all free space.
  const bool shrinks = actual_size > std::min(2 * size, GetMaxReserveFileBytes() + reserve_bytes_ / 8) &&
                       disk.available_bytes > actual_size + reserve_bytes_ / 8;
  if (is_resizing_reserve_file_ || !(grows || shrinks)) return;
  const auto resize = [&context, size, holds_inodes = disk.available_inodes >= reserve_inodes_] {
    context.file_system.ResizeReserve(size, holds_inodes);
    return true;
  };
  // A new store has the file before its node registers, and so before it acknowledges a write.
  if (is_first_call && actual_size == 0) return static_cast<void>(resize());
  is_resizing_reserve_file_ = true;
  context.RunInBackground(context.remover, resize, [this](bool /*is_done*/) { is_resizing_reserve_file_ = false; });
}

}  // namespace kaskade

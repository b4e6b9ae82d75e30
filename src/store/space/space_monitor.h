#pragma once

#include <functional>
#include <limits>
#include <optional>

#include "store/disk/store_state.h"

namespace kaskade {

// The store's allocator: divides the free bytes into the credits of the uses, sizes the reserve file and the segments,
// and limits the spare segments. Those files count as available space, like the spare pages of packs.
class SpaceMonitor {
 public:
  struct Usage {
    uint64_t other_bytes = 0;      // Outside the segment table and the index.
    uint64_t freeing_bytes = 0;    // Of released blobs and of the index, which background work will free soon.
    uint64_t unwritten_bytes = 0;  // Accepted, but not yet in the file system's count.
  };

  SpaceMonitor(StoreState& state, std::function<Usage()> get_usage);

  // Measures again if enough time has passed or enough has changed.
  void Poll(TimePoint now);
  // Tells whether the background work has freed all that it can. Returns the next deadline.
  TimePoint ReportBackgroundWork(TimePoint now, bool is_idle);
  // Counts bytes that were accepted for writing.
  void CountWrite(uint64_t bytes) { written_bytes_ += bytes; }

  // Counts a new blob file, or returns false if it would take an inode that deletes need.
  bool AdmitFile();

  SpaceState state() const { return space_state_; }
  // See Store::GetCredit.
  uint64_t GetCredit(SpaceUse use) const;
  // Whether so little is free that puts are limited, and deletes run only as fast as their space comes back.
  bool IsBelowFloor() const { return GetFreeBytes() < GetFloorBytes(); }
  // Whether the store is paused for lack of space, or has just been.
  bool AreDeletesWaiting(TimePoint now) const;
  // Whether space should be freed even at a high cost.
  bool IsShort() const { return available_bytes_ < 2 * reserve_bytes_ || IsShortOfInodes(); }
  bool IsShortOfInodes() const { return available_inodes_ < 2 * reserve_inodes_; }
  // Whether spare segments or pages take space that other files may soon need.
  bool NeedsSpareBytes() const;
  // Whether nothing was written in the last second.
  bool IsIdle() const { return bytes_per_second_ == 0; }
  // Whether writes are using up the reserve only because garbage collection lags.
  bool IsBacklogged() const { return backlogged_; }
  // At most 0 while garbage collection and its checkpoints keep up, and at least 1 before a backlog.
  double GetCollectionLag() const;
  uint64_t capacity_bytes() const { return capacity_bytes_; }
  uint64_t used_bytes() const { return used_bytes_; }
  // Without the maintenance reserve, and without what the accepted records will add to the index.
  uint64_t available_bytes() const { return available_bytes_; }
  // The available bytes plus Usage::freeing_bytes, from one measurement. A removal does not change that sum.
  uint64_t GetRecoverableBytes() const { return available_bytes_ + usage_.freeing_bytes; }
  // The part of `used_bytes` that background work can free.
  uint64_t GetGarbageBytes() const { return state_.segments.GetGarbageBytes() + freeing_bytes_ + usage_.freeing_bytes; }
  // What the file system can still take from background work, the reserve file included and whatever the configured
  // capacity.
  uint64_t GetDiskAvailableBytes() const;
  // Garbage that is not worth collecting unless space is short, however little is live.
  uint64_t GetToleratedGarbageBytes() const;
  uint64_t reserve_bytes() const { return reserve_bytes_; }
  // The space above the reserve that garbage collection keeps free, counting the victims that wait for a checkpoint.
  uint64_t headroom_bytes() const { return headroom_bytes_; }
  uint64_t segment_bytes() const { return segment_bytes_; }
  uint64_t useful_spare_segment_bytes() const { return useful_spare_segment_bytes_; }
  uint64_t index_file_bytes() const { return state_.index_file_bytes; }

 private:
  struct WriteSample {
    TimePoint time;
    uint64_t written_bytes = 0;
  };

  uint64_t CountUnmeasuredBytes() const;
  // `available_bytes` at this moment. Negative if the maintenance reserve is in use or the capacity is exceeded.
  int64_t GetFreeBytes() const;
  int64_t GetFloorBytes() const { return static_cast<int64_t>(reserve_bytes_ / 4); }
  uint64_t GetMaxReserveFileBytes() const;
  // Returns the free bytes at which the writes that start now must wait for the background work.
  int64_t ComputePauseLevel() const;
  void MeasureWriteRate(TimePoint now);
  void MeasureSpace(TimePoint now);
  void MeasureInodes(const DiskSpace& disk);
  void UpdateSpaceState(TimePoint now);
  // Whether deletes may have left garbage that only a checkpoint finds, since the store came to use its reserve.
  bool MayHaveUnknownGarbage(bool uses_reserve);
  bool HasGarbage() const;
  void MeasureHeadroom(TimePoint now);
  void LimitSpareSegments();
  void ResizeReserveFile(TimePoint now, const DiskSpace& disk);

  StoreState& state_;
  const std::function<Usage()> get_usage_;
  Usage usage_;
  TimePoint next_poll_time_;
  uint64_t written_bytes_ = 0;       // Since the last measurement.
  uint64_t created_file_count_ = 0;  // Likewise.
  uint64_t measured_no_space_count_ = 0;
  uint64_t measured_quota_error_count_ = 0;
  TimePoint no_space_end_time_;  // Until then, the store is full because a write has failed.
  TimePoint quota_end_time_;
  bool has_quota_ = false;  // The store has recently been at a quota, and may be close to it.
  Generation measured_generation_ = 0;
  uint64_t measured_segment_bytes_ = 0;              // SegmentTable::written_bytes.
  uint64_t measured_index_bytes_ = 0;                // StoreState::accepted_index_bytes.
  std::optional<uint64_t> used_bytes_at_disk_full_;  // Set while FaultSwitches::disk_full is.
  bool is_resizing_reserve_file_ = false;
  uint64_t reserve_file_bytes_ = 0;               // Its intended size.
  std::optional<Generation> counted_generation_;  // See MayHaveUnknownGarbage.
  uint64_t useful_spare_segment_bytes_ = 0;
  std::optional<WriteSample> rate_start_;
  uint64_t bytes_per_second_ = 0;    // Written to segments.
  uint64_t rate_segment_bytes_ = 0;  // The segment size for that rate, with hysteresis.

  SpaceState space_state_ = SpaceState::kNormal;
  bool backlogged_ = false;
  uint64_t capacity_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t available_bytes_ = 0;
  uint64_t disk_available_bytes_ = 0;
  int64_t free_bytes_ = 0;
  int64_t pause_level_ = std::numeric_limits<int64_t>::min();  // With fewer free bytes the store is paused.
  std::optional<TimePoint> idle_time_;    // Since when the store is paused without background work.
  uint64_t round_start_index_bytes_ = 0;  // StoreState::accepted_index_bytes at the floor or when a pause ended.
  std::optional<TimePoint> pause_time_;   // When the store was last seen paused.
  uint64_t reserve_bytes_ = 0;
  uint64_t maintenance_bytes_ = 0;
  uint64_t headroom_bytes_ = 0;
  TimePoint headroom_time_;
  uint64_t freeing_bytes_ = 0;
  uint64_t segment_bytes_ = 0;
  uint64_t available_inodes_ = 0;
  uint64_t reserve_inodes_ = 0;  // 0 if the file system has no limit.
};

}  // namespace kaskade

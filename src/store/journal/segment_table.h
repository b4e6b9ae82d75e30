#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "store/disk/arithmetic.h"
#include "store/files/file_system.h"
#include "store/files/layout.h"
#include "store/index/record_view.h"

namespace kaskade {

// What a live payload is charged: an upper bound of its size in a survivor segment, so that those hold no garbage.
constexpr uint64_t GetChargedBytes(Location location, const RecordView& record) {
  return record.size + (IsSortedSegment(GetSegment(location)) ? record.encoded.size() + 51 : record.key.size() + 20);
}

struct Segment {
  uint64_t size = 0;
  // An upper bound. It only guides garbage collection, which checks each payload before it drops a segment.
  uint64_t live_bytes = 0;
  uint64_t birth = 0;              // SegmentTable::written_bytes when it was created or loaded.
  bool collected = false;          // Nothing refers to it any more. The next checkpoint deletes it.
  bool has_damaged_batch = false;  // Garbage collection replaces it, however little garbage it has.
  std::shared_ptr<File> file;      // Null unless it is open for reading.
  std::weak_ptr<File> last_file;   // Pending reads may still hold it after `file` is reset.

  uint64_t GetGarbageBytes() const { return SubtractOrZero(size, live_bytes); }
};

// The segments' sizes and open files. For the node's thread only.
class SegmentTable {
 public:
  explicit SegmentTable(const Layout& layout);

  // Notes that the segment of `end`, which may be new, reaches to there.
  void Extend(Location end);
  // Both ignore a segment that does not exist, such as 0.
  void AddLiveBytes(SegmentId id, uint64_t bytes);
  void RemoveLiveBytes(SegmentId id, uint64_t bytes);
  void MarkCollected(SegmentId id);
  // Does nothing if the segment is gone or collected.
  void MarkDamaged(SegmentId id);
  // Returns the segment's file if it is open, here or in a pending read.
  std::shared_ptr<File> Remove(SegmentId id);

  // Yields kCorrupted if the segment is gone.
  Result<std::shared_ptr<File>> GetFile(SegmentId id);

  const boost::unordered_flat_map<SegmentId, Segment>& segments() const { return segments_; }
  uint64_t total_bytes() const { return total_bytes_; }
  uint64_t written_bytes() const { return written_bytes_; }
  uint64_t collected_bytes() const { return collected_bytes_; }
  // Of the segments with `has_damaged_batch`.
  size_t damaged_count() const { return damaged_count_; }
  size_t sorted_count() const { return sorted_count_; }
  uint64_t live_bytes() const { return live_bytes_; }
  // The part of `total_bytes` that takes no space, because the files are absent or too short.
  uint64_t absent_bytes() const { return absent_bytes_; }
  void set_absent_bytes(uint64_t bytes) { absent_bytes_ = bytes; }
  uint64_t GetGarbageBytes() const { return SubtractOrZero(total_bytes_, collected_bytes_ + live_bytes_); }

 private:
  const Layout& layout_;
  size_t max_open_count_;
  boost::unordered_flat_map<SegmentId, Segment> segments_;
  std::deque<SegmentId> open_order_;
  uint64_t total_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t collected_bytes_ = 0;
  uint64_t absent_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  size_t damaged_count_ = 0;
  size_t sorted_count_ = 0;
};

}  // namespace kaskade

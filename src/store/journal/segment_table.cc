#include "store/journal/segment_table.h"

#include <unistd.h>

#include "base/status.h"

namespace kaskade {

SegmentTable::SegmentTable(const Layout& layout) : layout_(layout), max_open_count_(::sysconf(_SC_OPEN_MAX) / 4) {}

void SegmentTable::Extend(Location end) {
  const auto [found, is_new] = segments_.try_emplace(GetSegment(end));
  Segment& segment = found->second;
  if (is_new && IsSortedSegment(GetSegment(end))) ++sorted_count_;
  if (segment.size == 0) segment.birth = written_bytes_;
  const uint64_t new_bytes = GetOffset(end) - std::exchange(segment.size, GetOffset(end));
  total_bytes_ += new_bytes;
  written_bytes_ += new_bytes;
}

void SegmentTable::AddLiveBytes(SegmentId id, uint64_t bytes) {
  const auto segment = segments_.find(id);
  if (segment == segments_.end()) return;
  segment->second.live_bytes += bytes;
  live_bytes_ += bytes;
}

void SegmentTable::RemoveLiveBytes(SegmentId id, uint64_t bytes) {
  const auto segment = segments_.find(id);
  if (segment == segments_.end()) return;
  bytes = std::min(bytes, segment->second.live_bytes);
  segment->second.live_bytes -= bytes;
  live_bytes_ -= bytes;
}

void SegmentTable::MarkCollected(SegmentId id) {
  Segment& segment = segments_.at(id);
  live_bytes_ -= std::exchange(segment.live_bytes, 0);
  collected_bytes_ += segment.size;
  segment.collected = true;
  if (std::exchange(segment.has_damaged_batch, false)) --damaged_count_;
}

void SegmentTable::MarkDamaged(SegmentId id) {
  const auto segment = segments_.find(id);
  if (segment == segments_.end() || segment->second.collected) return;
  if (!std::exchange(segment->second.has_damaged_batch, true)) ++damaged_count_;
}

std::shared_ptr<File> SegmentTable::Remove(SegmentId id) {
  const Segment segment = std::move(segments_.at(id));
  segments_.erase(id);
  if (IsSortedSegment(id)) --sorted_count_;
  total_bytes_ -= segment.size;
  live_bytes_ -= segment.live_bytes;
  if (segment.collected) collected_bytes_ -= segment.size;
  return segment.last_file.lock();
}

Result<std::shared_ptr<File>> SegmentTable::GetFile(SegmentId id) {
  const auto segment = segments_.find(id);
  if (segment == segments_.end()) return MakeError(StatusCode::kCorrupted, "segment {:08x} does not exist", id);
  if (segment->second.file) return segment->second.file;
  Result<std::shared_ptr<File>> file = segment->second.last_file.lock();
  if (!*file) file = File::OpenRequired(layout_.GetSegmentPath(id));
  if (!file.ok()) return file;
  if (open_order_.size() >= max_open_count_) {
    if (const auto oldest = segments_.find(open_order_.front()); oldest != segments_.end()) oldest->second.file.reset();
    open_order_.pop_front();
  }
  open_order_.push_back(id);
  segment->second.last_file = segment->second.file = *file;
  return file;
}

}  // namespace kaskade

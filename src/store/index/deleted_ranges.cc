#include "store/index/deleted_ranges.h"

#include <algorithm>
#include <utility>

namespace kaskade {

const DeletedRanges::Range* DeletedRanges::FindRangeFrom(std::string_view key) const {
  const auto found = ranges_.upper_bound(key);
  return found == ranges_.end() ? nullptr : &found->second;
}

void DeletedRanges::AddRange(Range range) {
  for (auto other = ranges_.lower_bound(range.begin); other != ranges_.end() && other->second.begin <= range.end;
       other = ranges_.erase(other)) {
    range.begin = std::min(range.begin, other->second.begin);
    range.end = std::max(range.end, other->second.end);
    range.key_count += other->second.key_count;
  }
  if (range.key_count >= kMinKeyCount) InsertRange(std::move(range));
}

void DeletedRanges::SplitRange(std::string_view key) {
  const auto found = ranges_.upper_bound(key);
  if (found == ranges_.end() || key < found->second.begin) return;
  Range range = std::move(ranges_.extract(found).mapped());
  const uint64_t key_count = std::max(range.key_count / 2, kMinKeyCount);
  InsertRange({std::move(range.begin), std::string(key), key_count});
  InsertRange({MakeSuccessorKey(key), std::move(range.end), key_count});
}

void DeletedRanges::InsertRange(Range range) {
  if (range.begin >= range.end) return;
  if (ranges_.size() == kMaxRangeCount) {
    ranges_.erase(std::ranges::min_element(ranges_, {}, [](const auto& entry) { return entry.second.key_count; }));
  }
  std::string end = range.end;
  ranges_.emplace(std::move(end), std::move(range));
}

}  // namespace kaskade

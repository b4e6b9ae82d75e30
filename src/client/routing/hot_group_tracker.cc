#include "client/routing/hot_group_tracker.h"

#include <algorithm>

namespace kaskade {

bool HotGroupTracker::RecordRead(GroupId group) {
  const auto window = static_cast<uint32_t>(read_count_++ / options_.hot_group_window);
  ReadCounter& counter = read_counters_[group];
  if (counter.window != window) {
    counter.previous_count = counter.window + 1 == window ? counter.count : 0;
    counter.count = 0;
    counter.window = window;
  }
  ++counter.count;
  if (counter.primary_read_count > 0) {
    --counter.primary_read_count;
    return false;
  }
  // Hot means half of an average node's share of all reads, and enough reads to tell that from chance.
  const size_t count = std::max(counter.count, counter.previous_count);
  return count * 2 * map_.nodes.size() > options_.hot_group_window && count * 128 > options_.hot_group_window;
}

void HotGroupTracker::RecordReplicaMiss(GroupId group) {
  constexpr int kPrimaryReadsPerMiss = 64;
  uint16_t& count = read_counters_[group].primary_read_count;
  count = std::min(count + kPrimaryReadsPerMiss, 16 * kPrimaryReadsPerMiss);
}

}  // namespace kaskade

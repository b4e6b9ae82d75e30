#include "objects/feed/recent_changes.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "map/group_local_key.h"
#include "replication/log/log.h"

namespace kaskade {
namespace {

constexpr size_t kMaxByteCount = size_t{64} << 10;

}  // namespace

void RecentChanges::AddEntry(const LogEntry& entry) {
  entry.VisitChanges([this](const ObjectRecord& record) {
    changes_.push_back({.record = record});
    byte_count_ += EstimateSize(record);
  });
  while (!changes_.empty() && (byte_count_ > kMaxByteCount || changes_.front().record.position.index == base_index_)) {
    base_index_ = changes_.front().record.position.index;
    byte_count_ -= EstimateSize(changes_.front().record);
    changes_.pop_front();
  }
}

void RecentChanges::AssignSequence(uint64_t sequence) {
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->sequence > sequence; ++change) {
    change->sequence = sequence;
  }
}

void RecentChanges::FillPage(uint64_t sequence, FeedPage& page) const {
  boost::unordered_flat_set<std::string_view> keys;
  auto change = changes_.rbegin();
  for (; change != changes_.rend() && change->sequence > sequence; ++change) {
    if (!IsStoredGroupLocalKey(change->record.key) && keys.insert(change->record.key).second)
      page.records.push_back(change->record);
  }
  std::ranges::reverse(page.records);
  page.after_index = change == changes_.rend() ? base_index_ : change->record.position.index;
}

}  // namespace kaskade

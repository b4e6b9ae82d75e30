#include "index/page_fetcher.h"

namespace kaskade {
namespace {

// A node scans each group in turn, and the reply has at most 1 MiB.
constexpr size_t kMaxCopyQueryCount = 32;

}  // namespace

void PageFetcher::AddGroup(NodeId node, GroupId group, bool is_urgent) {
  (is_urgent ? urgent_groups_ : copied_groups_)[node].push_back(group);
}

void PageFetcher::HandleDisconnect(NodeId node) {
  std::erase_if(copy_requests_, [&](const auto& entry) { return entry.second.node == node; });
}

TimePoint PageFetcher::Poll(bool may_copy) {
  for (auto& [node, groups] : std::exchange(urgent_groups_, {})) {
    while (!groups.empty()) SendRequest(node, groups, kMaxFeedQueryCount);
  }
  std::erase_if(copy_requests_, [&](const auto& entry) { return entry.second.expiry_time <= clock_.now; });
  while (may_copy && !copied_groups_.empty()) {
    if (copy_requests_.size() >= options_.max_copy_request_count) return copy_requests_.begin()->second.expiry_time;
    auto entry = copied_groups_.upper_bound(last_copy_node_);
    if (entry == copied_groups_.end()) entry = copied_groups_.begin();
    last_copy_node_ = entry->first;
    if (SendRequest(entry->first, entry->second, kMaxCopyQueryCount)) {
      copy_requests_[last_tag_] = {entry->first, clock_.now + options_.copy_page_timeout};
    }
    if (entry->second.empty()) copied_groups_.erase(entry);
  }
  return kNever;
}

bool PageFetcher::SendRequest(NodeId node, std::deque<GroupId>& groups, size_t max_count) {
  FeedPageRequest request{.tag = ++last_tag_, .limit = options_.page_limit};
  for (; !groups.empty() && request.queries.size() < max_count; groups.pop_front()) {
    if (const std::optional<FeedQuery> query = make_query_(node, groups.front())) request.queries.push_back(*query);
  }
  if (request.queries.empty()) return false;
  network_.Send(MakeNodePeer(node), std::move(request));
  return true;
}

}  // namespace kaskade

#include "index/page_fetcher.h"

#include <algorithm>

namespace kaskade {
namespace {

// A node scans each group in turn, and the reply has at most 1 MiB.
constexpr size_t kMaxCopyQueryCount = 32;

}  // namespace

void PageFetcher::AddGroup(NodeId node, GroupId group, Priority priority) {
  if (priority == Priority::kUrgent) return urgent_groups_[node].push_back(group);
  (priority == Priority::kScan ? scanned_groups_ : copied_groups_)[node].push_back(group);
}

std::vector<GroupId> PageFetcher::RecordReply(uint64_t tag) {
  auto entry = copy_requests_.extract(tag);
  return entry ? std::move(entry.mapped().groups) : std::vector<GroupId>();
}

std::vector<GroupId> PageFetcher::HandleDisconnect(NodeId node) {
  std::vector<GroupId> groups;
  std::erase_if(copy_requests_, [&](const auto& entry) {
    if (entry.second.node == node) groups.insert(groups.end(), entry.second.groups.begin(), entry.second.groups.end());
    return entry.second.node == node;
  });
  return groups;
}

TimePoint PageFetcher::Poll(bool may_copy) {
  for (auto& [node, groups] : std::exchange(urgent_groups_, {})) {
    while (!groups.empty()) SendRequest(node, groups, kMaxFeedQueryCount);
  }
  std::erase_if(copy_requests_, [&](const auto& entry) { return entry.second.expiry_time <= clock_.now; });
  while (may_copy && !(scanned_groups_.empty() && copied_groups_.empty())) {
    if (copy_requests_.size() >= options_.max_copy_request_count) return copy_requests_.begin()->second.expiry_time;
    auto& queues = scanned_groups_.empty() ? copied_groups_ : scanned_groups_;
    auto entry = queues.upper_bound(last_copy_node_);
    if (entry == queues.end()) entry = queues.begin();
    last_copy_node_ = entry->first;
    if (std::vector<GroupId> groups = SendRequest(entry->first, entry->second, kMaxCopyQueryCount); !groups.empty()) {
      copy_requests_[last_tag_] = {entry->first, clock_.now + options_.copy_page_timeout, std::move(groups)};
    }
    if (entry->second.empty()) queues.erase(entry);
  }
  return kNever;
}

std::vector<GroupId> PageFetcher::SendRequest(NodeId node, std::deque<GroupId>& groups, size_t max_count) {
  FeedPageRequest request{.tag = ++last_tag_, .limit = options_.page_limit};
  for (; !groups.empty() && request.queries.size() < max_count; groups.pop_front()) {
    if (const std::optional<FeedQuery> query = make_query_(node, groups.front())) request.queries.push_back(*query);
  }
  std::vector<GroupId> named_groups(request.queries.size());
  std::ranges::transform(request.queries, named_groups.begin(), &FeedQuery::group);
  if (!named_groups.empty()) network_.Send(MakeNodePeer(node), std::move(request));
  return named_groups;
}

}  // namespace kaskade

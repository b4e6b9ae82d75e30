#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "index/options.h"
#include "wire/network.h"

namespace kaskade {

// Sends the FeedPageRequests of an index server, each for many groups of one node. A group that is a few entries behind
// is *urgent*, since a listing may wait for it. The others are *copied*, with a limited number of requests in flight.
// Scans that have started go before other copies, so that each ends before its group has purged past its start.
class PageFetcher {
 public:
  enum class Priority : uint8_t { kUrgent, kScan, kCopy };

  // Returns the query for a group that was added, or nothing if it needs none any more.
  using QueryFunction = std::function<std::optional<FeedQuery>(NodeId node, GroupId group)>;

  PageFetcher(const Clock& clock, Network& network, const IndexOptions& options, QueryFunction make_query)
      : clock_(clock), network_(network), options_(options), make_query_(std::move(make_query)) {}

  void AddGroup(NodeId node, GroupId group, Priority priority);
  // Both return the groups of the copy requests that have ended.
  std::vector<GroupId> RecordReply(uint64_t tag);
  std::vector<GroupId> HandleDisconnect(NodeId node);
  // Returns when to call it again.
  TimePoint Poll(bool may_copy);

 private:
  struct CopyRequest {
    NodeId node = 0;
    TimePoint expiry_time;
    std::vector<GroupId> groups;
  };

  // Takes as many of `groups` as fit, and returns those that the request names. It sends no empty one.
  std::vector<GroupId> SendRequest(NodeId node, std::deque<GroupId>& groups, size_t max_count);

  const Clock& clock_;
  Network& network_;
  const IndexOptions& options_;
  const QueryFunction make_query_;
  std::map<NodeId, std::deque<GroupId>> urgent_groups_;
  std::map<NodeId, std::deque<GroupId>> scanned_groups_;
  std::map<NodeId, std::deque<GroupId>> copied_groups_;
  NodeId last_copy_node_ = 0;
  std::map<uint64_t, CopyRequest> copy_requests_;  // By tag.
  uint64_t last_tag_ = 0;
};

}  // namespace kaskade

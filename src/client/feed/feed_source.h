#pragma once

#include <vector>

#include "kaskade/client.h"
#include "wire/feed_messages.h"

namespace kaskade {

struct FeedGroup {
  GroupId group = 0;
  HashRange range;
  bool is_full = false;  // The map marks most of its voters as full, so it refuses puts.
};

// Single pages of the feed, for a consumer that keeps its own cursors. Callbacks run like those of a Client.
class FeedSource {
 public:
  virtual ~FeedSource() = default;

  // Yields ListLeavesOfRootsInRange of the client's map, without a request. It fails unless the nodes serve the feed.
  virtual void ListFeedGroups(HashRange range, Callback<Result<std::vector<FeedGroup>>> done) = 0;
  // Asks the primary, or another voter if that gives no page. See FeedPageRequest for `limit`. Fails with kNotFound
  // once the group is split. Requires: the group is from ListFeedGroups.
  virtual void ReadFeedPage(FeedQuery query, uint32_t limit, FeedFilter filter, Callback<Result<FeedPage>> done) = 0;
};

}  // namespace kaskade

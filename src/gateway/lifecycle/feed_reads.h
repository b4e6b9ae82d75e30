#pragma once

// A FeedSource as coroutines.

#include <optional>
#include <vector>

#include "client/feed/feed_source.h"
#include "gateway/runtime/task.h"

namespace kaskade::gateway {

// The result is empty while the nodes serve no feed.
Task<std::vector<FeedGroup>> AwaitGroups(Executor& executor, FeedSource& feed, HashRange range);
// Returns nothing if the group has been split. Throws S3Error.
Task<std::optional<FeedPage>> AwaitPage(Executor& executor, FeedSource& feed, FeedQuery query, uint32_t limit,
                                        FeedFilter filter);

}  // namespace kaskade::gateway

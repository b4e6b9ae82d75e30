#include "gateway/lifecycle/feed_reads.h"

#include "gateway/runtime/completion.h"
#include "gateway/s3_error.h"

namespace kaskade::gateway {

Task<std::vector<FeedGroup>> AwaitGroups(Executor& executor, FeedSource& feed, HashRange range) {
  Completion<Result<std::vector<FeedGroup>>> listing(executor,
                                                     [&](auto done) { feed.ListFeedGroups(range, std::move(done)); });
  Result<std::vector<FeedGroup>> groups = co_await listing;
  co_return groups.ok() ? *std::move(groups) : std::vector<FeedGroup>();
}

Task<std::optional<FeedPage>> AwaitPage(Executor& executor, FeedSource& feed, FeedQuery query, uint32_t limit,
                                        FeedFilter filter) {
  Completion<Result<FeedPage>> read(
      executor, [&](auto done) { feed.ReadFeedPage(query, limit, std::move(filter), std::move(done)); });
  Result<FeedPage> page = co_await read;
  if (page.code() == StatusCode::kNotFound) co_return std::nullopt;
  if (!page.ok()) throw S3Error(kServiceUnavailable, "{}", page.status().message());
  co_return *std::move(page);
}

}  // namespace kaskade::gateway

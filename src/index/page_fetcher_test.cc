#include "index/page_fetcher.h"

#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

TEST(PageFetcherTest, ContinuesAStartedScanBeforeItStartsAnother) {
  const Clock clock{};
  RecordingNetwork network;
  const IndexOptions options{.max_copy_request_count = 1};
  PageFetcher fetcher(clock, network, options, [](NodeId /*node*/, GroupId group) { return FeedQuery{group}; });
  const auto fetch_next_page = [&] {
    fetcher.Poll(/*may_copy=*/true);
    return fetcher.RecordReply(std::get<FeedPageRequest>(network.messages.back().second).tag);
  };
  for (const GroupId group : {1, 2}) fetcher.AddGroup(/*node=*/group, group, PageFetcher::Priority::kCopy);
  EXPECT_THAT(fetch_next_page(), testing::ElementsAre(1));
  fetcher.AddGroup(/*node=*/1, /*group=*/1, PageFetcher::Priority::kScan);
  EXPECT_THAT(fetch_next_page(), testing::ElementsAre(1));
  EXPECT_THAT(fetch_next_page(), testing::ElementsAre(2));
}

}  // namespace
}  // namespace kaskade

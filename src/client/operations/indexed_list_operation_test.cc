#include <deque>

#include "base/codec.h"
#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

// One index server, and one direct listing at a time.
class IndexedListTest : public ClientFixture {
 protected:
  static constexpr size_t kBacklogSize = 10;

  IndexedListTest() {
    options_.index_server_count = 1;
    options_.max_running_listings = 1;
  }

  void StartListing() { client_->ListDelimited({}, "", StoreIn(pages_.emplace_back())); }

  // Answers each pending request with `page`, and returns their number.
  size_t AnswerIndexRequests(const IndexPage& page) {
    const auto requests = TakeRequests<IndexListRequest>(Role::kIndex);
    for (const auto& sent : requests) {
      client_->HandleMessage(MakeIndexPeer(0), IndexListReply{{sent.request.tag}, page});
    }
    Poll();
    return requests.size();
  }

  static IndexPage MakePage(std::string_view key, bool omits_groups) {
    std::string rows;
    Encoder encoder(rows);
    encoder.Write(key);
    encoder.Write(MakeRecord(1, ""));
    IndexPage page{.rows = Bytes::Copy(rows)};
    if (omits_groups) page.omitted_ranges = {HashRange()};
    return page;
  }

  // The first listing runs, and the others are queued behind it.
  void CreateBacklog() {
    for (size_t index = 0; index < kBacklogSize; ++index) StartListing();
    ASSERT_EQ(AnswerIndexRequests(MakePage("old", /*omits_groups=*/true)), kBacklogSize);
    AdvanceTime(1ms);
  }

  void ServeLaterListing(bool omits_groups) {
    StartListing();
    ASSERT_EQ(AnswerIndexRequests(MakePage("later", omits_groups)), 1);
  }

  // Answers with empty pages until no request follows.
  void AnswerDirectRequests() {
    for (auto requests = TakeRequests<ListRequest>(); !requests.empty(); requests = TakeRequests<ListRequest>()) {
      for (const auto& sent : requests) Deliver(sent.node, ListReply{.header = MakeHeader(sent.request.tag)});
    }
  }

  void ExpectOnlyKey(size_t page_index, std::string_view key) {
    const std::optional<Result<ListPage>>& page = pages_[page_index];
    ASSERT_TRUE(page && page->ok()) << "page " << page_index;
    EXPECT_THAT((*page)->objects, testing::ElementsAre(testing::Field(&ObjectInfo::key, key)));
    EXPECT_FALSE((*page)->truncated);
  }

  void TearDown() override { client_.reset(); }

  std::deque<std::optional<Result<ListPage>>> pages_;
};

TEST_F(IndexedListTest, QueuedDirectListingsReturnToACurrentIndex) {
  CreateBacklog();
  ServeLaterListing(/*omits_groups=*/false);
  AdvanceTime(1s);
  EXPECT_EQ(AnswerIndexRequests(MakePage("new", /*omits_groups=*/false)), kBacklogSize - 1);
  for (size_t index = 1; index < kBacklogSize; ++index) ExpectOnlyKey(index, "new");
  AnswerDirectRequests();
  ExpectOnlyKey(0, "old");
}

TEST_F(IndexedListTest, DirectListingsStayQueuedWhileTheIndexOmitsGroups) {
  ServeLaterListing(/*omits_groups=*/false);
  CreateBacklog();
  ServeLaterListing(/*omits_groups=*/true);
  AdvanceTime(2s);
  EXPECT_THAT(TakeRequests<IndexListRequest>(Role::kIndex), testing::IsEmpty());
  AnswerDirectRequests();
  for (size_t index = 1; index <= kBacklogSize; ++index) ExpectOnlyKey(index, "old");
}

TEST_F(IndexedListTest, OneCompletePageRestartsEachListingOnce) {
  CreateBacklog();
  ServeLaterListing(/*omits_groups=*/false);
  AdvanceTime(1s);
  EXPECT_EQ(AnswerIndexRequests(MakePage("new", /*omits_groups=*/true)), kBacklogSize - 1);
  AdvanceTime(2s);
  EXPECT_THAT(TakeRequests<IndexListRequest>(Role::kIndex), testing::IsEmpty());
  AnswerDirectRequests();
  for (size_t index = 1; index < kBacklogSize; ++index) ExpectOnlyKey(index, "new");
}

}  // namespace
}  // namespace kaskade

#include <fmt/format.h>

#include <set>

#include "map/ballot.h"
#include "support/client/client_fixture.h"
#include "wire/common_prefix.h"

namespace kaskade {
namespace {

class ListTest : public ClientFixture {
 protected:
  ListTest() {
    map_.groups = {};
    for (NodeId group = 0; group < 60; ++group) {
      GroupRow& row = map_.groups.AddRoot(MakeRow(kEpoch, group % 6));
      row.voters[group % 3] = row.primary;
    }
    for (int index = 0; index < 1000; ++index) keys_.insert(fmt::format("key{:04}", index));
  }

  void ServeRequest(NodeId node, const ListRequest& request, std::string_view delimiter) {
    if (node == dead_node_) return;
    ListReply reply{.header = MakeHeader(request.tag)};
    if (Contains(request.groups, unavailable_group_)) reply.header.code = ReplyCode::kNotServing;
    const CommonPrefixRule rule{request.prefix, delimiter};
    std::string cursor = CommonPrefixRule{request.prefix, delimiter}.MakeLastKeyOfEntry(request.start_after);
    for (auto key = keys_.upper_bound(cursor); key != keys_.end() && !reply.truncated; ++key) {
      if (!key->starts_with(request.prefix) || *key <= cursor) continue;
      if (!Contains(request.groups, map_.GetGroupOfKey(*key))) continue;
      reply.truncated = reply.records.size() == std::min(request.limit, max_reply_size_);
      if (!reply.truncated) reply.records.push_back({.kind = EntryKind::kPut, .key = *key});
      cursor = rule.MakeLastKeyOfEntry(*key);
    }
    served_count_ += reply.records.size();
    Deliver(node, reply);
  }

  void ServeRequests() {
    for (const auto& [node, request] : TakeRequests<ListRequest>()) ServeRequest(node, request, "");
    for (const auto& [node, request] : TakeRequests<DelimitedListRequest>()) {
      ServeRequest(node, request.list, request.delimiter);
    }
    AdvanceTime(10ms);
  }

  // Returns the entry names of all pages.
  std::vector<std::string> ListEntries(ListOptions options) {
    std::vector<std::string> names;
    for (bool truncated = true; truncated; ++page_count_) {
      const ListPage page = *ListOnePage(options);
      for (const ObjectInfo& object : page.objects) {
        options.start_after = object.key;
        names.emplace_back(CommonPrefixRule{options.prefix, delimiter_}.GetEntryName(object.key));
      }
      truncated = page.truncated;
      EXPECT_TRUE(!truncated || page.objects.size() >= std::min(options.limit, 100U));
    }
    return names;
  }

  Result<ListPage> ListOnePage(const ListOptions& options) {
    std::optional<Result<ListPage>> page;
    client_->ListDelimited(options, delimiter_, StoreIn(page));
    while (!page) ServeRequests();
    return *page;
  }

  std::set<std::string> keys_;
  std::string delimiter_;
  NodeId dead_node_ = kNoNode;
  GroupId unavailable_group_ = UINT32_MAX;
  uint32_t max_reply_size_ = UINT32_MAX;
  size_t served_count_ = 0;
  size_t page_count_ = 0;
};

TEST_F(ListTest, PagesYieldEveryKeyOnceInOrder) {
  for (const uint32_t reply_size : {1U, 7U, UINT32_MAX}) {
    for (const uint32_t limit : {13, 100, 1000, 1001}) {
      max_reply_size_ = reply_size;
      std::vector<std::string> listed;
      for (bool truncated = true; truncated;) {
        const ListPage page = *ListOnePage({.start_after = listed.empty() ? "" : listed.back(), .limit = limit});
        for (const ObjectInfo& object : page.objects) listed.push_back(object.key);
        truncated = page.truncated;
        ASSERT_TRUE(truncated ? page.objects.size() == limit : page.objects.size() <= limit);
      }
      EXPECT_THAT(listed, testing::ElementsAreArray(keys_));
    }
  }
}

TEST_F(ListTest, PagesYieldEveryCommonPrefixOnce) {
  delimiter_ = "/";
  std::set<std::string> expected = keys_;
  for (int directory = 0; directory < 1000; directory += 4) {
    const std::string name = *expected.insert(fmt::format("key{:04}/", directory)).first;
    for (int index = 0; index <= directory % 40; ++index) keys_.insert(fmt::format("{}{}/x", name, index));
  }
  for (const uint32_t limit : {70, 400, 10'000}) {
    EXPECT_THAT(ListEntries({.limit = limit}), testing::ElementsAreArray(expected));
  }
}

TEST_F(ListTest, RoutedKeyWhoseHashStartsWithTheDelimiterIsAnEntryOfItsOwn) {
  delimiter_ = "/";
  const uint64_t hash = 0x2F7A'0000'0000'0000;  // "/z".
  keys_ = {MakeRoutedKey("clip", hash), MakeRoutedKey("clip/part", hash)};
  const std::string prefix(kRoutedKeyPrefix);
  for (const uint32_t limit : {1, 100}) {
    EXPECT_THAT(ListEntries({.prefix = prefix, .limit = limit}),
                testing::ElementsAre(prefix + "clip/", MakeRoutedKey("clip", hash)));
  }
}

TEST_F(ListTest, EndsAPageEarlyOnlyIfItsCommonPrefixesAreLarge) {
  delimiter_ = "/";
  EXPECT_EQ(ListEntries({}).size(), 1000);
  EXPECT_EQ(page_count_, 1);
  keys_.clear();
  for (int index = 0; index < 20'000; ++index) keys_.insert(fmt::format("{}/{}", index % 1000, index));
  served_count_ = 0;
  EXPECT_TRUE(ListOnePage({})->truncated);
  EXPECT_LT(served_count_, 3000);
  EXPECT_EQ(ListEntries({}).size(), 1000);
}

TEST_F(ListTest, FetchesLittleMoreThanOnePage) {
  EXPECT_EQ(ListOnePage({.limit = 300})->objects.size(), 300);
  EXPECT_LT(served_count_, 600);
}

TEST_F(ListTest, FailsRatherThanOmitAGroup) {
  dead_node_ = 3;
  const TimePoint start_time = clock_.now;
  const Status status = ListOnePage({}).status();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), testing::HasSubstr("node 3"));
  EXPECT_GE(clock_.now - start_time, options_.client.timeout);
  EXPECT_LT(clock_.now - start_time, options_.client.timeout + 100ms);
}

TEST_F(ListTest, WaitsForASlowScanOfANodeThatAnswersPings) {
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({}, "", StoreIn(page));
  for (int step = 0; step < 2000; ++step) {
    AdvanceTime(5ms);
    for (const auto& ping : TakeRequests<MapRequest>()) {
      Deliver(ping.node, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch}));
    }
  }
  EXPECT_TRUE(TakeRequests<SuspicionHint>().empty());
  for (int step = 0; step < 10; ++step) ServeRequests();
  EXPECT_EQ(page.value()->objects.size(), 1000);
}

// A read would ask for a takeover as soon as a check of the node had run for a few milliseconds.
TEST_F(ListTest, LateRepliesAndSlowPingsStartNoTakeover) {
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({}, "", StoreIn(page));
  for (int step = 0; step < 50; ++step) {
    const auto pings = TakeRequests<MapRequest>();
    AdvanceTime(40ms);
    for (const auto& ping : pings) Deliver(ping.node, MakeMapUpdate({.base_epoch = kEpoch, .epoch = kEpoch}));
  }
  EXPECT_THAT(TakeRequests<SuspicionHint>(), testing::IsEmpty());
  EXPECT_THAT(TakeRequests<ReadRequest>(), testing::IsEmpty());
}

class ManyGroupListTest : public ListTest {
 protected:
  static constexpr size_t kNodeCount = 100;
  static constexpr size_t kGroupsPerNode = 200;

  ManyGroupListTest() {
    map_.epoch = kFirstBallotEpoch;
    map_.nodes.resize(kNodeCount, map_.nodes.front());
    map_.groups = {};
    for (NodeId group = 0; group < kNodeCount * kGroupsPerNode; ++group) {
      GroupRow& row = map_.groups.AddRoot(MakeRow(map_.epoch, group % kNodeCount));
      for (NodeId rank = 0; rank < 3; ++rank) row.voters[rank] = MakeMember((group + rank) % kNodeCount);
    }
    keys_ = {"a", "b"};
  }

  void StartListings(size_t count) {
    pages_.resize(count);
    for (auto& page : pages_) client_->ListDelimited({}, "", StoreIn(page));
  }

  size_t CountPages() const {
    return std::ranges::count_if(pages_, [](const auto& page) { return page && page->ok(); });
  }

  void FinishListings() {
    while (!std::ranges::all_of(pages_, [](const auto& page) { return page.has_value(); })) ServeRequests();
  }

  std::vector<std::optional<Result<ListPage>>> pages_;
};

TEST_F(ManyGroupListTest, RequestsShareAWindowAndLeaveInBatches) {
  StartListings(100);
  size_t request_count = 0;
  size_t batch_count = 0;
  while (CountPages() < pages_.size()) {
    const auto requests = TakeRequests<ListRequest>();
    ASSERT_FALSE(requests.empty());
    const std::vector<NodeId> nodes = GetNodes(requests);
    const size_t node_count = std::set(nodes.begin(), nodes.end()).size();
    ASSERT_LE(node_count * kGroupsPerNode, options_.list_window_groups + 2 * kGroupsPerNode);
    request_count += requests.size();
    batch_count += node_count;
    for (const auto& [node, request] : requests) ServeRequest(node, request, "");
  }
  EXPECT_EQ(request_count, pages_.size() * kNodeCount);
  EXPECT_LT(batch_count, request_count / 4);
}

TEST_F(ManyGroupListTest, SilenceOfAllNodesCausesNoRequestForEachGroup) {
  StartListings(8);
  AdvanceTime(2s);
  // The rate limit of requests for rows allows two passes over the groups.
  EXPECT_LE(TakeRequests<ReadRequest>().size(), 42'000);
  const auto requests = TakeRequests<ListRequest>();
  EXPECT_LT(requests.size(), 3 * pages_.size() * kNodeCount);
  for (const auto& [node, request] : requests) {
    ASSERT_EQ(request.groups.size(), kGroupsPerNode);
    ServeRequest(node, request, "");
  }
  FinishListings();
  EXPECT_EQ(CountPages(), pages_.size());
}

TEST_F(ListTest, ListingsBeyondTheLimitWaitAndFailAtTheirTimeout) {
  options_.max_running_listings = 1;
  StartClient();
  unavailable_group_ = 27;
  std::optional<Result<ListPage>> first;
  std::optional<Result<ListPage>> second;
  client_->ListDelimited({.prefix = "first"}, "", StoreIn(first));
  client_->ListDelimited({.prefix = "second"}, "", StoreIn(second));
  for (const auto& [node, request] : TakeRequests<ListRequest>()) {
    EXPECT_EQ(request.prefix, "first");
    ServeRequest(node, request, "");
  }
  while (!first || !second) ServeRequests();
  EXPECT_THAT(first->status().message(), testing::HasSubstr("group 27 is unavailable"));
  EXPECT_THAT(second->status().message(), testing::HasSubstr("waited behind"));
}

// Twice as many listings arrive as the nodes answer, for three timeouts.
TEST_F(ListTest, ListingsKeepFinishingInALastingOverload) {
  options_.max_running_listings = 1;
  options_.client.timeout = 1s;
  StartClient();
  keys_.clear();
  size_t page_count = 0;
  for (int step = 0; step < 100; ++step) {
    for (int index = 0; index < 2; ++index) {
      client_->ListDelimited({}, "", [&](const Result<ListPage>& page) { page_count += page.ok() ? 1 : 0; });
    }
    AdvanceTime(20ms);
    ServeRequests();
  }
  EXPECT_EQ(page_count, 100);
  client_.reset();
}

// No map follows, as if all monitors were down.
TEST_F(ListTest, RequestsATakeoverAndLearnsItsResultFromAVoter) {
  map_.epoch = kFirstBallotEpoch;
  for (GroupRow& row : map_.groups) {
    row.version = RowVersion(map_.epoch);
    row.term = Term(map_.epoch);
  }
  StartClient();
  dead_node_ = 3;
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({}, "", StoreIn(page));
  bool has_taken_over = false;
  for (int step = 0; step < 25; ++step) {
    ServeRequests();
    has_taken_over |= !TakeRequests<SuspicionHint>().empty();
    for (const auto& [node, request] : TakeRequests<ReadRequest>()) {
      GroupRow row = map_.groups[request.header.group];
      if (has_taken_over) row = MakeBallotRow(row, AddToBallot(row.term, 1));  // Node 3 has index 0 among the voters.
      Deliver(node, ReadReply{.header = MakeHeader(request.header.tag, ReplyCode::kOk, row)});
    }
  }
  EXPECT_EQ(page.value()->objects.size(), 1000);
}

TEST_F(ListTest, NamesAnUnavailableGroupAtItsTimeout) {
  unavailable_group_ = 27;
  EXPECT_THAT(ListOnePage({}).status().message(), testing::HasSubstr("group 27 is unavailable"));
}

TEST_F(ListTest, OutlastsAnOutageThatEndsBeforeItsTimeout) {
  unavailable_group_ = 27;
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({}, "", StoreIn(page));
  for (const TimePoint end_time = clock_.now + options_.client.timeout - 1s; clock_.now < end_time;) ServeRequests();
  ASSERT_FALSE(page);
  unavailable_group_ = UINT32_MAX;
  while (!page) ServeRequests();
  EXPECT_EQ(page.value()->objects.size(), 1000);
}

TEST_F(ListTest, FollowsMovedPrimaries) {
  dead_node_ = 3;
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({.prefix = "key01"}, "", StoreIn(page));
  ServeRequests();
  MapDelta delta{.base_epoch = kEpoch, .epoch = kEpoch + 1};
  for (GroupId group = 3; group < 60; group += 6) delta.rows.push_back({group, MakeRow(kEpoch + 1, group % 4 / 2)});
  Deliver(0, MakeMapUpdate(delta));
  ServeRequests();
  EXPECT_EQ(page.value()->objects.size(), 100);
}

TEST_F(ListTest, RefusesLimitOutOfRange) {
  EXPECT_EQ(ListOnePage({.limit = 0}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(ListOnePage({.limit = 10001}).code(), StatusCode::kInvalidArgument);
}

TEST_F(ClientFixture, RelayedListingSurvivesRefusedConnectionsToThePrimary) {
  std::optional<Result<ListPage>> page;
  client_->ListDelimited({}, "", StoreIn(page));
  std::vector<SentRequest<RelayRequest>> relayed;
  while (relayed.empty() && !page) {
    Disconnect(0);
    AdvanceTime(10ms);
    relayed = TakeRequests<RelayRequest>();
  }
  ASSERT_EQ(relayed.size(), 1);
  Disconnect(0);
  Deliver(relayed[0].node, ListReply{MakeHeader(relayed[0].request.list->list.tag)});
  EXPECT_TRUE(page.value().ok());
}

}  // namespace
}  // namespace kaskade

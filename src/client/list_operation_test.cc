#include <fmt/format.h>

#include <set>

#include "client/client_fixture.h"

namespace kaskade {
namespace {

class ListTest : public ClientFixture {
 protected:
  ListTest() {
    map_.groups.clear();
    for (NodeId group = 0; group < 60; ++group) map_.groups.push_back(MakeRow(kEpoch, group % 6));
    for (int index = 0; index < 1000; ++index) keys_.insert(fmt::format("key{:04}", index));
  }

  void ServeRequests() {
    for (const auto& [node, request] : TakeRequests<ListRequest>()) {
      if (node == dead_node_) continue;
      ListReply reply{.header = MakeHeader(request.tag)};
      for (auto key = keys_.upper_bound(request.start_after); key != keys_.end() && !reply.truncated; ++key) {
        if (!key->starts_with(request.prefix) || !Contains(request.groups, map_.GetGroupOfKey(*key))) continue;
        reply.truncated = reply.records.size() == std::min(request.limit, max_reply_size_);
        if (!reply.truncated) reply.records.push_back({.kind = EntryKind::kPut, .key = *key});
      }
      served_count_ += reply.records.size();
      Deliver(node, reply);
    }
    AdvanceTime(10ms);
  }

  Result<ListPage> ListOnePage(const ListOptions& options) {
    std::optional<Result<ListPage>> page;
    client_->List(options, StoreIn(page));
    while (!page) ServeRequests();
    return *page;
  }

  std::set<std::string> keys_;
  NodeId dead_node_ = kNoNode;
  uint32_t max_reply_size_ = UINT32_MAX;
  size_t served_count_ = 0;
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

TEST_F(ListTest, FetchesLittleMoreThanOnePage) {
  EXPECT_EQ(ListOnePage({.limit = 300})->objects.size(), 300);
  EXPECT_LT(served_count_, 600);
}

TEST_F(ListTest, FailsRatherThanOmitAGroup) {
  dead_node_ = 3;
  EXPECT_EQ(ListOnePage({}).code(), StatusCode::kUnavailable);
}

TEST_F(ListTest, FollowsMovedPrimaries) {
  dead_node_ = 3;
  std::optional<Result<ListPage>> page;
  client_->List({.prefix = "key01"}, StoreIn(page));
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

}  // namespace
}  // namespace kaskade

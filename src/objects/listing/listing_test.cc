#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

class ListingTest : public testing::Test {
 protected:
  void InstallKey(std::string key, EntryKind kind = EntryKind::kPut) {
    cluster_.GetStore(0).InstallRecord(0, {.position = {1, 1}, .kind = kind, .key = std::move(key)}, false);
  }

  // Returns the keys, and "..." if the reply is truncated.
  std::vector<std::string> ListKeys(std::string start_after, uint32_t limit, Duration timeout = 20ms) {
    cluster_.SendRequest(0, DelimitedListRequest{{0, {0}, "p/", std::move(start_after), limit}, "/"});
    const ListReply reply = cluster_.AwaitReply<ListReply>(timeout).value_or(ListReply());
    std::vector<std::string> keys;
    keys.reserve(reply.records.size());
    for (const ObjectRecord& record : reply.records) keys.push_back(record.key);
    if (reply.truncated) keys.emplace_back("...");
    return keys;
  }

  ScriptedCluster cluster_;
};

TEST_F(ListingTest, ReturnsOneLiveKeyOfEachCommonPrefixWithoutPassingTheOthers) {
  for (int index = 0; index < 30'000; ++index) InstallKey(fmt::format("p/b/{:05}", index));
  for (const char* key : {"p/a", "p/c/2", "p/c/3", "p/e", "q"}) InstallKey(key);
  for (const char* key : {"p/c/1", "p/d/1"}) InstallKey(key, EntryKind::kDelete);
  EXPECT_THAT(ListKeys("", 4), testing::ElementsAre("p/a", "p/b/00000", "p/c/2", "p/e"));
  EXPECT_THAT(ListKeys("", 2), testing::ElementsAre("p/a", "p/b/00000", "..."));
  EXPECT_THAT(ListKeys("p/b/00000", 4), testing::ElementsAre("p/c/2", "p/e"));
}

TEST_F(ListingTest, FollowerRefusesARequest) {
  cluster_.SendRequest(1, ListRequest{.groups = {0}, .limit = 1});
  EXPECT_EQ(cluster_.AwaitReply<ListReply>(20ms).value().header.code, ReplyCode::kNotServing);
}

// Long scans use up the budget. Each further listing would send two appends if its barrier started at once.
TEST_F(ListingTest, ListingsBeyondTheBudgetWaitAndShareConfirmations) {
  constexpr uint64_t kScanCount = 20;
  constexpr uint64_t kListingCount = 200;
  for (int index = 0; index < 10'000; ++index) InstallKey(fmt::format("p/{}", index), EntryKind::kDelete);
  InstallKey("q");
  size_t append_count = 0;
  size_t record_count = 0;
  cluster_.SetEditor([&](const Message& message) {
    append_count += std::holds_alternative<Append>(message) ? 1 : 0;
    if (const auto* reply = std::get_if<ListReply>(&message)) record_count += reply->records.size();
  });
  uint64_t tag = 0;
  while (tag < kScanCount) cluster_.SendRequest(0, ListRequest{.tag = ++tag, .groups = {0}, .limit = 1});
  for (uint64_t count = 0; count < kListingCount; ++count) {
    cluster_.SendRequest(0, ReadRequest{.path = ReadPath::kConfirm});
    cluster_.SendRequest(0, ListRequest{.tag = ++tag, .groups = {0}, .prefix = "q", .limit = 1});
    cluster_.RunFor(ScriptedCluster::kNetworkDelay);
  }
  cluster_.RunFor(5s);
  EXPECT_EQ(record_count, kScanCount + kListingCount);
  EXPECT_LT(append_count, kListingCount / 2);
}

TEST_F(ListingTest, YieldsMostOfTheTimeToOtherRequests) {
  for (int index = 0; index < 60'000; ++index) InstallKey(fmt::format("p/{}", index), EntryKind::kDelete);
  const auto count_steps = [&](bool has_reads) {
    cluster_.SendRequest(0, ListRequest{.groups = {0}, .limit = 1});
    int count = 0;
    for (; count < 10'000 && !cluster_.AwaitReply<ListReply>(ScriptedCluster::kNetworkDelay); ++count) {
      if (has_reads) cluster_.SendRequest(0, ReadRequest{.path = ReadPath::kPrimary, .key = "key"});
      // Each call polls the nodes, as an event loop with pending work would within this step.
      for (int poll = 0; poll < 20; ++poll) cluster_.ReleaseMaps(0);
    }
    return count;
  };
  const int idle_count = count_steps(false);
  const int busy_count = count_steps(true);
  EXPECT_GT(busy_count, 2 * idle_count);
  EXPECT_LT(busy_count, 10'000);
}

}  // namespace
}  // namespace kaskade

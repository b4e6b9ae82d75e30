// How a group goes on while some of its stores lack credit.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"
#include "wire/copy_progress.h"

namespace kaskade {
namespace {

class WriteLimitTest : public testing::Test {
 protected:
  void DenyCredit(NodeId node, std::optional<SpaceUse> use) {
    cluster_.GetStore(node).SetSpaceState(!use ? SpaceState::kNormal : SpaceState::kExhausted);
    cluster_.GetStore(node).DenyCredit(use);
  }

  ReplyCode Put(const std::string& key) { return cluster_.Write(0, cluster_.MakePut(key, "value")).header.code; }
  ReplyCode Delete(const std::string& key) { return cluster_.Write(0, cluster_.MakeDelete(key)).header.code; }

  void AppointFullVoterThatIsBehind() {
    DenyCredit(2, SpaceUse::kUrgent);
    for (int count = 0; count < 40; ++count) {
      ASSERT_EQ(cluster_.Write(0, cluster_.MakePut("key", std::string(100'000, 'x'))).header.code, ReplyCode::kOk);
    }
    cluster_.RunFor(5s);
    cluster_.Appoint(2);
    cluster_.RunFor(2s);
  }

  std::vector<std::string> ListKeys(NodeId node) {
    std::vector<std::string> keys;
    for (const ObjectRecord& record : cluster_.GetStore(node).ScanByKey(0, "", "", 100)) keys.push_back(record.key);
    return keys;
  }

  ScriptedCluster cluster_;
};

TEST_F(WriteLimitTest, FollowerPassesPutsToReachDeletesAndGetsThemLater) {
  ASSERT_EQ(Put("old"), ReplyCode::kOk);
  cluster_.RunFor(1s);
  DenyCredit(2, SpaceUse::kUrgent);
  ASSERT_EQ(Put("new"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_THAT(ListKeys(2), testing::ElementsAre("old"));
  ASSERT_EQ(Delete("old"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_THAT(ListKeys(2), testing::IsEmpty());
  EXPECT_NE(cluster_.GetState(), GroupState::kClean);

  DenyCredit(2, std::nullopt);
  cluster_.RunFor(10s);
  EXPECT_THAT(ListKeys(2), testing::ElementsAre("new"));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

TEST_F(WriteLimitTest, FollowerPurgesTombstonesWhileItSkipsPuts) {
  ASSERT_EQ(Put("deleted"), ReplyCode::kOk);
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  for (const char* key : {"first", "second"}) {  // The commit index of the delete becomes durable everywhere.
    ASSERT_EQ(Put(key), ReplyCode::kOk);
    cluster_.RunFor(2s);
  }
  cluster_.GetStore(2).DenyCredit(SpaceUse::kUrgent);
  ASSERT_EQ(Put("skipped"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  DenyCredit(2, SpaceUse::kUrgent);
  ASSERT_TRUE(cluster_.GetStore(2).Lookup(0, "deleted"));
  ASSERT_EQ(Put("later"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  for (int count = 0; count < 100; ++count) cluster_.GetStore(2).RunBackgroundWork();
  EXPECT_FALSE(cluster_.GetStore(2).Lookup(0, "deleted"));
}

TEST_F(WriteLimitTest, CopyRanksByTheProgressOfItsSecondPass) {
  DenyCredit(2, SpaceUse::kUrgent);
  for (int index = 0; index < 600; ++index) ASSERT_EQ(Put(std::to_string(index)), ReplyCode::kOk);
  cluster_.RunFor(5s);
  // The second pass gets its first page, but not its last.
  bool has_second_pass = false;
  cluster_.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    const auto* refill = std::get_if<RefillReply>(&message);
    const auto* page = refill != nullptr ? &refill->page : std::get_if<CatchUpReply>(&message);
    if (page == nullptr) return false;
    has_second_pass |= !page->is_last;
    return has_second_pass && page->is_last;
  });
  DenyCredit(2, std::nullopt);
  cluster_.RunFor(5s);
  const InspectReply reply = cluster_.Inspect(2, {.groups = {0}});
  ASSERT_THAT(reply.groups.at(0).description, testing::HasSubstr("catching up"));
  EXPECT_GT(ExtendToNewestRecord(reply.groups[0], reply, cluster_.row()).last.index, 100);
}

TEST_F(WriteLimitTest, FullVoterCatchesUpWhenItsGroupNeedsIt) {
  ASSERT_EQ(Put("old"), ReplyCode::kOk);
  DenyCredit(2, SpaceUse::kRecord);
  ASSERT_EQ(Put("new"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  cluster_.Crash(1);
  cluster_.RunFor(5s);
  EXPECT_EQ(Delete("old"), ReplyCode::kOk);
}

TEST_F(WriteLimitTest, StuckVoterAsksForNoChangeOfItsRowAndReturnsWhenItHasSpace) {
  DenyCredit(2, SpaceUse::kUrgent);
  for (const char* key : {"deleted", "kept"}) ASSERT_EQ(Put(key), ReplyCode::kOk);
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  const RowVersion version = cluster_.row().version;
  cluster_.RunFor(45s);
  EXPECT_EQ(cluster_.row().version, version);

  DenyCredit(2, std::nullopt);
  cluster_.RunFor(20s);
  EXPECT_THAT(ListKeys(2), testing::ElementsAre("kept"));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

TEST_F(WriteLimitTest, PrimaryThatCannotCatchUpHandsOverWithoutMonitors) {
  cluster_.SetMonitored(false);
  AppointFullVoterThatIsBehind();
  EXPECT_EQ(Put("new"), ReplyCode::kOk);
}

TEST_F(WriteLimitTest, PrimaryWithHungDiskHandsOverWithoutMonitors) {
  cluster_.SetMonitored(false);
  cluster_.GetStore(0).SetSyncTimes(/*pending_sync_time=*/GroupOptions().hung_disk_timeout, /*last_sync_time=*/{});
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.Write(1, cluster_.MakePut("new", "value")).header.code, ReplyCode::kOk);
}

TEST_F(WriteLimitTest, PrimaryThatCannotCatchUpAsksForAnother) {
  AppointFullVoterThatIsBehind();
  ASSERT_THAT(cluster_.GetTermRequests(), testing::Not(testing::IsEmpty()));
  EXPECT_THAT(cluster_.GetTermRequests().back().primary, testing::AnyOf(0, 1));
}

TEST_F(WriteLimitTest, PausedFollowerStoresNothing) {
  ASSERT_EQ(Put("old"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  cluster_.GetStore(2).DenyCredit(SpaceUse::kDelete);
  const Sequence sequence = cluster_.GetStore(2).GetImage().sequence;
  ASSERT_EQ(Delete("old"), ReplyCode::kOk);
  ASSERT_EQ(Put("new"), ReplyCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.GetStore(2).GetImage().sequence, sequence);

  DenyCredit(2, std::nullopt);
  cluster_.RunFor(5s);
  EXPECT_THAT(ListKeys(2), testing::ElementsAre("new"));
}

TEST_F(WriteLimitTest, PutThatNoFollowerHasSpaceForDoesNotBlockDeletes) {
  ASSERT_EQ(Put("old"), ReplyCode::kOk);
  for (const NodeId node : {1, 2}) DenyCredit(node, SpaceUse::kRecord);
  cluster_.SendRequest(0, cluster_.MakePut("new", "value"));
  cluster_.RunFor(3s);
  EXPECT_EQ(Put("refused"), ReplyCode::kNoSpace);
  EXPECT_EQ(Delete("old"), ReplyCode::kOk);
  EXPECT_EQ(cluster_.Read(0, "old"), "absent");
  EXPECT_EQ(cluster_.Read(0, "new"), "value");
}

TEST_F(WriteLimitTest, ListingWaitsOnlyForUncommittedWritesOfItsPrefix) {
  ASSERT_EQ(Put("kept/1"), ReplyCode::kOk);
  ASSERT_EQ(Put("old/1"), ReplyCode::kOk);
  for (const NodeId node : {1, 2}) DenyCredit(node, SpaceUse::kDelete);
  cluster_.SendRequest(0, cluster_.MakeDelete("old/1"));
  cluster_.RunFor(2s);
  const auto list_keys = [&](const std::string& prefix) {
    cluster_.SendRequest(0, ListRequest{.groups = {0}, .prefix = prefix, .limit = 10});
    return cluster_.AwaitReply<ListReply>(2s).value();
  };
  EXPECT_THAT(list_keys("kept/").records, testing::SizeIs(1));
  EXPECT_EQ(list_keys("old/").header.code, ReplyCode::kNotServing);
}

TEST_F(WriteLimitTest, PrimaryAdmitsOnlyWhatFreesSpace) {
  ASSERT_EQ(Put("old"), ReplyCode::kOk);
  DenyCredit(0, SpaceUse::kDelete);
  EXPECT_EQ(Delete("old"), ReplyCode::kOverloaded);
  DenyCredit(0, SpaceUse::kUrgent);
  EXPECT_EQ(Delete("absent"), ReplyCode::kOverloaded);
  EXPECT_EQ(Delete("old"), ReplyCode::kOk);
}

}  // namespace
}  // namespace kaskade

// Rule K, on stores that count their bytes.

#include <gtest/gtest.h>

#include "replication/quarantine/quarantine.h"
#include "store/time_floor.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr uint64_t kReserveBytes = 64 << 10;

class CreditTest : public testing::Test {
 protected:
  CreditTest() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedServers); });
    EXPECT_EQ(Put("old"), ReplyCode::kOk);
  }

  void LimitFreeBytes(std::initializer_list<NodeId> nodes, uint64_t free_bytes) {
    for (const NodeId node : nodes) cluster_.GetStore(node).LimitFreeBytes(free_bytes, kReserveBytes);
    cluster_.RunFor(2s);
  }

  WriteRequest MakePut(const std::string& key) { return cluster_.MakePut(key, std::string(4096, 'x')); }
  ReplyCode Put(const std::string& key, NodeId primary = 0) {
    return cluster_.Write(primary, MakePut(key)).header.code;
  }
  ReplyCode Delete(const std::string& key, NodeId primary = 0) {
    return cluster_.Write(primary, cluster_.MakeDelete(key)).header.code;
  }

  // Sends puts of long keys until the group has refused them for a second, and returns how many it took.
  int PutUntilRefused(int max_count) {
    int count = 0;
    for (int refusal_count = 0; count < max_count && refusal_count < 20; cluster_.RunFor(50ms)) {
      const bool is_taken = Put(std::string(200, 'k') + std::to_string(count)) == ReplyCode::kOk;
      count += is_taken ? 1 : 0;
      refusal_count = is_taken ? 0 : refusal_count + 1;
    }
    return count;
  }

  ScriptedCluster cluster_;
};

TEST_F(CreditTest, NodesWithMuchSpaceSendNoNotice) {
  size_t notice_count = 0;
  cluster_.SetEditor([&](Message& message) { notice_count += std::holds_alternative<CreditNotice>(message) ? 1 : 0; });
  EXPECT_EQ(PutUntilRefused(50), 50);
  EXPECT_EQ(notice_count, 0);
}

TEST_F(CreditTest, BurstStaysWithinTheSpaceOfTheFollowers) {
  LimitFreeBytes({1, 2}, 2 * kReserveBytes);
  for (int index = 0; index < 100; ++index) cluster_.SendRequest(0, MakePut(std::to_string(index)));
  cluster_.RunFor(100ms);
  EXPECT_EQ(Delete("old"), ReplyCode::kOk);
  for (const NodeId node : {1, 2}) EXPECT_GT(cluster_.GetStore(node).CountFreeBytes(), kReserveBytes / 2);
}

TEST_F(CreditTest, VotersWhoseConnectionsHaveFailedNoLongerCountAsFull) {
  LimitFreeBytes({1, 2}, kReserveBytes / 2);
  ASSERT_EQ(Put("new"), ReplyCode::kNoSpace);
  for (const NodeId node : {1, 2}) {
    cluster_.Isolate(node);
    cluster_.DisconnectNode(0, node);
  }
  EXPECT_EQ(Put("new"), ReplyCode::kOverloaded);
}

TEST_F(CreditTest, NewPrimaryHasCreditWithoutAskingForIt) {
  LimitFreeBytes({0, 2}, 2 * kReserveBytes);
  cluster_.SetFilter(
      [](NodeId, NodeId, const Message& message) { return std::holds_alternative<CreditNotice>(message); });
  cluster_.Appoint(1);
  for (int index = 0; index < 100; ++index) cluster_.SendRequest(1, MakePut(std::to_string(index)));
  cluster_.RunFor(100ms);
  EXPECT_TRUE(cluster_.GetStore(2).Lookup(0, "0") || cluster_.Read(1, "0").size() == 4096);
  EXPECT_GT(cluster_.GetStore(2).CountFreeBytes(), kReserveBytes / 2);
}

TEST_F(CreditTest, SmallVoterStopsNoPutAndRemainsAReplica) {
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kServersAfter030); });
  LimitFreeBytes({2}, kReserveBytes);
  EXPECT_EQ(PutUntilRefused(500), 500);
  cluster_.Crash(1);
  cluster_.RunFor(1s);
  EXPECT_EQ(Delete("old"), ReplyCode::kOk);
}

TEST_F(CreditTest, VoterWithoutSpaceForRecordsStopsNoPutAndCatchesUpLater) {
  LimitFreeBytes({2}, kReserveBytes);
  EXPECT_EQ(PutUntilRefused(500), 500);
  EXPECT_GT(cluster_.GetStore(2).CountFreeBytes(), 0);
  LimitFreeBytes({2}, 100 * kReserveBytes);
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

TEST_F(CreditTest, NewPrimaryDoesNotWaitForTheFirstReplyOfASmallVoter) {
  LimitFreeBytes({2}, kReserveBytes / 4);
  cluster_.SetFilter([](NodeId sender, NodeId, const Message& message) {
    return sender == 2 && std::holds_alternative<AppendReply>(message);
  });
  cluster_.Appoint(1);
  cluster_.RunFor(100ms);
  EXPECT_EQ(Put("new", 1), ReplyCode::kOk);
}

TEST_F(CreditTest, FullWinnerOfABallotAdoptsNoLog) {
  LimitFreeBytes({1}, kReserveBytes / 16);
  ASSERT_EQ(PutUntilRefused(50), 50);
  const int64_t free_bytes = cluster_.GetStore(1).CountFreeBytes();
  cluster_.StartTakeover(2, 0, 1);
  cluster_.RunFor(100ms);
  EXPECT_EQ(Put("new", 2), ReplyCode::kOk);
  EXPECT_EQ(cluster_.GetStore(1).CountFreeBytes(), free_bytes);
}

TEST_F(CreditTest, SmallVoterThatIsBeingReplacedStopsNoPut) {
  LimitFreeBytes({2}, kReserveBytes);
  cluster_.Crash(3);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  EXPECT_EQ(PutUntilRefused(200), 200);
}

TEST_F(CreditTest, SmallVoterThatHasMissedRecordsStopsNoPut) {
  cluster_.Crash(2);
  ASSERT_EQ(PutUntilRefused(200), 200);
  cluster_.Restart(2);
  LimitFreeBytes({2}, kReserveBytes / 4);
  EXPECT_EQ(Put("new"), ReplyCode::kOk);
}

TEST_F(CreditTest, SmallVoterOmitsTheTombstonesThatOnlyItLacks) {
  cluster_.RunFor(5s);
  cluster_.Crash(2);
  ASSERT_EQ(Delete("old"), ReplyCode::kOk);
  std::string key;
  for (int index = 0; index < 300; ++index) {
    key = std::string(500, 'k') + std::to_string(index);
    ASSERT_EQ(Put(key), ReplyCode::kOk);
    ASSERT_EQ(Delete(key), ReplyCode::kOk);
  }
  const ObjectRecord tombstone = cluster_.GetStore(0).Lookup(0, key).value().record;
  for (const char* later_key : {"first", "second"}) ASSERT_EQ(Put(later_key), ReplyCode::kOk);
  cluster_.Restart(2);
  LimitFreeBytes({2}, 2 * kReserveBytes);

  MemoryStore& store = cluster_.GetStore(2);
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
  EXPECT_FALSE(store.Lookup(0, key));
  EXPECT_TRUE(store.ScanByKey(0, "old", "", 1).empty());
  EXPECT_EQ(store.GetDurableImage().FindGroup(0)->snapshot.purge_horizon, tombstone.position.index);
  EXPECT_EQ(LoadTimeFloor(store, 0, tombstone.modified_unix_us), tombstone.modified_unix_us);
}

TEST_F(CreditTest, SmallVoterKeepsATombstoneThatAnotherVoterHasNotApplied) {
  cluster_.Crash(2);
  ASSERT_EQ(Put("deleted"), ReplyCode::kOk);
  ASSERT_EQ(Delete("deleted"), ReplyCode::kOk);
  const LogIndex applied_index = cluster_.GetStore(1).GetDurableImage().FindGroup(0)->snapshot.applied.index;
  ASSERT_LT(applied_index, cluster_.GetStore(0).Lookup(0, "deleted").value().record.position.index);
  cluster_.PauseSyncs(1, 1min);
  cluster_.Restart(2);
  LimitFreeBytes({2}, 2 * kReserveBytes);
  EXPECT_TRUE(cluster_.GetStore(2).Lookup(0, "deleted"));
  EXPECT_LE(cluster_.GetStore(2).GetImage().FindGroup(0)->snapshot.purge_horizon, applied_index);
}

TEST_F(CreditTest, FullPrimaryTakesPutsWhileItHasCreditAndBothFollowersHaveSpace) {
  LimitFreeBytes({0}, kReserveBytes * 7 / 8);
  ASSERT_EQ(cluster_.GetStore(0).GetSpaceState(), SpaceState::kFull);
  EXPECT_EQ(Put("taken"), ReplyCode::kOk);
  LimitFreeBytes({1}, kReserveBytes * 7 / 8);
  EXPECT_EQ(Put("refused"), ReplyCode::kNoSpace);
}

TEST_F(CreditTest, PutsWaitForGarbageCollectionAndNoStoreBecomesFull) {
  LimitFreeBytes({1, 2}, 2 * kReserveBytes);
  ReplyCode code = ReplyCode::kOk;
  for (int count = 0; count < 100 && code == ReplyCode::kOk; ++count) code = Put("old");
  EXPECT_EQ(code, ReplyCode::kOverloaded);
  for (const NodeId node : {1, 2}) cluster_.GetStore(node).RunBackgroundWork();
  cluster_.RunFor(2s);
  EXPECT_EQ(Put("old"), ReplyCode::kOk);
}

TEST_F(CreditTest, OneVoterThatWaitsForGarbageCollectionStopsNoPut) {
  LimitFreeBytes({2}, kReserveBytes * 9 / 8);
  for (int count = 0; count < 300; ++count) ASSERT_EQ(Put("old"), ReplyCode::kOk) << count;
  EXPECT_EQ(cluster_.GetStore(2).GetSpaceState(), SpaceState::kNormal);
}

// Rule Q: after a fork of the map, such an entry may have been acknowledged.
TEST_F(CreditTest, TruncatedEntryOfAFullNodeIsQuarantined) {
  cluster_.Isolate(0);
  cluster_.SendRequest(0, cluster_.MakePut("displaced", "value"));
  cluster_.RunFor(100ms);
  const ObjectRecord record = cluster_.GetStore(0).GetImage().FindGroup(0)->tail.back().record;
  ASSERT_EQ(record.key, "displaced");
  LimitFreeBytes({0}, 0);
  cluster_.Appoint(1);
  cluster_.RunFor(1s);
  cluster_.Heal();
  cluster_.RunFor(5s);
  ASSERT_EQ(cluster_.Read(1, "displaced"), "absent");
  const MemoryGroup* quarantine = cluster_.GetStore(0).GetImage().FindGroup(kExpiringQuarantineGroup);
  ASSERT_NE(quarantine, nullptr);
  const MemoryObject* kept = quarantine->FindObject(MakeQuarantineKey({record.key, record.position}));
  ASSERT_NE(kept, nullptr);
  EXPECT_EQ(kept->payload.data.view(), "value");
}

}  // namespace
}  // namespace kaskade

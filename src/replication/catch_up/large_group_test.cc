// No wait of a group grows with its size. Each page has one record, so a copy takes at least 2 ms for each.

#include <fmt/format.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr int kKeyCount = 200;
constexpr Duration kShortWait = 100ms;

class LargeGroupTest : public testing::Test {
 protected:
  LargeGroupTest() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kServersAfter030); });
  }

  void PutKeys(const std::string& prefix, int count = kKeyCount) {
    for (int index = 0; index < count; ++index) Put(cluster_, fmt::format("{}{}", prefix, index), "value");
  }

  void Evict(NodeId node) {
    cluster_.Crash(node);
    cluster_.CommitEpoch([&](ClusterMap& map) { map.nodes[node].evicted = true; });
    cluster_.RunFor(1s);
  }

  void SetStandIn(NodeId node) {
    cluster_.CommitEpoch([&](ClusterMap& map) { map.groups[0].stand_in = node; });
    cluster_.RunFor(kShortWait);
  }

  // Drops the requests of backfills, and of other catch-ups from their page `page_count` + 1 on.
  void LimitPages(size_t page_count) {
    cluster_.SetFilter([page_count](NodeId, NodeId, const Message& message) mutable {
      const auto* request = std::get_if<CatchUpRequest>(&message);
      if (request != nullptr && request->IsBackfill()) return true;
      const bool is_request = request != nullptr || std::holds_alternative<RefillRequest>(message) ||
                              std::holds_alternative<CatchUpSeriesRequest>(message);
      if (!is_request || page_count == 0) return is_request;
      --page_count;
      return false;
    });
  }

  bool IsVoter(NodeId node) const { return cluster_.map().IsVoter(cluster_.row(), node); }
  bool IsDescribedAs(NodeId node, const std::string& text) {
    return cluster_.Inspect(node, {.groups = {0}}).groups.at(0).description.find(text) != std::string::npos;
  }
  bool IsLogOnly(NodeId node) { return IsDescribedAs(node, "log-only"); }
  size_t CountObjects(NodeId node) { return cluster_.GetStore(node).ScanByKey(0, "", "", 10 * kKeyCount).size(); }
  ReplyCode TryPut(NodeId node) { return cluster_.Write(node, cluster_.MakePut("new", "value")).header.code; }

  ScriptedCluster cluster_{{.max_retained_bytes = 1,
                            .catch_up_page_records = 1,
                            .refill_page_records = 1,
                            .stand_in_page_interval = 10ms,
                            .tombstone_retention = 1}};
};

TEST_F(LargeGroupTest, LoneVoterAppliesTheCommitsThatItsStandInHasJoinedAt) {
  Evict(2);
  PutKeys("key", 3);
  cluster_.PauseSyncs(0, 1min);
  LimitPages(SIZE_MAX);
  SetStandIn(3);
  ASSERT_TRUE(IsLogOnly(3) && !IsVoter(3));
  cluster_.Crash(0);
  cluster_.Crash(1);
  cluster_.SetFilter({});
  cluster_.GiveUpStore(1);
  cluster_.Restart(0);
  cluster_.Appoint(0);
  cluster_.RunFor(3s);
  EXPECT_EQ(TryPut(0), ReplyCode::kOk);
  EXPECT_EQ(cluster_.Read(0, "key2"), "value");
}

// The parameter is the voter that fails, and that shares its rack with the stand-in.
class SameRackStandInTest : public LargeGroupTest, public testing::WithParamInterface<NodeId> {};

TEST_P(SameRackStandInTest, VotesAtOnceInANewTerm) {
  const NodeId survivor = 1 - GetParam();
  cluster_.CommitEpoch([](ClusterMap& map) {
    for (NodeId node = 0; node < 3; ++node) map.nodes[node].rack = std::to_string(node);
    map.nodes[3].rack = map.nodes[GetParam()].rack;
  });
  PutKeys("key");
  Evict(2);
  LimitPages(SIZE_MAX);
  SetStandIn(3);
  PutKeys("later", 3);
  ASSERT_FALSE(IsVoter(3));
  cluster_.Crash(GetParam());
  cluster_.Appoint(survivor);
  cluster_.RunFor(kShortWait);
  EXPECT_EQ(TryPut(survivor), ReplyCode::kOk);
  EXPECT_TRUE(IsVoter(3) && IsLogOnly(3));
}

INSTANTIATE_TEST_SUITE_P(FailedVoter, SameRackStandInTest, testing::Values(0, 1));

TEST_F(LargeGroupTest, LogOnlySuccessorHandsItsTermOverWithoutMonitors) {
  PutKeys("key");
  Evict(2);
  LimitPages(SIZE_MAX);
  SetStandIn(3);
  ASSERT_TRUE(IsVoter(3));
  cluster_.CommitEpoch([](ClusterMap& map) { std::swap(map.groups[0].voters[1], map.groups[0].voters[2]); });
  cluster_.RunFor(kShortWait);
  cluster_.SetMonitored(false);
  cluster_.Isolate(0);
  cluster_.StartTakeover(1, 0, 3);
  cluster_.RunFor(kShortWait);
  EXPECT_EQ(TryPut(1), ReplyCode::kOk);
  EXPECT_EQ(cluster_.Read(1, "key0"), "value");
}

// A former stand-in that has become a target can be promoted together with the next stand-in.
TEST_F(LargeGroupTest, PrimaryPurgesNothingBesideTwoLogOnlyVoters) {
  const auto get_horizon = [&] { return cluster_.GetStore(0).GetImage().FindGroup(0)->snapshot.purge_horizon; };
  cluster_.SetEditor([](Message& message) {
    if (auto* reply = std::get_if<AppendReply>(&message)) reply->missing_count |= AppendReply::kLogOnlyFlag;
  });
  PutKeys("key", 10);
  cluster_.RunFor(5s);
  EXPECT_EQ(get_horizon(), 0);
  cluster_.SetEditor({});
  cluster_.RunFor(5s);
  EXPECT_GT(get_horizon(), 0);
}

class LaggingVoterTest : public LargeGroupTest {
 protected:
  LaggingVoterTest() {
    cluster_.Isolate(1);
    PutKeys("key");
    LimitPages(0);
    cluster_.Heal();
  }
};

TEST_F(LaggingVoterTest, HandsAWonBallotOver) {
  cluster_.StartTakeover(2, 0, 1);
  cluster_.RunFor(kShortWait);
  EXPECT_TRUE(TryPut(0) == ReplyCode::kOk || TryPut(2) == ReplyCode::kOk);
}

TEST_F(LaggingVoterTest, OffersToTheOtherVoterIfTheFirstIsSilent) {
  cluster_.SetMonitored(false);
  NodeId silent_node = kNoNode;
  cluster_.SetFilter([&](NodeId sender, NodeId receiver, const Message& message) {
    if (sender == 1 && silent_node == kNoNode && std::holds_alternative<Offer>(message)) silent_node = receiver;
    return sender == silent_node || receiver == silent_node;
  });
  cluster_.StartTakeover(2, 0, 1);
  cluster_.RunFor(3s);
  ASSERT_NE(silent_node, kNoNode);
  EXPECT_EQ(TryPut(2 - silent_node), ReplyCode::kOk);
}

TEST_F(LaggingVoterTest, AsksTheMonitorsForACurrentPrimary) {
  cluster_.Appoint(1);
  cluster_.RunFor(kShortWait);
  ASSERT_FALSE(cluster_.GetTermRequests().empty());
  EXPECT_TRUE(Contains(TargetSet{0, 2}, cluster_.GetTermRequests().back().primary));
}

TEST_F(LargeGroupTest, FormerStandInVotesAtOnceAndErasesItsReplacedRecords) {
  PutKeys("key");
  Evict(2);
  SetStandIn(3);
  cluster_.RunFor(5s);
  ASSERT_FALSE(IsLogOnly(3));
  // It stays a past member, since node 2 cannot pull this payload.
  Put(cluster_, "missed", "value");
  cluster_.SetEditor([](Message& message) {
    if (auto* reply = std::get_if<AppendReply>(&message); reply != nullptr && reply->header.sender.node == 2)
      reply->missing_count = 1;
  });
  cluster_.Restart(2);
  cluster_.RunFor(3s);
  ASSERT_FALSE(IsVoter(3));
  SetStandIn(kNoNode);
  for (int index = 0; index < 10; ++index)
    ASSERT_EQ(cluster_.Write(0, cluster_.MakeDelete(fmt::format("key{}", index))).header.code, ReplyCode::kOk);
  PutKeys("later");
  cluster_.RunFor(30s);
  for (const NodeId node : {0, 1}) cluster_.GetStore(node).EraseRecord(0, "key0");  // A store purges lazily.
  Evict(2);
  ASSERT_GE(CountObjects(3), kKeyCount);
  LimitPages(5);
  SetStandIn(3);
  EXPECT_TRUE(IsVoter(3) && IsLogOnly(3));
  cluster_.SetFilter({});
  cluster_.RunFor(20s);
  EXPECT_FALSE(IsLogOnly(3));
  EXPECT_EQ(CountObjects(3), CountObjects(0));
  EXPECT_FALSE(cluster_.GetStore(3).Lookup(0, "key0"));
  EXPECT_FALSE(cluster_.GetStore(3).Lookup(0, "missed").value().missing);
}

TEST_F(LargeGroupTest, CopyOfANewMemberContinuesInEachTerm) {
  PutKeys("key");
  cluster_.RunFor(3s);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets[2] = 3; });
  for (NodeId term = 1; term < 20 && !IsVoter(3); ++term) {
    LimitPages(kKeyCount / 4);
    cluster_.RunFor(300ms);
    cluster_.Appoint(term % 2);
  }
  EXPECT_TRUE(IsVoter(3));
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

// Node 3 has copied half of the records as a new target.
class UnfinishedCopyTest : public LargeGroupTest {
 protected:
  UnfinishedCopyTest() {
    PutKeys("key");
    cluster_.RunFor(5s);
    LimitPages(kKeyCount / 2);
    SetThirdTarget(3);
    cluster_.RunFor(1s);
    EXPECT_GT(CountObjects(3), kKeyCount / 4);
    EXPECT_EQ(cluster_.GetStore(3).GetImage().FindGroup(0)->snapshot.lineage, kNoLineage);
  }

  void SetThirdTarget(NodeId node) {
    cluster_.CommitEpoch([&](ClusterMap& map) {
      map.groups[0].targets[2] = node;
      map.groups[0].past_members = node == 3 ? std::vector<Member>() : std::vector{map.GetMember(3)};
    });
  }

  void DeleteFirstKey() {
    ASSERT_EQ(cluster_.Write(0, cluster_.MakeDelete("key0")).header.code, ReplyCode::kOk);
    PutKeys("later", 3);
    cluster_.RunFor(5s);
    for (const NodeId node : {0, 1}) cluster_.GetStore(node).EraseRecord(0, "key0");  // A store purges lazily.
  }

  void ExpectWholeCopy() {
    cluster_.SetFilter({});
    cluster_.RunFor(20s);
    EXPECT_TRUE(IsVoter(3) && !IsLogOnly(3));
    EXPECT_EQ(CountObjects(3), CountObjects(0));
  }
};

TEST_F(UnfinishedCopyTest, VotesAtOnceAsAStandInAndErasesItsReplacedRecords) {
  SetThirdTarget(2);
  DeleteFirstKey();
  Evict(2);
  LimitPages(2);
  SetStandIn(3);
  cluster_.RunFor(5s);
  EXPECT_TRUE(IsVoter(3) && IsLogOnly(3));
  ExpectWholeCopy();
  EXPECT_FALSE(cluster_.GetStore(3).Lookup(0, "key0"));
}

TEST_F(UnfinishedCopyTest, VotesAtOnceAsTheSuccessorOfAnEvictedVoter) {
  Evict(2);
  LimitPages(2);
  cluster_.RunFor(5s);
  EXPECT_TRUE(IsVoter(3) && IsLogOnly(3));
  ExpectWholeCopy();
  EXPECT_EQ(cluster_.GetStore(3).GetMissingCount(0), 0);
}

TEST_F(UnfinishedCopyTest, IsRebuiltIfItsNewestRecordIsOfAnotherHistory) {
  ObjectRecord forked = cluster_.GetStore(0).Lookup(0, "key199")->record;
  forked.key = "forked";
  forked.kind = EntryKind::kDelete;
  --forked.position.term;
  cluster_.GetStore(3).InstallRecord(0, forked, /*replace_newer=*/false);
  Evict(2);
  LimitPages(5);
  cluster_.RunFor(5s);
  EXPECT_FALSE(IsVoter(3) || IsLogOnly(3));
  ExpectWholeCopy();
}

TEST_F(LargeGroupTest, EmptyTargetVotesAtOnceInPlaceOfAnEvictedVoter) {
  PutKeys("key");
  Evict(2);
  LimitPages(2);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets[2] = 3; });
  cluster_.RunFor(kShortWait);
  EXPECT_TRUE(IsVoter(3) && IsLogOnly(3));
}

TEST_F(LaggingVoterTest, ContinuesItsCatchUpAfterEachBallotThatItWins) {
  cluster_.SetMonitored(false);
  size_t page_budget = 0;
  cluster_.SetFilter([&](NodeId, NodeId, const Message& message) {
    if (!std::holds_alternative<CatchUpRequest>(message) && !std::holds_alternative<RefillRequest>(message) &&
        !std::holds_alternative<CatchUpSeriesRequest>(message))
      return false;
    if (page_budget == 0) return true;
    --page_budget;
    return false;
  });
  for (int round = 0; round < 8 && CountObjects(1) < kKeyCount; ++round) {
    cluster_.Appoint(0);
    page_budget = kKeyCount / 4;
    cluster_.RunFor(3s);
    const uint64_t takeover_count = cluster_.GetCounter(1, "takeovers");
    cluster_.StartTakeover(2, 0, 1);
    cluster_.RunFor(kShortWait);
    ASSERT_GT(cluster_.GetCounter(1, "takeovers"), takeover_count);
  }
  EXPECT_GE(CountObjects(1), kKeyCount);
}

// Node 2 has yet to apply the overwrite of `key`, for which the later pages have omitted that key.
TEST_F(LargeGroupTest, CopyRepeatsOnlyThePagesThatANewSourceIsBehind) {
  cluster_.Isolate(1);
  PutKeys("key");
  LimitPages(kKeyCount / 2);
  cluster_.Heal();
  cluster_.RunFor(5s);
  ASSERT_GT(CountObjects(1), kKeyCount / 4);
  const std::string key = fmt::format("key{}", CountObjects(1) + 1);
  Put(cluster_, key, "newer");
  LimitPages(5);
  cluster_.RunFor(1s);
  ASSERT_FALSE(cluster_.GetStore(1).Lookup(0, key));
  cluster_.Isolate(0);
  LimitPages(3 * kKeyCount / 4);
  cluster_.Appoint(1);
  cluster_.RunFor(3s);
  EXPECT_EQ(cluster_.Read(1, key), "newer");
  EXPECT_EQ(CountObjects(1), kKeyCount);
}

// The first pages omit key0, whose newer record only the old primary has applied.
TEST_F(LargeGroupTest, CopyDoesNotContinueFromASourceThatHasAppliedLess) {
  PutKeys("key");
  cluster_.RunFor(3s);
  cluster_.Isolate(2);
  Put(cluster_, "key0", "newer");
  cluster_.Isolate(1);
  LimitPages(5);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets[2] = 3; });
  cluster_.RunFor(kShortWait);
  cluster_.Heal();
  cluster_.Isolate(0);
  cluster_.SetFilter([](NodeId, NodeId receiver, const Message& message) {
    return receiver == 2 && std::holds_alternative<Append>(message);
  });
  cluster_.Appoint(1);
  cluster_.RunFor(3s);
  EXPECT_TRUE(IsDescribedAs(3, "catching up"));
  cluster_.SetFilter({});
  cluster_.RunFor(3s);
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

}  // namespace
}  // namespace kaskade

#include <fmt/format.h>

#include "store/reserved_groups.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// Node 3 is the stand-in for node 2. Its backfill needs 100 pages, and may pull 10 a second.
class LogOnlyTest : public testing::Test {
 protected:
  static constexpr int kKeyCount = 100;

  explicit LogOnlyTest(bool appoints_stand_in = true) {
    cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedServers); });
    for (int index = 0; index < kKeyCount; ++index) Put(cluster_, fmt::format("key{}", index), "value");
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
    cluster_.RunFor(5s);
    if (appoints_stand_in) AppointStandIn();
  }

  void AppointStandIn() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].stand_in = 3; });
    cluster_.RunFor(100ms);
  }

  bool IsPromoted() const { return cluster_.map().IsVoter(cluster_.row(), 3); }
  bool IsLogOnly() {
    return cluster_.Inspect(3, {.groups = {0}}).groups.at(0).description.find("log-only") != std::string::npos;
  }
  size_t CountObjects(NodeId node) { return cluster_.GetStore(node).ScanByKey(0, "key", "", 1000).size(); }

  // Drops the requests of backfills, and the appends to `lagging_node`.
  void BlockBackfill(NodeId lagging_node = kNoNode) {
    cluster_.SetFilter([=](NodeId, NodeId receiver, const Message& message) {
      const auto* request = std::get_if<CatchUpRequest>(&message);
      return (request != nullptr && request->IsBackfill()) ||
             (receiver == lagging_node && std::holds_alternative<Append>(message));
    });
  }

  void DropAppendsTo(NodeId node) {
    cluster_.SetFilter([=](NodeId, NodeId receiver, const Message& message) {
      return receiver == node && std::holds_alternative<Append>(message);
    });
  }

  // Restarts `node` with a damaged copy that has no record.
  void DestroyCopy(NodeId node) {
    cluster_.Crash(node);
    MemoryImage image;
    image.groups[0].snapshot = {.applied = {cluster_.row().term.value(), 1}, .lineage = kDamagedLineage};
    cluster_.RollBack(node, std::move(image));
    cluster_.Restart(node);
  }

  LogIndex GetPurgeHorizon(NodeId node) {
    return cluster_.GetStore(node).GetImage().FindGroup(0)->snapshot.purge_horizon;
  }

  void Delete(const std::string& key) {
    ASSERT_EQ(cluster_.Write(cluster_.row().primary.node, cluster_.MakeDelete(key)).header.code, ReplyCode::kOk);
  }

  ReadReply ReadAsPair(NodeId node, const std::string& key) {
    cluster_.SendRequest(node, ReadRequest{{1, 0, cluster_.row().version}, ReadPath::kPair, key});
    return cluster_.AwaitReply<ReadReply>().value();
  }

  ScriptedCluster cluster_{
      {.max_retained_bytes = 1, .catch_up_page_records = 1, .stand_in_page_interval = 100ms, .tombstone_retention = 1}};
};

TEST_F(LogOnlyTest, VotesAtOnceAndCopiesTheRecordsAtItsRate) {
  EXPECT_TRUE(IsPromoted());
  cluster_.RunFor(2s);
  EXPECT_LE(CountObjects(3), 25);
  cluster_.RunFor(10s);
  EXPECT_EQ(CountObjects(3), kKeyCount);
  EXPECT_FALSE(IsLogOnly());
}

TEST_F(LogOnlyTest, CountsAsWholeInAnIdleGroupAfterALateReplyOfItsBackfill) {
  std::optional<AppendReply> late_reply;
  cluster_.SetFilter([&](NodeId sender, NodeId, const Message& message) {
    const auto* reply = std::get_if<AppendReply>(&message);
    if (sender == 3 && reply != nullptr && !late_reply) late_reply = *reply;
    return false;
  });
  cluster_.RunFor(12s);
  Put(cluster_, "key", "value");
  cluster_.RunFor(5s);
  ASSERT_GE(late_reply.value().missing_count, AppendReply::kLogOnlyFlag);
  cluster_.SendRequest(0, *late_reply, MakeNodePeer(3));
  cluster_.RunFor(3s);
  EXPECT_TRUE(Contains(cluster_.GetHealth().current_voters, 3));
}

TEST_F(LogOnlyTest, IsNotOutrunByWrites) {
  for (const TimePoint end = cluster_.now() + 12s; cluster_.now() < end && IsLogOnly();)
    Put(cluster_, std::to_string(cluster_.now().time_since_epoch().count()), "value");
  EXPECT_FALSE(IsLogOnly());
}

TEST_F(LogOnlyTest, CommitsWhenAVoterDiesAndThenCopiesWithoutPacing) {
  cluster_.Crash(1);
  const TimePoint start_time = cluster_.now();
  Put(cluster_, "new", "value");
  EXPECT_LT(cluster_.now() - start_time, 20ms);
  EXPECT_EQ(cluster_.Read(0, "key99"), "value");
  cluster_.RunFor(1s);
  EXPECT_FALSE(IsLogOnly());
}

TEST_F(LogOnlyTest, CommitsWhenAVoterIsSlowAndThenCopiesWithoutPacing) {
  cluster_.PauseSyncs(1, 60s);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].slow = true; });
  Put(cluster_, "new", "value");
  cluster_.RunFor(1s);
  EXPECT_FALSE(IsLogOnly());
}

TEST_F(LogOnlyTest, SuppliesALaggingVoterInATakeoverWithoutMonitors) {
  cluster_.SetMonitored(false);
  BlockBackfill(/*lagging_node=*/1);
  const WriteRequest put = cluster_.MakePut("new", "value");
  const WriteReply first_reply = cluster_.Write(0, put);
  Delete("key7");
  Put(cluster_, "newest", "value");
  cluster_.Isolate(0);
  BlockBackfill();
  cluster_.StartTakeover(3, 0, 1);
  cluster_.RunFor(100ms);
  EXPECT_EQ(cluster_.Read(1, "newest"), "value");
  EXPECT_EQ(cluster_.Read(1, "key7"), "absent");
  EXPECT_EQ(cluster_.Read(1, "key99"), "value");
  EXPECT_EQ(cluster_.Write(1, put).position, first_reply.position);
  EXPECT_TRUE(IsLogOnly());
}

TEST_F(LogOnlyTest, LeavesAKeyThatItLacksToTheOtherVoter) {
  const ReadReply reply = ReadAsPair(3, "key99");
  EXPECT_EQ(reply.header.code, ReplyCode::kOk);
  EXPECT_EQ(reply.record.position.index, 0);
}

TEST_F(LogOnlyTest, KeepsTheTombstonesThatOthersPurge) {
  BlockBackfill();
  Delete("key99");
  for (int count = 0; count < 5; ++count) Put(cluster_, "other", "value");
  cluster_.RunFor(2s);
  Put(cluster_, "other", "value");
  ASSERT_GT(GetPurgeHorizon(0), kKeyCount);
  EXPECT_LE(GetPurgeHorizon(3), kKeyCount);
  EXPECT_GT(ReadAsPair(3, "key99").record.position.index, kKeyCount);
}

// Node 1 is then the only other whole copy, and a past member.
class LogOnlyPairTest : public LogOnlyTest {
 protected:
  LogOnlyPairTest() {
    BlockBackfill();
    cluster_.Crash(1);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].evicted = true; });
    cluster_.RunFor(2s);
    purge_horizon_ = GetPurgeHorizon(0);
    for (int count = 0; count < 20; ++count) Put(cluster_, "other", "value");
    cluster_.RunFor(2s);
    Put(cluster_, "other", "value");
    EXPECT_EQ(cluster_.row().voters.size(), 2);
  }

  LogIndex purge_horizon_ = 0;
};

TEST_F(LogOnlyPairTest, PrimaryKeepsTombstonesUntilARestartedVoterReplies) {
  cluster_.Crash(3);
  cluster_.Isolate(3);
  cluster_.Restart(3);
  cluster_.RunFor(3s);
  EXPECT_EQ(GetPurgeHorizon(0), purge_horizon_);
}

TEST_F(LogOnlyPairTest, PrimaryKeepsTombstonesUntilTheBackfillIsDurable) {
  cluster_.PauseSyncs(3, 10s);
  DropAppendsTo(kNoNode);
  cluster_.RunFor(5s);
  ASSERT_FALSE(IsLogOnly());
  EXPECT_EQ(GetPurgeHorizon(0), purge_horizon_);
  cluster_.RunFor(10s);
  EXPECT_GT(GetPurgeHorizon(0), purge_horizon_);
}

TEST_F(LogOnlyTest, ResumesAfterARestartAndThenOnlyConfirmsReads) {
  cluster_.RunFor(5s);
  Put(cluster_, "other", "value");
  cluster_.Crash(3);
  cluster_.Restart(3);
  cluster_.RunFor(500ms);
  EXPECT_EQ(ReadAsPair(3, "key99").header.code, ReplyCode::kNotServing);
  cluster_.RunFor(5s);
  EXPECT_FALSE(IsLogOnly());
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

TEST_F(LogOnlyTest, AsPrimaryAsksForAnotherAndServesOnlyWithAllRecords) {
  BlockBackfill();
  cluster_.Crash(0);
  cluster_.Appoint(3);
  EXPECT_EQ(cluster_.Read(3, "key99"), "unavailable");
  ASSERT_FALSE(cluster_.GetTermRequests().empty());
  EXPECT_EQ(cluster_.GetTermRequests().back().primary, 1);
  cluster_.SetFilter({});
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.Read(3, "key99"), "value");
}

TEST_F(LogOnlyTest, DamagedPrimaryCopiesFromTheWholeVoterAlthoughThatLags) {
  cluster_.Appoint(1);
  cluster_.RunFor(100ms);
  BlockBackfill(/*lagging_node=*/0);
  Put(cluster_, "new", "value");
  DestroyCopy(1);
  BlockBackfill();
  cluster_.Appoint(1);
  cluster_.RunFor(3s);
  EXPECT_EQ(CountObjects(1), kKeyCount);
  EXPECT_EQ(cluster_.Read(1, "new"), "value");
  EXPECT_TRUE(IsLogOnly());
}

TEST_F(LogOnlyTest, DamagedPrimaryChangesToAWholeVoterThatReportsLate) {
  cluster_.Appoint(1);
  cluster_.RunFor(100ms);
  BlockBackfill(/*lagging_node=*/0);
  Put(cluster_, "new", "value");
  DestroyCopy(1);
  cluster_.Crash(0);
  cluster_.Appoint(1);
  cluster_.RunFor(1s);
  // Node 1 gets the report of node 0 before the map of its boot.
  cluster_.HoldMaps(1);
  cluster_.Restart(0);
  BlockBackfill();
  cluster_.RunFor(100ms);
  cluster_.ReleaseMaps(1);
  cluster_.RunFor(3s);
  EXPECT_EQ(CountObjects(1), kKeyCount);
  EXPECT_EQ(cluster_.Read(1, "new"), "value");
}

// The only whole copy has applied no-ops after the last request of their term, and node 3 has trimmed them.
class NoopSourceTest : public LogOnlyTest {
 protected:
  NoopSourceTest() {
    BlockBackfill();
    cluster_.Appoint(1);
    cluster_.RunFor(5s);
    cluster_.GetStore(1).CompleteSync(cluster_.GetStore(1).RequestSync());
    cluster_.Crash(1);
    cluster_.Appoint(0);
    cluster_.RunFor(100ms);
    Put(cluster_, "new", "value");
    cluster_.RunFor(5s);
    cluster_.Crash(0);
    cluster_.Restart(1);
    cluster_.Appoint(3);
    cluster_.SetFilter({});
  }
};

TEST_F(NoopSourceTest, CompletesTheBackfill) {
  cluster_.RunFor(5s);
  EXPECT_EQ(CountObjects(3), kKeyCount);
  EXPECT_EQ(cluster_.Read(3, "new"), "value");
}

TEST_F(NoopSourceTest, IsRefusedIfItsLastRequestDiffers) {
  cluster_.SetEditor([](Message& message) {
    if (auto* page = std::get_if<CatchUpReply>(&message)) ++page->snapshot.results.at(0).position.index;
  });
  cluster_.RunFor(5s);
  EXPECT_LE(CountObjects(3), 3);
}

TEST_F(LogOnlyTest, IsNoSourceOfARebuild) {
  BlockBackfill();
  cluster_.Crash(0);
  DestroyCopy(1);
  cluster_.GiveUpStore(0);
  cluster_.Appoint(1);
  cluster_.RunFor(12s);
  EXPECT_EQ(cluster_.Read(1, "key99"), "unavailable");
  // So declare-lost prefers any whole copy to it.
  EXPECT_EQ(cluster_.Inspect(3, {.groups = {0}}).groups.at(0).lineage, kDamagedLineage);
}

TEST_F(LogOnlyTest, ConfirmsNoPayloadOfARecordThatItLacks) {
  std::optional<bool> is_held;
  cluster_.SetEditor([&](const Message& message) {
    if (const auto* reply = std::get_if<CopyReply>(&message)) is_held = reply->held;
  });
  const GroupRow& row = cluster_.row();
  const GroupHeader header{
      0, row.term, row.version, row.primary, cluster_.map().nodes[0].incarnation, cluster_.map().nodes[3].incarnation};
  cluster_.SendRequest(3, CopyRequest{header, {"key99", cluster_.GetStore(0).Lookup(0, "key99")->record.position}},
                       MakeNodePeer(0));
  cluster_.RunFor(50ms);
  EXPECT_EQ(is_held, false);
}

TEST_F(LogOnlyTest, IsRebuiltIfItsStoreMayHaveLostBackfilledRecords) {
  cluster_.RunFor(12s);
  MemoryImage image = cluster_.GetStore(3).GetImage();
  image.groups.at(0).EraseObject("key7");
  image.groups[kLossMarkGroup] = {};
  cluster_.Crash(3);
  cluster_.RollBack(3, std::move(image));
  cluster_.Restart(3);
  cluster_.RunFor(5s);
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

TEST_F(LogOnlyTest, StaysLogOnlyUntilItHasTheEntryThatReplacedAnUnlistedRecord) {
  DropAppendsTo(3);
  Put(cluster_, "key99", "new");
  cluster_.RunFor(12s);
  EXPECT_TRUE(IsLogOnly());
  cluster_.SetFilter({});
  cluster_.RunFor(1s);
  EXPECT_FALSE(IsLogOnly());
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

TEST_F(LogOnlyTest, CompletesFromAnEvictedVoterIfTheLastWholeOneIsLost) {
  BlockBackfill();
  Put(cluster_, "other", "value");
  cluster_.Crash(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].evicted = true; });
  cluster_.RunFor(100ms);
  for (int count = 0; count < 5; ++count) Put(cluster_, "key7", "new");
  cluster_.RunFor(2s);
  ASSERT_EQ(cluster_.row().voters.size(), 2);
  EXPECT_LE(GetPurgeHorizon(0), cluster_.GetStore(0).Lookup(0, "other")->record.position.index);
  cluster_.Crash(0);
  cluster_.Appoint(3);
  cluster_.SetFilter({});
  cluster_.Restart(1);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.Read(3, "key7"), "new");
  EXPECT_EQ(cluster_.Read(3, "key99"), "value");
}

TEST_F(LogOnlyTest, TakesThePurgeHorizonOfItsSource) {
  for (int count = 0; count < 5; ++count) Put(cluster_, "other", "value");
  cluster_.RunFor(5s);
  DropAppendsTo(3);
  cluster_.RunFor(7s);
  ASSERT_FALSE(IsLogOnly());
  EXPECT_EQ(GetPurgeHorizon(3), GetPurgeHorizon(0));
}

TEST_F(LogOnlyTest, RefusesThePagesOfASourceThatHasNotAppliedItsStart) {
  cluster_.SetEditor([](Message& message) {
    if (auto* page = std::get_if<CatchUpReply>(&message))
      page->snapshot.results = {{.position = {page->snapshot.applied.term, kKeyCount}}};
  });
  cluster_.RunFor(12s);
  EXPECT_LE(CountObjects(3), 3);
}

TEST_F(LogOnlyTest, StaysLogOnlyUntilItHasWhatAnUnfinishedCatchUpOfItsSourceCopied) {
  BlockBackfill();
  ObjectRecord copied = cluster_.GetStore(1).Lookup(0, "key99")->record;
  copied.position.index += 1000;
  cluster_.GetStore(1).InstallRecord(0, copied, /*replace_newer=*/false);
  cluster_.GetStore(1).CompleteSync(cluster_.GetStore(1).RequestSync());
  cluster_.Crash(0);
  cluster_.Crash(1);
  cluster_.Restart(1);
  cluster_.SetFilter({});
  cluster_.RunFor(5s);
  EXPECT_EQ(CountObjects(3), kKeyCount - 1);
  EXPECT_TRUE(IsLogOnly());
}

class LogOnlyAppointmentTest : public LogOnlyTest {
 protected:
  LogOnlyAppointmentTest() : LogOnlyTest(/*appoints_stand_in=*/false) {}
};

TEST_F(LogOnlyAppointmentTest, WaitsUntilTheOtherVoterHasAppliedItsStart) {
  cluster_.PauseSyncs(1, 500ms);
  AppointStandIn();
  EXPECT_EQ(cluster_.GetCounter(0, "voter_changes"), 1);  // The eviction.
  cluster_.RunFor(500ms);
  EXPECT_TRUE(IsPromoted());
}

TEST_F(LogOnlyAppointmentTest, CopiesEveryRecordFirstBesideOneLiveVoter) {
  cluster_.Crash(1);
  AppointStandIn();
  EXPECT_FALSE(IsPromoted());
  cluster_.RunFor(500ms);
  EXPECT_TRUE(IsPromoted());
  EXPECT_EQ(CountObjects(3), kKeyCount);
}

TEST_F(LogOnlyAppointmentTest, DoesNotClaimAbsenceAtThePurgeHorizonOfItsSource) {
  for (int count = 0; count < 5; ++count) Put(cluster_, "other", "value");
  cluster_.RunFor(2s);
  AppointStandIn();
  ASSERT_GT(GetPurgeHorizon(3), kKeyCount);
  EXPECT_LT(ReadAsPair(3, "key99").record.position.index, ReadAsPair(1, "key99").record.position.index);
}

TEST(MixedClusterStandInTest, CopiesEveryRecordAtItsRateButIsNotOutrunByWrites) {
  ScriptedCluster cluster({.max_retained_bytes = 1, .catch_up_page_records = 1, .stand_in_page_interval = 100ms});
  for (int index = 0; index < 100; ++index) Put(cluster, fmt::format("key{}", index), "value");
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  cluster.RunFor(5s);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].stand_in = 3; });
  cluster.RunFor(2s);
  EXPECT_FALSE(cluster.map().IsVoter(cluster.row(), 3));
  for (const TimePoint end = cluster.now() + 12s; cluster.now() < end && !cluster.map().IsVoter(cluster.row(), 3);)
    Put(cluster, std::to_string(cluster.now().time_since_epoch().count()), "value");
  EXPECT_TRUE(cluster.map().IsVoter(cluster.row(), 3));
}

// Only 2 racks are left, so the stand-in, node 3, shares the rack of node 1.
class SpareStandInTest : public testing::Test {
 protected:
  SpareStandInTest() {
    for (int index = 0; index < 100; ++index) Put(cluster_, fmt::format("key{}", index), "value");
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) {
      for (const NodeId node : {0, 1, 2}) map.nodes[node].rack = std::to_string(node);
      map.nodes[3].rack = map.nodes[1].rack;
      map.nodes[2].evicted = true;
      map.groups[0].stand_in = 3;
    });
    cluster_.RunFor(5s);
  }

  // Returns how long a put to `node` takes.
  Duration MeasurePut(NodeId node) {
    const TimePoint start_time = cluster_.now();
    EXPECT_EQ(cluster_.Write(node, cluster_.MakePut("key", "value")).header.code, ReplyCode::kOk);
    return cluster_.now() - start_time;
  }

  // A copy of the metadata takes 200 ms.
  ScriptedCluster cluster_{{.max_retained_bytes = 1, .catch_up_page_records = 1}};
};

TEST_F(SpareStandInTest, VotesOnlyWhileAVoterIsDown) {
  EXPECT_EQ(cluster_.row().voters.size(), 2);
  cluster_.Crash(1);
  EXPECT_LT(MeasurePut(0), 60ms);
  cluster_.Restart(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].rack = map.nodes[3].rack; });
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.row().voters, (VoterSet{{0, 1}, {1, 1}}));
  cluster_.Crash(1);
  EXPECT_LT(MeasurePut(0), 60ms);
}

TEST_F(SpareStandInTest, NeverVotesBesideItsRackMate) {
  cluster_.Crash(0);
  cluster_.Appoint(1);
  cluster_.RunFor(5s);
  EXPECT_EQ(cluster_.row().voters, (VoterSet{{0, 1}, {1, 1}}));
  EXPECT_NE(cluster_.Write(1, cluster_.MakePut("key", "value")).header.code, ReplyCode::kOk);
}

TEST_F(SpareStandInTest, VotesWhileAVoterIsSlow) {
  cluster_.PauseSyncs(1, 60s);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].slow = true; });
  EXPECT_LT(MeasurePut(0), 60ms);
}

TEST_F(SpareStandInTest, ReadOfTwoVotersNeedsNoSecondRequestBesideAWrite) {
  cluster_.PauseSyncs(0, 1s);
  cluster_.SendRequest(0, cluster_.MakePut("key0", "new"));
  cluster_.RunFor(20ms);
  cluster_.SendRequest(0, ReadRequest{{1, 0, cluster_.row().version}, ReadPath::kPair, "key0", 0, kMaxChunkSize});
  const std::optional<ReadReply> reply = cluster_.AwaitReply<ReadReply>(3ms);
  ASSERT_TRUE(reply && reply->chunk);
  EXPECT_EQ(reply->chunk->data.view(), "value");
  EXPECT_EQ(reply->pending_index, 0);
}

}  // namespace
}  // namespace kaskade

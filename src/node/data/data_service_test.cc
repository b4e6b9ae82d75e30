#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr Duration kMessage = ScriptedCluster::kNetworkDelay;
constexpr Duration kSync = ScriptedCluster::kSyncDelay;

// Returns the time from the map change to the reply to a write that waits at the successor.
Duration MeasureFailover(uint8_t serial_steps) {
  ScriptedCluster cluster({.starts_takeovers = false}, serial_steps);
  // Node 1 lacks the last write, so it must adopt the log of node 2.
  cluster.Isolate(1);
  Put(cluster, "key", "old");
  cluster.RunFor(20ms);
  cluster.Crash(0);
  cluster.Heal();
  WriteRequest request = cluster.MakePut("other", "new");
  request.hold = true;
  cluster.SendRequest(1, request);
  cluster.RunFor(20ms);
  const TimePoint start = cluster.now();
  cluster.Appoint(1);
  EXPECT_EQ(cluster.AwaitReply<WriteReply>().value_or(WriteReply{}).position.term, cluster.row().term.value());
  const Duration elapsed = cluster.now() - start;
  EXPECT_EQ(cluster.Read(1, "key"), "old");
  return elapsed;
}

TEST(DataServiceTest, WriteTakesTwoRoundTripsAndOneSync) {
  ScriptedCluster cluster;
  const TimePoint start = cluster.now();
  Put(cluster, "key", "value");
  EXPECT_EQ(cluster.now() - start, 4 * kMessage + kSync);
  EXPECT_EQ(cluster.Read(0, "key"), "value");
}

TEST(DataServiceTest, TimestampMayLeadByTheHoldTimeDespiteShortResultRetention) {
  const GroupOptions options{.result_retention = 100ms};
  ScriptedCluster cluster(options);
  WriteRequest request = cluster.MakePut("key", "value");
  request.issued_unix_us += ToMicroseconds(options.request_hold_time);
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  request = cluster.MakePut("key", "value");
  request.issued_unix_us += ToMicroseconds(1h);
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kStaleRequest);
}

TEST(DataServiceTest, FailoverTakesOneMessageAndOneWrite) {
  // The report, the append, its sync, the acknowledgement and the reply.
  EXPECT_EQ(MeasureFailover(0), 4 * kMessage + kSync);
}

TEST(DataServiceTest, EachSerialStepAddsItsOwnDelay) {
  const Duration pipelined = MeasureFailover(0);
  EXPECT_EQ(MeasureFailover(kSyncMap) - pipelined, kSync);
  EXPECT_EQ(MeasureFailover(kQueryInfo) - pipelined, kMessage);
  EXPECT_EQ(MeasureFailover(kFetchLog) - pipelined, 2 * kMessage);
  EXPECT_EQ(MeasureFailover(kRecordAtMonitor) - pipelined, 4 * kMessage + kSync);
  EXPECT_EQ(MeasureFailover(kActivate) - pipelined, 2 * kMessage + kSync);
}

TEST(DataServiceTest, ReplicaFailureAndRejoinCauseNoPeering) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  Put(cluster, "key", "value");
  EXPECT_EQ(cluster.GetState(), GroupState::kDegraded);
  cluster.RunFor(1s);
  cluster.Restart(2);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
  EXPECT_EQ(cluster.GetCounter(0, "peerings"), 1);
  EXPECT_EQ(cluster.GetCounter(2, "recovered_payload_bytes"), 5);
}

TEST(DataServiceTest, AppendToAnEarlierIncarnationIsDropped) {
  ScriptedCluster cluster;
  cluster.SendRequest(0, cluster.MakePut("key", "value"));
  cluster.RunFor(kMessage);  // The appends are now in flight.
  cluster.Crash(0);
  cluster.Crash(2);
  cluster.Restart(2);
  cluster.RunFor(20ms);
  const auto answers_pair_read = [&](NodeId node) {
    cluster.SendRequest(node, ReadRequest{{1, 0, 0}, ReadPath::kPair, "key", 0, 0});
    const std::optional<ReadReply> reply = cluster.AwaitReply<ReadReply>();
    return reply && reply->header.code == ReplyCode::kOk;
  };
  EXPECT_TRUE(answers_pair_read(1));
  EXPECT_FALSE(answers_pair_read(2));
}

TEST(DataServiceTest, RetryAfterFailoverIsAppliedOnce) {
  ScriptedCluster cluster;
  const WriteRequest request = cluster.MakePut("key", "first");
  const WriteReply original = cluster.Write(0, request);
  Put(cluster, "key", "second");
  cluster.Crash(0);
  cluster.Appoint(1);
  EXPECT_EQ(cluster.Write(1, request).position, original.position);
  EXPECT_EQ(cluster.Read(1, "key"), "second");
}

TEST(DataServiceTest, RetryOfForgottenRequestIsRefused) {
  ScriptedCluster cluster({.max_results = 2, .min_result_retention = {}});
  const WriteRequest request = cluster.MakePut("key", "first");
  ASSERT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  for (int count = 0; count < 4; ++count) Put(cluster, "key", "later");
  EXPECT_EQ(cluster.Write(0, request).header.code, ReplyCode::kStaleRequest);
  EXPECT_EQ(cluster.Read(0, "key"), "later");
}

TEST(DataServiceTest, PrimaryWithoutQuorumAnswersNothing) {
  ScriptedCluster cluster;
  Put(cluster, "key", "old");
  cluster.Isolate(0);
  EXPECT_EQ(cluster.Read(0, "key"), "unavailable");
  EXPECT_NE(cluster.Write(0, cluster.MakePut("key", "lost")).header.code, ReplyCode::kOk);
  cluster.Appoint(1);
  cluster.RunFor(100ms);
  cluster.Heal();
  cluster.RunFor(1s);
  cluster.Appoint(0);
  EXPECT_EQ(cluster.Read(0, "key"), "old");
}

TEST(DataServiceTest, CatchUpMovesOneRecordForEachChangedKey) {
  ScriptedCluster cluster({.catch_up_page_records = 4});
  cluster.Crash(2);
  for (int count = 0; count < 100; ++count) Put(cluster, "key" + std::to_string(count % 10), "value");
  cluster.RunFor(1s);
  cluster.Restart(2);
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
  EXPECT_EQ(cluster.GetCounter(2, "catch_up_records"), 10);
  EXPECT_EQ(cluster.GetCounter(2, "recovered_payload_bytes"), 50);
}

TEST(DataServiceTest, LastVoterServesAgainOnceLearnerHasMetadata) {
  ScriptedCluster cluster;
  Put(cluster, "key", "value");
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  cluster.RunFor(1s);
  ASSERT_EQ(cluster.row().voters.size(), 2);
  cluster.Crash(0);
  cluster.Appoint(1);
  EXPECT_EQ(cluster.Read(1, "key"), "unavailable");
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.Read(1, "key"), "value");
}

TEST(DataServiceTest, PrimaryWithoutLiveVotersRequestsNoChange) {
  ScriptedCluster cluster;
  Put(cluster, "key", "value");
  cluster.Crash(1);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  const RowVersion version = cluster.row().version;
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.row().version, version);
}

TEST(DataServiceTest, PrimaryWithoutLiveBlockingSetRequestsNoChange) {
  ScriptedCluster cluster;
  Put(cluster, "key", "value");
  cluster.Crash(1);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  const RowVersion version = cluster.row().version;
  cluster.RunFor(3 * GroupOptions().voter_change_timeout);
  EXPECT_EQ(cluster.row().version, version);
  cluster.Restart(1);
  cluster.Appoint(0);  // Node 2 cannot confirm the boot.
  cluster.RunFor(1s);
  EXPECT_TRUE(Contains(cluster.row().voters, Member{3, 1}));
}

TEST(DataServiceTest, CommitThatASwapAllowsWaitsForASync) {
  ScriptedCluster cluster;
  // Node 1 acknowledges the mark and no entry, so nothing commits under the old voters.
  cluster.GetStore(1).SetBacklogged(true);
  cluster.Crash(2);
  cluster.SendRequest(0, cluster.MakePut("key", "value"));
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  for (int step = 0; step < 500 && !Contains(cluster.row().voters, Member{3, 1}); ++step) cluster.RunFor(1ms);
  ASSERT_TRUE(Contains(cluster.row().voters, Member{3, 1}));
  cluster.RunFor(kMessage);
  EXPECT_FALSE(cluster.GetStore(0).Lookup(0, "key"));
  EXPECT_EQ(cluster.Read(0, "key"), "value");
}

TEST(DataServiceTest, MovedGroupIsDeletedOnlyAfterItsPayloadsAreCopied) {
  ScriptedCluster cluster;
  Put(cluster, "key", "value");
  cluster.RunFor(1s);
  cluster.GetStore(3).SetSpaceState(SpaceState::kFull);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(3s);
  EXPECT_TRUE(cluster.GetStore(2).Lookup(0, "key"));
  cluster.GetStore(3).SetSpaceState(SpaceState::kNormal);
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
  EXPECT_FALSE(cluster.GetStore(2).Lookup(0, "key"));
  EXPECT_EQ(cluster.GetCounter(3, "recovered_payload_bytes"), 5);
}

TEST(DataServiceTest, ReturningMemberDropsKeysWhoseTombstonesArePurged) {
  ScriptedCluster cluster({.tombstone_retention = 1});
  Put(cluster, "deleted", "value");
  Put(cluster, "kept", "value");
  cluster.RunFor(1s);
  Put(cluster, "other", "value");
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  ASSERT_EQ(cluster.Write(0, cluster.MakeDelete("deleted")).result, StatusCode::kOk);
  for (int count = 0; count < 8; ++count) Put(cluster, "other", "value");
  cluster.RunFor(3s);
  while (cluster.GetStore(0).Lookup(0, "deleted")) cluster.GetStore(0).RunBackgroundWork();
  cluster.Restart(2);
  cluster.RunFor(3s);
  EXPECT_EQ(cluster.GetState(), GroupState::kClean);
  EXPECT_FALSE(cluster.GetStore(2).Lookup(0, "deleted"));
  EXPECT_EQ(cluster.GetCounter(2, "recovered_payload_bytes"), 5);  // Only "other"; it reuses its copy of "kept".
}

TEST(DataServiceTest, DamagedBlobIsNotCopiedAndIsRepairedAtItsSource) {
  ScriptedCluster cluster;
  WriteRequest request = cluster.MakePut("key", "large value");
  const Chunk chunk{std::exchange(request.payload, {}).value_or(Bytes()), request.digest.crc32c};
  for (const NodeId node : {0, 1, 2}) {
    cluster.SendRequest(node, StageRequest{request.header, request.request, 0, chunk, request.digest});
    ASSERT_TRUE(cluster.AwaitReply<StageReply>());
  }
  request.blob_holders = {0, 1, 2};
  ASSERT_EQ(cluster.Write(0, request).header.code, ReplyCode::kOk);
  cluster.RunFor(5s);
  ASSERT_TRUE(cluster.GetStore(0).CorruptPayload(0, "key"));
  ASSERT_TRUE(cluster.GetStore(1).CorruptPayload(0, "key"));
  // Node 0 repairs itself after a client's report. In one of two rounds it asks node 1 first, and reports to it.
  for (int round = 0; round < 2; ++round) {
    cluster.SendRequest(0, DamageReport{0, request.request, 0, chunk.size()});
    cluster.RunFor(3s);
    EXPECT_EQ(cluster.Read(0, "key"), "large value");
    ASSERT_TRUE(cluster.GetStore(0).CorruptPayload(0, "key"));
  }
  EXPECT_EQ(cluster.GetCounter(0, "recovered_payload_bytes"), 2 * chunk.size());
  EXPECT_EQ(cluster.GetCounter(1, "recovered_payload_bytes"), chunk.size());
}

TEST(DataServiceTest, AbandonedWriteIsNotAppliedLaterAndAnAppliedOneStays) {
  ScriptedCluster cluster;
  WriteRequest late = cluster.MakePut("key", "late");
  late.abandon = true;
  EXPECT_EQ(cluster.Write(0, late).header.code, ReplyCode::kInterrupted);  // No member holds the refusal yet.
  cluster.RunFor(1s);
  EXPECT_EQ(cluster.Write(0, late).result, StatusCode::kUnavailable);
  late.abandon = false;
  EXPECT_EQ(cluster.Write(0, late).result, StatusCode::kUnavailable);
  EXPECT_EQ(cluster.Read(0, "key"), "absent");

  WriteRequest applied = cluster.MakePut("key", "applied");
  const LogPosition position = cluster.Write(0, applied).position;
  applied.abandon = true;
  EXPECT_EQ(cluster.Write(0, applied).position, position);
  EXPECT_EQ(cluster.Read(0, "key"), "applied");
}

TEST(DataServiceTest, AnAppendThatContradictsAnEarlierOneOfItsTermIsDropped) {
  ScriptedCluster cluster;
  std::optional<Append> last_append;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId receiver, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    if (append != nullptr && receiver == 1 && append->entries.size() == 2) last_append = *append;
    return false;
  });
  cluster.SendRequest(0, cluster.MakePut("first", "1"));
  Put(cluster, "second", "2");
  ASSERT_TRUE(last_append);
  Append contradiction = last_append.value_or(Append());
  contradiction.commit_index = contradiction.entries[1].index();
  contradiction.entries.resize(1);
  ++contradiction.entries[0].record.position.term;
  cluster.SendRequest(1, contradiction, MakeNodePeer(0));
  cluster.RunFor(100ms);
  cluster.Crash(0);
  cluster.Appoint(1);
  EXPECT_EQ(cluster.Read(1, "second"), "2");
}

TEST(DataServiceTest, AListingCrossesTombstonesInSeveralPolls) {
  ScriptedCluster cluster;
  for (int index = 0; index < 5000; ++index) {
    const ObjectRecord tombstone{.position = {1, 1}, .kind = EntryKind::kDelete, .key = "a" + std::to_string(index)};
    cluster.GetStore(0).InstallRecord(0, tombstone, /*replace_newer=*/false);
  }
  for (const char* key : {"b", "c", "d"}) Put(cluster, key, "value");
  cluster.SendRequest(0, ListRequest{.groups = {0}, .limit = 2});
  EXPECT_FALSE(cluster.AwaitReply<ListReply>(10 * ScriptedCluster::kNetworkDelay));
  const ListReply reply = cluster.AwaitReply<ListReply>().value_or(ListReply());
  ASSERT_EQ(reply.records.size(), 2);
  EXPECT_EQ(reply.records[0].key + reply.records[1].key, "bc");
  EXPECT_TRUE(reply.truncated);
}

TEST(DataServiceTest, FollowerRequestsTheFirstAppendAfterACatchUpAgain) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  Put(cluster, "key", "value");
  cluster.RunFor(10s);
  bool has_caught_up = false;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId receiver, const Message& message) {
    has_caught_up |= std::holds_alternative<CatchUpReply>(message) || std::holds_alternative<RefillReply>(message);
    return has_caught_up && receiver == 2 && std::holds_alternative<Append>(message);
  });
  cluster.Restart(2);
  cluster.RunFor(10s);  // The last commit notice is lost too.
  ASSERT_TRUE(has_caught_up);
  cluster.SetFilter([](NodeId /*sender*/, NodeId /*receiver*/, const Message& /*message*/) { return false; });
  cluster.RunFor(10s);
  cluster.SendRequest(2, ReadRequest{{1, 0, cluster.row().version}, ReadPath::kPair, "key"});
  EXPECT_EQ(cluster.AwaitReply<ReadReply>().value_or(ReadReply{{.code = ReplyCode::kInterrupted}}).header.code,
            ReplyCode::kOk);
}

TEST(DataServiceTest, DamagedWritesAreRefused) {
  ScriptedCluster cluster;
  WriteRequest damaged = cluster.MakePut("key", "value");
  damaged.payload = Bytes::Copy("vaXue");
  EXPECT_EQ(cluster.Write(0, damaged).header.code, ReplyCode::kBadChecksum);
  EXPECT_EQ(cluster.Read(0, "key"), "absent");
}

}  // namespace
}  // namespace kaskade

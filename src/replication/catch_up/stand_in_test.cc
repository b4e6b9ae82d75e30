#include <fmt/format.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// Node 3 is the stand-in for node 2. It needs 100 pages, and may pull 10 a second.
class StandInPacingTest : public testing::Test {
 protected:
  StandInPacingTest() {
    for (int index = 0; index < 100; ++index) cluster_.Write(0, cluster_.MakePut(fmt::format("key{}", index), "value"));
    cluster_.Crash(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
    cluster_.RunFor(5s);
    cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].stand_in = 3; });
    cluster_.RunFor(2s);
    EXPECT_FALSE(IsPromoted());
  }

  bool IsPromoted() const { return cluster_.map().IsVoter(cluster_.row(), 3); }

  ScriptedCluster cluster_{{.max_retained_bytes = 1, .catch_up_page_records = 1, .stand_in_page_interval = 100ms}};
};

TEST_F(StandInPacingTest, FinishesAtItsRate) {
  cluster_.RunFor(10s);
  EXPECT_TRUE(IsPromoted());
}

TEST_F(StandInPacingTest, IsNotOutrunByWrites) {
  for (const TimePoint end = cluster_.now() + 12s; cluster_.now() < end && !IsPromoted();) {
    cluster_.Write(0, cluster_.MakePut(std::to_string(cluster_.now().time_since_epoch().count()), "value"));
  }
  EXPECT_TRUE(IsPromoted());
}

TEST_F(StandInPacingTest, EndsWhenAVoterDies) {
  cluster_.Crash(1);
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.Write(0, cluster_.MakePut("key", "value")).header.code, ReplyCode::kOk);
}

TEST_F(StandInPacingTest, EndsWhenAVoterIsSlow) {
  cluster_.PauseSyncs(1, 60s);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].slow = true; });
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.Write(0, cluster_.MakePut("key", "value")).header.code, ReplyCode::kOk);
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

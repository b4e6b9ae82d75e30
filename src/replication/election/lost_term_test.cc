// Rule E. Node 0 is the primary of the restored map. Node 1 leads a lost term, and reaches no monitor afterwards. Node
// 2 has reported to it, and has forgotten that in a crash.

#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr Epoch kSkippedEpochCount = Epoch{1} << 20;

class LostTermTest : public testing::Test {
 protected:
  enum class Delivery { kByMap, kByMapOfNewLeader, kByReport };

  explicit LostTermTest(Epoch first_epoch = kFirstBallotEpoch) : cluster_({}, /*serial_steps=*/0, first_epoch) {}

  // `delivery` says how node 1 learns of the lost term. That of a new leader is above the epochs after the restore.
  void LoseTerm(Delivery delivery) {
    Put(cluster_, "key", "old");
    // Node 2 confirms this down mark, which is evidence for its admission after the crash.
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].up = false; });
    cluster_.RunFor(200ms);
    const ClusterMap snapshot = cluster_.map();

    cluster_.HoldMaps(0);
    if (delivery == Delivery::kByReport) cluster_.HoldMaps(1);
    cluster_.SetFilter([](NodeId sender, NodeId receiver, const Message& message) {
      return sender == 0 || receiver == 0 || std::holds_alternative<Append>(message);
    });
    if (delivery == Delivery::kByMapOfNewLeader) cluster_.SkipEpochs(2 * kSkippedEpochCount);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].up = true; });
    cluster_.Appoint(1);
    cluster_.RunFor(30ms);
    EXPECT_EQ(cluster_.Inspect(1, {.groups = {0}}).groups.at(0).last.term, cluster_.row().term.value());
    cluster_.HoldMaps(1);
    cluster_.Crash(2);

    cluster_.RestoreMap(snapshot);
    cluster_.SkipEpochs(kSkippedEpochCount);
    cluster_.SetFilter({});
    cluster_.Isolate(1);
    cluster_.Restart(2);
  }

  // Node 0 gets the new map, and a new term only if it asks for one.
  void CommitWithoutLostPrimary() {
    cluster_.ReleaseMaps(0);
    cluster_.RunFor(1s);
    if (!cluster_.GetTermRequests().empty()) cluster_.Appoint(0);
    Put(cluster_, "key", "new");
  }

  ScriptedCluster cluster_;
};

// The parameters are the first epoch, and whether the lost term is above the epochs after the restore.
class LostTermRowTest : public LostTermTest, public testing::WithParamInterface<std::tuple<Epoch, bool>> {
 protected:
  LostTermRowTest() : LostTermTest(std::get<Epoch>(GetParam())) {
    LoseTerm(std::get<bool>(GetParam()) ? Delivery::kByMapOfNewLeader : Delivery::kByMap);
  }
};

TEST_P(LostTermRowTest, ItsPrimaryOverwritesNoLaterCommit) {
  CommitWithoutLostPrimary();
  cluster_.Heal();
  cluster_.RunFor(2s);
  EXPECT_EQ(cluster_.Read(1, "key"), "unavailable");
  EXPECT_EQ(cluster_.Read(0, "key"), "new");
}

TEST_P(LostTermRowTest, ItsPrimaryCountsInNoLaterPeering) {
  CommitWithoutLostPrimary();
  cluster_.SkipEpochs(2 * kSkippedEpochCount);
  cluster_.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& /*message*/) { return sender == 2; });
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].up = true; });
  cluster_.Appoint(0);
  cluster_.Heal();
  EXPECT_EQ(cluster_.Read(0, "key"), "unavailable");
  cluster_.SetFilter({});
  EXPECT_EQ(cluster_.Read(0, "key"), "new");
}

// Its map is older than both histories, so it would accept the lost row afterwards.
TEST_P(LostTermRowTest, PrimaryWithoutTheNewMapCommitsNothing) {
  cluster_.RunFor(200ms);
  EXPECT_NE(cluster_.Write(0, cluster_.MakePut("key", "new")).header.code, ReplyCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(, LostTermRowTest,
                         testing::Combine(testing::Values(Epoch{1}, kFirstBallotEpoch), testing::Bool()));

// Node 1 never had a lost map, so it can apply the new one and report its log.
TEST_F(LostTermTest, LogOfTheLostTermBeatsNoLaterCommit) {
  LoseTerm(Delivery::kByReport);
  CommitWithoutLostPrimary();
  cluster_.Crash(0);
  cluster_.ReleaseMaps(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].up = true; });
  cluster_.Appoint(1);
  cluster_.Heal();
  EXPECT_EQ(cluster_.Read(1, "key"), "new");
}

TEST_F(LostTermTest, VoterThatRejectsTheLostRowRequestsAHigherTerm) {
  LoseTerm(Delivery::kByReport);
  cluster_.ReleaseMaps(1);
  cluster_.Heal();
  cluster_.Isolate(0);
  cluster_.RunFor(1s);
  ASSERT_THAT(cluster_.GetTermRequests(), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(cluster_.GetTermRequests()[0].term, cluster_.row().term);
}

TEST(DistantRowTest, ReportThatPrecedesTheMapOfANewLeaderNeedsNoRepetition) {
  ScriptedCluster cluster;
  cluster.Isolate(0);
  cluster.HoldMaps(1);
  cluster.SkipEpochs(kSkippedEpochCount);
  cluster.Appoint(1);
  cluster.RunFor(2ms);
  cluster.SetFilter([](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    return !std::holds_alternative<Append>(message) && !std::holds_alternative<AppendReply>(message);
  });
  cluster.ReleaseMaps(1);
  Put(cluster, "key", "value");
}

}  // namespace
}  // namespace kaskade

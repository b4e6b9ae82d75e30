// Rule X. Node 0 has rebooted, and waits as the primary for node 2. That node is marked down, but runs, and
// the map of node 1 is late. An operator restarts the group from node 0.

#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

class FenceTest : public testing::Test {
 protected:
  FenceTest() {
    Put(cluster_, "key", "old");
    cluster_.RunFor(100ms);
    cluster_.CutPower(0);
    cluster_.Isolate(2);
    cluster_.Restart(0);
    cluster_.Appoint(0);
    cluster_.RunFor(20ms);
    cluster_.HoldMaps(1);
    cluster_.HoldMaps(2);
    cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[2].up = false; });
    EXPECT_THAT(cluster_.ListAwaitedNodes(), testing::ElementsAre(2));
  }

  void FenceVoters() {
    for (const NodeId node : {0, 1}) cluster_.SendRequest(node, FenceRequest{{.groups = {0}}});
    cluster_.RunFor(5ms);
  }

  ScriptedCluster cluster_;
};

TEST_F(FenceTest, AbsentVoterCommitsNothingWithoutTheSource) {
  FenceVoters();
  cluster_.SetFilter([](NodeId sender, NodeId receiver, const Message&) { return sender == 0 || receiver == 0; });
  cluster_.Heal();
  cluster_.StartTakeover(2, 0, 1);
  cluster_.RunFor(100ms);
  EXPECT_NE(cluster_.Write(1, cluster_.MakePut("key", "new")).header.code, ReplyCode::kOk);

  cluster_.CommitEpoch([](ClusterMap& map) {
    GroupRow& row = map.groups[0];
    row.past_members = {row.voters[2]};
    row.voters = {row.voters[0], row.voters[1]};
    row.term = Term(map.epoch);
    row.lineage = map.epoch;
    row.lineage_source = row.primary;
  });
  cluster_.SetFilter({});
  cluster_.ReleaseMaps(1);
  EXPECT_EQ(cluster_.Read(0, "key"), "old");
}

TEST_F(FenceTest, EndsWithANewTermIfTheCommandFails) {
  FenceVoters();
  const size_t request_count = cluster_.GetTermRequests().size();
  cluster_.RunFor(5s);
  ASSERT_GT(cluster_.GetTermRequests().size(), request_count);
  EXPECT_EQ(cluster_.GetTermRequests().back().term, cluster_.row().term);
  cluster_.Heal();
  cluster_.ReleaseMaps(2);
  cluster_.Appoint(0);
  Put(cluster_, "key", "new");
}

TEST_F(FenceTest, RepetitionAfterATimeoutLastsTwiceAsLong) {
  FenceVoters();
  cluster_.RunFor(5s);
  cluster_.ReleaseMaps(1);
  cluster_.Appoint(0);
  cluster_.RunFor(20ms);
  FenceVoters();
  const size_t request_count = cluster_.GetTermRequests().size();
  cluster_.RunFor(5900ms);
  EXPECT_EQ(cluster_.GetTermRequests().size(), request_count);
  cluster_.RunFor(2s);
  EXPECT_GT(cluster_.GetTermRequests().size(), request_count);
}

TEST_F(FenceTest, SparesAGroupThatServes) {
  cluster_.Heal();
  cluster_.RunFor(2s);
  FenceVoters();
  Put(cluster_, "key", "new");
}

}  // namespace
}  // namespace kaskade

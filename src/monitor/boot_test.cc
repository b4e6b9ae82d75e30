// Rules B and O.

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

class BootTest : public testing::Test {
 protected:
  BootTest() { cluster_.StartAll(); }

  uint32_t GetGeneration() const { return map_.nodes[0].generation; }
  void RestartNode() {
    cluster_.KillNode(0);
    cluster_.StartNode(0);
    cluster_.RunFor(4s);
    ASSERT_TRUE(map_.nodes[0].up);
    ASSERT_EQ(map_.nodes[0].incarnation, cluster_.nodes[0].status.incarnation);
  }

  MonitorTestCluster cluster_{6, 3, 30};
  const ClusterMap& map_ = cluster_.map;
  BootRequest& boot_ = cluster_.nodes[0].boot;
};

TEST_F(BootTest, RegistersAllNodesAndPlacesTheGroupsInOneEpoch) {
  EXPECT_EQ(cluster_.store.records.size(), 1);
  ASSERT_EQ(map_.groups.GetCount(), 30);
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, 30);
}

TEST_F(BootTest, StartsANewTermInTheEpochOfTheBoot) {
  const ClusterMap before = map_;
  cluster_.StartNode(0);  // So fast that nobody has noticed the crash.
  cluster_.RunFor(1s);
  EXPECT_EQ(GetGeneration(), 1);
  for (const GroupId group : map_.groups.GetIds()) {
    if (before.groups[group].primary.node != 0) {
      EXPECT_EQ(map_.groups[group], before.groups[group]);
      continue;
    }
    EXPECT_EQ(map_.groups[group].term.value(), map_.nodes[0].incarnation.value());
    EXPECT_EQ(map_.groups[group].primary, before.groups[group].voters[1]);
  }
}

TEST_F(BootTest, RaisesTheGenerationOfAWipedStoreOnce) {
  boot_.store_id = 7;
  boot_.boot_count = 0;
  RestartNode();
  EXPECT_EQ(GetGeneration(), 2);
  for (const GroupRow& row : map_.groups) EXPECT_TRUE(map_.IsLive(row.primary));
  RestartNode();
  EXPECT_EQ(GetGeneration(), 2);
}

// Node 0 has run on its first store up to sequence 500, and then on two others.
class FormerStoreTest : public BootTest {
 protected:
  FormerStoreTest() {
    boot_.durable_sequence = 500;
    cluster_.RunFor(1s);
    const BootRequest first = boot_;
    for (const uint64_t store_id : {7, 8}) {
      boot_.store_id = store_id;
      boot_.boot_count = boot_.durable_sequence = 0;
      RestartNode();
    }
    boot_ = first;
  }

  size_t CountVotes() const {
    return std::ranges::count_if(map_.groups, [&](const GroupRow& row) { return map_.IsVoter(row, 0); });
  }
};

TEST_F(FormerStoreTest, IsAVoterAgainInANewTermIfItReturnsIntact) {
  ASSERT_EQ(CountVotes(), 0);
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  RestartNode();
  EXPECT_EQ(GetGeneration(), 4);
  EXPECT_EQ(CountVotes(), 15);
  for (const GroupRow& row : map_.groups)
    EXPECT_TRUE(!map_.IsVoter(row, 0) || IsTermSinceBoot(row.term, map_.nodes[0].incarnation));
  EXPECT_TRUE(cluster_.GetMonitor(0).GetState().GetLedger(0).former_stores.empty());
}

TEST_F(FormerStoreTest, StaysOutIfItWasRolledBack) {
  const BootRequest intact = boot_;
  boot_.durable_sequence = 499;
  RestartNode();
  EXPECT_EQ(CountVotes(), 0);
  boot_ = intact;
  --boot_.boot_count;
  RestartNode();
  EXPECT_EQ(CountVotes(), 0);
  boot_ = intact;
  RestartNode();
  EXPECT_EQ(CountVotes(), 15);
}

TEST_F(FormerStoreTest, StaysOutOnceItsNodeIsDeclaredLost) {
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  const nlohmann::json request = {{"command", "declare-lost"},
                                  {"epoch", cluster_.map.epoch},
                                  {"nodes", {0}},
                                  {"generations", {3}},
                                  {"groups", nlohmann::json::array()}};
  ASSERT_EQ(cluster_.CallMonitor(request).code, StatusCode::kOk);
  RestartNode();
  EXPECT_EQ(CountVotes(), 0);
}

TEST_F(BootTest, DetectsARollbackByTheBootCount) {
  RestartNode();
  --boot_.boot_count;
  RestartNode();
  EXPECT_EQ(GetGeneration(), 2);
}

TEST(SequenceTableTest, WritesAKibibyteASecondToTheStoreWhateverTheNodeCount) {
  constexpr size_t kSecondCount = 20;
  MonitorTestCluster cluster(300, 3, 30);
  cluster.StartAll();
  cluster.store.written_sequence_bytes = 0;
  for (size_t second = 0; second < kSecondCount; ++second) {
    for (ScriptedNode& node : cluster.nodes) node.boot.durable_sequence += 1000;
    cluster.RunFor(1s);
  }
  const size_t bytes_per_monitor = cluster.store.written_sequence_bytes / cluster.options.monitor_count;
  EXPECT_GT(bytes_per_monitor, 512 * kSecondCount);
  EXPECT_LE(bytes_per_monitor, 1024 * kSecondCount + cluster.store.sequences.at(0).size());
}

TEST_F(BootTest, DetectsARollbackByASequenceThatOnlyTheStoreRemembers) {
  boot_.durable_sequence = 500;
  cluster_.RunFor(3s);
  cluster_.nodes[0].is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  boot_.durable_sequence = 499;
  RestartNode();
  EXPECT_EQ(GetGeneration(), 2);
  RestartNode();
  EXPECT_EQ(GetGeneration(), 2);
}

TEST_F(BootTest, KeepsTheGenerationAfterACrashDuringABoot) {
  boot_.boot_count += 3;
  RestartNode();
  EXPECT_EQ(GetGeneration(), 1);
}

TEST_F(BootTest, IgnoresRepeatedAndDelayedRequests) {
  std::vector<BootRequest> requests = {boot_};
  for (const uint64_t store_id : {7, 7, 8}) {
    boot_.store_id = store_id;
    RestartNode();
    requests.push_back(boot_);
    boot_.durable_sequence += 100;
  }
  const ClusterMap before = map_;
  for (const BootRequest& request : requests) {
    cluster_.SendToMonitors(MakeNodePeer(0), request);
    cluster_.RunFor(3s);
  }
  EXPECT_EQ(map_, before);
}

TEST_F(BootTest, IgnoresADelayedRequestOfAStoreThatWasRestoredSince) {
  const BootRequest snapshot = boot_;
  BootRequest delayed = boot_;
  delayed.boot_count += 2;
  ++delayed.boot_nonce;
  boot_.store_id = 7;
  RestartNode();
  boot_ = snapshot;
  RestartNode();
  ASSERT_EQ(GetGeneration(), 3);
  cluster_.SendToMonitors(MakeNodePeer(0), delayed);
  cluster_.RunFor(3s);
  RestartNode();
  EXPECT_EQ(GetGeneration(), 3);
}

TEST_F(BootTest, RefusesASecondProcessWhileTheFirstIsUp) {
  BootRequest second = boot_;
  second.address = "other:1";
  second.boot_nonce = 5;
  ++second.boot_count;
  for (int attempt = 0; attempt < 6; ++attempt) {
    cluster_.SendToMonitors(MakeNodePeer(0), second);
    cluster_.RunFor(1s);
  }
  EXPECT_EQ(cluster_.store.records.size(), 1);
  EXPECT_EQ(cluster_.nodes[0].last_reply->outcome, BootReply::Outcome::kRefused);
  EXPECT_EQ(cluster_.nodes[0].last_reply->reason, "node 0 is running at host:0");
}

TEST_F(BootTest, KeepsOneLeaderBesideARefusedNodeThatRestartsInALoop) {
  const NodeId node = cluster_.AddNode("0");
  ScriptedNode& scripted = cluster_.nodes[node];
  for (int attempt = 0; attempt < 20; ++attempt) {
    cluster_.StartNode(node);
    scripted.has_acceptor = false;  // Its only WitnessStatus is the following, with another history ID.
    scripted.last_reply.reset();
    cluster_.SendToMonitors(MakeNodePeer(node), WitnessStatus{.file_id = 1, .history_id = 1, .epoch = 1});
    cluster_.SendToMonitors(MakeNodePeer(node), scripted.boot);
    cluster_.RunFor(300ms);
    if (attempt == 0) {
      ASSERT_TRUE(scripted.last_reply && scripted.last_reply->outcome == BootReply::Outcome::kRefused);
      // IsLeader does not show a standby that acts in place of a stalled leader, but its refusal does.
      cluster_.is_reachable = [&](PeerId from, PeerId to) {
        return from != MakeMonitorPeer(0) || to != MakeNodePeer(node);
      };
    } else {
      ASSERT_FALSE(scripted.last_reply);
    }
    for (uint32_t index = 0; index < 3; ++index) ASSERT_EQ(cluster_.GetMonitor(index).IsLeader(), index == 0);
  }
}

TEST_F(BootTest, AcceptsANewAddressOnceTheNodeIsDown) {
  cluster_.KillNode(0);
  cluster_.RunFor(1s);
  boot_.address = "other:1";
  RestartNode();
  EXPECT_EQ(map_.nodes[0].address, "other:1");
  EXPECT_EQ(GetGeneration(), 1);
}

TEST_F(BootTest, AdmitsNodesAtNewAddressesAfterAPowerCutHoweverLongTheyWait) {
  for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  for (NodeId node = 0; node < 6; ++node) {
    cluster_.nodes[node].boot.address += "0";
    cluster_.StartNode(node);
    cluster_.RunFor(2s);
  }
  cluster_.RunFor(30s);
  for (NodeId node = 0; node < 6; ++node) EXPECT_EQ(map_.nodes[node].address, cluster_.nodes[node].boot.address);
}

TEST_F(BootTest, RestartsAColdClusterInOneEpochWithTheSamePrimaries) {
  const ClusterMap before = map_;
  for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  for (NodeId node = 0; node < 6; ++node) {
    cluster_.StartNode(node);
    cluster_.RunFor(120ms);
  }
  cluster_.RunFor(60s);
  EXPECT_EQ(cluster_.store.records.size(), 3) << "the first epoch, the naming epoch, and one with all boots";
  for (const GroupId group : map_.groups.GetIds()) {
    EXPECT_EQ(map_.groups[group].primary, before.groups[group].primary);
    EXPECT_EQ(map_.groups[group].term.value(), cluster_.store.head);
  }
}

TEST_F(BootTest, StaggeredRestartRegistersEachNodeWithoutWaitingForTheRest) {
  for (ScriptedNode& node : cluster_.nodes) node.is_running = false;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  for (NodeId node = 0; node < 6; ++node) {
    cluster_.StartNode(node);
    cluster_.RunFor(700ms);
    EXPECT_EQ(cluster_.nodes[node].status.incarnation != 0, node + 1 >= GetRestartQuorum(6));
  }
}

}  // namespace
}  // namespace kaskade

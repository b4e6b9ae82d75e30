#include "admin/loss_assessment.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "replication/quarantine/drop_guard.h"
#include "support/node/scripted_cluster.h"
#include "wire/copy_progress.h"

namespace kaskade {
namespace {

class ScriptedAdminClient final : public AdminClient {
 public:
  explicit ScriptedAdminClient(ScriptedCluster& cluster) : cluster_(cluster) {}

  Result<ClusterMap> WaitForMap(Epoch /*min_epoch*/, Duration /*timeout*/) override { return cluster_.map(); }
  Result<nlohmann::json> CallMonitor(const nlohmann::json& /*request*/, Duration /*timeout*/) override {
    return Status(StatusCode::kUnavailable, "the test plays the monitor");
  }
  std::map<NodeId, InspectReply> InspectNodes(const std::map<NodeId, std::vector<GroupId>>& groups_by_node,
                                              Duration /*timeout*/) override {
    std::map<NodeId, InspectReply> replies;
    for (const auto& [node, groups] : groups_by_node) replies[node] = cluster_.Inspect(node, {.groups = groups});
    return replies;
  }
  std::map<PeerId, std::vector<OutdatedClient>> ListOutdatedClients(const std::vector<PeerId>& /*servers*/,
                                                                    Duration /*timeout*/) override {
    return {};
  }
  std::map<NodeId, InspectReply> FenceGroups(const std::map<NodeId, std::vector<GroupId>>& /*groups_by_node*/,
                                             Duration /*timeout*/) override {
    return {};
  }
  std::map<NodeId, QuarantineReply> CallQuarantines(const std::map<NodeId, QuarantineRequest>& /*requests*/,
                                                    Duration /*timeout*/) override {
    return {};
  }
  std::map<NodeId, PairCheckReply> CheckPairs(const std::map<NodeId, PairCheckRequest>& /*requests*/,
                                              Duration /*timeout*/) override {
    return {};
  }
  std::map<uint32_t, IndexStatusReply> CallIndexServers(const std::map<uint32_t, IndexStatusRequest>& /*requests*/,
                                                        Duration /*timeout*/) override {
    return {};
  }
  std::optional<NodeId> FindRunningNode(const std::vector<NodeId>& /*nodes*/) override { return std::nullopt; }
  Status GetConnectionStatus(PeerId /*peer*/) override { return {}; }

 private:
  ScriptedCluster& cluster_;
};

// The parameter is the learner: node 2, which returns behind the purge horizon, or node 3, which is new.
class UnfinishedCatchUpTest : public testing::TestWithParam<NodeId> {};

TEST_P(UnfinishedCatchUpTest, CopyWithoutALogPositionSurvivesTheVoters) {
  const NodeId learner = GetParam();
  ScriptedCluster cluster({.catch_up_page_records = 1, .refill_page_records = 1, .tombstone_retention = 1});
  Put(cluster, "old", "value");
  cluster.RunFor(5s);
  cluster.Crash(2);
  cluster.CommitEpoch([](ClusterMap& map) { map.nodes[2].evicted = true; });
  for (int count = 0; count < 20; ++count) Put(cluster, std::to_string(count), "value");
  cluster.RunFor(5s);
  cluster.SetFilter([&](NodeId, NodeId, const Message& message) {
    const auto* refill = std::get_if<RefillRequest>(&message);
    const auto* page = refill != nullptr ? &refill->page : std::get_if<CatchUpRequest>(&message);
    return page != nullptr && page->cursor > 10;
  });
  cluster.Restart(2);
  cluster.CommitEpoch([&](ClusterMap& map) { map.groups[0].targets = {0, 1, learner}; });
  cluster.RunFor(100ms);
  ASSERT_EQ(cluster.Inspect(learner, {.groups = {0}}).groups.at(0).last, LogPosition{});
  cluster.Crash(0);
  cluster.Crash(1);

  ScriptedAdminClient client(cluster);
  const Result<LossAssessment> assessment = AssessLoss(client, cluster.map(), {0, 1}, 1s);
  ASSERT_TRUE(assessment.ok()) << assessment.status().message();
  const LostGroup& lost = assessment->groups.at(0);
  ASSERT_FALSE(lost.survivors.empty());
  EXPECT_EQ(lost.survivors[0].member.node, learner);
  EXPECT_TRUE(lost.is_partial);

  cluster.SetFilter({});
  cluster.CommitEpoch([&](ClusterMap& map) {
    GroupRow& row = map.groups[0];
    row.lineage = map.epoch;
    row.term = Term(map.epoch);
    row.primary = row.lineage_source = map.GetMember(learner);
    row.voters = {map.GetMember(2), map.GetMember(3)};
  });
  EXPECT_EQ(cluster.Read(learner, "old"), "value");
  EXPECT_EQ(cluster.Read(learner, "0"), "value");
}

INSTANTIATE_TEST_SUITE_P(Learners, UnfinishedCatchUpTest, testing::Values(2, 3));

// Node 1 is destroyed, and node 0 returns with a damaged copy.
class DamagedSurvivorTest : public testing::Test {
 protected:
  void RestartWithDamage(NodeId node, Epoch lineage = kDamagedLineage) {
    if (lineage == kNoLineage) {
      WriteForkMark(cluster_.GetStore(node), 0);
      cluster_.RunFor(2s);
    }
    MemoryImage image = cluster_.GetStore(node).GetImage();
    image.groups.at(0).snapshot.lineage = lineage;
    ++image.identity.boot_count;
    cluster_.Crash(node);
    cluster_.RollBack(node, std::move(image));
    cluster_.Restart(node);
  }

  std::vector<LostGroup> AssessLossOfNode1(Epoch lineage_of_node_0 = kDamagedLineage) {
    cluster_.Crash(1);
    RestartWithDamage(0, lineage_of_node_0);
    const Result<LossAssessment> assessment = AssessLoss(client_, cluster_.map(), {1}, 1s);
    EXPECT_TRUE(assessment.ok()) << assessment.status().message();
    return assessment->groups;
  }

  ScriptedCluster cluster_;
  ScriptedAdminClient client_{cluster_};
};

TEST_F(DamagedSurvivorTest, NeedsNoRestartBesideACopyThatIsAsNew) {
  Put(cluster_, "key", "value");
  EXPECT_TRUE(AssessLossOfNode1().empty());
}

TEST_F(DamagedSurvivorTest, DivergedCopyIsNoVoterOfTheFirstLineage) {
  Put(cluster_, "key", "value");
  cluster_.Isolate(2);
  const LostGroup lost = AssessLossOfNode1(kNoLineage).at(0);
  EXPECT_EQ(lost.survivors.at(0).member.node, 2);
  EXPECT_TRUE(lost.lacks_history);
}

TEST_F(DamagedSurvivorTest, YieldsToAnOlderIntactCopy) {
  cluster_.Isolate(2);
  Put(cluster_, "key", "value");
  const LostGroup lost = AssessLossOfNode1().at(0);
  EXPECT_EQ(lost.survivors.at(0).member.node, 2);
  EXPECT_TRUE(lost.lacks_history && lost.has_newer_damaged_copy && !lost.is_damaged);
}

TEST_F(DamagedSurvivorTest, RanksAboveAnOlderDamagedCopy) {
  cluster_.Isolate(2);
  Put(cluster_, "key", "value");
  RestartWithDamage(2);
  const LostGroup lost = AssessLossOfNode1().at(0);
  EXPECT_EQ(lost.survivors.at(0).member.node, 0);
  EXPECT_TRUE(lost.is_damaged && !lost.has_newer_damaged_copy);
}

TEST_F(DamagedSurvivorTest, RanksAboveTheFragmentOfALearner) {
  Put(cluster_, "first", "value");
  Put(cluster_, "second", "value");
  cluster_.RunFor(100ms);
  cluster_.Isolate(3);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster_.GetStore(3).InstallRecord(0, cluster_.GetStore(0).Lookup(0, "first")->record, /*replace_newer=*/false);
  cluster_.Isolate(2);
  RestartWithDamage(2);
  const LostGroup lost = AssessLossOfNode1().at(0);
  ASSERT_EQ(lost.survivors.size(), 3);
  EXPECT_EQ(lost.survivors[2].member.node, 3);
}

TEST(IncompleteCopyTest, CopyWithoutMissingPayloadsCountsOnlyIfItHasTheCommittedEntries) {
  const GroupInspection pulling = {.last = {2, 9}, .commit_index = 8, .missing_count = 3};
  const auto is_complete_beside = [&](const GroupInspection& copy) {
    const GroupCopies copies = {{0, pulling}, {1, copy}};
    return !FindIncompleteCopy(copies, copies);
  };
  EXPECT_TRUE(is_complete_beside({.last = {2, 8}, .commit_index = 7}));
  EXPECT_FALSE(is_complete_beside({.last = {2, 7}, .commit_index = 7}));
  EXPECT_FALSE(is_complete_beside({.last = {1, 20}, .commit_index = 7}));
  EXPECT_FALSE(is_complete_beside({.lineage = kDamagedLineage, .last = {2, 9}, .commit_index = 8}));
  const GroupCopies damaged_and_behind = {{0, {.lineage = kDamagedLineage, .last = {2, 9}}}, {1, {.last = {2, 8}}}};
  EXPECT_TRUE(FindIncompleteCopy(damaged_and_behind, damaged_and_behind));
}

}  // namespace
}  // namespace kaskade

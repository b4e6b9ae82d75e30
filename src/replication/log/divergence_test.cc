// Rule C: nodes 0 and 2 are restored and continue without node 1, which then returns with later commits.

#include <gtest/gtest.h>

#include <tuple>

#include "store/reserved_groups.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

enum class ReturnRole : uint8_t { kLearner, kVoter, kPrimary };

// The parameters are the role of node 1, the number of its lost puts, and the number of later puts without it.
class DivergenceTest : public testing::TestWithParam<std::tuple<ReturnRole, int, int>> {
 protected:
  void RestoreWithoutNode1(int lost_put_count) {
    std::map<NodeId, MemoryImage> backups;
    for (const NodeId node : {0, 2}) backups[node] = cluster_.GetStore(node).GetDurableImage();
    for (int index = 0; index < lost_put_count; ++index) Put(cluster_, "lost", "value");
    for (int index = 0; index < 4; ++index) {
      cluster_.Appoint(0);
      cluster_.RunFor(1s);
    }
    for (const NodeId node : {0, 1, 2}) cluster_.CutPower(node);
    cluster_.GiveUpStore(1);
    for (auto& [node, backup] : backups) {
      cluster_.RollBack(node, std::move(backup));
      cluster_.Restart(node);
    }
    cluster_.Appoint(0);
    cluster_.RunFor(1s);
    // Unless it has been dropped, node 1 returns as the same voter.
    cluster_.CommitEpoch(
        [](ClusterMap& map) { std::ranges::replace(map.groups[0].voters, Member{1, kLostGeneration}, Member{1, 1}); });
    cluster_.Appoint(0);
    cluster_.RunFor(1s);
  }

  ScriptedCluster cluster_;
};

TEST_P(DivergenceTest, ReturnedStoreHoldsExactlyTheHistoryOfItsGroup) {
  const auto [role, lost_put_count, later_put_count] = GetParam();
  // Only a learner also finds the records that have replaced its no-ops, which are all that it has without lost puts.
  if (role != ReturnRole::kLearner && lost_put_count == 0) return;
  cluster_.SetMonitored(role == ReturnRole::kLearner);  // Without monitors the voters stay the same.
  Put(cluster_, "shared", "value");
  cluster_.RunFor(1s);
  RestoreWithoutNode1(lost_put_count);
  for (int index = 0; index < later_put_count; ++index) Put(cluster_, "later " + std::to_string(index), "value");
  cluster_.RunFor(1s);
  ASSERT_EQ(Contains(cluster_.row().voters, Member{1, 1}), role != ReturnRole::kLearner);

  cluster_.Restart(1);
  if (role == ReturnRole::kPrimary) cluster_.Appoint(1);
  cluster_.RunFor(2s);
  Put(cluster_, "last", "value");
  cluster_.RunFor(5s);

  const auto list_records = [&](NodeId node) { return cluster_.GetStore(node).ScanByIndex(0, 0, 100); };
  EXPECT_EQ(list_records(0).size(), later_put_count + 2);
  EXPECT_EQ(list_records(1), list_records(0));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
  // Rule Q: it keeps the newest lost put, and nothing that the history contains.
  EXPECT_EQ(cluster_.GetStore(1).ScanByKey(kQuarantineGroup, "", "", 100).size(), std::min(lost_put_count, 1));
  EXPECT_EQ(cluster_.GetStore(1).ScanByKey(kQuarantineGroup, "lost", "", 100).size(), std::min(lost_put_count, 1));
  EXPECT_EQ(cluster_.GetStore(1).GetMissingCount(kQuarantineGroup), 0);
}

TEST_F(DivergenceTest, LearnerErasesALostRecordOfItsUnfinishedCatchUp) {
  Put(cluster_, "shared", "value");
  cluster_.RunFor(5s);
  cluster_.Crash(1);
  cluster_.CommitEpoch([](ClusterMap& map) { map.nodes[1].evicted = true; });
  cluster_.RunFor(1s);
  ASSERT_FALSE(Contains(cluster_.row().voters, Member{1, 1}));
  const LogPosition lost_position = MakePosition(cluster_.row().term, 20);
  cluster_.Appoint(0);
  cluster_.RunFor(1s);
  cluster_.Restart(1);
  cluster_.GetStore(1).InstallRecord(0, {.position = lost_position, .kind = EntryKind::kPut, .key = "lost"},
                                     /*replace_newer=*/false);
  cluster_.RunFor(5s);
  EXPECT_FALSE(cluster_.GetStore(1).Lookup(0, "lost"));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

TEST_P(DivergenceTest, VoterErasesALostRecordOfItsUnfinishedCatchUp) {
  const auto [role, lost_put_count, later_put_count] = GetParam();
  if (role == ReturnRole::kLearner) return;
  Put(cluster_, "shared", "value");
  cluster_.RunFor(5s);
  const LogPosition lost_position = MakePosition(cluster_.row().term, 3 + lost_put_count);
  cluster_.GetStore(1).InstallRecord(0, {.position = lost_position, .kind = EntryKind::kPut, .key = "lost"},
                                     /*replace_newer=*/false);
  cluster_.StopGracefully(1);
  if (later_put_count != 0) cluster_.Appoint(0);
  for (int index = 0; index < later_put_count; ++index) Put(cluster_, "later " + std::to_string(index), "value");
  cluster_.Restart(1);
  cluster_.Appoint(role == ReturnRole::kPrimary ? 1 : 0);
  cluster_.RunFor(5s);
  EXPECT_FALSE(cluster_.GetStore(1).Lookup(0, "lost"));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

INSTANTIATE_TEST_SUITE_P(Gaps, DivergenceTest,
                         testing::Combine(testing::Values(ReturnRole::kLearner, ReturnRole::kVoter,
                                                          ReturnRole::kPrimary),
                                          testing::Values(0, 1, 10), testing::Values(0, 3, 30)));

}  // namespace
}  // namespace kaskade

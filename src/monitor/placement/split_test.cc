// The operator's command and the automatic policy.

#include <gmock/gmock.h>

#include "monitor/placement/group_split.h"
#include "monitor/placement/split_policy.h"
#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using testing::HasSubstr;

class SplitTest : public testing::Test {
 protected:
  static constexpr uint32_t kRootCount = 12;

  void Start(bool splits_automatically) {
    cluster_.options.splits_automatically = splits_automatically;
    cluster_.StartAll();
    cluster_.RunFor(30s);
  }

  AdminReply Split(const std::vector<uint64_t>& groups, bool is_forced = false) {
    return cluster_.CallMonitor({{"command", "split"}, {"group_ids", groups}, {"force", is_forced}});
  }

  void AddNodes(size_t count) {
    while (count-- > 0) cluster_.StartNode(cluster_.AddNode(std::to_string(cluster_.nodes.size() % 3)));
  }

  // The scripted nodes make no voter changes by themselves.
  void FinishMoves() {
    for (const GroupId group : groups_.GetIds()) {
      const GroupRow row = groups_[group];
      RowChangeRequest request{group, row.version, row.voters, /*clear_past_members=*/true};
      const auto added =
          std::ranges::find_if(row.targets, [&](NodeId node) { return !cluster_.map.IsVoter(row, node); });
      const auto removed = std::ranges::find_if(
          request.voters, [&](Member voter) { return voter != row.primary && !Contains(row.targets, voter.node); });
      if (added != row.targets.end() && removed != request.voters.end()) *removed = cluster_.map.GetMember(*added);
      if (request.voters == row.voters && (row.past_members.empty() || added != row.targets.end())) continue;
      cluster_.SendToMonitors(MakeNodePeer(row.primary.node), RowChangeBatch{{request}});
    }
  }

  size_t GetMaxCopyCount() const {
    std::vector<size_t> counts(cluster_.nodes.size());
    for (const GroupRow& row : groups_) {
      for (const Member voter : row.voters) ++counts[voter.node];
    }
    return std::ranges::max(counts);
  }

  MonitorTestCluster cluster_{6, 3, kRootCount};
  const LeafTable& groups_ = cluster_.map.groups;
};

TEST_F(SplitTest, ChildrenGetRowOfParentInNewTermAndSurviveRestartOfMonitors) {
  Start(/*splits_automatically=*/false);
  GroupRow expected = groups_[1];
  ASSERT_EQ(Split({1}).code, StatusCode::kOk);
  EXPECT_EQ(groups_.ListLeaves(1), (std::vector<GroupId>{14, 15}));
  EXPECT_GT(groups_[14].term, expected.term);
  expected.term = groups_[14].term;
  expected.version = RowVersion(expected.term.value());
  EXPECT_EQ(groups_[14], expected);
  EXPECT_EQ(groups_[15], expected);
  EXPECT_EQ(Split({1}).code, StatusCode::kOk);
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.RunFor(10s);
  EXPECT_EQ(cluster_.GetMonitor(0).GetMap().groups.GetIds(), groups_.GetIds());
  EXPECT_EQ(cluster_.GetMonitor(0).CountGroups().clean, kRootCount + 1);
  EXPECT_EQ(cluster_.CallMonitor({{"command", "explain"}, {"group", 1}}).code, StatusCode::kNotFound);
}

TEST_F(SplitTest, CommandChangesNothingIfAnyGroupIsUnknownOrNotClean) {
  Start(/*splits_automatically=*/false);
  for (const uint64_t group : {uint64_t{kRootCount}, uint64_t{1} << 32}) {
    EXPECT_EQ(Split({0, group}).code, StatusCode::kNotFound);
  }
  cluster_.KillNode(groups_[0].voters[1].node);
  cluster_.RunFor(3s);
  EXPECT_THAT(Split({0}).json, HasSubstr("until it is clean"));
  EXPECT_EQ(groups_.GetCount(), kRootCount);
  EXPECT_EQ(Split({0}, /*is_forced=*/true).code, StatusCode::kOk);
  EXPECT_EQ(groups_.GetCount(), kRootCount + 1);
}

TEST_F(SplitTest, NothingSplitsBelowClusterVersion3) {
  Start(/*splits_automatically=*/true);
  MonitorState state = cluster_.GetMonitor(0).GetState();
  state.map.nodes.push_back({.in = true});
  const ReportTable reports(cluster_.options, cluster_.clock, state);
  const SplitPolicy policy(cluster_.options, cluster_.clock, reports);
  EXPECT_FALSE(policy.IsSettled(state));
  state.map.settings.SetVersion(ClusterVersion::kUpgradedServers);
  EXPECT_TRUE(policy.IsSettled(state));
  EpochBuilder builder(state);
  EXPECT_THAT(SplitGroups(builder, reports, {0}, /*is_forced=*/true).message(), HasSubstr("finish-upgrade"));
}

TEST_F(SplitTest, RequestForTermOfUnknownChildSplitsItsParent) {
  Start(/*splits_automatically=*/false);
  cluster_.SendToMonitors(MakeNodePeer(0), TermRequestBatch{{{.group = kRootCount}}});
  cluster_.RunFor(1s);
  EXPECT_TRUE(groups_.IsRetired(0));
}

TEST_F(SplitTest, PolicyKeepsInitialCountUntilNodesAreAdded) {
  Start(/*splits_automatically=*/true);
  EXPECT_EQ(groups_.GetCount(), kRootCount);
  AddNodes(3);
  for (int step = 0; step < 600; ++step) {
    FinishMoves();
    cluster_.RunFor(200ms);
  }
  EXPECT_EQ(groups_.GetCount(), 9 * 33);
  const GroupTree tree = groups_.GetTree();
  EXPECT_EQ(tree.GetDepth(groups_.GetIds().back()) - tree.GetDepth(groups_.GetIds().front()), 1);
}

TEST_F(SplitTest, PolicySplitsOnlyAheadOfMovesAndAtBoundedRate) {
  cluster_.options.max_copies_for_split = 40;
  cluster_.options.moves_per_host = 0;
  Start(/*splits_automatically=*/true);
  AddNodes(24);
  for (int second = 0; second < 60; ++second) {
    const size_t previous_count = GetMaxCopyCount();
    cluster_.RunFor(1s);
    EXPECT_LE(GetMaxCopyCount(), previous_count + 11);
  }
  EXPECT_EQ(GetMaxCopyCount(), 40);
}

TEST_F(SplitTest, PolicySplitsGroupWithManyObjectsUnlessOneHashDominates) {
  cluster_.count_group = [](GroupId group) {
    if (group == 1) return GroupUsage{group, 0, 3'000'001, {}, 10};
    if (group == 2) return GroupUsage{group, 0, 9'000'000, {}, 8'000'000};
    return GroupUsage{group, 0, 3'000'000, {}, 10};
  };
  Start(/*splits_automatically=*/true);
  EXPECT_TRUE(groups_.IsRetired(1));
  EXPECT_EQ(groups_.GetCount(), kRootCount + 1);
}

TEST_F(SplitTest, PolicyIsIdleIfTurnedOffAndDuringMaintenance) {
  cluster_.count_group = [](GroupId group) { return GroupUsage{group, 0, group == 1 ? 4'000'000U : 0U, {}, 1}; };
  Start(/*splits_automatically=*/false);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", true}}).code, StatusCode::kOk);
  cluster_.options.splits_automatically = true;
  for (uint32_t index = 0; index < 3; ++index) cluster_.StartMonitor(index);
  cluster_.RunFor(30s);
  EXPECT_EQ(groups_.GetCount(), kRootCount);
  ASSERT_EQ(cluster_.CallMonitor({{"command", "maintenance"}, {"enabled", false}}).code, StatusCode::kOk);
  cluster_.RunFor(5s);
  EXPECT_EQ(groups_.GetCount(), kRootCount + 1);
}

}  // namespace
}  // namespace kaskade

#include "monitor/admin/group_release.h"

#include <gtest/gtest.h>

#include "support/monitor/test_cluster.h"

namespace kaskade {
namespace {

using nlohmann::json;

// The primary of the only group waits for its third voter.
class GroupReleaseTest : public testing::Test {
 protected:
  GroupReleaseTest() {
    cluster_.StartAll();
    voters_ = GetRow().voters;
    cluster_.nodes[voters_[0].node].edit_health = [](GroupHealth& health) { health.state = GroupState::kPeering; };
    cluster_.KillNode(voters_[2].node);
    cluster_.RunFor(2s);
    ReportWait();
    for (const Member voter : {voters_[0], voters_[1]}) {
      replies_[voter.node] = {.gauges = {{kUnsyncedGroupsGauge, 0}},
                              .groups = {{.member = voter, .row_version = GetRow().version}}};
    }
  }

  const GroupRow& GetRow() const { return cluster_.map.groups[0]; }
  void ReportWait() {
    cluster_.SendToMonitors(MakeNodePeer(voters_[0].node),
                            WaitReport{cluster_.map.epoch, {{0, GetRow().version, {voters_[2].node}}, {UINT32_MAX}}});
    cluster_.RunFor(10ms);
  }
  Result<ReleasePlan> MakePlan() const { return PlanRelease(cluster_.map, {0}, replies_); }
  StatusCode Release(const ReleasePlan& plan) { return cluster_.CallMonitor(MakeReleaseRequest(plan)).code; }
  json ListAwaitedNodes() { return json::parse(cluster_.CallMonitor({{"command", "status"}}).json)["awaited_nodes"]; }

  MonitorTestCluster cluster_{3, 3, 1};
  VoterSet voters_;
  std::map<NodeId, InspectReply> replies_;
};

TEST_F(GroupReleaseTest, RestartsFromTheHighestLogAndKeepsTheAbsentStore) {
  EXPECT_EQ(ListAwaitedNodes(), json::array({{{"node", voters_[2].node}, {"groups", {0}}}}));
  replies_[voters_[1].node].groups[0].last.index = 1;
  ASSERT_EQ(Release(*MakePlan()), StatusCode::kOk);
  EXPECT_EQ(GetRow().lineage, GetRow().term.value());
  EXPECT_EQ(GetRow().lineage_source, voters_[1]);
  EXPECT_EQ(GetRow().voters, (VoterSet{voters_[1], voters_[0]}));
  EXPECT_EQ(GetRow().past_members, std::vector{voters_[2]});
  EXPECT_TRUE(cluster_.map.IsCurrent(voters_[2]));
  EXPECT_TRUE(ListAwaitedNodes().empty());
}

TEST_F(GroupReleaseTest, EachLiveVoterMustConfirmTheWait) {
  const std::vector<std::function<void(InspectReply&)>> edits = {
      [](InspectReply& reply) { reply.gauges[0].value = 1; }, [](InspectReply& reply) { reply.groups.clear(); },
      [](InspectReply& reply) { ++reply.groups[0].lineage; },
      [](InspectReply& reply) { reply.groups[0].row_version = RowVersion(reply.groups[0].row_version.value() - 1); },
      [&](InspectReply& reply) { reply.groups[0].last.term = GetRow().term.value(); }};
  const InspectReply valid_reply = replies_[voters_[1].node];
  for (const auto& edit : edits) {
    edit(replies_[voters_[1].node] = valid_reply);
    EXPECT_EQ(MakePlan().status().code(), StatusCode::kConditionFailed);
  }
  replies_.erase(voters_[1].node);
  EXPECT_EQ(MakePlan().status().code(), StatusCode::kConditionFailed);
}

TEST_F(GroupReleaseTest, LeavesOutAGroupWhoseBestLogIsDamaged) {
  replies_[voters_[0].node].gauges.push_back({kDamagedTailGauge, 0});
  EXPECT_EQ(MakePlan()->groups.at(0).source, voters_[1].node);
  replies_[voters_[0].node].groups[0].last.index = 1;
  EXPECT_TRUE(MakePlan()->groups.empty());
  EXPECT_EQ(MakePlan()->damaged_groups, std::vector<GroupId>{0});
}

TEST_F(GroupReleaseTest, CopyThatMayLackRecordsIsNeverTheSourceAndFailsNoPlan) {
  GroupInspection& damaged_copy = replies_[voters_[0].node].groups[0];
  damaged_copy.lineage = kDamagedLineage;
  damaged_copy.last = replies_[voters_[1].node].groups[0].last;
  ASSERT_TRUE(MakePlan().ok());
  EXPECT_EQ(MakePlan()->groups.at(0).source, voters_[1].node);
  ++damaged_copy.last.index;
  EXPECT_TRUE(MakePlan()->groups.empty());
  EXPECT_EQ(MakePlan()->damaged_groups, std::vector<GroupId>{0});
}

TEST_F(GroupReleaseTest, ReleasesADamagedLogIfNoVoterIsAbsent) {
  cluster_.nodes[voters_[2].node].is_running = true;
  cluster_.RunFor(5s);
  replies_[voters_[2].node] = replies_[voters_[1].node];
  GroupInspection& newest_copy = replies_[voters_[2].node].groups[0];
  newest_copy.member = voters_[2];
  newest_copy.lineage = kDamagedLineage;
  newest_copy.last.index = 2;
  replies_[voters_[0].node].groups[0].last.index = 1;
  replies_[voters_[0].node].gauges.push_back({kDamagedTailGauge, 0});
  const Result<ReleasePlan> plan = MakePlan();
  ASSERT_TRUE(plan.ok()) << plan.status().message();
  ASSERT_EQ(plan->groups.size(), 1);
  EXPECT_EQ(plan->groups[0].source, voters_[0].node);
}

// While it was up, the group may have committed entries without the source.
TEST_F(GroupReleaseTest, ReportFromBeforeABriefReturnOfTheAbsentVoterIsVoid) {
  const ReleasePlan plan = *MakePlan();
  cluster_.nodes[voters_[2].node].is_running = true;
  cluster_.RunFor(5s);
  ASSERT_TRUE(cluster_.map.IsLive(voters_[2]));
  cluster_.KillNode(voters_[2].node);
  cluster_.RunFor(2s);
  ASSERT_EQ(GetRow().version, plan.groups[0].row_version);
  EXPECT_EQ(Release(plan), StatusCode::kConditionFailed);
  ReportWait();
  EXPECT_EQ(Release(plan), StatusCode::kOk);
}

TEST_F(GroupReleaseTest, RefusesAnOutdatedOrInvalidPlan) {
  const ReleasePlan plan = *MakePlan();
  const RowVersion version = GetRow().version;
  for (const GroupRelease release : {GroupRelease{1, version, voters_[0].node},
                                     {0, RowVersion(version.value() + 1), voters_[0].node},
                                     {0, version, voters_[2].node},
                                     {0, version, 1000}}) {
    EXPECT_EQ(Release({plan.epoch, {release}}), StatusCode::kConditionFailed);
  }
  cluster_.StartNode(voters_[1].node);
  cluster_.RunFor(2s);
  ReportWait();
  EXPECT_EQ(Release(plan), StatusCode::kConditionFailed);
  EXPECT_EQ(GetRow().lineage, 0);
}

}  // namespace
}  // namespace kaskade

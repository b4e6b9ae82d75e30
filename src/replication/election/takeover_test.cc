// Rule T. Node 0 is the primary, node 1 its successor, and node 2 the third voter, which makes the offer.

#include <gmock/gmock.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

class TakeoverTest : public testing::Test {
 protected:
  void MakeOffer() { cluster_.StartTakeover(2, 0, 1); }

  // Keeps node 2's offer from node 1, and returns it.
  Message CaptureOffer() {
    std::optional<Message> offer;
    cluster_.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
      if (std::holds_alternative<Offer>(message)) offer = message;
      return std::holds_alternative<Offer>(message);
    });
    MakeOffer();
    cluster_.RunFor(2ms);
    cluster_.SetFilter({});
    return offer.value();
  }

  void DeliverOffer(const Message& offer) {
    cluster_.SendRequest(1, offer, MakeNodePeer(2));
    cluster_.RunFor(30ms);
  }

  // Node 1 wins, but none of its messages arrives.
  void WinUnnoticed() {
    cluster_.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& /*message*/) { return sender == 1; });
    MakeOffer();
    cluster_.RunFor(20ms);
    ASSERT_EQ(CountTakeovers(), 1);
  }

  void RestartNode(NodeId node) {
    cluster_.Crash(node);
    cluster_.Restart(node);
  }

  void MarkDown(NodeId node) {
    cluster_.CommitEpoch([&](ClusterMap& map) { map.nodes[node].up = false; });
  }

  bool Commits(NodeId node, const std::string& value) {
    return cluster_.Write(node, cluster_.MakePut("key", value)).header.code == ReplyCode::kOk;
  }
  uint64_t CountTakeovers() { return cluster_.GetCounter(1, "takeovers"); }

  ScriptedCluster cluster_;
};

TEST_F(TakeoverTest, CostsOneMessageBeforeAnOrdinaryWrite) {
  cluster_.Isolate(0);
  WriteRequest request = cluster_.MakePut("key", "value");
  request.hold = true;
  cluster_.SendRequest(1, std::move(request));
  cluster_.RunFor(2ms);
  const TimePoint start_time = cluster_.now();
  MakeOffer();
  const std::optional<WriteReply> reply = cluster_.AwaitReply<WriteReply>();
  ASSERT_TRUE(reply && reply->header.code == ReplyCode::kOk);
  // The offer, the append, the acknowledgement and the reply.
  EXPECT_EQ(cluster_.now() - start_time, 4 * ScriptedCluster::kNetworkDelay + ScriptedCluster::kSyncDelay);
  EXPECT_EQ(reply->header.row->primary.node, 1);
  EXPECT_EQ(reply->header.row_version, AddToBallot(cluster_.row().version, 1));
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
}

TEST_F(TakeoverTest, WriteInFlightDoesNotWaitForTheSyncOfTheNoOp) {
  const WriteRequest request = cluster_.MakePut("key", "value");
  const TimePoint start_time = cluster_.now();
  cluster_.SendRequest(0, request);
  cluster_.RunFor(3ms);
  cluster_.Isolate(0);
  MakeOffer();
  cluster_.RunFor(2ms);
  ASSERT_EQ(cluster_.Write(1, request).header.code, ReplyCode::kOk);
  EXPECT_LE(cluster_.now() - start_time, 2 * ScriptedCluster::kSyncDelay);
}

TEST_F(TakeoverTest, OldPrimaryFollowsAndCanWinAgain) {
  Put(cluster_, "key", "old");
  MakeOffer();
  cluster_.RunFor(30ms);
  EXPECT_EQ(cluster_.GetCounter(0, "depositions"), 1);
  EXPECT_TRUE(Commits(1, "new"));
  cluster_.Isolate(1);
  cluster_.StartTakeover(2, 1, 0);
  cluster_.RunFor(30ms);
  EXPECT_EQ(cluster_.Read(0, "key"), "new");
}

TEST_F(TakeoverTest, DownMarkOfThePrimaryStartsIt) {
  cluster_.Crash(0);
  cluster_.RunFor(100ms);
  EXPECT_TRUE(Commits(1, "value"));
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
}

TEST_F(TakeoverTest, VoterWhoseOfferIsLostReturnsToTheOldPrimaryWithoutAMonitor) {
  cluster_.Isolate(1);
  MakeOffer();
  cluster_.Write(0, cluster_.MakePut("key", "value"));
  EXPECT_TRUE(Commits(0, "value"));
}

TEST_F(TakeoverTest, PausedSuccessorCostsNoEpochAndOneTimeout) {
  cluster_.Isolate(1);
  MakeOffer();
  cluster_.SendRequest(0, cluster_.MakePut("key", "value"));
  cluster_.RunFor(GroupOptions().takeover_timeout + 20ms);
  EXPECT_EQ(cluster_.Read(0, "key"), "value");
  cluster_.RunFor(2s);
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
}

TEST_F(TakeoverTest, VoterAsksForATermIfNoOfferIsAnswered) {
  cluster_.Isolate(0);
  cluster_.Isolate(1);
  MakeOffer();
  cluster_.RunFor(5 * GroupOptions().resend_interval);
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
  cluster_.RunFor(GroupOptions().resend_interval);
  EXPECT_THAT(cluster_.GetTermRequests(), ElementsAre(Field(&TermRequest::primary, 0)));
}

TEST_F(TakeoverTest, SuccessorWithAHungSyncLeavesTheGroupToTheOldPrimary) {
  cluster_.GetStore(1).SetSyncTimes(/*pending_sync_time=*/GroupOptions().hung_disk_timeout, /*last_sync_time=*/{});
  MakeOffer();
  cluster_.Write(0, cluster_.MakePut("key", "value"));
  EXPECT_TRUE(Commits(0, "value"));
  EXPECT_EQ(CountTakeovers(), 0);
}

TEST_F(TakeoverTest, VoterThatCannotTakeOverAsksForATermAtOnce) {
  cluster_.Crash(2);
  cluster_.Crash(0);
  cluster_.RunFor(20ms);
  ASSERT_THAT(cluster_.GetTermRequests(), Not(IsEmpty()));
  EXPECT_EQ(cluster_.GetTermRequests()[0].primary, kNoNode);
}

TEST_F(TakeoverTest, ThirdVoterThatHasNotCaughtUpAsksForTheSuccessor) {
  cluster_.Isolate(0);
  RestartNode(2);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_THAT(cluster_.GetTermRequests(), ElementsAre(Field(&TermRequest::primary, 1)));
}

TEST_F(TakeoverTest, SuccessorThatHasNotCaughtUpAsksForTheThirdVoter) {
  cluster_.Isolate(0);
  RestartNode(1);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_THAT(cluster_.GetTermRequests(), ElementsAre(Field(&TermRequest::primary, 2)));
}

TEST_F(TakeoverTest, SuccessorWaitsUntilTheDownMarkHasReachedEveryNode) {
  cluster_.HoldMaps(2);
  cluster_.Crash(0);
  cluster_.RunFor(200ms);
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
  cluster_.RunFor(100ms);
  EXPECT_THAT(cluster_.GetTermRequests(), Not(IsEmpty()));
}

TEST_F(TakeoverTest, AdmissionDoesNotWaitForAThirdVoterThatIsOverdue) {
  cluster_.Isolate(1);
  RestartNode(2);
  cluster_.SendRequest(0, cluster_.MakePut("key", "value"));
  cluster_.RunFor(2 * GroupOptions().suspicion_delay);
  EXPECT_THAT(cluster_.GetTermRequests(), ElementsAre(Field(&TermRequest::primary, 0)));
}

TEST_F(TakeoverTest, RestartedFollowerIsAdmittedWithoutANewTerm) {
  RestartNode(2);
  cluster_.RunFor(50ms);
  cluster_.Isolate(1);
  EXPECT_TRUE(Commits(0, "value"));
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
}

TEST_F(TakeoverTest, RebootedFollowerIsAdmittedIfTheThirdVoterWasDownBefore) {
  cluster_.Crash(1);
  cluster_.RunFor(200ms);
  cluster_.CutPower(2);
  cluster_.Restart(2);
  cluster_.RunFor(50ms);
  EXPECT_TRUE(Commits(0, "value"));
  EXPECT_THAT(cluster_.GetTermRequests(), IsEmpty());
}

// Each of the following tests fails with one of the planted bugs in tests/simulation/regressions.txt.

TEST_F(TakeoverTest, VoterThatForgotItsOfferDoesNotCommitWithTheOldPrimary) {
  WinUnnoticed();
  RestartNode(2);
  EXPECT_FALSE(Commits(0, "value"));
  EXPECT_THAT(cluster_.GetTermRequests(), Not(IsEmpty()));
}

// The winner reaches nobody and commits nothing, but its no-op has the highest term.
TEST_F(TakeoverTest, NoOpOfAnUnnoticedWinnerReplacesNoAcknowledgedWrite) {
  WinUnnoticed();
  RestartNode(2);
  const bool is_acknowledged = Commits(0, "value");
  cluster_.Isolate(0);
  cluster_.Appoint(1);
  cluster_.SetFilter({});
  EXPECT_EQ(cluster_.Read(1, "key"), is_acknowledged ? "value" : "absent");
}

TEST_F(TakeoverTest, ThirdVoterWithALostEpochConfirmsNoBoot) {
  const Message offer = CaptureOffer();
  cluster_.DeliverLostEpoch(1);
  RestartNode(2);
  cluster_.RunFor(50ms);
  // Its map lacks the boot, so it accepts the offer.
  cluster_.SetFilter([](NodeId sender, NodeId receiver, const Message& /*message*/) {
    return sender == 1 || (sender == 0 && receiver == 1);
  });
  DeliverOffer(offer);
  ASSERT_EQ(CountTakeovers(), 1);
  EXPECT_FALSE(Commits(0, "value"));
}

TEST_F(TakeoverTest, VoterWithALostEpochConfirmsNoDownMark) {
  cluster_.DeliverLostEpoch(2);
  cluster_.HoldMaps(1);
  MarkDown(1);
  cluster_.RunFor(200ms);
  WinUnnoticed();
  RestartNode(2);
  EXPECT_FALSE(Commits(0, "value"));
}

// The parameter is GroupOptions::max_retained_bytes, which decides between a longer tail and a catch-up.
class LaggingWinnerTest : public testing::TestWithParam<size_t> {};

TEST_P(LaggingWinnerTest, FetchesWhatTheOfferLacksAtOnce) {
  ScriptedCluster cluster({.max_retained_bytes = GetParam()});
  cluster.Isolate(1);
  for (int index = 0; index < 4; ++index) Put(cluster, "key", std::string(100'000, 'v'));
  cluster.Heal();
  cluster.Isolate(0);
  cluster.StartTakeover(2, 0, 1);
  const TimePoint start_time = cluster.now();
  cluster.RunFor(2ms);
  ASSERT_EQ(cluster.Write(1, cluster.MakePut("key", "value")).header.code, ReplyCode::kOk);
  EXPECT_LT(cluster.now() - start_time, GroupOptions().takeover_timeout);
  EXPECT_THAT(cluster.GetTermRequests(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, LaggingWinnerTest, testing::Values(1, GroupOptions().max_retained_bytes));

TEST_P(LaggingWinnerTest, AdoptsTheLogOfTheOldPrimaryIfTheSenderOfTheOfferFails) {
  ScriptedCluster cluster({.max_retained_bytes = GetParam()});
  cluster.Isolate(1);
  for (int index = 0; index < 4; ++index) Put(cluster, "key", std::string(100'000, 'v'));
  Put(cluster, "last", "acknowledged");
  cluster.RunFor(50ms);
  cluster.Heal();
  cluster.Isolate(0);
  cluster.StartTakeover(2, 0, 1);
  cluster.RunFor(3ms);  // The offer, the winner's row and the report under that row.
  cluster.Heal();
  cluster.Isolate(2);
  cluster.RunFor(2s);
  EXPECT_EQ(cluster.Write(1, cluster.MakePut("key", "value")).header.code, ReplyCode::kOk);
  cluster.RunFor(3s);  // A catch-up brings no payloads.
  EXPECT_EQ(cluster.Read(1, "last"), "acknowledged");
}

TEST(CatchingUpVoterTest, OffersABallotAndIgnoresALatePage) {
  ScriptedCluster cluster({.max_retained_bytes = 1});
  cluster.Isolate(2);
  for (int index = 0; index < 4; ++index) Put(cluster, "old", "acknowledged");
  std::optional<Message> page;
  cluster.SetFilter([&](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    const bool is_page = std::holds_alternative<CatchUpReply>(message) || std::holds_alternative<RefillReply>(message);
    if (is_page) page = message;
    return is_page;
  });
  cluster.Heal();
  cluster.RunFor(900ms);
  ASSERT_TRUE(page);
  cluster.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& message) {
    return sender == 0 && std::holds_alternative<Append>(message);
  });
  cluster.StartTakeover(2, 0, 1);
  cluster.SendRequest(2, page.value(), MakeNodePeer(0));
  cluster.RunFor(1ms);
  cluster.Isolate(0);
  EXPECT_EQ(cluster.Write(1, cluster.MakePut("key", "value")).header.code, ReplyCode::kOk);
  EXPECT_EQ(cluster.Read(1, "old"), "acknowledged");
}

TEST_F(TakeoverTest, WinnerThatReachedOnlyTheOldPrimaryIsReplaced) {
  cluster_.SetFilter(
      [](NodeId sender, NodeId receiver, const Message& /*message*/) { return sender == 1 && receiver == 2; });
  MakeOffer();
  cluster_.RunFor(20ms);
  ASSERT_EQ(cluster_.GetCounter(0, "depositions"), 1);
  cluster_.Isolate(1);
  cluster_.RunFor(100ms);
  cluster_.StartTakeover(2, 1, 0);
  cluster_.RunFor(20ms);
  EXPECT_TRUE(Commits(0, "value"));
}

TEST_F(TakeoverTest, OldPrimaryThatFailsBeforeItWinsIsReplaced) {
  cluster_.SetFilter([](NodeId /*sender*/, NodeId /*receiver*/, const Message& message) {
    return std::holds_alternative<Offer>(message);
  });
  MakeOffer();
  cluster_.RunFor(100ms);
  cluster_.Write(0, cluster_.MakePut("key", "value"));
  cluster_.Isolate(0);
  cluster_.SetFilter({});
  cluster_.RunFor(100ms);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_TRUE(Commits(1, "value"));
}

// Node 1 has peered in a ballot between the entry's term and the next one of node 0, so its log would win against
// that of node 2 unless node 2 has the no-op.
TEST_F(TakeoverTest, InheritedEntryWaitsForTheNoOpIfAnotherBallotMayHavePeered) {
  WinUnnoticed();
  cluster_.SendRequest(0, cluster_.MakePut("key", "value"));
  cluster_.SetEditor([](Message& message) {
    if (auto* append = std::get_if<Append>(&message))
      std::erase_if(append->entries, [](const LogEntry& entry) { return entry.index() > 2; });
  });
  cluster_.RunFor(500ms);
  ASSERT_EQ(cluster_.Inspect(2, {.groups = {0}}).groups.at(0).row_version, AddToBallot(cluster_.row().version, 3));
  ASSERT_EQ(cluster_.Inspect(2, {.groups = {0}}).groups.at(0).last.index, 2);
  EXPECT_EQ(cluster_.Inspect(0, {.groups = {0}}).groups.at(0).commit_index, 1);
}

TEST_F(TakeoverTest, ConfirmationFromBeforeTheBootAdmitsNobody) {
  RestartNode(2);
  cluster_.RunFor(50ms);
  WinUnnoticed();
  RestartNode(2);
  EXPECT_FALSE(Commits(0, "value"));
}

TEST_F(TakeoverTest, DownMarkOfTheWinnerAdmitsNobody) {
  WinUnnoticed();
  MarkDown(1);
  RestartNode(2);
  EXPECT_FALSE(Commits(0, "value"));
}

TEST_F(TakeoverTest, NoOfferGoesToAVoterThatIsMarkedDown) {
  MarkDown(1);
  cluster_.RunFor(200ms);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_EQ(CountTakeovers(), 0);
}

TEST_F(TakeoverTest, OfferOfAnEarlierIncarnationIsRejected) {
  const Message offer = CaptureOffer();
  RestartNode(2);
  cluster_.RunFor(50ms);
  cluster_.Isolate(1);
  ASSERT_TRUE(Commits(0, "value"));
  cluster_.SetFilter([](NodeId sender, NodeId /*receiver*/, const Message& /*message*/) { return sender == 0; });
  cluster_.Heal();
  DeliverOffer(offer);
  EXPECT_EQ(CountTakeovers(), 0);
  EXPECT_NE(cluster_.Read(1, "key"), "absent");
}

TEST_F(TakeoverTest, OfferOfAnOlderRowIsRejected) {
  const Message offer = CaptureOffer();
  cluster_.HoldMaps(2);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].past_members.push_back({3, 1}); });
  cluster_.SetFilter([](NodeId /*sender*/, NodeId receiver, const Message& /*message*/) { return receiver == 2; });
  DeliverOffer(offer);
  EXPECT_EQ(CountTakeovers(), 0);
}

TEST_F(TakeoverTest, NewerRowOfTheMapKeepsTheBallot) {
  cluster_.Isolate(0);
  MakeOffer();
  cluster_.RunFor(30ms);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].past_members.push_back({3, 1}); });
  EXPECT_TRUE(Commits(1, "value"));
}

TEST_F(TakeoverTest, VoterWithAPendingMarkMakesNoOffer) {
  cluster_.SetExtraDelay([](const Message& message) {
    const auto* batch = std::get_if<RowChangeBatch>(&message);
    return batch != nullptr && !batch->requests.at(0).voters.empty() ? 1s : 0s;
  });
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 2, 3}; });
  cluster_.RunFor(200ms);
  ASSERT_EQ(cluster_.GetCounter(0, "voter_changes"), 1);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_EQ(CountTakeovers(), 0);
  EXPECT_THAT(cluster_.GetTermRequests(), ElementsAre(Field(&TermRequest::primary, 1)));
}

TEST_F(TakeoverTest, RestartedVoterMakesNoOfferBeforeItHasCaughtUp) {
  cluster_.Isolate(0);
  RestartNode(2);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_EQ(CountTakeovers(), 0);
}

TEST_F(TakeoverTest, WinnerChangesNoVoters) {
  MakeOffer();
  cluster_.RunFor(30ms);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster_.RunFor(200ms);
  // A change that drops a live voter starts only with a new row version.
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].version = RowVersion(map.epoch); });
  cluster_.RunFor(200ms);
  EXPECT_EQ(cluster_.GetCounter(1, "voter_changes"), 0);
  cluster_.Appoint(1);
  cluster_.RunFor(200ms);
  EXPECT_TRUE(Contains(cluster_.row().voters, Member{3, 1}));
}

TEST_F(TakeoverTest, LogOfABallotCountsAsAPromiseAfterARestart) {
  cluster_.Isolate(0);
  MakeOffer();
  cluster_.RunFor(30ms);
  cluster_.Isolate(1);
  RestartNode(2);
  cluster_.RunFor(100ms);
  EXPECT_THAT(cluster_.GetTermRequests(), Not(IsEmpty()));
}

TEST_F(TakeoverTest, PrimaryStartsNoVoterChangeWithoutAMonitor) {
  cluster_.SetMonitored(false);
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 2, 3}; });
  cluster_.RunFor(200ms);
  MakeOffer();
  cluster_.RunFor(20ms);
  EXPECT_EQ(CountTakeovers(), 1);
}

// Nodes 0 and 1 replace each other `count` times without an epoch. Returns the term of the last write.
Term AlternatePrimaries(ScriptedCluster& cluster, NodeId count) {
  Term term = 0;
  for (NodeId index = 0; index < count; ++index) {
    const NodeId successor = (index + 1) % 2;
    cluster.StartTakeover(2, index % 2, successor);
    cluster.RunFor(20ms);
    const WriteReply reply = cluster.Write(successor, cluster.MakePut("key", "value"));
    EXPECT_EQ(reply.header.code, ReplyCode::kOk);
    EXPECT_GT(GetTerm(reply.position), term);
    term = GetTerm(reply.position);
  }
  return term;
}

TEST(BallotRangeTest, GroupTakesOverThousandsOfTimesWithoutAnEpoch) {
  ScriptedCluster cluster;
  cluster.SetMonitored(false);
  EXPECT_EQ(AlternatePrimaries(cluster, 2000), AddToBallot(cluster.row().term, 3000));
  cluster.Appoint(2);
  cluster.RunFor(20ms);
  EXPECT_EQ(cluster.Read(2, "key"), "value");
}

TEST(BallotRangeTest, NarrowTermKeepsItsRangeUnderAWideRowVersion) {
  ScriptedCluster cluster({.ballot_increment = 500}, /*serial_steps=*/0, kFirstBallotEpoch);
  cluster.SkipEpochs((kFirstWideEpoch - kFirstBallotEpoch) / kEpochStride - 1);
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {2, 1, 0}; });
  ASSERT_EQ(cluster.row().version, RowVersion(kFirstWideEpoch));
  cluster.RunFor(20ms);
  EXPECT_EQ(AlternatePrimaries(cluster, 2), Term(kFirstBallotEpoch + 1002));
  cluster.StartTakeover(2, 0, 1);
  cluster.RunFor(20ms);
  EXPECT_EQ(cluster.GetCounter(1, "takeovers"), 1);
  EXPECT_THAT(cluster.GetTermRequests(), Not(IsEmpty()));
}

}  // namespace
}  // namespace kaskade

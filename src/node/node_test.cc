#include "node/node.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "memory_store/memory_store.h"
#include "support/replication/volatile_proof_memory.h"
#include "support/store/memory_witness_storage.h"
#include "support/witness/volatile_witness_proof.h"

namespace kaskade {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId kSelf = 0;
constexpr Epoch kBootEpoch = 5;
constexpr Incarnation kIncarnation(kBootEpoch);
constexpr PeerId kClient = {Role::kClient, 1};

class NodeTest : public testing::Test, public Network {
 protected:
  NodeTest() { node_->Poll(); }

  void Deliver(PeerId sender, Message message) {
    node_->HandleMessage(sender, std::move(message));
    node_->Poll();
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end;) {
      clock_.now = std::min(end, node_->Poll());
      node_->Poll();
    }
  }

  // Removes and returns the messages of type T that were sent to `peer`.
  template <typename T>
  std::vector<T> TakeSent(PeerId peer = MakeMonitorPeer(0)) {
    std::vector<T> taken;
    std::erase_if(sent_[peer], [&](const Message& message) {
      if (const T* body = std::get_if<T>(&message)) taken.push_back(*body);
      return std::holds_alternative<T>(message);
    });
    return taken;
  }

  void ReplyToBoot(BootReply::Outcome outcome, uint32_t monitor = 0) {
    const uint64_t nonce = TakeSent<BootRequest>(MakeMonitorPeer(monitor)).back().boot_nonce;
    Deliver(MakeMonitorPeer(monitor), BootReply{outcome, nonce, kIncarnation, "the reason"});
  }

  static NodeRecord MakeRecord() {
    return {.address = "127.0.0.1:1", .generation = 1, .incarnation = kIncarnation, .up = true};
  }

  void DeliverSnapshot(Epoch epoch) {
    const Member other = {1, 1};
    const GroupRow row = {.version = 1, .term = 1, .primary = other, .voters = {other, {2, 1}}, .targets = {1, 2}};
    const ClusterMap map = {.epoch = epoch, .nodes = {MakeRecord(), MakeRecord(), MakeRecord()}, .groups = {row}};
    Deliver(MakeMonitorPeer(0), MakeMapUpdate(map.MakeSnapshot()));
  }

  void DeliverOwnRecord(const NodeRecord& record) {
    const Epoch epoch = node_->GetMap().epoch;
    Deliver(MakeMonitorPeer(0), MakeMapUpdate({.base_epoch = epoch, .epoch = epoch + 1, .nodes = {{kSelf, record}}}));
  }

  void MarkDown() {
    NodeRecord record = MakeRecord();
    record.up = false;
    DeliverOwnRecord(record);
  }

  void Boot() {
    ReplyToBoot(BootReply::Outcome::kRegistered);
    DeliverSnapshot(kBootEpoch);
    ASSERT_NE(node_->GetDataService(), nullptr);
    ASSERT_THAT(TakeSent<NodeStatus>(), SizeIs(1));
    sent_.clear();
  }

  const NodeOptions options_ = {.id = kSelf, .monitor_count = 3, .seed = 7, .max_retained_delta_rows = 6};
  Clock clock_ = {.now = TimePoint(1h)};
  MemoryStore store_;
  VolatileProofMemory proof_memory_;
  std::map<PeerId, std::vector<Message>> sent_;
  std::map<PeerId, std::string> addresses_;
  MemoryWitnessStorage witness_storage_;
  VolatileWitnessProof witness_proof_;
  WitnessService witness_{/*process_nonce=*/1, witness_storage_, witness_proof_, *this};
  std::unique_ptr<Node> node_ = Node::Create(options_, clock_, store_, proof_memory_, witness_, *this);

 private:
  void SetAddress(PeerId peer, const std::string& address) override { addresses_[peer] = address; }
  void Connect(PeerId /*peer*/) override {}
  void Send(PeerId peer, Message message) override { sent_[peer].push_back(std::move(message)); }
  bool IsCongested(PeerId /*peer*/) const override { return false; }
  void SendDatagram(PeerId /*peer*/, const Message& /*message*/) override {}
  std::vector<Datagram> ReceiveDatagrams() override { return {}; }
};

TEST_F(NodeTest, ClaimsTheEpochOfAPeerIncarnationThatItsMapLacks) {
  Boot();
  Deliver(MakeNodePeer(1), RowNotice{{.sender = {1, 1},
                                      .sender_incarnation = Incarnation(kBootEpoch + 9),
                                      .receiver_incarnation = kIncarnation}});
  Deliver(MakeMonitorPeer(0), StatusRequest{kBootEpoch});
  EXPECT_EQ(TakeSent<NodeStatus>().at(0).newest_row_version, kBootEpoch + 9);
}

// That epoch could replace a lost one in the mark, before any monitor has heard of it.
TEST_F(NodeTest, ClaimsNoPeerIncarnationFromBeyondASkip) {
  Boot();
  Deliver(MakeNodePeer(1),
          RowNotice{{.sender = {1, 1}, .sender_incarnation = 1 << 20, .receiver_incarnation = kIncarnation}});
  Deliver(MakeMonitorPeer(0), StatusRequest{kBootEpoch});
  EXPECT_EQ(TakeSent<NodeStatus>().at(0).newest_row_version, kBootEpoch);
}

// The parameter says whether the restored map arrives as a snapshot.
class LostRowTest : public NodeTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Maps, LostRowTest, testing::Bool());

TEST_P(LostRowTest, IsClaimedUntilTheMapIsRebuilt) {
  constexpr Epoch kLostEpoch = kBootEpoch + 1;
  constexpr Epoch kRestoredEpoch = 1 << 20;
  Boot();
  ClusterMap map = node_->GetMap();
  GroupRow lost_row = map.groups[0];
  lost_row.version = RowVersion(kLostEpoch);
  lost_row.targets = {1, 2, kSelf};
  Deliver(MakeNodePeer(1), RowNotice{{.term = lost_row.term,
                                      .row_version = lost_row.version,
                                      .sender = {1, 1},
                                      .receiver_incarnation = kIncarnation,
                                      .row = lost_row}});
  map.epoch = kRestoredEpoch;
  Deliver(MakeMonitorPeer(0),
          MakeMapUpdate(GetParam() ? map.MakeSnapshot() : MapDelta{.base_epoch = kBootEpoch, .epoch = map.epoch}));
  RunFor(2 * options_.status_interval);
  EXPECT_EQ(TakeSent<NodeStatus>().back().newest_row_version, kLostEpoch);

  map.epoch = 2 * kRestoredEpoch;
  map.groups[0].version = RowVersion(map.epoch);
  Deliver(MakeMonitorPeer(0), MakeMapUpdate(map.MakeSnapshot()));
  EXPECT_EQ(node_->GetMap().epoch, map.epoch);
}

TEST_F(NodeTest, AppliesNoSnapshotWithAnOlderRowThanItsOwnMapHas) {
  Boot();
  ClusterMap map = node_->GetMap();
  GroupRow lost_row = map.groups[0];
  lost_row.version = RowVersion(kBootEpoch + 1);
  lost_row.targets = {1, 2, kSelf};
  Deliver(MakeMonitorPeer(0),
          MakeMapUpdate({.base_epoch = kBootEpoch, .epoch = kBootEpoch + 1, .rows = {{0, lost_row}}}));
  map.epoch = 1 << 20;
  Deliver(MakeMonitorPeer(0), MakeMapUpdate(map.MakeSnapshot()));
  EXPECT_EQ(node_->GetMap().epoch, kBootEpoch + 1);
}

TEST_F(NodeTest, RefusesRequestsPastALimit) {
  Boot();
  Deliver(kClient, ReadRequest{.key = std::string(70000, 'k')});
  EXPECT_EQ(TakeSent<ReadReply>(kClient).at(0).header.code, ReplyCode::kInvalid);
  for (const size_t key_size : {kMaxKeySize, kMaxKeySize + 1}) {
    Deliver(kClient, WriteRequest{.request = {1, 1}, .key = std::string(key_size, 'k')});
    EXPECT_EQ(TakeSent<WriteReply>(kClient).at(0).header.code == ReplyCode::kInvalid, key_size > kMaxKeySize);
  }
}

TEST_F(NodeTest, RefusesRequestsUntilMapReachesBootEpoch) {
  ReplyToBoot(BootReply::Outcome::kRegistered);
  DeliverSnapshot(kBootEpoch - 1);
  EXPECT_EQ(node_->GetDataService(), nullptr);
  Deliver(kClient, WriteRequest{.header = {.tag = 9}, .request = {1, 1}, .key = "key"});
  const auto replies = TakeSent<WriteReply>(kClient);
  ASSERT_THAT(replies, SizeIs(1));
  EXPECT_EQ(replies[0].header.tag, 9);
  EXPECT_EQ(replies[0].header.code, ReplyCode::kNotServing);

  DeliverOwnRecord(MakeRecord());
  EXPECT_NE(node_->GetDataService(), nullptr);
  EXPECT_EQ(addresses_[MakeNodePeer(2)], "127.0.0.1:1");
}

TEST_F(NodeTest, RegistersAgainIfNoMapReachesItsBootEpoch) {
  Deliver(MakeMonitorPeer(0),
          BootReply{BootReply::Outcome::kRegistered, options_.seed, Incarnation(kBootEpoch + 1000)});
  DeliverSnapshot(kBootEpoch - 1);
  sent_.clear();
  RunFor(options_.boot_map_timeout);
  const auto requests = TakeSent<BootRequest>();
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].boot_nonce, options_.seed);

  Deliver(MakeMonitorPeer(0), BootReply{BootReply::Outcome::kRegistered, options_.seed, kIncarnation});
  DeliverOwnRecord(MakeRecord());
  EXPECT_NE(node_->GetDataService(), nullptr);
}

class RepeatedRegistrationTest : public NodeTest {
 protected:
  // The first registration is lost. The node has a map of `map_epoch` before the second one returns `incarnation`.
  void RegisterTwice(Epoch map_epoch, Incarnation incarnation) {
    Deliver(MakeMonitorPeer(0),
            BootReply{BootReply::Outcome::kRegistered, options_.seed, Incarnation(kBootEpoch + 1000)});
    DeliverSnapshot(map_epoch);
    RunFor(options_.boot_map_timeout);
    ASSERT_EQ(node_->GetDataService(), nullptr);
    Deliver(MakeMonitorPeer(0), BootReply{BootReply::Outcome::kRegistered, options_.seed, incarnation});
  }
};

TEST_F(RepeatedRegistrationTest, ServesAtOnceIfTheMapAlreadyHasTheIncarnation) {
  RegisterTwice(kBootEpoch, kIncarnation);
  EXPECT_NE(node_->GetDataService(), nullptr);
  EXPECT_THAT(TakeSent<NodeStatus>(), ElementsAre(testing::Field(&NodeStatus::incarnation, kIncarnation)));
}

TEST_F(RepeatedRegistrationTest, WaitsIfAMapFromALostEpochLacksTheIncarnation) {
  RegisterTwice(kBootEpoch + 999, Incarnation(kBootEpoch + 1));
  EXPECT_EQ(node_->GetDataService(), nullptr);
  EXPECT_FALSE(node_->GetExitStatus());
}

TEST_F(RepeatedRegistrationTest, ForgetsAMapThatHasNotReachedAConfirmedBoot) {
  RegisterTwice(kBootEpoch, Incarnation(kBootEpoch + 1000));
  EXPECT_EQ(TakeSent<MapSubscription>().back().known_epoch, 0);
}

TEST_F(NodeTest, RolledBackStoreIsRenewedOnce) {
  const BootRequest first = TakeSent<BootRequest>().back();
  const BootReply reply = {BootReply::Outcome::kRolledBack, first.boot_nonce};
  Deliver(MakeMonitorPeer(0), reply);
  Deliver(MakeMonitorPeer(1), reply);
  const auto requests = TakeSent<BootRequest>();
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_NE(requests[0].store_id, first.store_id);
  EXPECT_EQ(requests[0].store_id, store_.GetIdentity().store_id);
}

TEST_F(NodeTest, AnswersAsAWitnessBeforeItsBoot) {
  EXPECT_THAT(TakeSent<WitnessStatus>(), SizeIs(1));
  Deliver(MakeMonitorPeer(0), WitnessRequest{.kind = WitnessRequest::Kind::kStore,
                                             .history_id = 1,
                                             .base_epoch = kBootEpoch,
                                             .records = {{.epoch = kBootEpoch, .value = "state"}}});
  EXPECT_TRUE(TakeSent<WitnessReply>().at(0).is_granted);
}

TEST_F(NodeTest, RestartsAfterAnAbandonedEpochAndRegistersWithoutItsLogs) {
  Boot();
  store_.InstallSnapshot(0, {.applied = {kBootEpoch, 3}});
  Deliver(MakeMonitorPeer(0), BootReply{.outcome = BootReply::Outcome::kDiverged, .incarnation = 1});
  EXPECT_FALSE(node_->GetExitStatus());
  Deliver(MakeMonitorPeer(0), BootReply{.outcome = BootReply::Outcome::kDiverged, .incarnation = kIncarnation});
  ASSERT_TRUE(node_->NeedsRestart());

  node_.reset();
  MemoryStore store(store_.GetImage(), {});
  node_ = Node::Create(options_, clock_, store, proof_memory_, witness_, *this);
  node_->Poll();
  const auto find_newest_term = [](const BootRequest& request) {
    return std::ranges::max(request.logs, {}, &StoredLog::last).last.term;
  };
  const BootRequest first_request = TakeSent<BootRequest>(MakeMonitorPeer(1)).at(0);
  EXPECT_EQ(find_newest_term(first_request), kBootEpoch);
  ReplyToBoot(BootReply::Outcome::kDiverged);
  const BootRequest second_request = TakeSent<BootRequest>(MakeMonitorPeer(1)).at(0);
  EXPECT_EQ(find_newest_term(second_request), 0);
  EXPECT_NE(second_request.boot_nonce, first_request.boot_nonce);
  EXPECT_EQ(store.GetImage().FindGroup(0)->snapshot.lineage, kNoLineage);
  node_.reset();
}

TEST_F(NodeTest, RepeatsAnAbortedBootWithItsProofUnlessThatHasRegistered) {
  Boot();
  node_.reset();
  MemoryStore aborted_store(store_.GetImage(), {});
  MemoryStore store(aborted_store.GetImage(), {});
  node_ = Node::Create(options_, clock_, store, proof_memory_, witness_, *this);
  node_->Poll();
  const BootRequest repeated_request = TakeSent<BootRequest>(MakeMonitorPeer(1)).at(0);
  EXPECT_EQ(repeated_request.boot_count, aborted_store.GetIdentity().boot_count);
  EXPECT_NE(GetDiskProofScope(repeated_request), DiskProofScope::kNone);
  ReplyToBoot(BootReply::Outcome::kRolledBack);
  const BootRequest request = TakeSent<BootRequest>(MakeMonitorPeer(1)).at(0);
  EXPECT_EQ(request.boot_count, repeated_request.boot_count + 1);
  EXPECT_EQ(request.store_id, repeated_request.store_id);
  EXPECT_EQ(GetDiskProofScope(request), DiskProofScope::kNone);
  node_.reset();
}

TEST_F(NodeTest, ConfirmsBootAtOnce) {
  ReplyToBoot(BootReply::Outcome::kConfirm);
  EXPECT_THAT(TakeSent<BootRequest>(), ElementsAre(testing::Field(&BootRequest::confirmed_incarnation, kIncarnation)));
}

TEST_F(NodeTest, RefusedBootExitsWithReason) {
  ReplyToBoot(BootReply::Outcome::kRefused);
  EXPECT_THAT(node_->GetExitStatus().value_or(Status()).message(), HasSubstr("the reason"));
}

TEST_F(NodeTest, ExitsIfMostMonitorsRejectItsKey) {
  const Status denial = {StatusCode::kPermissionDenied, "wrong key"};
  node_->HandleDisconnect(MakeMonitorPeer(0), denial);
  node_->HandleDisconnect(MakeMonitorPeer(0), denial);
  EXPECT_FALSE(node_->GetExitStatus());
  node_->HandleDisconnect(MakeMonitorPeer(1), denial);
  EXPECT_THAT(node_->GetExitStatus().value_or(Status()).message(), HasSubstr("wrong key"));
}

TEST_F(NodeTest, AsksOneMonitorAtATimeForSnapshotAndThenSubscribesToAll) {
  ReplyToBoot(BootReply::Outcome::kRegistered, 1);
  EXPECT_THAT(TakeSent<MapSubscription>(MakeMonitorPeer(1)), SizeIs(1));
  RunFor(options_.snapshot_timeout);
  EXPECT_THAT(TakeSent<MapSubscription>(MakeMonitorPeer(2)), SizeIs(1));
  EXPECT_THAT(TakeSent<MapSubscription>(), IsEmpty());
  DeliverSnapshot(kBootEpoch);
  EXPECT_THAT(TakeSent<MapSubscription>(), ElementsAre(testing::Field(&MapSubscription::known_epoch, kBootEpoch)));
}

TEST_F(NodeTest, SubscribesAgainAfterGapOrDisconnect) {
  Boot();
  node_->HandleDisconnect(MakeMonitorPeer(2), {StatusCode::kIoError, "reset"});
  RunFor(options_.monitor_retry_interval);
  EXPECT_THAT(TakeSent<MapSubscription>(MakeMonitorPeer(2)), SizeIs(1));
  Deliver(MakeMonitorPeer(1), MakeMapUpdate({.base_epoch = kBootEpoch + 1, .epoch = kBootEpoch + 2}));
  EXPECT_THAT(TakeSent<MapSubscription>(MakeMonitorPeer(1)), SizeIs(1));
}

TEST_F(NodeTest, FetchesEpochThatProbeRevealed) {
  Boot();
  Deliver(MakeMonitorPeer(0), Probe{.map_epoch = kBootEpoch + 1});
  RunFor(options_.monitor_retry_interval);
  EXPECT_THAT(TakeSent<MapSubscription>(MakeMonitorPeer(1)), SizeIs(1));
}

TEST_F(NodeTest, ServesRetainedDeltasOrSnapshot) {
  Boot();
  for (int count = 0; count < 4; ++count) DeliverOwnRecord(MakeRecord());
  for (const Epoch known_epoch : {kBootEpoch, kBootEpoch + 1, kBootEpoch + 4}) {
    Deliver(kClient, MapRequest{known_epoch});
  }
  const auto updates = TakeSent<MapUpdate>(kClient);
  ASSERT_THAT(updates, SizeIs(3));
  EXPECT_THAT(DecodeDeltas(updates[0]), ElementsAre(testing::Field(&MapDelta::base_epoch, 0)));
  EXPECT_THAT(DecodeDeltas(updates[1]), SizeIs(3));
  EXPECT_THAT(DecodeDeltas(updates[2]), IsEmpty());
}

TEST_F(NodeTest, PassesOnRelayedUpdateOnlyFromMonitor) {
  Boot();
  RelayedMapUpdate relayed{.receivers = {{kSelf, kIncarnation}, {2, kIncarnation}},
                           .update = MakeMapUpdate({.base_epoch = kBootEpoch, .epoch = kBootEpoch + 1})};
  Deliver(MakeNodePeer(1), relayed);
  EXPECT_EQ(node_->GetMap().epoch, kBootEpoch + 1);
  EXPECT_THAT(TakeSent<RelayedMapUpdate>(MakeNodePeer(2)), IsEmpty());
  Deliver(MakeMonitorPeer(0), relayed);
  EXPECT_THAT(TakeSent<RelayedMapUpdate>(MakeNodePeer(2)), SizeIs(1));
  EXPECT_THAT(TakeSent<RelayedMapUpdate>(MakeNodePeer(1)), IsEmpty());
}

TEST_F(NodeTest, IgnoresRelayedUpdateForOtherIncarnation) {
  Boot();
  Deliver(MakeNodePeer(1),
          RelayedMapUpdate{.receivers = {{kSelf, Incarnation(kBootEpoch - 1)}},
                           .update = MakeMapUpdate({.base_epoch = kBootEpoch, .epoch = kBootEpoch + 1})});
  EXPECT_EQ(node_->GetMap().epoch, kBootEpoch);
}

class ForeignRowTest : public NodeTest {
 protected:
  // Changes the row of group 0 in the next epoch, and returns it.
  GroupRow DeliverRow(const TargetSet& targets) {
    const Epoch epoch = node_->GetMap().epoch;
    GroupRow row = GetRow();
    row.version = RowVersion(epoch + 1);
    row.targets = targets;
    Deliver(MakeMonitorPeer(0), MakeMapUpdate({.base_epoch = epoch, .epoch = epoch + 1, .rows = {{0, row}}}));
    return row;
  }

  const GroupRow& GetRow() const { return node_->GetMap().groups[0]; }
};

TEST_F(ForeignRowTest, AreAppliedLaterButServedAtOnce) {
  Boot();
  const GroupRow row = DeliverRow({2, 1});
  EXPECT_NE(GetRow(), row);
  Deliver(kClient, MapRequest{kBootEpoch});
  EXPECT_EQ(DecodeDeltas(TakeSent<MapUpdate>(kClient).at(0)).at(0).rows.at(0).row, row);
  RunFor(2 * options_.foreign_row_delay + options_.liveness.heartbeat_interval);
  EXPECT_EQ(GetRow(), row);
}

TEST_F(ForeignRowTest, AreInSnapshots) {
  Boot();
  const GroupRow row = DeliverRow({2, 1});
  Deliver(kClient, MapRequest{0});
  EXPECT_EQ(DecodeDeltas(TakeSent<MapUpdate>(kClient).at(0)).at(0).rows.at(0).row, row);
}

TEST_F(ForeignRowTest, NeverReplaceRowsThatAddOrRemoveThisNode) {
  Boot();
  DeliverRow({2, 1});
  const GroupRow joined_row = DeliverRow({1, 2, kSelf});
  EXPECT_EQ(GetRow(), joined_row);
  const GroupRow left_row = DeliverRow({1, 2});
  EXPECT_EQ(GetRow(), left_row);
  RunFor(3 * options_.foreign_row_delay);
  EXPECT_EQ(GetRow(), left_row);
}

TEST_F(NodeTest, ExitsIfAnotherProcessTakesItsId) {
  Boot();
  NodeRecord record = MakeRecord();
  record.incarnation = Incarnation(kBootEpoch + 1);
  DeliverOwnRecord(record);
  EXPECT_EQ(node_->GetExitStatus().value_or(Status()).code(), StatusCode::kUnavailable);
}

TEST_F(NodeTest, ExitsIfItsStoreIsDeclaredLost) {
  Boot();
  NodeRecord record = MakeRecord();
  ++record.generation;
  DeliverOwnRecord(record);
  EXPECT_EQ(node_->GetExitStatus().value_or(Status()).code(), StatusCode::kUnavailable);
}

TEST_F(NodeTest, StatusIsRareUnlessMarkedDown) {
  Boot();
  RunFor(options_.status_interval - 1s);
  EXPECT_THAT(TakeSent<NodeStatus>(), IsEmpty());
  MarkDown();
  RunFor(1s);
  EXPECT_THAT(TakeSent<NodeStatus>(), SizeIs(testing::Ge(2)));
}

TEST_F(NodeTest, ReportsSlowDiskAndItsRecovery) {
  Boot();
  store_.SetSyncTimes(options_.slow_sync_time, 1ms);
  RunFor(options_.liveness.heartbeat_interval);
  EXPECT_THAT(TakeSent<NodeStatus>(), ElementsAre(testing::Field(&NodeStatus::slow, true)));
  store_.SetSyncTimes({}, 5s);  // With no further sync, the old sample must not keep the flag.
  RunFor(options_.slow_disk_hold_time + 1s);
  EXPECT_FALSE(TakeSent<NodeStatus>().back().slow);
}

TEST_F(NodeTest, SyncThatSpansASuspensionIsNotSlow) {
  Boot();
  clock_.now += 5s;
  store_.SetSyncTimes(5s, 1ms);
  RunFor(options_.liveness.heartbeat_interval);
  store_.SetSyncTimes({}, 1ms);
  RunFor(options_.status_interval);
  EXPECT_THAT(TakeSent<NodeStatus>(), testing::AllOf(testing::Not(testing::IsEmpty()),
                                                     testing::Each(testing::Field(&NodeStatus::slow, false))));
}

TEST_F(NodeTest, StopWaitsForDownMarkAndRedirects) {
  Boot();
  node_->RequestStop();
  node_->Poll();
  EXPECT_THAT(TakeSent<NodeStatus>(), ElementsAre(testing::Field(&NodeStatus::stopping, true)));
  RunFor(1s);
  MarkDown();
  RunFor(options_.stop_redirect_time - 1ms);
  EXPECT_FALSE(node_->GetExitStatus());
  RunFor(1ms);
  EXPECT_TRUE(node_->GetExitStatus() && node_->GetExitStatus()->ok());
}

TEST_F(NodeTest, StopIsBoundedWithoutAnswer) {
  Boot();
  node_->RequestStop();
  RunFor(options_.stop_timeout);
  EXPECT_TRUE(node_->GetExitStatus());
}

}  // namespace
}  // namespace kaskade

// Rule K: the eviction of payloads, with the counterexamples of spec/eviction.pml.

#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

constexpr uint64_t kReserveBytes = 64 << 10;

class EvictionTest : public testing::Test {
 protected:
  explicit EvictionTest(const GroupOptions& options = {}) : cluster_(options) {
    SetVersion(ClusterVersion::kServersAfter030);
    Put(cluster_, "old", value_);
    cluster_.RunFor(5s);
  }

  void SetVersion(ClusterVersion version) {
    cluster_.CommitEpoch([&](ClusterMap& map) { map.settings.SetVersion(version); });
  }
  void Exhaust(NodeId node) { cluster_.GetStore(node).LimitFreeBytes(kReserveBytes / 4, kReserveBytes); }
  bool IsMissing(NodeId node) { return cluster_.GetStore(node).Lookup(0, "old").value().missing; }

  // Returns once `count` messages of that type have been sent. Each takes `delay`.
  template <typename Delayed>
  void RunUntilDelayed(size_t count, Duration delay) {
    size_t sent_count = 0;
    cluster_.SetExtraDelay([&](const Message& message) {
      if (!std::holds_alternative<Delayed>(message)) return Duration();
      ++sent_count;
      return delay;
    });
    for (int step = 0; step < 2000 && sent_count < count; ++step) cluster_.RunFor(1ms);
    cluster_.SetExtraDelay({});
    ASSERT_EQ(sent_count, count);
  }

  // Drops the replies to later requests than the present one.
  void BlockNewRequests() { cluster_.SetFilter(IsOfType<EvictionRequest>); }

  const std::string value_ = std::string(4096, 'x');
  ScriptedCluster cluster_;
};

TEST_F(EvictionTest, FullVoterKeepsEveryRecordAndSoRemainsAReplica) {
  for (int index = 0; index < 100; ++index) Put(cluster_, "first" + std::to_string(index), value_);
  cluster_.RunFor(5s);
  MemoryStore& store = cluster_.GetStore(2);
  store.LimitFreeBytes(kReserveBytes, kReserveBytes);
  for (int index = 0; index < 300; ++index) {
    Put(cluster_, std::string(200, 'k') + std::to_string(index), value_);
    cluster_.RunFor(50ms);
    store.RunBackgroundWork();
  }
  cluster_.Crash(1);
  cluster_.RunFor(1s);
  EXPECT_EQ(cluster_.Write(0, cluster_.MakeDelete("first0")).header.code, ReplyCode::kOk);
  EXPECT_EQ(store.ScanByKey(0, "k", "", 1000).size(), 300);
  EXPECT_LT(store.CountFreeBytes(), 2 * kReserveBytes);
  EXPECT_EQ(cluster_.Read(0, "old"), value_);
}

TEST_F(EvictionTest, EvictedPayloadReturnsWithTheSpace) {
  Exhaust(2);
  cluster_.RunFor(2s);
  EXPECT_TRUE(IsMissing(2));
  EXPECT_EQ(cluster_.GetState(), GroupState::kDegraded);
  cluster_.GetStore(2).LimitFreeBytes(std::nullopt, 0);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
  EXPECT_EQ(cluster_.GetState(), GroupState::kClean);
}

class TinyBlobEvictionTest : public EvictionTest {
 protected:
  TinyBlobEvictionTest() : EvictionTest({.min_eviction_ratio = 0}) {}
};

TEST_F(TinyBlobEvictionTest, EvictedBlobIsPulledOnlyOnceItFits) {
  constexpr uint64_t kSmallReserveBytes = 16;  // Half of kBlobValue.
  cluster_.Write(0, cluster_.MakeDelete("old"));
  const WriteRequest request = MakeBlobPut(cluster_, {0, 1, 2});
  StageBlob(cluster_, request, {0, 1, 2});
  ASSERT_EQ(cluster_.Write(0, request).header.code, ReplyCode::kOk);
  cluster_.RunFor(5s);
  MemoryStore& store = cluster_.GetStore(2);
  store.LimitFreeBytes(kSmallReserveBytes / 4, kSmallReserveBytes);
  for (int step = 0; step < 100; ++step) {
    cluster_.RunFor(100ms);
    store.RunBackgroundWork();
  }
  EXPECT_TRUE(store.Lookup(0, "key").value().missing);
  EXPECT_EQ(cluster_.GetCounter(2, "recovered_payload_bytes"), 0);
  store.LimitFreeBytes(4 * kSmallReserveBytes, kSmallReserveBytes);
  cluster_.RunFor(3s);
  EXPECT_FALSE(store.Lookup(0, "key").value().missing);
}

TEST_F(EvictionTest, StandInPullsWhatAFullTargetHasEvicted) {
  Exhaust(2);
  cluster_.RunFor(2s);
  ASSERT_TRUE(IsMissing(2));
  cluster_.Crash(1);
  cluster_.CommitEpoch([](ClusterMap& map) {
    map.nodes[1].evicted = map.nodes[2].full = true;
    map.groups[0].stand_in = 3;
  });
  cluster_.RunFor(5s);
  EXPECT_FALSE(IsMissing(3));
}

TEST_F(EvictionTest, NothingIsEvictedBelowVersion4) {
  SetVersion(ClusterVersion::kUpgradedClients);
  Exhaust(2);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
}

TEST_F(EvictionTest, NothingIsEvictedBesideADownOrFullTarget) {
  for (const NodeId node : {1, 2}) Exhaust(node);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(1) || IsMissing(2));
  cluster_.Crash(1);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
}

TEST_F(EvictionTest, DamagedCopyIsNotConfirmed) {
  cluster_.SetFilter(IsOfType<RecoveryRequest>);
  ASSERT_TRUE(cluster_.GetStore(1).CorruptPayload(0, "old"));
  Exhaust(2);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
  EXPECT_TRUE(IsMissing(1));
}

TEST_F(EvictionTest, UnconfirmedPayloadIsEvictedOnceBothTargetsHoldIt) {
  cluster_.SetFilter(IsOfType<RecoveryRequest>);
  ASSERT_TRUE(cluster_.GetStore(1).CorruptPayload(0, "old"));
  Exhaust(2);
  cluster_.RunFor(3s);
  ASSERT_FALSE(IsMissing(2));
  cluster_.SetFilter({});
  cluster_.RunFor(20s);
  EXPECT_FALSE(IsMissing(1));
  EXPECT_TRUE(IsMissing(2));
}

TEST_F(EvictionTest, UnconfirmedPayloadsAreRequestedOneBatchInEachSweep) {
  for (int index = 0; index < 100; ++index) Put(cluster_, std::to_string(index), value_);
  cluster_.RunFor(5s);
  ASSERT_TRUE(cluster_.GetStore(1).CorruptPayload(0, "old"));
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(cluster_.GetStore(1).CorruptPayload(0, std::to_string(index)));
  size_t batch_count = 0;
  cluster_.SetFilter([&](NodeId, NodeId receiver, const Message& message) {
    batch_count += receiver == 0 && std::holds_alternative<EvictionRequest>(message) ? 1 : 0;
    return std::holds_alternative<RecoveryRequest>(message);
  });
  Exhaust(2);
  cluster_.RunFor(10s);
  EXPECT_GE(batch_count, 2);
  EXPECT_LE(batch_count, 11);
}

TEST_F(EvictionTest, OnlyCopyOutsideARackOrAHostIsKept) {
  const auto set_domains = [&](const std::string& racks, const std::string& hosts) {
    cluster_.CommitEpoch([&](ClusterMap& map) {
      for (NodeId node = 0; node < kReplicaCount; ++node) {
        map.nodes[node].rack = racks.substr(node, 1);
        map.nodes[node].host = hosts.substr(node, 1);
      }
    });
    Exhaust(2);
    cluster_.RunFor(3s);
  };
  set_domains("aab", "xyz");
  EXPECT_FALSE(IsMissing(2));
  set_domains("aaa", "xxz");
  EXPECT_FALSE(IsMissing(2));
  set_domains("abb", "xyy");
  EXPECT_TRUE(IsMissing(2));
}

TEST_F(EvictionTest, UnsyncedCopyIsNotConfirmed) {
  cluster_.PauseSyncs(1, 1min);
  Put(cluster_, "old", value_);
  Put(cluster_, "later", "");
  cluster_.RunFor(5s);
  Exhaust(2);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
}

// Node 1 has space only while it answers node 2, so that neither refuses the other for being full.
TEST_F(EvictionTest, TwoTargetsDoNotEvictOnEachOthersConfirmation) {
  Exhaust(1);
  RunUntilDelayed<EvictionReply>(2, 1500ms);
  cluster_.GetStore(1).LimitFreeBytes(std::nullopt, 0);
  Exhaust(2);
  cluster_.RunFor(1300ms);
  Exhaust(1);
  BlockNewRequests();
  cluster_.RunFor(1s);
  EXPECT_FALSE(IsMissing(1) && IsMissing(2));
}

TEST_F(EvictionTest, NewRowVoidsTheConfirmations) {
  Exhaust(2);
  RunUntilDelayed<EvictionReply>(2, 500ms);
  BlockNewRequests();
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {1, 0, 2}; });
  cluster_.RunFor(1s);
  EXPECT_FALSE(IsMissing(2));
}

TEST_F(EvictionTest, RequestOfAnOlderRowIsRefused) {
  cluster_.HoldMaps(2);
  cluster_.SetFilter([](NodeId, NodeId receiver, const Message& message) {
    return receiver == 2 && !std::holds_alternative<EvictionReply>(message);
  });
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {1, 0, 2}; });
  Exhaust(2);
  cluster_.RunFor(3s);
  EXPECT_FALSE(IsMissing(2));
}

}  // namespace
}  // namespace kaskade

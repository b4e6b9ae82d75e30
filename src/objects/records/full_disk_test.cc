// What full disks admit, so that their space can be freed.

#include <gtest/gtest.h>

#include "base/codec.h"
#include "kaskade/batch.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

class FullDiskTest : public testing::TestWithParam<SpaceState> {
 protected:
  FullDiskTest() {
    version_ = cluster_.Write(0, MakeRecord("record", 100, {})).position;
    for (NodeId node = 0; node < 3; ++node) cluster_.GetStore(node).SetSpaceState(GetParam());
    cluster_.RunFor(2s);
  }

  WriteRequest MakeRecord(const std::string& key, size_t size, Condition condition, const std::string& payload = "") {
    WriteRequest request = cluster_.MakePut(key, payload);
    request.metadata = Encode(std::string(kReclaimMetadataName)) + Encode(std::string()) + std::string(size, 'x');
    request.condition = condition;
    return request;
  }

  Condition RequireCurrentVersion() const { return {Condition::Kind::kVersionEquals, version_}; }

  ScriptedCluster cluster_;
  Version version_;
};

TEST_P(FullDiskTest, AdmitsOnlyConditionalPutsWithTheReclaimEntry) {
  EXPECT_EQ(cluster_.Write(0, MakeRecord("record", 100, {})).header.code, ReplyCode::kNoSpace);
  WriteRequest request = MakeRecord("record", 100, RequireCurrentVersion());
  request.metadata.clear();
  EXPECT_EQ(cluster_.Write(0, request).header.code, ReplyCode::kNoSpace);
  EXPECT_EQ(cluster_.Write(0, MakeRecord("record", 90, RequireCurrentVersion(), "payload")).header.code,
            ReplyCode::kOk);
}

TEST_P(FullDiskTest, FollowersStoreThePayloadOfAReclaimingPutAtOnce) {
  const Version version = cluster_.Write(0, MakeRecord("record", 90, RequireCurrentVersion(), "payload")).position;
  cluster_.RunFor(2s);
  for (NodeId node = 0; node < 3; ++node) {
    const StoredObject object = cluster_.GetStore(node).Lookup(0, "record").value();
    EXPECT_TRUE(object.record.position == version && !object.missing) << node;
  }
}

TEST_P(FullDiskTest, BulkPutsEndBeforeTheOtherReclaimingPuts) {
  WriteRequest request = MakeRecord("marker", 0, {Condition::Kind::kAbsent});
  request.metadata = Encode(std::string(kReclaimMetadataName)) + Encode(std::string(kBulkReclaimValue));
  EXPECT_EQ(cluster_.Write(0, request).header.code,
            GetParam() == SpaceState::kFull ? ReplyCode::kOk : ReplyCode::kNoSpace);
}

TEST_P(FullDiskTest, DeleteThatAddsMoreThanItRemovesGetsNoReserve) {
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedClients); });
  for (NodeId node = 0; node < 3; ++node) cluster_.GetStore(node).DenyCredit(SpaceUse::kNewRecord);
  cluster_.RunFor(2s);
  const auto delete_with_side_put = [&](size_t metadata_size) {
    WriteRequest request = cluster_.MakeDelete("record");
    const std::string key = MakeRoutedKey("trash", GetKeyHash("record"));
    request.batch = WriteBatch{.side_writes = {{EntryKind::kPut, key, std::string(metadata_size, 'x')}}};
    return cluster_.Write(0, request).header.code;
  };
  EXPECT_EQ(delete_with_side_put(500), ReplyCode::kNoSpace);
  EXPECT_EQ(delete_with_side_put(50), ReplyCode::kOk);
}

TEST_P(FullDiskTest, DeleteThatCopiesARecordIsLimitedOnlyByTheFileSystems) {
  cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kUpgradedClients); });
  const auto make_key = [](const char* name) { return MakeRoutedKey(name, GetKeyHash("record")); };
  const Version version = cluster_.Write(0, MakeRecord(make_key("older"), 600, {Condition::Kind::kAbsent})).position;
  const auto delete_with_copy = [&](uint64_t follower_bytes) {
    for (NodeId node = 0; node < 3; ++node) {
      cluster_.GetStore(node).DenyCredit(SpaceUse::kUrgent);
      cluster_.GetStore(node).SetAvailableBytes(node == 0 ? uint64_t{1} << 40 : follower_bytes);
    }
    cluster_.RunFor(2s);
    WriteRequest request = cluster_.MakeDelete("record");
    request.batch = WriteBatch{.conditions = {{make_key("older"), KeyCondition::Kind::kVersionEquals, version}},
                               .side_writes = {{EntryKind::kPut, make_key("pointer"), std::string(600, 'x')}}};
    return cluster_.Write(0, request).header.code;
  };
  EXPECT_EQ(delete_with_copy(1 << 20), ReplyCode::kNoSpace);
  EXPECT_EQ(delete_with_copy(uint64_t{1} << 40), ReplyCode::kOk);
}

TEST_P(FullDiskTest, AdmitsThemOnlyWhileRecordsHaveCredit) {
  const Condition absent{Condition::Kind::kAbsent};
  EXPECT_EQ(cluster_.Write(0, MakeRecord("new", 1000, absent)).header.code, ReplyCode::kOk);
  EXPECT_EQ(cluster_.Write(0, MakeRecord("record", 1100, absent)).result, StatusCode::kConditionFailed);
  for (int index = 0; index < 500; ++index) {
    const WriteReply reply = cluster_.Write(0, MakeRecord("record", 100, RequireCurrentVersion()));
    ASSERT_EQ(reply.header.code, ReplyCode::kOk);
    ASSERT_EQ(reply.result, StatusCode::kOk);
    version_ = reply.position;
  }
  for (NodeId node = 0; node < 3; ++node) cluster_.GetStore(node).DenyCredit(SpaceUse::kRecord);
  EXPECT_EQ(cluster_.Write(0, MakeRecord("other", 1000, absent)).header.code, ReplyCode::kNoSpace);
  EXPECT_EQ(cluster_.Write(0, cluster_.MakeDelete("record")).header.code, ReplyCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(States, FullDiskTest, testing::Values(SpaceState::kFull, SpaceState::kExhausted));

}  // namespace
}  // namespace kaskade

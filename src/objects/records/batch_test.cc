#include "kaskade/batch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "support/node/scripted_cluster.h"
#include "wire/batch_rules.h"

namespace kaskade {
namespace {

using enum KeyCondition::Kind;

std::string MakeKey(std::string_view name) { return MakeRoutedKey(name, GetKeyHash("object")); }
std::string EncodeEntry(const std::string& name, const std::string& value) { return Encode(name) + Encode(value); }

// Rule G.
class BatchTest : public testing::Test {
 protected:
  explicit BatchTest(const GroupOptions& options = {}) : cluster_(options) {
    SetVersion(ClusterVersion::kUpgradedClients);
  }

  void SetVersion(ClusterVersion version) {
    cluster_.CommitEpoch([&](ClusterMap& map) { map.settings.SetVersion(version); });
  }

  WriteRequest MakePut(const std::string& key, const WriteBatch& batch, std::string metadata = {}) {
    WriteRequest request = cluster_.MakePut(key, "value");
    request.metadata = std::move(metadata);
    request.batch = batch;
    return request;
  }

  WriteReply Write(WriteRequest request) {
    WriteReply reply = cluster_.Write(cluster_.row().primary.node, std::move(request));
    EXPECT_EQ(reply.header.code, ReplyCode::kOk);
    return reply;
  }

  bool IsTrue(KeyCondition condition) {
    return Write(MakePut(MakeKey("probe"), {.conditions = {std::move(condition)}})).result == StatusCode::kOk;
  }

  std::optional<ObjectRecord> FindObject(const std::string& key, NodeId node = 0) {
    const std::optional<StoredObject> stored = cluster_.GetStore(node).Lookup(0, key);
    return stored && stored->record.kind == EntryKind::kPut ? std::optional(stored->record) : std::nullopt;
  }

  ScriptedCluster cluster_;
};

TEST_F(BatchTest, RecordsShareOnePositionAndTimeOnAllVoters) {
  Write(cluster_.MakePut(MakeKey("old"), "value"));
  const WriteReply reply = Write(MakePut(
      "object", {.side_writes = {{EntryKind::kPut, MakeKey("new"), "m"}, {EntryKind::kDelete, MakeKey("old")}}}));
  Write(cluster_.MakePut("next", ""));  // Carries the commit index.
  cluster_.RunFor(1s);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(FindObject("object", node).value().position, reply.position);
    EXPECT_EQ(FindObject(MakeKey("new"), node).value().position, reply.position);
    EXPECT_EQ(FindObject(MakeKey("new"), node)->modified_unix_us, FindObject("object", node)->modified_unix_us);
    EXPECT_FALSE(FindObject(MakeKey("old"), node));
    EXPECT_THAT(cluster_.GetStore(node).ScanByIndex(0, reply.position.index - 1, 1), testing::SizeIs(3));
  }
  EXPECT_EQ(cluster_.Read(0, MakeKey("new")), "");
}

TEST_F(BatchTest, RetryAfterAFailoverNamesTheSameFailedCondition) {
  const WriteRequest request = MakePut("object", {.conditions = {{"", kAbsent}, {MakeKey("lock"), kPresent}},
                                                  .side_writes = {{EntryKind::kPut, MakeKey("side")}}});
  EXPECT_EQ(ParseFailedCondition(Write(request).result), 1);
  Write(cluster_.MakePut(MakeKey("lock"), ""));
  cluster_.Crash(0);
  cluster_.Appoint(1);
  EXPECT_EQ(ParseFailedCondition(Write(request).result), 1);
  EXPECT_FALSE(FindObject("object", 1));
  EXPECT_FALSE(FindObject(MakeKey("side"), 1));
}

TEST_F(BatchTest, TagConditionsCompareThePrefixOrTheOrder) {
  Write(MakePut("object", {}, EncodeEntry(kTagMetadataName, "bc")));
  EXPECT_TRUE(IsTrue({.key = "object", .kind = kTagStartsWith, .tag = "b"}));
  EXPECT_FALSE(IsTrue({.key = "object", .kind = kTagStartsWith, .tag = "bcd", .or_absent = true}));
  EXPECT_FALSE(IsTrue({.key = "object", .kind = kTagDoesNotStartWith, .tag = "bc"}));
  EXPECT_TRUE(IsTrue({.key = "object", .kind = kTagAtMost, .tag = "bc"}));
  EXPECT_FALSE(IsTrue({.key = "object", .kind = kTagAtMost, .tag = "bb"}));
  EXPECT_FALSE(IsTrue({.key = MakeKey("absent"), .kind = kTagDoesNotStartWith, .tag = "b"}));
  EXPECT_TRUE(IsTrue({.key = MakeKey("absent"), .kind = kTagStartsWith, .tag = "b", .or_absent = true}));
}

TEST_F(BatchTest, AppendedVersionsSortNewestFirstAndSurviveARetry) {
  const WriteRequest request = MakePut(MakeKey("v"), {.options = {.appends_version = true}});
  const Version first = Write(request).position;
  const Version second = Write(MakePut(MakeKey("v"), {.options = {.appends_version = true}})).position;
  EXPECT_EQ(Write(request).position, first);
  const std::vector<ObjectRecord> records = cluster_.GetStore(0).ScanByKey(0, kRoutedKeyPrefix, "", 10);
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(ParseKeyVersion(records[0].key), second);
  EXPECT_EQ(ParseKeyVersion(records[1].key), first);
  EXPECT_EQ(GetKeyHash(records[0].key), GetKeyHash("object"));
  EXPECT_EQ(cluster_.Read(0, records[0].key), "value");
}

TEST_F(BatchTest, PutCanKeepAnEarlierTime) {
  const std::string metadata = EncodeEntry(kMonotonicTimeMetadataName, "");
  Write(MakePut("object", {}, metadata));
  const uint64_t unix_us = FindObject("object").value().modified_unix_us;
  cluster_.RunFor(2s);
  Write(MakePut("object", {.options = {.modified_unix_us = unix_us}}, metadata));
  EXPECT_EQ(FindObject("object").value().modified_unix_us, unix_us);
}

TEST_F(BatchTest, GarbageKeyIsPutOnceItsLastRecordIsGone) {
  const std::string metadata = EncodeEntry(kGarbageKeyMetadataName, MakeKey("garbage"));
  Write(MakePut("object", {}, metadata));
  Write(MakePut("object", {.side_writes = {{EntryKind::kPut, MakeKey("moved"), metadata}}}));
  EXPECT_FALSE(FindObject(MakeKey("garbage")));
  const WriteReply reply = Write(cluster_.MakeDelete(MakeKey("moved")));
  EXPECT_EQ(FindObject(MakeKey("garbage")).value().position, reply.position);
}

TEST_F(BatchTest, GroupLocalKeyIsOneRecordForAllHashesOfTheGroup) {
  Write(cluster_.MakePut(MakeGroupLocalKey("fence", 7), ""));
  EXPECT_TRUE(IsTrue({.key = MakeGroupLocalKey("fence", GetKeyHash("object")), .kind = kPresent}));
  EXPECT_EQ(cluster_.Read(0, MakeGroupLocalKey("fence", 8)), "");
  EXPECT_EQ(cluster_.Write(0, cluster_.MakePut(MakeGroupLocalKey("fence", 7), "x")).header.code, ReplyCode::kInvalid);
}

TEST_F(BatchTest, StoreWithCreditOnlyForDeletesTellsThatAFenceRefusesOne) {
  const std::string fence_key = MakeGroupLocalKey("fence", GetKeyHash("object"));
  Write(cluster_.MakePut(fence_key, ""));
  Write(cluster_.MakePut("object", "value"));
  for (const NodeId node : {0, 1, 2}) cluster_.GetStore(node).DenyCredit(SpaceUse::kUrgent);
  const auto delete_unless_present = [&](const std::string& key) {
    WriteRequest request = cluster_.MakeDelete("object");
    request.batch = WriteBatch{.conditions = {{.key = key, .kind = kAbsent}}};
    return cluster_.Write(0, std::move(request));
  };
  EXPECT_EQ(delete_unless_present("object").header.code, ReplyCode::kOverloaded);
  const WriteReply reply = delete_unless_present(fence_key);
  EXPECT_EQ(reply.header.code, ReplyCode::kOk);
  EXPECT_EQ(reply.result, MakeFailedConditionResult(0));
}

TEST_F(BatchTest, NodeWithAnOlderMapHasTheClientRetry) {
  SetVersion(ClusterVersion::kUpgradedServers);
  EXPECT_EQ(cluster_.Write(0, MakePut("object", {})).header.code, ReplyCode::kNotServing);
}

class PurgedBatchTest : public BatchTest {
 protected:
  PurgedBatchTest() : BatchTest({.tombstone_retention = 2}) {}

  void WriteUntilPurged(LogIndex index) {
    for (int count = 0; cluster_.GetStore(0).GetImage().FindGroup(0)->snapshot.purge_horizon < index; ++count) {
      ASSERT_LT(count, 100);
      Write(cluster_.MakePut("filler", ""));
      cluster_.RunFor(200ms);
    }
  }
};

TEST_F(PurgedBatchTest, UnchangedSinceFailsOnceTheEvidenceIsPurged) {
  const Version start = Write(cluster_.MakePut("object", "")).position;
  EXPECT_TRUE(IsTrue({.key = MakeKey("other"), .kind = kUnchangedSince, .version = start}));
  Write(cluster_.MakePut(MakeKey("other"), ""));
  const Version deletion = Write(cluster_.MakeDelete(MakeKey("other"))).position;
  EXPECT_FALSE(IsTrue({.key = MakeKey("other"), .kind = kUnchangedSince, .version = start}));
  WriteUntilPurged(deletion.index);
  cluster_.GetStore(0).EraseRecord(0, MakeKey("other"));
  EXPECT_FALSE(IsTrue({.key = MakeKey("other"), .kind = kUnchangedSince, .version = start}));
  EXPECT_TRUE(IsTrue({.key = "object", .kind = kUnchangedSince, .version = start}));
}

}  // namespace
}  // namespace kaskade

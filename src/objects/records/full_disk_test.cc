// What full disks admit, so that their space can be freed.

#include <gtest/gtest.h>

#include "base/codec.h"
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
            GetParam() == SpaceState::kFull ? ReplyCode::kOk : ReplyCode::kNoSpace);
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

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

TEST_P(FullDiskTest, BoundsGrowthButNotReplacements) {
  const Condition absent{Condition::Kind::kAbsent};
  size_t admitted_count = 0;
  for (int index = 0; index < 50; ++index) {
    const WriteReply reply = cluster_.Write(0, MakeRecord(std::to_string(index), 1000, absent));
    admitted_count += static_cast<size_t>(reply.header.code == ReplyCode::kOk);
  }
  EXPECT_EQ(admitted_count, GetParam() == SpaceState::kFull ? 32 : 4);
  EXPECT_EQ(cluster_.Write(0, MakeRecord("record", 1100, RequireCurrentVersion())).header.code, ReplyCode::kNoSpace);
  EXPECT_EQ(cluster_.Write(0, MakeRecord("record", 1100, absent)).result, StatusCode::kConditionFailed);
  for (int index = 0; index < 500; ++index) {
    const WriteReply reply = cluster_.Write(0, MakeRecord("record", 100, RequireCurrentVersion()));
    ASSERT_EQ(reply.header.code, ReplyCode::kOk);
    ASSERT_EQ(reply.result, StatusCode::kOk);
    version_ = reply.position;
  }
}

INSTANTIATE_TEST_SUITE_P(States, FullDiskTest, testing::Values(SpaceState::kFull, SpaceState::kExhausted));

}  // namespace
}  // namespace kaskade

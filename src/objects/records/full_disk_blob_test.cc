// Rule L: the end of a staged put on full disks.

#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"

namespace kaskade {
namespace {

class FullDiskBlobTest : public testing::TestWithParam<NodeId> {
 protected:
  FullDiskBlobTest() {
    StageBlob(cluster_, request_, {GetParam()});
    for (NodeId node = 0; node < kReplicaCount; ++node) {
      if (node != GetParam()) cluster_.GetStore(node).SetSpaceState(SpaceState::kExhausted);
    }
    cluster_.RunFor(2s);
  }

  WriteReply Abandon() {
    request_.abandon = true;
    request_.lacks_space = true;
    return cluster_.Write(0, request_);
  }

  ScriptedCluster cluster_;
  WriteRequest request_ = MakeBlobPut(cluster_, {GetParam()});
};

TEST_P(FullDiskBlobTest, BlobOnOneVoterIsRefusedForLackOfSpace) {
  EXPECT_EQ(cluster_.Write(0, request_).header.code, ReplyCode::kNoSpace);
}

TEST_P(FullDiskBlobTest, RefusalIsFinalOnceEveryMemberHoldsIt) {
  cluster_.PauseSyncs(2, 300ms);
  EXPECT_EQ(Abandon().header.code, ReplyCode::kInterrupted);
  cluster_.RunFor(100ms);
  EXPECT_EQ(cluster_.Write(0, request_).header.code, ReplyCode::kInterrupted);
  WriteRequest late_attempt = request_;
  late_attempt.abandon = false;
  late_attempt.lacks_space.reset();
  EXPECT_EQ(cluster_.Write(0, late_attempt).header.code, ReplyCode::kInterrupted);
  cluster_.RunFor(1s);
  EXPECT_EQ(Abandon().result, StatusCode::kUnavailable);
}

TEST_P(FullDiskBlobTest, IsNotSettledBesideADownMember) {
  cluster_.Crash(2);
  cluster_.RunFor(100ms);
  EXPECT_NE(Abandon().header.code, ReplyCode::kOk);
  EXPECT_EQ(cluster_.Inspect(0, {.groups = {0}}).groups.at(0).last.index, 1);
}

INSTANTIATE_TEST_SUITE_P(Holders, FullDiskBlobTest, testing::Values(NodeId{0}, NodeId{1}));

}  // namespace
}  // namespace kaskade

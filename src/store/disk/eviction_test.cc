// Rule K: an evicted payload frees its space, and its record stays.

#include "support/store/fork_fixture.h"

namespace kaskade {
namespace {

// The parameter is the size of the blobs, which are in files or in a pack.
class EvictedBlobTest : public ForkFixture, public testing::WithParamInterface<size_t> {
 protected:
  EvictedBlobTest() {
    CreateWithCommitProofs();
    EXPECT_TRUE(StoreBlobs({put_}).ok());
    store_.AppendAndApply(0, put_);
    WriteCheckpoint();
    store_->EvictPayload(0, "key");
    store_.Sync();
  }

  void ExpectRepair() {
    ASSERT_TRUE(StoreBlobs({put_}).ok());
    store_->RepairPayload(0, "key", put_.record.position, {});
    for (int round = 0; round < 3; ++round) {
      store_.SkipTime(1min);
      WriteCheckpoint();
    }
    Reopen();
    EXPECT_EQ(store_->GetMissingCount(0), 0);
    EXPECT_TRUE(IsBlobIntact(put_.record));
  }

  const LogEntry put_ = MakeBlobPut(1, "key", GetParam());
};

TEST_P(EvictedBlobTest, BlobIsRemovedAndCanBeRepairedAfterAStart) {
  EXPECT_EQ(ReadFormatVersion(), kEvictionFormatVersion);
  EXPECT_TRUE(store_.WaitUntil([&] { return CountBlobs() == 0; }));
  Reopen();
  EXPECT_TRUE(store_->Lookup(0, "key").value().missing);
  ExpectRepair();
}

TEST_P(EvictedBlobTest, RepairBeforeTheRemovalKeepsTheBlob) { ExpectRepair(); }

INSTANTIATE_TEST_SUITE_P(Sizes, EvictedBlobTest, testing::Values(200'000, 2'000'000));

// The parameter says whether a start replays the evictions.
class EvictedInlinePayloadTest : public ForkFixture, public testing::WithParamInterface<bool> {};

TEST_P(EvictedInlinePayloadTest, PayloadsBecomeGarbage) {
  constexpr LogIndex kCount = 200;
  constexpr size_t kSize = 10'000;
  CreateWithCommitProofs();
  for (LogIndex index = 1; index <= kCount; ++index)
    store_.AppendAndApply(0, MakePut(index, std::to_string(index), MakePayload(index, kSize)));
  WriteCheckpoint();
  Reopen();
  const auto get_live_bytes = [&] {
    store_.SkipTime(2s);
    store_.Poll();
    return store_->GetStatistics().used_bytes - store_->GetStatistics().garbage_bytes;
  };
  ASSERT_GE(get_live_bytes(), kCount * kSize);
  for (LogIndex index = 1; index <= kCount; index += 2) store_->EvictPayload(0, std::to_string(index));
  store_.Sync();
  if (GetParam()) Reopen();
  WriteCheckpoint();
  EXPECT_LT(get_live_bytes(), kCount * kSize * 6 / 10);
  Reopen();
  EXPECT_EQ(store_->GetMissingCount(0), kCount / 2);
  for (LogIndex index = 1; index <= kCount; ++index)
    EXPECT_EQ(store_.Read(0, std::to_string(index)).ok(), index % 2 == 0);
}

INSTANTIATE_TEST_SUITE_P(Replay, EvictedInlinePayloadTest, testing::Bool());

}  // namespace
}  // namespace kaskade

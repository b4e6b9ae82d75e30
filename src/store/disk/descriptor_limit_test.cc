// The store under a low RLIMIT_NOFILE. A failed open would end the process.

#include "support/base/scoped_descriptor_limit.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

class DescriptorLimitTest : public StoreFixture {
 protected:
  static constexpr uint64_t kLimit = 128;
  static constexpr uint64_t kBlobCount = kLimit + 10;

  DescriptorLimitTest() { Reopen(); }

  const ScopedDescriptorLimit limit_{kLimit};
  const Bytes data_ = MakePayload(1, Chunk::kMinAttachmentSize);
};

TEST_F(DescriptorLimitTest, AbandonedUploadsLeaveDescriptorsForNewOnes) {
  for (uint64_t index = 1; index <= kBlobCount; ++index) {
    const auto stage = [&](auto done) { store_->StageChunk(0, {1, index}, 0, MakeChunk(data_), done); };
    ASSERT_TRUE(store_.Await<Status>(stage).ok());
  }
  EXPECT_TRUE(store_.StoreBlob(0, {2, 1}, data_).ok());
}

TEST_F(DescriptorLimitTest, MoreUploadsThanDescriptorsComplete) {
  const Bytes chunk = MakePayload(2, (1 << 20) + 100);  // Too large to be staged in memory.
  for (const uint64_t offset : {size_t{0}, chunk.size()}) {
    for (uint64_t index = 1; index <= kBlobCount; ++index) {
      const auto stage = [&](auto done) {
        store_->StageChunk(0, {1, index}, offset, MakeChunk(offset == 0 ? chunk : data_), done);
      };
      ASSERT_TRUE(store_.Await<Status>(stage).ok());
    }
  }
  const uint32_t crc32c = ComputeCrc32c(data_.view(), ComputeCrc32c(chunk.view()));
  for (uint64_t index = 1; index <= kBlobCount; ++index) {
    const auto complete = [&](auto done) {
      store_->CompleteBlob(0, {1, index}, chunk.size() + data_.size(), crc32c, done);
    };
    EXPECT_TRUE(store_.Await<Status>(complete).ok());
  }
}

TEST_F(DescriptorLimitTest, UnsentRepliesHoldAtMostAQuarterOfTheDescriptors) {
  std::vector<Chunk> replies;
  for (uint64_t index = 1; index <= kBlobCount; ++index) {
    ASSERT_TRUE(store_.StoreBlob(0, {1, index}, data_).ok());
    const auto chunk = store_.Await<Result<Chunk>>(
        [&](auto done) { store_->ReadBlobUnverified(0, {1, index}, nullptr, 0, Chunk::kMinAttachmentSize, done); });
    ASSERT_TRUE(chunk.ok()) << chunk.status().message();
    EXPECT_EQ(chunk->crc32c, ComputeCrc32c(data_.view()));
    replies.push_back(*chunk);
  }
  EXPECT_LE(std::ranges::count_if(replies, [](const Chunk& chunk) { return chunk.extent != nullptr; }), kLimit / 4);
}

}  // namespace
}  // namespace kaskade

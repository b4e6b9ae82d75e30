#include "net/attachment_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kaskade {
namespace {

TEST(AttachmentPoolTest, LiveBuffersNeverOverlapAndFreedMemoryIsReused) {
  const auto pool = std::make_shared<AttachmentPool>();
  std::minstd_rand random(1);
  std::vector<Bytes> buffers(8);
  for (int round = 0; round < 500; ++round) {
    Bytes& buffer = buffers[random() % buffers.size()];
    ASSERT_EQ(buffer.view().find_first_not_of(buffer.view().substr(0, 1)), std::string_view::npos);
    char* memory = nullptr;
    buffer = pool->AllocateBuffer(1 + random() % AttachmentPool::kMaxBufferSize, &memory);
    std::fill_n(memory, buffer.size(), static_cast<char>(round));
  }
  EXPECT_LE(pool->GetMappedSize(), (buffers.size() + 1) * 2 * AttachmentPool::kMaxBufferSize);
}

TEST(AttachmentPoolTest, ReturnsIdleMemoryAndKeepsLiveBuffers) {
  const auto pool = std::make_shared<AttachmentPool>();
  TimePoint now(1h);
  EXPECT_EQ(pool->TrimMemory(now), kNever);
  char* memory = nullptr;
  Bytes buffer = pool->AllocateBuffer(100'000, &memory);
  for (int round = 0; round < 3; ++round) now = pool->TrimMemory(now);
  EXPECT_GT(pool->GetMappedSize(), 0);
  buffer = {};
  EXPECT_EQ(pool->TrimMemory(now), kNever);
  EXPECT_EQ(pool->GetMappedSize(), 0);
}

}  // namespace
}  // namespace kaskade

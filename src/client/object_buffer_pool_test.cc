#include "client/object_buffer_pool.h"

#include <gtest/gtest.h>

#include <cstring>

namespace kaskade {
namespace {

constexpr size_t kSize = 8 * ObjectBufferPool::kMinBufferSize + 1;

TEST(ObjectBufferPoolTest, ReusesAFreedBufferForAnySize) {
  const auto pool = std::make_shared<ObjectBufferPool>(4 * kSize);
  pool->AllocateBuffer(kSize).memory[0] = 'x';
  for (const size_t size : {2 * kSize, kSize / 2}) {
    const ObjectBufferPool::Buffer buffer = pool->AllocateBuffer(size);
    EXPECT_EQ(pool->GetIdleSize(), 0);
    EXPECT_EQ(buffer.memory[0], 'x');
    std::memset(buffer.memory, 'x', size);
    EXPECT_EQ(buffer.bytes.view().find_first_not_of('x'), std::string_view::npos);
  }
}

TEST(ObjectBufferPoolTest, KeepsIdleBuffersWithinItsLimitAndOnlyBriefly) {
  const auto pool = std::make_shared<ObjectBufferPool>(kSize);
  std::vector<Bytes> results{pool->AllocateBuffer(kSize).bytes, pool->AllocateBuffer(kSize).bytes};
  TimePoint deadline = pool->TrimMemory(TimePoint(1h));
  results.clear();
  EXPECT_EQ(pool->GetIdleSize(), kSize);
  for (int count = 0; count < 2; ++count) deadline = pool->TrimMemory(deadline);
  EXPECT_EQ(pool->GetIdleSize(), 0);
  EXPECT_EQ(deadline, kNever);
}

TEST(ObjectBufferPoolTest, BufferOutlivesThePool) {
  const ObjectBufferPool::Buffer buffer = std::make_shared<ObjectBufferPool>(kSize)->AllocateBuffer(kSize);
  buffer.memory[kSize - 1] = 'x';
  EXPECT_EQ(buffer.bytes.view().back(), 'x');
}

}  // namespace
}  // namespace kaskade

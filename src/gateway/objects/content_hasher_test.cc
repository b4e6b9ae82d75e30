#include "gateway/objects/content_hasher.h"

#include <gtest/gtest.h>

#include "gateway/runtime/loop_executor.h"

namespace kaskade::gateway {
namespace {

Task<> HashChunks(LoopExecutor& executor, Algorithm algorithm) {
  // Small chunks are hashed inline, but only while no large one is before them.
  const std::vector<size_t> sizes = {100, 1 << 20, 7, 0, 3 << 20, 2 << 20, 300'000, 1};
  ContentHasher hasher(executor, algorithm, true);
  ContentHasher abandoned(executor, algorithm, true);
  std::string content;
  for (const size_t size : sizes) {
    const Bytes chunk = Bytes::FromString(std::string(size, static_cast<char>(content.size() % 251)));
    content += chunk.view();
    co_await hasher.Update(chunk);
  }
  const ContentHasher::Digests digests = co_await hasher.Finish();
  EXPECT_EQ(digests.md5, ComputeDigest(Algorithm::kMd5, content));
  EXPECT_EQ(digests.checksum, ComputeDigest(algorithm, content));
  EXPECT_EQ(digests.sha256, ComputeDigest(Algorithm::kSha256, content));
  const Bytes last_chunk = Bytes::FromString(std::string(size_t{1} << 20, 'x'));
  co_await abandoned.Update(last_chunk);
  executor.GetLoop().Stop();
}

TEST(ContentHasherTest, BackgroundThreadsComputeTheDigestsOfTheWholeContent) {
  for (const Algorithm algorithm : {Algorithm::kNone, Algorithm::kCrc32, Algorithm::kSha256}) {
    const std::unique_ptr<EventLoop> loop = *EventLoop::Create();
    WorkerPool threads("hash", 2);
    LoopExecutor executor(*loop, &threads);
    loop->Post([&] { StartDetached(HashChunks(executor, algorithm)); });
    loop->Run();
    threads.Stop();
  }
}

}  // namespace
}  // namespace kaskade::gateway

#include "gateway/objects/content_hasher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <random>

#include "gateway/objects/hash_pool.h"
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
    HashPool threads(1);
    LoopExecutor executor(*loop, &threads);
    loop->Post([&] { StartDetached(HashChunks(executor, algorithm)); });
    loop->Run();
    threads.Stop();
  }
}

std::string MakeRandomBytes(std::mt19937& generator, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

std::string ComputeOpenSslMd5(std::string_view data) {
  std::string digest(16, '\0');
  EXPECT_EQ(
      EVP_Digest(data.data(), data.size(), reinterpret_cast<uint8_t*>(digest.data()), nullptr, EVP_md5(), nullptr), 1);
  return digest;
}

TEST(Md5Test, MatchesOpenSslForEveryPadding) {
  std::mt19937 generator(1);
  Md5 md5;
  for (size_t size = 0; size < 300; ++size) {
    const std::string data = MakeRandomBytes(generator, size);
    const size_t first_size = generator() % (size + 1);
    md5.Update(data.substr(0, first_size));
    md5.Update(data.substr(first_size));
    EXPECT_EQ(md5.Finish(), ComputeOpenSslMd5(data)) << size;
  }
}

TEST(Md5Test, LanesOfUnequalSizesAndAlignmentsMatchOpenSsl) {
  std::mt19937 generator(2);
  for (size_t round = 0; round < 400; ++round) {
    std::vector<Md5> digests(1 + round % Md5::kMaxLaneCount);
    std::vector<std::string> inputs(digests.size());
    std::vector<Md5::Lane> lanes;
    for (size_t index = 0; index < digests.size(); ++index) {
      inputs[index] = MakeRandomBytes(generator, 100 + generator() % 2000);
      const size_t first_size = generator() % 101;
      digests[index].Update(inputs[index].substr(0, first_size));
      lanes.push_back({&digests[index], std::string_view(inputs[index]).substr(first_size)});
    }
    while (!lanes.empty()) {
      Md5::UpdateLanes(lanes);
      ASSERT_GT(std::erase_if(lanes, [](const Md5::Lane& lane) { return lane.input.empty(); }), 0);
    }
    for (size_t index = 0; index < digests.size(); ++index) {
      EXPECT_EQ(digests[index].Finish(), ComputeOpenSslMd5(inputs[index])) << round;
    }
  }
}

// Single bytes use the tables.
TEST(Crc64Test, FoldingMatchesTheTables) {
  std::mt19937 generator(3);
  for (size_t size = 0; size < 700; ++size) {
    const std::string data = MakeRandomBytes(generator, size + 3);
    Hasher hasher(Algorithm::kCrc64Nvme);
    for (const char& byte : data) hasher.Update({&byte, 1});
    const std::string expected = hasher.Finish();
    hasher.Update(std::string_view(data).substr(0, 3));
    hasher.Update(std::string_view(data).substr(3));
    EXPECT_EQ(hasher.Finish(), expected) << size;
  }
}

Task<> HashRandomChunks(LoopExecutor& executor, unsigned seed, size_t& running_count) {
  std::mt19937 generator(seed);
  const Bytes source = Bytes::FromString(MakeRandomBytes(generator, 400'000));
  ContentHasher hasher(executor, Algorithm::kSha1, true);
  std::string content;
  co_await SwitchExecutor(executor);
  for (unsigned index = 0; index <= seed % 16; ++index) {
    const size_t offset = generator() % 160'000;
    const Bytes chunk = source.Slice(offset, source.size() - offset);
    content += chunk.view();
    co_await hasher.Update(chunk);
  }
  const ContentHasher::Digests digests = co_await hasher.Finish();
  EXPECT_EQ(digests.md5, ComputeOpenSslMd5(content)) << seed;
  EXPECT_EQ(digests.checksum, ComputeDigest(Algorithm::kSha1, content)) << seed;
  EXPECT_EQ(digests.sha256, ComputeDigest(Algorithm::kSha256, content)) << seed;
  if (--running_count == 0) executor.GetLoop().Stop();
}

TEST(ContentHasherTest, MoreUploadsThanLanesGetTheirOwnDigests) {
  for (const size_t thread_count : {1, 3}) {
    const std::unique_ptr<EventLoop> loop = *EventLoop::Create();
    HashPool pool(thread_count);
    LoopExecutor executor(*loop, &pool);
    size_t running_count = 30;
    for (unsigned seed = 0; seed < running_count; ++seed)
      StartDetached(HashRandomChunks(executor, seed, running_count));
    loop->Run();
    pool.Stop();
    EXPECT_EQ(running_count, 0);
  }
}

}  // namespace
}  // namespace kaskade::gateway

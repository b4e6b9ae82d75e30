#include "gateway/cache/object_cache.h"

#include <gtest/gtest.h>

#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

constexpr uint32_t kBlockSize = 1000;
constexpr size_t kCapacity = 20 * (kBlockSize + PayloadCache::kBlockOverhead + 8);

class ObjectCacheTest : public testing::Test {
 protected:
  ObjectCacheTest() { client_.download_chunk_size = 700; }

  PayloadId PutPayload(const std::string& key, size_t size) {
    const std::string data = client_.GenerateRandomHex(size).substr(0, size);
    client_.Run(storage_.Put(key, Bytes::Copy(data), {}));
    return PayloadId::FromInfo(client_.objects.at(key).info);
  }
  std::string GetStoredData(const std::string& key) { return std::string(client_.objects.at(key).data.view()); }

  static Task<std::string> ReadAll(PayloadCache::Reader& reader) {
    for (std::string data;;) {
      const std::string_view chunk = co_await reader.Read();
      if (chunk.empty()) co_return data;
      data += chunk;
    }
  }
  Task<std::string> ReadRange(PayloadId payload, ByteRange range) {
    const auto reader = co_await cache_.payloads.Open(storage_, payload, range);
    if (!reader) co_return "bypassed";
    co_return co_await ReadAll(*reader);
  }
  std::string ReadPayload(const PayloadId& payload) { return client_.Run(ReadRange(payload, {0, payload.size})); }

  FakeClient client_;
  Storage storage_{client_, client_};
  ObjectCache cache_{kCapacity, kBlockSize};
};

TEST_F(ObjectCacheTest, ConcurrentRangesLoadEachBlockOnce) {
  const PayloadId payload = PutPayload("clip", 9500);
  const std::string data = GetStoredData("clip");
  const auto read_range = [&](size_t index) -> Task<> {
    const uint64_t offset = index * 997 % data.size();
    const ByteRange range{offset, 1 + (index * 613 % (data.size() - offset))};
    const std::string result = co_await ReadRange(payload, range);
    EXPECT_EQ(result, data.substr(range.offset, range.length));
  };
  client_.Run(RunConcurrently(client_, 100, read_range, 100));
  EXPECT_EQ(cache_.payloads.GetStatistics().loaded_size, data.size());
  EXPECT_EQ(cache_.payloads.GetStatistics().pinned_size, 0);
}

TEST_F(ObjectCacheTest, ReaderKeepsItsVersionThroughAReplacement) {
  const PayloadId first = PutPayload("clip", 5000);
  const std::string first_data = GetStoredData("clip");
  const auto reader = client_.Run(cache_.payloads.Open(storage_, first, {0, first.size}));
  const PayloadId second = PutPayload("clip", 5000);
  EXPECT_EQ(ReadPayload(second), GetStoredData("clip"));
  EXPECT_EQ(client_.Run(ReadAll(*reader)), first_data);
  EXPECT_EQ(ReadPayload(first), "bypassed");
}

TEST_F(ObjectCacheTest, PinnedBlocksCountTowardTheCapacity) {
  std::vector<std::unique_ptr<PayloadCache::Reader>> readers;
  for (const char* key : {"first", "second"}) {
    readers.push_back(client_.Run(cache_.payloads.Open(storage_, PutPayload(key, 9000), {0, 9000})));
  }
  const PayloadId third = PutPayload("third", 9000);
  EXPECT_EQ(ReadPayload(third), "bypassed");
  readers.pop_back();
  EXPECT_EQ(ReadPayload(third), GetStoredData("third"));
  EXPECT_LE(cache_.payloads.GetStatistics().used_size, kCapacity);
  EXPECT_EQ(client_.Run(ReadAll(*readers.front())), GetStoredData("first"));
}

TEST_F(ObjectCacheTest, LoadEndsWhenItsReadersLeave) {
  const PayloadId payload = PutPayload("clip", 9000);
  const auto open_and_leave = [&]() -> Task<> {
    const ByteRange range{0, payload.size};
    co_await cache_.payloads.Open(storage_, payload, range);
  };
  client_.Run(open_and_leave());
  EXPECT_LT(cache_.payloads.GetStatistics().loaded_size, payload.size);
  EXPECT_EQ(cache_.payloads.GetStatistics().pinned_size, 0);
  EXPECT_EQ(ReadPayload(payload), GetStoredData("clip"));
}

TEST_F(ObjectCacheTest, BlocksWithAWrongTotalChecksumAreDropped) {
  PayloadId payload = PutPayload("clip", 3000);
  payload.write.value().crc32c = ++client_.objects.at("clip").info.crc32c;
  EXPECT_THROW(ReadPayload(payload), S3Error);
  EXPECT_EQ(cache_.payloads.GetStatistics().used_size, 0);
}

TEST_F(ObjectCacheTest, AdmitsOnlyBlocksThatAreReadAgainSoon) {
  PayloadCache& payloads = cache_.payloads;
  for (int pass = 0; pass < 2; ++pass) {
    for (uint64_t offset = 0; offset < 100 * kBlockSize; offset += kBlockSize) {
      EXPECT_FALSE(payloads.RecordRead("scan", {offset, kBlockSize}));
      payloads.RecordMiss(kBlockSize);
    }
  }
  EXPECT_FALSE(payloads.RecordRead("clip", {}));
  EXPECT_TRUE(payloads.RecordRead("clip", {}));
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(payloads.RecordRead("table", {0, kBlockSize / 10}));
  EXPECT_TRUE(payloads.RecordRead("table", {0, kBlockSize / 10}));
}

TEST_F(ObjectCacheTest, HeadsShareOnlyChecksThatStartLater) {
  PutPayload("clip", 1);
  const auto read_repeatedly = [&](size_t index) -> Task<> {
    for (int count = 0; count < 100; ++count) {
      if (index == 0) co_await storage_.Put("clip", Bytes(), Metadata());
      const Version version = client_.objects.at("clip").info.version;
      const std::optional<ObjectInfo> info = co_await cache_.heads.Head(storage_, "clip");
      EXPECT_GE(info.value().version, version);
    }
  };
  client_.Run(RunConcurrently(client_, 20, read_repeatedly));
  EXPECT_LT(client_.read_counts.at("clip"), 500);
  EXPECT_EQ(client_.read_counts.at("clip") + cache_.heads.GetSharedCount(), 2000);
}

TEST_F(ObjectCacheTest, CheckOfAPausedThreadDelaysNoOtherThread) {
  PutPayload("clip", 1);
  FakeClient paused_client;  // Its object is absent, as before the put.
  Storage paused_storage(paused_client, paused_client);
  int found_count = 0;
  const auto read_once = [&](Storage& storage) -> Task<> {
    const std::optional<ObjectInfo> info = co_await cache_.heads.Head(storage, "clip");
    found_count += static_cast<int>(info.has_value());
  };
  const Duration elapsed = client_.ReadClock().now - paused_client.ReadClock().now;
  paused_client.AdvanceTime(elapsed);
  StartDetached(read_once(paused_storage));
  StartDetached(read_once(storage_));
  client_.RunSteps();
  EXPECT_EQ(found_count, 0);
  client_.AdvanceTime(2s);
  StartDetached(read_once(storage_));
  client_.RunSteps();
  EXPECT_EQ(found_count, 2);
  EXPECT_EQ(client_.read_counts.at("clip"), 1);
  paused_client.RunSteps();
  EXPECT_EQ(found_count, 2);
}

TEST_F(ObjectCacheTest, FailedCheckFailsOnlyItsCaller) {
  PutPayload("clip", 1);
  client_.is_unavailable = [&](const std::string& key) { return client_.read_counts.at(key) <= 2; };
  int failure_count = 0;
  const auto read_once = [&](size_t /*index*/) -> Task<> {
    try {
      co_await cache_.heads.Head(storage_, "clip");
    } catch (const S3Error&) {
      ++failure_count;
    }
  };
  client_.Run(RunConcurrently(client_, 10, read_once));
  EXPECT_EQ(failure_count, 2);
}

}  // namespace
}  // namespace kaskade::gateway

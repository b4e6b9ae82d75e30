// The limits on the bytes of a whole client: its memory, and the chunks in flight.

#include "client/flow_control/client_memory.h"

#include <sys/resource.h>

#include <fstream>
#include <set>

#include "support/client/client_fixture.h"

namespace kaskade {
namespace {

class ClientBytesTest : public ClientFixture {
 protected:
  void SetMemoryLimit(size_t limit) {
    memory_ = std::make_shared<ClientMemory>(limit);
    StartClient();
  }

  // Answers the pending reads with the record of `payload_`, and without its bytes.
  void AnswerWithRecord() {
    ObjectRecord record = MakeRecord(1, payload_);
    record.blob = RequestId{1, 1};
    while (std::ranges::any_of(network_.messages,
                               [](const auto& entry) { return std::holds_alternative<ReadRequest>(entry.second); })) {
      AnswerReads(record);
    }
  }

  // Returns their count.
  size_t AnswerChunkRequests() {
    const auto requests = TakeRequests<PayloadRequest>();
    for (const auto& [node, request] : requests) {
      Deliver(node,
              PayloadReply{MakeHeader(request.header.tag), MakeChunk(payload_.substr(request.offset, request.length))});
    }
    return requests.size();
  }

  template <size_t Count>
  void StartGets(std::array<std::optional<Result<Object>>, Count>& results) {
    for (auto& result : results) {
      client_->Get("key", {}, StoreIn(result));
      AnswerWithRecord();
    }
  }

  const std::string payload_ = std::string(size_t{4} * kChunkSize, 'x');
};

TEST_F(ClientBytesTest, GetsWaitForTheBuffersOfOthers) {
  SetMemoryLimit(8 * payload_.size());
  std::array<std::optional<Result<Object>>, 2> results;
  StartGets(results);
  size_t chunk_count = 0;
  for (int round = 0; round < 10 && !results[0]; ++round) chunk_count += AnswerChunkRequests();
  EXPECT_EQ(chunk_count, 4);
  AdvanceTime(20ms);
  while (AnswerChunkRequests() > 0) continue;
  for (const auto& result : results) EXPECT_EQ(result.value()->data.view(), payload_);
}

TEST_F(ClientBytesTest, GetThatFindsNoMemoryTimesOutWithTheCause) {
  SetMemoryLimit(8 * payload_.size());
  const ByteBudget::Reservation of_other_client = memory_->object_buffers->TryReserve(1);
  std::array<std::optional<Result<Object>>, 2> results;
  StartGets(results);
  AdvanceTime(options_.client.timeout + 1s);
  for (const auto& result : results) EXPECT_THAT(result.value().status().message(), testing::HasSubstr("other gets"));
}

TEST_F(ClientBytesTest, DownloadWithoutMemoryFetchesOnlyWhatACallWaitsFor) {
  SetMemoryLimit(1);
  const ByteBudget::Reservation of_other_client = memory_->read_ahead->TryReserve(1);
  std::optional<Result<std::shared_ptr<Download>>> download;
  client_->StartDownload("key", {}, StoreIn(download));
  AnswerWithRecord();
  for (size_t expected_count : {1, 0, 0}) EXPECT_EQ(AnswerChunkRequests(), expected_count);
  for (size_t expected_count : {0, 1, 1, 1}) {
    std::optional<Result<Bytes>> data;
    (**download)->Read(StoreIn(data));
    EXPECT_EQ(AnswerChunkRequests(), expected_count);
    EXPECT_EQ(data.value()->size(), kChunkSize);
  }
}

TEST_F(ClientBytesTest, FullQueueFailsRequestsAlsoIfTheirCallbacksRepeatThem) {
  SetMemoryLimit(1);
  size_t failure_count = 0;
  Callback<Result<ObjectInfo>> repeat = [&](const Result<ObjectInfo>& result) {
    EXPECT_THAT(result.status().message(), testing::HasSubstr("memory"));
    if (++failure_count < 1000) client_->Head("key", repeat);
  };
  for (int count = 0; count < 2; ++count) client_->Head("key", repeat);
  Poll();
  EXPECT_GT(failure_count, 0);
  EXPECT_LT(failure_count, 10);
}

TEST_F(ClientBytesTest, GroupThatWasUnavailableIsProbedAlthoughTheQueueHasNoMemory) {
  map_.nodes[1].up = map_.nodes[2].up = false;
  SetMemoryLimit(1);
  client_->Head("key", [](const auto&) {});
  EXPECT_FALSE(TakeRequests<ReadRequest>().empty());
}

TEST_F(ClientBytesTest, ChunksOfAllTransfersShareAWindowThatSmallRequestsPass) {
  options_.min_transfer_window_size = kChunkSize;
  StartClient();
  std::array<std::optional<Result<Object>>, 10> results;
  StartGets(results);
  for (int count = 0; count < 10; ++count) client_->Put("key", Bytes::Copy(payload_), {}, [](const auto&) {});
  EXPECT_EQ(TakeRequests<PayloadRequest>().size(), 2);
  std::set<std::pair<uint64_t, uint64_t>> chunks;
  for (const auto& sent : TakeRequests<ForwardedStageRequest>())
    chunks.emplace(sent.request.stage.blob.sequence, sent.request.stage.offset);
  EXPECT_EQ(chunks.size(), 2);
  client_->Put("key", Bytes::Copy("small"), {}, [](const auto&) {});
  EXPECT_EQ(TakeRequests<WriteRequest>().size(), 1);
}

TEST_F(ClientBytesTest, ReadOnASlowLinkAsksForNoPartOfABlob) {
  options_.initial_unleased_size = 1;
  StartClient();
  client_->Get("key", {}, [](const auto&) {});
  const ObjectRecord record{.size = payload_.size(), .blob = RequestId{1, 1}};
  EXPECT_TRUE(IsPayloadOmitted(record, 0, TakeRequests<ReadRequest>().at(0).request.length, kInlineLimit));
}

// Runs in a child process, since it limits the address space.
TEST(ClientMemoryDeathTest, LackOfAddressSpaceIsAnError) {
  const auto exhaust_memory = [] {
    constexpr size_t kFreeSize = size_t{256} << 20;
    size_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count;
    const rlimit limit{(page_count * ::getpagesize()) + kFreeSize, RLIM_INFINITY};
    ::setrlimit(RLIMIT_AS, &limit);
    ClientMemory memory(kFreeSize, /*may_allocation_fail=*/true);
    if (memory.AllocateObjectBuffer(16 * kFreeSize, *memory.CreateBufferPool()).code() != StatusCode::kIoError)
      return 1;
    std::vector<Bytes> results;
    char* start = nullptr;
    while (memory.CheckHeadroom(kMaxChunkSize).ok()) results.push_back(Bytes::Allocate(kMaxChunkSize, &start));
    results.clear();
    return memory.CheckHeadroom(kMaxChunkSize).ok() ? 0 : 2;
  };
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's allocator ends the process instead of failing";
#endif
  EXPECT_EXIT(::_exit(exhaust_memory()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace kaskade

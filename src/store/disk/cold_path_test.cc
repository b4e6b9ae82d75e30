// Counts the requests to a modeled device on the paths that find nothing in the page cache.

#include "store/files/modeled_device.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

class ColdPathTest : public StoreFixture {
 protected:
  ColdPathTest() {
    options_.segment_bytes = 4 << 20;
    options_.index_file_bytes = 1 << 20;
    options_.checkpoint_records = 100'000;
    options_.record_cache_bytes = 64 << 20;
    options_.prewrite_bytes = 0;
    CreateWithCommitProofs();
  }
  ~ColdPathTest() override { store_.Close(); }

  void ReopenWithColdCaches() {
    store_.Close();
    device_.reset();
    counters_.read_count = counters_.read_bytes = 0;
    device_.emplace(DeviceKind::kFlash, 64 << 20, counters_);
    Reopen();
  }

  DeviceCounters counters_{};
  std::optional<ModeledDevice> device_;
};

TEST_F(ColdPathTest, PutOfMediumSizeTakesTwoFlushes) {
  ReopenWithColdCaches();
  const auto put = [&](LogIndex index) {
    const LogEntry entry = MakeBlobPut(index, std::to_string(index), 200'000);
    ASSERT_TRUE(StoreBlobs({entry}).ok());
    store_->AppendEntry(0, entry);
    store_.Sync();
    store_->ApplyEntry(0, entry);
  };
  put(1);
  const uint64_t flush_count = counters_.flush_count;
  for (LogIndex index = 2; index < 12; ++index) put(index);
  EXPECT_EQ(counters_.flush_count - flush_count, 20);
}

TEST_F(ColdPathTest, ReplayReadsTheJournalInLargeRequests) {
  constexpr uint64_t kBatchCount = 500;
  constexpr uint64_t kPayloadBytes = 40'000;
  for (LogIndex index = 1; index <= kBatchCount; ++index) {
    store_.AppendAndApply(0, MakePut(index, std::to_string(index), MakePayload(index, kPayloadBytes)));
    store_.Sync();
  }
  ReopenWithColdCaches();
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, kBatchCount);
  EXPECT_LT(counters_.read_count, kBatchCount / 4);
  EXPECT_LT(counters_.read_bytes, kBatchCount * kPayloadBytes * 11 / 10);
}

TEST_F(ColdPathTest, StartLeavesManyBlobFilesToTheFirstAudit) {
  std::vector<LogEntry> entries;
  for (LogIndex index = 1; index <= 5000; ++index) {
    entries.push_back(MakeBlobPut(index, std::to_string(index), 10));
    if (index % 100 != 0) continue;
    ASSERT_TRUE(StoreBlobs(entries).ok());
    for (const LogEntry& entry : std::exchange(entries, {})) store_.AppendAndApply(0, entry);
  }
  store_.Close();
  std::filesystem::remove(ListFiles(GetLayout().blobs()).at(0));
  ReopenWithColdCaches();
  EXPECT_LT(counters_.read_count, 50);
  EXPECT_FALSE(store_->IsAudited(0));
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->IsAudited(0); }));
  EXPECT_EQ(store_->GetMissingCount(0), 1);
}

}  // namespace
}  // namespace kaskade

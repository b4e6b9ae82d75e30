// Store::RetainBlob.

#include "store/files/fault_injection.h"
#include "store/journal/sync_tracker.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr RequestId kBlob{5, 6};
constexpr uint64_t kChunkSize = uint64_t{2} * kBlobBlockSize;

class RetainedBlobTest : public StoreFixture {
 protected:
  RetainedBlobTest() {
    options_.file_system = std::make_shared<SyncTracker>(GetLayout());
    Reopen();
  }

  void StageUntil(uint64_t size) {
    for (uint64_t offset = store_->GetStagedSize(0, kBlob); offset < size; offset += kChunkSize) {
      const Chunk chunk = MakeChunk(data_.Slice(offset, std::min(kChunkSize, size - offset)));
      ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->StageChunk(0, kBlob, offset, chunk, done); }).ok());
    }
  }
  // Stages three chunks and a part of a block.
  void StageRetainedPrefix() {
    StageUntil(kChunkSize);
    ASSERT_TRUE(store_->RetainBlob(0, kBlob));
    StageUntil(3 * kChunkSize + 10);
  }
  Status CompleteBlob() {
    StageUntil(data_.size());
    return store_.Await<Status>(
        [&](auto done) { store_->CompleteBlob(0, kBlob, data_.size(), ComputeCrc32c(data_.view()), done); });
  }
  // Continues with a copy of the files, as a crash leaves them. Call Reopen next.
  void CopyFiles(const fs::path& source) {
    options_.directory = root_ / std::to_string(++copy_count_);
    options_.file_system = nullptr;
    fs::copy(source, options_.directory, fs::copy_options::recursive);
  }
  bool WaitUntilNoStagedFiles() {
    return store_.WaitUntil(
        [&] { return ListFiles(GetLayout().staging()).empty() && ListFiles(GetLayout().staged_checksums()).empty(); });
  }

  const Bytes data_ = MakePayload(1, 6 * kChunkSize + 100);
  int copy_count_ = 0;
};

TEST_F(RetainedBlobTest, IncompleteBlobOutlivesRepeatedCrashes) {
  StageRetainedPrefix();
  for (const uint64_t size : {3 * kChunkSize, 4 * kChunkSize}) {
    CopyFiles(GetLayout().directory);
    Reopen();
    ASSERT_EQ(store_->GetStagedSize(0, kBlob), size);
    StageUntil(size + kChunkSize);
  }
  ASSERT_TRUE(CompleteBlob().ok());
  EXPECT_TRUE(
      IsBlobIntact({.position = {1, 1}, .size = data_.size(), .crc32c = ComputeCrc32c(data_.view()), .blob = kBlob}));
  EXPECT_TRUE(WaitUntilNoStagedFiles());
}

TEST_F(RetainedBlobTest, IdleBlobOutlivesAPowerCut) {
  StageRetainedPrefix();
  const fs::path checksum_path = ListFiles(GetLayout().staged_checksums()).at(0);
  ASSERT_TRUE(store_.WaitUntil([&] { return !ReadUnsyncedOffset(GetLayout(), checksum_path); }));
  CopyFiles(GetLayout().directory);
  const fs::path source = options_.directory;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    CopyFiles(source);
    ASSERT_TRUE(SimulatePowerLoss(options_.directory, seed).ok());
    Reopen();
    EXPECT_EQ(store_->GetStagedSize(0, kBlob), 3 * kChunkSize);
    EXPECT_TRUE(CompleteBlob().ok());
  }
}

TEST_F(RetainedBlobTest, BlobThatACrashHasDamagedIsDropped) {
  StageRetainedPrefix();
  CopyFiles(GetLayout().directory);
  const fs::path source = options_.directory;
  for (const char* directory : {"staging", "staged-checksums"}) {
    CopyFiles(source);
    FlipBit(ListFiles(options_.directory / directory).at(0), 30);
    Reopen();
    EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetStagedSize(0, kBlob) == 0; }, {}));
    EXPECT_TRUE(WaitUntilNoStagedFiles());
  }
}

TEST_F(RetainedBlobTest, ReplacedBlobStaysWhileItIsRetained) {
  ASSERT_TRUE(store_.StoreBlob(0, kBlob, data_).ok());
  LogEntry entry = MakePut(1, "key", data_);
  entry.payload.reset();
  entry.record.blob = kBlob;
  store_.AppendAndApply(0, entry);
  EXPECT_FALSE(store_->RetainBlob(0, kBlob));
  store_.AppendAndApply(0, MakeDelete(2, "key"));
  store_.Sync();
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(store_->RetainBlob(0, kBlob));
    store_.SkipTime(options_.blob_retention / 2);
    store_.Poll();
  }
  EXPECT_TRUE(IsBlobIntact(entry.record));
  EXPECT_TRUE(store_.WaitUntil([&] { return ListFiles(GetLayout().blobs()).empty(); }));
}

}  // namespace
}  // namespace kaskade

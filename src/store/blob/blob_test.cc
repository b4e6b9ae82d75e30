#include "store/files/fault_injection.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

constexpr RequestId kBlob{5, 6};

// The parameter is `packs_blobs`.
class BlobTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  BlobTest() {
    options_.packs_blobs = GetParam();
    Reopen();
  }

  Status Stage(uint64_t offset, uint64_t size) {
    return store_.Await<Status>(
        [&](auto done) { store_->StageChunk(0, kBlob, offset, MakeChunk(data_.Slice(offset, size)), done); });
  }

  Status Complete(uint32_t crc32c) {
    return store_.Await<Status>([&](auto done) { store_->CompleteBlob(0, kBlob, data_.size(), crc32c, done); });
  }

  Result<Chunk> ReadBlob(uint64_t offset, uint32_t length) {
    return store_.Await<Result<Chunk>>([&](auto done) { store_->ReadBlob(0, kBlob, offset, length, done); });
  }

  bool WaitUntilNoBlobFiles() {
    return store_.WaitUntil(
        [&] { return ListFiles(GetLayout().blobs()).empty() && ListFiles(GetLayout().staging()).empty(); });
  }

  const Bytes data_ = MakePayload(1, 3 * 65536);
  const uint32_t crc32c_ = ComputeCrc32c(data_.view());
};

TEST_P(BlobTest, OverlappingSendersStageOneBlob) {
  ASSERT_TRUE(Stage(0, 100'000).ok());
  ASSERT_TRUE(Stage(0, 50'000).ok());
  EXPECT_EQ(store_->GetStagedSize(0, kBlob), 100'000);
  EXPECT_EQ(ReadBlob(0, 10).code(), StatusCode::kNotFound);
  EXPECT_EQ(Stage(100'001, 1).code(), StatusCode::kInvalidArgument);
  ASSERT_TRUE(Stage(50'000, data_.size() - 50'000).ok());
  Status first(StatusCode::kCancelled, "not called");
  store_->CompleteBlob(0, kBlob, data_.size(), crc32c_, [&](Status status) { first = std::move(status); });
  EXPECT_FALSE(store_->HasCompleteBlob(0, kBlob));
  EXPECT_TRUE(Complete(crc32c_).ok());
  EXPECT_TRUE(first.ok());
  Reopen();
  EXPECT_EQ(store_->ListUnusedBlobs(0), std::vector{kBlob});
  for (const uint64_t offset : {0, 65535, 65536, 196'600, 196'608}) {
    EXPECT_TRUE(ReadBlob(offset, 70'000)->data.view() == data_.view().substr(offset, 70'000)) << offset;
  }
}

TEST_P(BlobTest, AlignedAndUnalignedChunksYieldExtentsWithTheChecksumsOfTheirBytes) {
  constexpr size_t kSize = 7 * 65536 + 123;
  const std::shared_ptr<char> memory(static_cast<char*>(std::aligned_alloc(4096, 8 * 65536)), std::free);
  MakePayload(2, kSize).view().copy(memory.get(), kSize);
  const Bytes data(memory, kSize);
  uint64_t staged_size = 0;
  for (const size_t size : {2 * 65536, 65536 + 5, 65536 - 5, 3 * 65536 + 123}) {
    store_->StageChunk(0, kBlob, staged_size, MakeChunk(data.Slice(staged_size, size)), [](const Status&) {});
    staged_size += size;
  }
  const uint32_t crc32c = ComputeCrc32c(data.view());
  ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->CompleteBlob(0, kBlob, kSize, crc32c, done); }).ok());
  EXPECT_EQ(ReadBlob(0, UINT32_MAX)->data, data);

  const std::vector<std::tuple<uint64_t, uint32_t, bool>> cases = {
      {0, 1 << 20, true},    {65536, 131072, true},   {6 * 65536, 1 << 20, true}, {7 * 65536, 65536, false},
      {1, 131072, true},     {0, 70'000, false},      {8 * 65536, 65536, false},  {0, 200'001, true},
      {65535, 131073, true}, {70'001, 1 << 20, true}, {1, 131071, false}};
  for (const auto& [offset, length, is_extent] : cases) {
    const Chunk chunk = *store_.Await<Result<Chunk>>(
        [&](auto done) { store_->ReadBlobUnverified(0, kBlob, nullptr, offset, length, done); });
    const std::string_view expected = data.view().substr(std::min<size_t>(offset, kSize), length);
    std::string bytes(chunk.data.view());
    ASSERT_EQ(chunk.extent != nullptr, is_extent) << offset;
    if (is_extent) {
      bytes.resize(chunk.size());
      ASSERT_EQ(::pread(chunk.extent->descriptor, bytes.data(), bytes.size(), chunk.extent->offset), bytes.size());
    }
    EXPECT_TRUE(bytes == expected) << offset;
    EXPECT_EQ(chunk.crc32c, ComputeCrc32c(expected)) << offset;
  }
}

TEST_P(BlobTest, WrongChecksumDeletesIncompleteBlob) {
  ASSERT_TRUE(Stage(0, data_.size()).ok());
  EXPECT_EQ(Complete(crc32c_ + 1).code(), StatusCode::kCorrupted);
  EXPECT_EQ(store_->GetStagedSize(0, kBlob), 0);
  EXPECT_TRUE(WaitUntilNoBlobFiles());
}

TEST_P(BlobTest, IncompleteBlobsPastTheLimitReplaceOthers) {
  options_.max_staged_blobs = 3;
  Reopen();
  for (uint64_t sequence = 0; sequence < 10; ++sequence) {
    store_->StageChunk(0, {9, sequence}, 0, MakeChunk(data_.Slice(0, 1)), [](const Status&) {});
  }
  uint64_t staged_size = 0;
  for (uint64_t sequence = 0; sequence < 10; ++sequence) staged_size += store_->GetStagedSize(0, {9, sequence});
  EXPECT_EQ(staged_size, 3);
  EXPECT_TRUE(store_.StoreBlob(0, kBlob, data_).ok());
}

TEST_P(BlobTest, IncompleteBlobOutlivesRestartsAndIsReadable) {
  const auto read_staged = [&](uint64_t offset, uint32_t length) {
    return store_.Await<Result<Chunk>>(
        [&](auto done) { store_->ReadBlobUnverified(0, kBlob, nullptr, offset, length, done); });
  };
  uint64_t size = 0;
  for (const uint64_t added_size : {65536, 0, 1000, 70000}) {
    ASSERT_TRUE(Stage(size, added_size).ok());
    size += added_size;
    Reopen();
    ASSERT_EQ(store_->GetStagedSize(0, kBlob), size);
    const Result<Chunk> chunk = read_staged(10, size - 10);
    EXPECT_TRUE(chunk.ok() && chunk->data.view() == data_.view().substr(10, size - 10));
    EXPECT_EQ(read_staged(10, size).code(), StatusCode::kNotFound);
  }
  EXPECT_EQ(ReadBlob(0, 1).code(), StatusCode::kNotFound);
  ASSERT_TRUE(Stage(size, data_.size() - size).ok());
  ASSERT_TRUE(Complete(crc32c_).ok());
  Reopen();
  const Result<Chunk> chunk = ReadBlob(0, data_.size());
  EXPECT_TRUE(chunk.ok() && chunk->data.view() == data_.view());
}

TEST_P(BlobTest, IncompleteBlobThatWasDamagedDuringAStopIsNotCompleted) {
  const Bytes data = MakePayload(2, (2 << 20) + 100);
  const auto complete_blob = [&](auto done) {
    store_->CompleteBlob(0, kBlob, data.size(), ComputeCrc32c(data.view()), done);
  };
  for (const uint64_t damaged_offset : {size_t{0}, data.size() - 1}) {
    ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->StageChunk(0, kBlob, 0, MakeChunk(data), done); }).ok());
    store_.Close();
    FlipBit(GetLayout().GetSuspendedBlobPath(0, kBlob), damaged_offset);
    Reopen();
    ASSERT_EQ(store_.Await<Status>(complete_blob).code(), StatusCode::kCorrupted) << damaged_offset;
    EXPECT_EQ(store_->GetStagedSize(0, kBlob), 0);
    EXPECT_TRUE(WaitUntilNoBlobFiles());
  }
  ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->StageChunk(0, kBlob, 0, MakeChunk(data), done); }).ok());
  Reopen();
  EXPECT_TRUE(store_.Await<Status>(complete_blob).ok());
}

TEST_P(BlobTest, RestartKeepsOnlyTheWrittenChunksOfAnIncompleteBlob) {
  ASSERT_TRUE(Stage(0, 70000).ok());
  for (uint64_t offset = 70000; offset < 170000; offset += 100) {
    store_->StageChunk(0, kBlob, offset, MakeChunk(data_.Slice(offset, 100)), [](const Status&) {});
  }
  Reopen();
  const uint64_t size = store_->GetStagedSize(0, kBlob);
  ASSERT_GE(size, 65536);
  ASSERT_TRUE(Stage(size, data_.size() - size).ok());
  ASSERT_TRUE(Complete(crc32c_).ok());
  const Result<Chunk> chunk = ReadBlob(0, data_.size());
  EXPECT_TRUE(chunk.ok() && chunk->data.view() == data_.view());
}

TEST_P(BlobTest, IdleIncompleteBlobExpires) {
  ASSERT_TRUE(Stage(0, 1000).ok());
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetStagedSize(0, kBlob) == 0; }, 1min));
  EXPECT_TRUE(WaitUntilNoBlobFiles());
}

TEST_P(BlobTest, ReplacedBlobStaysReadableUntilRetentionEnds) {
  options_.blob_retention = 1h;
  Reopen();
  ASSERT_TRUE(store_.StoreBlob(0, kBlob, data_).ok());
  LogEntry entry = MakePut(1, "key", data_);
  entry.payload.reset();
  entry.record.blob = kBlob;
  store_.AppendAndApply(0, entry);
  store_.AppendAndApply(0, MakeDelete(2, "key"));
  store_.Sync();
  EXPECT_FALSE(store_->HasCompleteBlob(0, kBlob));
  EXPECT_EQ(ReadBlob(0, UINT32_MAX)->data, data_);
  EXPECT_TRUE(store_.WaitUntil([&] { return ListFiles(GetLayout().blobs()).empty(); }, 10min));
  EXPECT_EQ(ReadBlob(0, 10).code(), StatusCode::kNotFound);
}

TEST_P(BlobTest, RefusalDuringCompletionCancelsIt) {
  ASSERT_TRUE(Stage(0, data_.size()).ok());
  const Status status = store_.Await<Status>([&](auto done) {
    store_->CompleteBlob(0, kBlob, data_.size(), crc32c_, done);
    store_.AppendAndApply(0, {.record = {.position = {1, 1}, .kind = EntryKind::kRefusal}, .request = kBlob});
  });
  EXPECT_EQ(status.code(), StatusCode::kCancelled);
  EXPECT_FALSE(store_->HasCompleteBlob(0, kBlob));
  EXPECT_TRUE(WaitUntilNoBlobFiles());
}

TEST_P(BlobTest, UnsyncedGroupDeletionKeepsOtherBlobs) {
  ASSERT_TRUE(store_.StoreBlob(0, {7, 7}, data_).ok());
  store_.Sync();  // GetDurableSequence advances only after a first request.
  ASSERT_TRUE(Stage(0, data_.size()).ok());
  const Status status = store_.Await<Status>([&](auto done) {
    store_->CompleteBlob(0, kBlob, data_.size(), crc32c_, done);
    store_->DeleteGroup(0);
  });
  EXPECT_EQ(status.code(), StatusCode::kCancelled);
  ASSERT_TRUE(store_.WaitUntil([&] { return ListPayloads(GetLayout())->size() <= 1; }, {}));
  const bool is_kept = ListPayloads(GetLayout())->size() == 1;
  // On a slow machine a checkpoint may already have made the deletion durable.
  const Sequence durable_sequence = store_->GetDurableSequence();
  EXPECT_TRUE(is_kept || durable_sequence == store_->RequestSync());
}

TEST_P(BlobTest, GroupDeletionDuringCompletionCancelsIt) {
  ASSERT_TRUE(Stage(0, data_.size()).ok());
  const Status status = store_.Await<Status>([&](auto done) {
    store_->CompleteBlob(0, kBlob, data_.size(), crc32c_, done);
    store_->DeleteGroup(0);
  });
  EXPECT_EQ(status.code(), StatusCode::kCancelled);
  EXPECT_TRUE(WaitUntilNoBlobFiles());
}

INSTANTIATE_TEST_SUITE_P(Packs, BlobTest, testing::Bool());

}  // namespace
}  // namespace kaskade

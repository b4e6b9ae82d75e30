// Bit flips, lost files and failed syncs.

#include <gmock/gmock.h>

#include <atomic>

#include "base/status.h"
#include "store/files/fault_injection.h"
#include "support/store/random_workload.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

class DamageTest : public StoreFixture {
 protected:
  DamageTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    options_.checkpoint_records = 1000;
  }

  void WriteSyncedPuts(LogIndex first_index, LogIndex last_index) {
    for (LogIndex index = first_index; index <= last_index; ++index) {
      store_.AppendAndApply(0, MakePut(index, fmt::format("key-{}", index), MakePayload(index, 500)));
      store_.Sync();
    }
  }

  // Flips a bit of the only stored copy of `bytes`.
  void DamageBytes(std::string_view bytes) {
    for (const fs::path& path : ListFiles(options_.directory)) {
      std::string content(fs::file_size(path), '\0');
      ASSERT_TRUE((*File::Open(path))->Read(0, content).ok());
      if (const size_t offset = content.find(bytes); offset != std::string::npos) return FlipBit(path, offset);
    }
    FAIL() << "the bytes are not stored";
  }

  bool ReopenReportsLoss() {
    const StoreIdentity previous = store_->GetIdentity();
    Reopen();
    const StoreIdentity current = store_->GetIdentity();
    const bool has_reported_loss = current.boot_count != previous.boot_count + 1;
    EXPECT_EQ(current.store_id != previous.store_id, has_reported_loss);
    return has_reported_loss;
  }
};

TEST_F(DamageTest, DamagedAppliedPayloadOnlyBecomesMissing) {
  Reopen();
  WriteSyncedPuts(1, 5);
  DamageBytes(MakePayload(3, 500).view());
  EXPECT_FALSE(ReopenReportsLoss());
  EXPECT_EQ(store_.Read(0, "key-3", 400, 10).code(), StatusCode::kCorrupted);
  EXPECT_EQ(store_->ScanMissing(0, 0, 10).at(0).key, "key-3");
  store_->RepairPayload(0, "key-3", {1, 3}, MakePayload(3, 500));
  EXPECT_FALSE(ReopenReportsLoss());
  EXPECT_EQ(store_.Read(0, "key-3")->data, MakePayload(3, 500));
}

TEST_F(DamageTest, DamagedTailPayloadCostsOnlyThatPayloadAndCanBeRepaired) {
  Reopen();
  for (LogIndex index = 1; index <= 5; ++index) store_->AppendEntry(0, MakePut(index, "key", MakePayload(index, 500)));
  store_.Sync();
  DamageBytes(MakePayload(3, 500).view());
  const auto reopen_and_list_damaged_indexes = [&] {
    EXPECT_FALSE(ReopenReportsLoss());
    const std::vector<LogEntry> tail = store_->TakeRecoveredGroups().at(0).tail;
    EXPECT_EQ(tail.size(), 5);
    std::vector<LogIndex> indexes;
    for (const LogEntry& entry : tail) {
      if (entry.LacksPayload()) indexes.push_back(entry.index());
      EXPECT_TRUE(!entry.payload || *entry.payload == MakePayload(entry.index(), 500));
    }
    return indexes;
  };
  EXPECT_THAT(reopen_and_list_damaged_indexes(), testing::ElementsAre(3));
  EXPECT_THAT(reopen_and_list_damaged_indexes(), testing::ElementsAre(3));
  store_->RepairTailEntry(0, MakePut(3, "key", MakePayload(3, 500)));
  store_.Sync();
  EXPECT_THAT(reopen_and_list_damaged_indexes(), testing::IsEmpty());
  for (LogIndex index = 1; index <= 3; ++index) store_->ApplyEntry(0, MakePut(index, "key", MakePayload(index, 500)));
  EXPECT_EQ(store_.Read(0, "key")->data, MakePayload(3, 500));
}

TEST_F(DamageTest, DestroyedLastSyncedBatchIsReportedAsLoss) {
  Reopen();
  WriteSyncedPuts(1, 5);
  DamageBytes("key-5");
  DamageBytes("ey-5");  // One flipped bit would be corrected.
  EXPECT_TRUE(ReopenReportsLoss());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, 4);
}

TEST_F(DamageTest, LaterBatchesProveDamageWhenSyncMarkIsLost) {
  CreateWithCommitProofs();
  WriteSyncedPuts(1, 5);
  DamageBytes(MakePayload(2, 500).view());
  fs::resize_file(GetLayout().sync_mark(), 0);
  EXPECT_FALSE(ReopenReportsLoss());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, 5);
  DamageBytes("key-3");
  DamageBytes("ey-3");
  fs::resize_file(GetLayout().sync_mark(), 0);
  EXPECT_TRUE(ReopenReportsLoss());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.lineage, kDamagedLineage);
  for (const char* key : {"key-1", "key-4", "key-5"}) EXPECT_TRUE(store_.Read(0, key).ok()) << key;
  EXPECT_FALSE(store_->Lookup(0, "key-3"));
}

TEST_F(DamageTest, ScrubFindsEveryDamagedPayloadWithoutReads) {
  Reopen();
  WriteSyncedPuts(1, 8);
  for (LogIndex index = 9; index <= 10; ++index) {
    LogEntry entry = MakePut(index, fmt::format("key-{}", index), MakePayload(index, 3 << 20));
    entry.record.blob = RequestId{1, index};
    ASSERT_TRUE(store_.StoreBlob(0, {1, index}, std::exchange(entry.payload, std::nullopt).value()).ok());
    store_.AppendAndApply(0, entry);
  }
  ASSERT_EQ(*CorruptStoredObjects(options_.directory, 1), 10);
  WriteSyncedPuts(11, 20);
  store_.SkipTime(options_.scrub_interval);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 10; }));
  EXPECT_EQ(store_->ScanMissing(0, 0, 100).back().position.index, 10);
  EXPECT_FALSE(store_->HasCompleteBlob(0, {1, 9}));
  EXPECT_FALSE(ReopenReportsLoss());
}

TEST_F(DamageTest, FinishedScrubCoversTheRecordsOfItsStartAcrossARestart) {
  Reopen();
  WriteSyncedPuts(1, 8);
  EXPECT_EQ(store_->GetScrubbedIndex(0), 0);
  store_.SkipTime(options_.scrub_interval);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetScrubbedIndex(0) != 0; }));
  EXPECT_EQ(store_->GetScrubProgress().pass_count, 1);
  EXPECT_GE(store_->GetScrubProgress().read_bytes,
            store_->Lookup(0, store_->ScanByIndex(0, 0, 1).at(0).key)->record.size * 8);
  EXPECT_FALSE(store_->GetScrubProgress().finished_fraction);
  WriteSyncedPuts(9, 10);
  Reopen();
  EXPECT_EQ(store_->GetScrubbedIndex(0), 8);
  options_.scrub_period = 1ms;
  Reopen();
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetScrubbedIndex(0) == 0; }));
}

TEST_F(DamageTest, ScrubOfIdleStoreContinuesAfterRestarts) {
  options_.scrub_interval = 1s;
  options_.scrub_bytes_per_second = 1 << 20;  // A pass takes 40 s.
  Reopen();
  const std::vector<LogEntry> entries = {MakeBlobPut(1, "key", 40 << 20)};
  ASSERT_TRUE(StoreBlobs(entries).ok());
  store_.AppendAndApply(0, entries[0]);
  store_.Close();
  FlipBit(ListFiles(GetLayout().blobs()).at(0), (40 << 20) - 1);
  for (int restart = 0; restart < 30; ++restart) {
    Reopen();
    for (int step = 0; step < 100; ++step) {
      store_.SkipTime(100ms);
      store_.Poll();
      std::this_thread::sleep_for(2ms);
    }
    if (store_->GetMissingCount(0) == 1) return;
  }
  FAIL() << "the scrub never reached the last block";
}

TEST_F(DamageTest, ScrubAfterDamageAlsoChecksEntriesThatWereNotYetApplied) {
  Reopen();
  WriteSyncedPuts(1, 2);
  const LogEntry entry = MakePut(3, "unapplied", MakePayload(3, 3000));
  store_->AppendEntry(0, entry);
  store_.Sync();
  ASSERT_EQ(*CorruptStoredObjects(options_.directory, 1), 3);
  ASSERT_EQ(store_.Read(0, "key-1").code(), StatusCode::kCorrupted);
  // The store's clock stays far below the scrub interval.
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 2; }, 5ms));
  store_->ApplyEntry(0, entry);
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 3; }, 5ms));
}

TEST_F(DamageTest, DamagedBlobBecomesMissingAndCanBeStagedAgain) {
  Reopen();
  const Bytes data = MakePayload(1, 200'000);
  LogEntry entry = MakePut(1, "key", data);
  entry.payload.reset();
  entry.record.blob = RequestId{1, 1};
  ASSERT_TRUE(store_.StoreBlob(0, {1, 1}, data).ok());
  store_.AppendAndApply(0, entry);
  DamageBytes(data.view().substr(150'000, 100));
  EXPECT_TRUE(store_.Read(0, "key", 0, 1000).ok());
  EXPECT_EQ(store_.Await<Result<Chunk>>([&](auto done) { store_->ReadBlob(0, {1, 1}, 149'000, 10, done); }).code(),
            StatusCode::kCorrupted);
  EXPECT_EQ(store_->GetMissingCount(0), 1);
  ASSERT_TRUE(store_.StoreBlob(0, {1, 1}, data).ok());
  store_->RepairPayload(0, "key", {1, 1}, {});
  Reopen();
  EXPECT_EQ(store_.Read(0, "key")->data, data);
}

class FailingFileSystem : public FileSystem {
 public:
  Status Sync(const File& file) override {
    return fails ? MakeError(StatusCode::kIoError, "injected sync failure") : FileSystem::Sync(file);
  }
  std::atomic<bool> fails = false;
};

TEST_F(DamageTest, FailedSyncEndsProcess) {
  const auto file_system = std::make_shared<FailingFileSystem>();
  options_.file_system = file_system;
  options_.on_failure = [&](StoreFailure failure, const std::string& message) {
    fs::remove_all(root_);
    fmt::print(stderr, "failure {}: {}\n", static_cast<int>(failure), message);
  };
  const auto write_with_failing_sync = [&] {
    Reopen();
    file_system->fails = true;
    WriteSyncedPuts(1, 1);
  };
  EXPECT_EXIT(write_with_failing_sync(), testing::ExitedWithCode(1), "failure 0: injected sync failure");
}

}  // namespace
}  // namespace kaskade

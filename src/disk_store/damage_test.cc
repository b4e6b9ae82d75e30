// Bit flips, lost files and failed syncs.

#include <gmock/gmock.h>

#include <atomic>
#include <sstream>

#include "base/status.h"
#include "disk_store/fault_injection.h"
#include "disk_store/random_workload.h"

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

  bool ReopenRenewsStoreId() {
    const uint64_t store_id = store_->GetIdentity().store_id;
    Reopen();
    return store_->GetIdentity().store_id != store_id;
  }
};

TEST_F(DamageTest, DamagedAppliedPayloadOnlyBecomesMissing) {
  Reopen();
  WriteSyncedPuts(1, 5);
  DamageBytes(MakePayload(3, 500).view());
  EXPECT_FALSE(ReopenRenewsStoreId());
  EXPECT_EQ(store_.Read(0, "key-3", 400, 10).code(), StatusCode::kCorrupted);
  EXPECT_EQ(store_->ScanMissing(0, 0, 10).at(0).key, "key-3");
  store_->RepairPayload(0, "key-3", {1, 3}, MakePayload(3, 500));
  EXPECT_FALSE(ReopenRenewsStoreId());
  EXPECT_EQ(store_.Read(0, "key-3")->data, MakePayload(3, 500));
}

TEST_F(DamageTest, DamagedTailPayloadCostsOnlyThatPayloadAndCanBeRepaired) {
  Reopen();
  for (LogIndex index = 1; index <= 5; ++index) store_->AppendEntry(0, MakePut(index, "key", MakePayload(index, 500)));
  store_.Sync();
  DamageBytes(MakePayload(3, 500).view());
  const auto reopen_and_list_damaged_indexes = [&] {
    EXPECT_FALSE(ReopenRenewsStoreId());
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

TEST_F(DamageTest, DamagedLastSyncedBatchRenewsStoreId) {
  Reopen();
  WriteSyncedPuts(1, 5);
  DamageBytes("key-5");
  EXPECT_TRUE(ReopenRenewsStoreId());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, 4);
}

TEST_F(DamageTest, LaterBatchesProveDamageWhenSyncMarkIsLost) {
  Reopen();
  WriteSyncedPuts(1, 5);
  DamageBytes(MakePayload(2, 500).view());
  fs::resize_file(GetLayout().sync_mark(), 0);
  EXPECT_FALSE(ReopenRenewsStoreId());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, 5);
  DamageBytes("key-3");
  fs::resize_file(GetLayout().sync_mark(), 0);
  EXPECT_TRUE(ReopenRenewsStoreId());
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.applied.index, 2);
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
  EXPECT_FALSE(ReopenRenewsStoreId());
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

// Whether `actual` is `expected`, except that tail entries may lack their payloads.
bool EqualsWithDamagedTails(std::string_view actual, const std::string& expected) {
  std::istringstream lines(expected);
  for (std::string line; std::getline(lines, line);) {
    const size_t payload_offset =
        line.find(": tail ") != std::string::npos ? line.rfind(" payload ") : std::string::npos;
    if (!actual.starts_with(line + '\n')) line = line.substr(0, payload_offset) + " payload none";
    if (!actual.starts_with(line + '\n')) return false;
    actual.remove_prefix(line.size() + 1);
  }
  return actual.empty();
}

// Damages one file of a finished store in many ways. A read of a damaged index block calls on_failure, which here
// throws on the test's thread; the store is then opened again, as a node does.
TEST_F(DamageTest, AnyDamageKeepsStateOrRenewsStoreId) {
  struct IndexDamage {};
  options_.checkpoint_records = 60;
  options_.segment_bytes = 8 << 10;
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  RandomWorkload workload(store_, 1 + GTEST_FLAG_GET(random_seed));
  std::vector<std::string> states = {""};
  for (int step = 0; step < 600; ++step) {
    workload.Mutate();
    states.push_back(workload.DescribeModel(false));
    if (step % 5 == 0) store_.Sync();
  }
  store_.Close();
  const fs::path original = root_ / "original";
  fs::rename(options_.directory, original);
  options_.on_failure = [](StoreFailure failure, const std::string&) {
    if (failure == StoreFailure::kDamaged) throw IndexDamage();
  };
  // Without background work, only the test's thread reads the index.
  options_.checkpoint_records = 1'000'000;
  options_.tolerated_garbage_bytes = 1 << 30;

  const std::vector<fs::path> files = ListFiles(original);
  size_t renewal_count = 0;
  for (size_t round = 0; round < 6 * files.size(); ++round) {
    store_.Close();
    fs::remove_all(options_.directory);
    fs::copy(original, options_.directory, fs::copy_options::recursive);
    const fs::path path = options_.directory / files[round % files.size()].lexically_relative(original);
    const uint64_t size = fs::file_size(path);
    const size_t kind = round / files.size();
    SCOPED_TRACE(fmt::format("damage {} to {}", kind, path.string()));
    if (size == 0 || (kind < 2 && path == GetLayout().identity())) continue;
    if (kind == 0) fs::remove(path);
    if (kind == 1) fs::resize_file(path, workload.Draw(size));
    if (kind > 1) FlipBit(path, workload.Draw(size), static_cast<int>(workload.Draw(8)));

    std::string state;
    try {
      Reopen();
      state = DescribeStore(*store_, false);
    } catch (const IndexDamage&) {
      Reopen();
      ASSERT_NE(store_->GetIdentity().store_id, store_id);
      state = DescribeStore(*store_, false);
    }
    const uint64_t new_store_id = store_->GetIdentity().store_id;
    if (new_store_id == store_id) {
      ASSERT_PRED2(EqualsWithDamagedTails, state, workload.DescribeModel(false));
    } else {
      ++renewal_count;
      ASSERT_TRUE(std::ranges::any_of(states, [&](const std::string& old) {
        return EqualsWithDamagedTails(state, old);
      })) << state;
    }
    VerifyPayloads(store_);
    ASSERT_FALSE(ReopenRenewsStoreId());
  }
  EXPECT_GT(renewal_count, 10);
}

}  // namespace
}  // namespace kaskade

// Read errors, damaged inodes, absent files and failed syncs.

#include <gmock/gmock.h>

#include <cstdlib>
#include <map>
#include <mutex>

#include "base/file.h"
#include "base/status.h"
#include "store/files/injected_file_error.h"
#include "store/files/substitute_paths.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr size_t kInlineSize = 1000;
constexpr size_t kBlobSize = 3 * kBlobBlockSize;
constexpr GroupInstance kInstance = 1;

// Keys are named after their index. A key's blob has the ID {1, index}, and a file of its own.
class IoErrorTest : public StoreFixture {
 protected:
  IoErrorTest() {
    options_.scrub_interval = 1000h;
    options_.packs_blobs = false;
  }

  void PutInline(LogIndex count = 1) {
    for (; count > 0; --count) {
      ++last_index_;
      store_.AppendAndApply(0,
                            MakePut(last_index_, std::to_string(last_index_), MakePayload(last_index_, kInlineSize)));
      store_.Sync();
    }
  }

  LogEntry StageBlob() {
    ++last_index_;
    LogEntry entry = MakeBlobPut(last_index_, std::to_string(last_index_), kBlobSize);
    EXPECT_TRUE(StoreBlobs({entry}).ok());
    return entry;
  }

  void PutBlob() { store_.AppendAndApply(0, StageBlob()); }
  void Delete(LogIndex key) { store_.AppendAndApply(0, MakeDelete(++last_index_, std::to_string(key))); }
  fs::path GetBlobPath(LogIndex key) const { return GetLayout().GetBlobPath(kInstance, {1, key}); }
  Result<Chunk> Read(LogIndex key) { return store_.Read(0, std::to_string(key)); }

  Result<Chunk> ReadBlock(LogIndex key, uint64_t block) {
    return store_.Await<Result<Chunk>>(
        [&](auto done) { store_->ReadBlob(0, {1, key}, block * kBlobBlockSize, kBlobBlockSize, done); });
  }

  void ExpectIntact(LogIndex key) {
    const Result<Chunk> chunk = Read(key);
    ASSERT_TRUE(chunk.ok()) << key << ": " << chunk.status().message();
    EXPECT_TRUE(chunk->data == MakePayload(key, chunk->size()) && chunk->size() >= kInlineSize) << key;
  }

  // Does what payload recovery would.
  void RepairMissingPayloads() {
    for (const ObjectRecord& record : store_->ScanMissing(0, 0, SIZE_MAX)) {
      const Bytes data = MakePayload(record.position.index, record.size);
      if (record.blob) {
        const Status status = store_.StoreBlob(0, *record.blob, data);
        ASSERT_TRUE(status.ok()) << status.message();
      }
      store_->RepairPayload(0, record.key, record.position, record.blob ? Bytes() : data);
    }
    EXPECT_EQ(store_->GetMissingCount(0), 0);
  }

  bool WaitForMissingCount(uint64_t count) {
    return store_.WaitUntil([&] { return store_->GetMissingCount(0) == count; }, 1s);
  }

  // Gives retention, garbage collection and checkpoints minutes of the store's time.
  void RunBackgroundWork() {
    int poll_count = 0;
    store_.WaitUntil([&] { return ++poll_count > 500; }, 2s);
  }

  LogIndex last_index_ = 0;
};

TEST_F(IoErrorTest, GroupIsNotAuditedUntilItsTruncatedBlobIsMissing) {
  Reopen();
  PutBlob();
  store_.Sync();
  store_.Close();
  fs::resize_file(GetBlobPath(1), kBlobBlockSize);
  Reopen();
  EXPECT_TRUE(!store_->IsAudited(0) || store_->GetMissingCount(0) == 1);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->IsAudited(0); }));
  EXPECT_EQ(store_->GetMissingCount(0), 1);
}

TEST_F(IoErrorTest, ReadSucceedsAfterSingleErrors) {
  Reopen();
  PutInline(100);
  PutBlob();
  Reopen();
  int read_count = 0;
  const InjectedFileError error([&](FileAccess access, const fs::path&) {
    return access == FileAccess::kRead && ++read_count % 7 == 1 ? EIO : 0;
  });
  for (LogIndex key = 1; key <= last_index_; ++key) ExpectIntact(key);
  EXPECT_EQ(store_->GetMissingCount(0), 0);
}

TEST_F(IoErrorTest, PayloadsReturnAfterLongReadErrorAndRestart) {
  Reopen();
  PutBlob();
  PutInline();
  Reopen();
  {
    const InjectedFileError blob_error(FileAccess::kRead, GetLayout().blobs(), EIO);
    {
      const InjectedFileError segment_error(FileAccess::kRead, GetLayout().segments(), EIO);
      EXPECT_EQ(Read(1).code(), StatusCode::kUnavailable);
      EXPECT_EQ(Read(2).code(), StatusCode::kUnavailable);
      RunBackgroundWork();
      EXPECT_EQ(store_->GetMissingCount(0), 2);
      store_.Close();
    }
    Reopen();
    EXPECT_TRUE(WaitForMissingCount(1));
    RunBackgroundWork();
    EXPECT_FALSE(store_->HasCompleteBlob(0, {1, 1}));
  }
  ASSERT_TRUE(WaitForMissingCount(0));
  Reopen();
  ExpectIntact(1);
  ExpectIntact(2);
  EXPECT_THAT(store_->ListUnusedBlobs(0), testing::IsEmpty());
}

// Counts the syncs of `read-probe`, and has no space for that file while `is_full` is set.
struct ProbeFileSystem : FileSystem {
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    if (is_full && file.path().filename() == "read-probe") return {StatusCode::kNoSpace, "no space for read-probe"};
    return FileSystem::Write(file, offset, parts);
  }
  Status Sync(const File& file) override {
    if (file.path().filename() == "read-probe") ++sync_count;
    return FileSystem::Sync(file);
  }

  bool is_full = false;
  int sync_count = 0;
};

class StartReadErrorTest : public IoErrorTest {
 protected:
  StartReadErrorTest() {
    Reopen();
    PutInline(50);
    RunBackgroundWork();
    PutInline(3);
    store_id_ = store_->GetIdentity().store_id;
    store_.Close();
    options_.file_system = probe_file_system_;
  }

  void ExpectNoLoss() {
    EXPECT_EQ(store_->GetIdentity().store_id, store_id_);
    for (LogIndex key = 1; key <= last_index_; ++key) ExpectIntact(key);
  }

  uint64_t store_id_ = 0;
  std::shared_ptr<ProbeFileSystem> probe_file_system_ = std::make_shared<ProbeFileSystem>();
};

TEST_F(StartReadErrorTest, StartFailsWithoutLossWhileAllReadsInDirectoryFail) {
  for (const fs::path& directory : {GetLayout().segments(), GetLayout().index()}) {
    SCOPED_TRACE(directory);
    {
      const InjectedFileError error(FileAccess::kRead, directory, EIO);
      EXPECT_EQ(store_.Open(options_).code(), StatusCode::kIoError);
    }
    Reopen();
    ExpectNoLoss();
    store_.Close();
  }
}

TEST_F(StartReadErrorTest, StartOnFullDiskFailsWithoutLossWhileAllSegmentReadsFail) {
  probe_file_system_->is_full = true;
  {
    const InjectedFileError error(FileAccess::kRead, GetLayout().segments(), EIO);
    EXPECT_EQ(store_.Open(options_).code(), StatusCode::kNoSpace);
  }
  Reopen();
  ExpectNoLoss();
}

TEST_F(StartReadErrorTest, RefusedSalvageDropsNothing) {
  options_.check_salvage = [](const auto& /*log_ends*/) { return Status(StatusCode::kUnavailable, "refused"); };
  const fs::path segment_path = ListFiles(GetLayout().segments()).back();
  for (const bool is_index : {false, true}) {
    SCOPED_TRACE(is_index);
    {
      const InjectedFileError error([&](FileAccess access, const fs::path& path) {
        return access == FileAccess::kRead && (is_index ? path.extension() == ".run" : path == segment_path) ? EIO : 0;
      });
      EXPECT_THAT(store_.Open(options_).message(), testing::HasSubstr("refused"));
    }
    Reopen();
    ExpectNoLoss();
    store_.Close();
  }
}

TEST_F(StartReadErrorTest, SalvageRemovesUncommittedRunsAndReportsLogEnds) {
  const fs::path uncommitted_path = GetLayout().index() / "00000000ffffffff.run";
  ASSERT_TRUE(FileSystem().CreateFile(uncommitted_path).ok());
  std::map<GroupId, LogPosition> reported_ends;
  options_.check_salvage = [&](const std::map<GroupId, LogPosition>& log_ends) {
    reported_ends = log_ends;
    return Status(StatusCode::kUnavailable, "refused");
  };
  const InjectedFileError error([](FileAccess access, const fs::path& path) {
    return access == FileAccess::kRead && path.extension() == ".run" ? EIO : 0;
  });
  EXPECT_FALSE(store_.Open(options_).ok());
  EXPECT_FALSE(fs::exists(uncommitted_path));
  EXPECT_EQ(reported_ends[0].index, last_index_);
}

TEST_F(StartReadErrorTest, StartRepeatsFailedReads) {
  int failure_count = 6;  // The attempts of two reads.
  const InjectedFileError error([&](FileAccess access, const fs::path& path) {
    return access == FileAccess::kRead && IsWithin(path, GetLayout().segments()) && failure_count-- > 0 ? EIO : 0;
  });
  Reopen();
  ExpectNoLoss();
}

TEST_F(StartReadErrorTest, StoreWithUnreadableSegmentStartsAsNewMemberAndKeepsTheFile) {
  const fs::path path = ListFiles(GetLayout().segments()).back();
  const std::string content = *ReadFile(path, 1 << 20);
  options_.tolerated_garbage_bytes = 1;
  {
    const InjectedFileError error(FileAccess::kRead, path, EIO);
    Reopen();
  }
  EXPECT_EQ(probe_file_system_->sync_count, 1);
  EXPECT_NE(store_->GetIdentity().store_id, store_id_);
  ExpectIntact(1);
  store_->DeleteGroup(0);
  ASSERT_TRUE(store_.WaitUntil([&] { return !fs::exists(path); }, 1s));
  last_index_ = 0;
  PutInline(100);
  EXPECT_TRUE(*ReadFile(GetLayout().damaged() / path.filename(), 1 << 20) == content);
}

TEST_F(IoErrorTest, UnreadableBlobOfUnappliedEntryStays) {
  Reopen();
  const LogEntry entry = StageBlob();
  {
    const InjectedFileError error(FileAccess::kRead, GetLayout().blobs(), EIO);
    EXPECT_FALSE(ReadBlock(1, 0).ok());
    EXPECT_FALSE(store_->HasCompleteBlob(0, {1, 1}));
    EXPECT_THAT(store_->ListUnusedBlobs(0), testing::IsEmpty());
    store_.AppendAndApply(0, entry);
    RunBackgroundWork();
    EXPECT_EQ(store_->GetMissingCount(0), 1);
  }
  ASSERT_TRUE(WaitForMissingCount(0));
  ExpectIntact(1);
}

TEST_F(IoErrorTest, DamagedBlobServesIntactBlocksUntilItsRecordIsDeleted) {
  Reopen();
  PutBlob();
  FlipBit(GetBlobPath(1), kBlobBlockSize);
  EXPECT_EQ(Read(1).code(), StatusCode::kCorrupted);
  // A replacement that fails must leave the old file.
  const Bytes data = MakePayload(1, kBlobSize);
  {
    const InjectedFileError error(FileAccess::kLookup, GetLayout().blobs(), ENOSPC);
    EXPECT_EQ(store_.StoreBlob(0, {1, 1}, data).code(), StatusCode::kNoSpace);
  }
  RunBackgroundWork();
  store_->StageChunk(0, {1, 1}, 0, MakeChunk(data.Slice(0, 10)), [](const Status&) {});
  EXPECT_EQ(ReadBlock(1, 2)->data, data.Slice(2 * kBlobBlockSize, kBlobBlockSize));
  EXPECT_EQ(ReadBlock(1, 1).code(), StatusCode::kCorrupted);
  EXPECT_EQ(store_->GetMissingCount(0), 1);
  Delete(1);
  EXPECT_TRUE(store_.WaitUntil([&] { return !fs::exists(GetBlobPath(1)); }));
}

class GarbageCollectionErrorTest : public IoErrorTest {
 protected:
  // Leaves the keys 1, 21, 41... in segments that are worth collecting at the next start.
  GarbageCollectionErrorTest() {
    options_.tolerated_garbage_bytes = 1 << 30;
    Reopen();
    PutInline(kKeyCount);
    for (LogIndex key = 1; key <= kKeyCount; ++key) {
      if (key % 20 != 1) Delete(key);
    }
    RunBackgroundWork();
    store_.Close();
    options_.tolerated_garbage_bytes = 1;
  }

  void ExpectCollectionWithoutLoss() {
    EXPECT_TRUE(store_.WaitUntil([&] { return !fs::exists(victim_) && store_->GetMissingCount(0) == 0; }, 1s));
    Reopen();
    for (LogIndex key = 1; key <= kKeyCount; key += 20) ExpectIntact(key);
  }

  static constexpr LogIndex kKeyCount = 100;
  const fs::path victim_ = GetLayout().GetSegmentPath(1);
};

TEST_F(GarbageCollectionErrorTest, KeepsUnreadableVictim) {
  {
    const InjectedFileError error(FileAccess::kRead, victim_, EIO);
    Reopen();
    ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) != 0; }, 1s));
    RunBackgroundWork();
    EXPECT_TRUE(fs::exists(victim_));
  }
  ExpectCollectionWithoutLoss();
}

TEST_F(GarbageCollectionErrorTest, CopiesPayloadsBehindDamagedBatchHeader) {
  FlipBit(victim_, 0);
  FlipBit(victim_, 9);
  Reopen();
  ExpectCollectionWithoutLoss();
}

TEST_F(GarbageCollectionErrorTest, ScrubHasSegmentWithDamagedBatchHeaderReplaced) {
  options_.tolerated_garbage_bytes = 1 << 30;
  options_.scrub_interval = 10s;
  FlipBit(victim_, 4);
  Reopen();
  ExpectCollectionWithoutLoss();
  EXPECT_TRUE(fs::exists(GetLayout().GetSegmentPath(2)));
}

TEST_F(IoErrorTest, PayloadsOfAbsentFilesAreMissingAtStart) {
  Reopen();
  for (int count = 0; count < 3; ++count) PutBlob();
  PutInline(100);
  RunBackgroundWork();
  const uint64_t store_id = store_->GetIdentity().store_id;
  const std::vector<std::pair<fs::path, uint64_t>> cases = {
      {GetBlobPath(2), 1}, {GetLayout().blobs(), 3}, {GetLayout().GetSegmentPath(2), 16}};
  for (const auto& [path, missing_count] : cases) {
    store_.Close();
    fs::remove_all(path);
    Reopen();
    EXPECT_EQ(store_->GetMissingCount(0), missing_count) << path;
    RepairMissingPayloads();
  }
  Reopen();
  EXPECT_EQ(store_->GetIdentity().store_id, store_id);
  for (LogIndex key = 1; key <= last_index_; ++key) ExpectIntact(key);
}

TEST_F(IoErrorTest, FilesLostWhileRunningAreFoundWithoutReads) {
  Reopen();
  for (int count = 0; count < 3; ++count) PutBlob();
  fs::resize_file(GetBlobPath(1), 100);
  ASSERT_TRUE(WaitForMissingCount(1));
  fs::remove_all(GetLayout().blobs());
  fs::remove_all(GetLayout().staging());
  ASSERT_TRUE(WaitForMissingCount(3));
  RepairMissingPayloads();

  // The journal's open file still holds this payload, which must move to a file with a name.
  PutInline();
  ExpectIntact(4);
  fs::remove(GetLayout().GetSegmentPath(1));
  RunBackgroundWork();
  Reopen();
  for (LogIndex key = 1; key <= last_index_; ++key) ExpectIntact(key);
}

// Whatever inode is damaged, the store starts, takes new copies of what it lost, and deletes.
TEST_F(IoErrorTest, SurvivesAnyDamagedInode) {
  Reopen();
  PutBlob();
  PutInline(50);
  RunBackgroundWork();
  store_.Close();
  const fs::path original = root_ / "original";
  fs::rename(options_.directory, original);
  int error_number = EBADMSG;
  for (const auto& entry : fs::recursive_directory_iterator(original)) {
    const fs::path path = options_.directory / entry.path().lexically_relative(original);
    SCOPED_TRACE(path);
    fs::remove_all(options_.directory);
    fs::copy(original, options_.directory, fs::copy_options::recursive);
    error_number = error_number == EBADMSG ? EUCLEAN : EBADMSG;
    const InjectedFileError error(FileAccess::kLookup, path, error_number);
    Reopen();
    const std::vector<StoredGroup> groups = store_->TakeRecoveredGroups();
    const LogIndex recovered_index = last_index_ = groups.empty() ? 0 : groups[0].snapshot.applied.index;
    if (!IsWithin(path, GetLayout().segments()) && !IsWithin(path, GetLayout().index())) {
      EXPECT_EQ(recovered_index, 51);
    }
    for (const ObjectRecord& record : store_->ScanByKey(0, "", "", SIZE_MAX)) std::ignore = store_.Read(0, record.key);
    RepairMissingPayloads();
    PutBlob();
    PutInline(45);
    const uint64_t store_id = store_->GetIdentity().store_id;
    Reopen();
    EXPECT_EQ(store_->GetIdentity().store_id, store_id);
    for (const ObjectRecord& record : store_->ScanByKey(0, "", "", SIZE_MAX)) ExpectIntact(record.position.index);
    ExpectIntact(recovered_index + 1);
    store_->DeleteGroup(0);
    EXPECT_TRUE(store_.WaitUntil([&] { return ListFiles(GetLayout().blobs()).size() <= 1; }, 1s));
    store_.Close();
  }
}

TEST_F(IoErrorTest, SubstituteOfUnusedBlobSurvivesRestartAndIsDeleted) {
  Reopen();
  PutInline();
  const InjectedFileError error(FileAccess::kLookup, GetBlobPath(2), EUCLEAN);
  const LogEntry entry = StageBlob();
  Reopen();
  store_.AppendAndApply(0, entry);
  ExpectIntact(2);
  Delete(2);
  Reopen();
  EXPECT_TRUE(store_.WaitUntil([&] { return ListFiles(GetLayout().blobs()).empty(); }));
}

// The node compares this sequence with what it had acknowledged, to detect a disk that was rolled back.
TEST_F(IoErrorTest, RepairsAtStartDoNotAdvanceDurableSequence) {
  Reopen();
  PutBlob();
  StageBlob();
  store_.Sync();
  const Sequence sequence = store_->GetDurableSequence();
  store_.Close();
  fs::remove_all(GetLayout().blobs());
  Reopen();
  RunBackgroundWork();
  EXPECT_EQ(store_->GetDurableSequence(), sequence);
}

// Keeps the journal's bytes on the device apart from the files, which act as the page cache. As in Linux, a failed sync
// marks the pages as clean, so no later sync writes them.
class PageCacheFileSystem : public FileSystem {
 public:
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    const std::lock_guard lock(mutex_);
    std::string bytes;
    for (const std::string_view part : parts) bytes += part;
    if (file.path().parent_path().filename() == "segments") dirty_ranges_[file.path()].emplace_back(offset, bytes);
    return FileSystem::Write(file, offset, parts);
  }

  Status Sync(const File& file) override {
    const std::lock_guard lock(mutex_);
    for (const auto& [offset, bytes] : std::exchange(dirty_ranges_[file.path()], {})) {
      std::string& content = device_[file.path()];
      content.resize(std::max(content.size(), offset + bytes.size()));
      if (!fails) content.replace(offset, bytes.size(), bytes);
    }
    return {};
  }

  void DropPageCache() {
    for (const auto& [path, content] : device_) ASSERT_TRUE(WriteFile(path, content).ok());
  }

  std::atomic<bool> fails = false;

 private:
  std::mutex mutex_;
  std::map<fs::path, std::vector<std::pair<size_t, std::string>>> dirty_ranges_;
  std::map<fs::path, std::string> device_;
};

TEST_F(IoErrorTest, WritesAfterFailedSyncAndRestartAreDurable) {
  const auto file_system = std::make_shared<PageCacheFileSystem>();
  options_.file_system = file_system;
  options_.checkpoint_records = 1000;
  Reopen();
  PutInline(2);
  // The process would end at the failure, before it writes the sync mark.
  const std::string sync_mark = *ReadFile(GetLayout().sync_mark(), 100);
  file_system->fails = true;
  PutInline();
  store_.Close();
  ASSERT_TRUE(WriteFile(GetLayout().sync_mark(), sync_mark).ok());
  file_system->fails = false;

  Reopen();
  PutInline(3);
  store_.Close();
  file_system->DropPageCache();
  Reopen();
  for (LogIndex key = 1; key <= last_index_; ++key) ExpectIntact(key);
}

class RunTruncatingFileSystem : public FileSystem {
 public:
  Status Sync(const File& file) override {
    return file.path().extension() == ".run" ? Resize(file, 0) : FileSystem::Sync(file);
  }
};

TEST_F(IoErrorTest, RunThatIsDamagedDuringItsCheckpointAsksForASalvage) {
  constexpr int kSalvageExitCode = 7;
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  options_.checkpoint_records = 10;
  options_.file_system = std::make_shared<RunTruncatingFileSystem>();
  options_.on_failure = [](StoreFailure failure, const std::string& /*message*/) {
    if (failure == StoreFailure::kDamaged) std::_Exit(kSalvageExitCode);
  };
  const auto write_checkpoint = [&] {
    Reopen();
    PutInline(100);
    store_.WaitUntil([] { return false; });
  };
  EXPECT_EXIT(write_checkpoint(), testing::ExitedWithCode(kSalvageExitCode), "");
}

}  // namespace
}  // namespace kaskade

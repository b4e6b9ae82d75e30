// Packed blobs: reuse of their pages, damage, and full disks. crash_test.cc has the power losses.

#include "store/blob/pack.h"

#include <gmock/gmock.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <atomic>
#include <random>

#include "base/status.h"
#include "store/files/fault_injection.h"
#include "store/files/identity_file.h"
#include "store/files/injected_file_error.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlobSize = 130 << 10;
constexpr uint64_t kExtentBytes = CountExtentPages(kBlobSize) * kPageSize;
constexpr uint64_t kTableBytes = kTablePageCount * kPageSize;

// Counts and delays changes of blobs, and lets those of packs fail.
class PackObserver : public FileSystem {
 public:
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    if (!IsPack(file) || offset < min_failing_offset) return FileSystem::Write(file, offset, parts);
    return {StatusCode::kNoSpace, "injected ENOSPC"};
  }

  Status Sync(const File& file) override {
    if (!IsPack(file)) return FileSystem::Sync(file);
    const std::lock_guard lock(sync_mutex);
    ++sync_count;
    return fails_syncs ? Status(StatusCode::kIoError, "injected EIO") : FileSystem::Sync(file);
  }

  Status Deallocate(const File& file, uint64_t offset, uint64_t size) override {
    std::array<char, 16> thread_name{};
    ::pthread_getname_np(::pthread_self(), thread_name.data(), thread_name.size());
    if (skips_reclaim && thread_name.data() == std::string_view("store-remove")) return {};
    return FileSystem::Deallocate(file, offset, size);
  }

  Status Remove(const fs::path& path) override {
    if (!ParseBlobPath(path)) return FileSystem::Remove(path);
    ++removal_count;
    const std::lock_guard lock(removal_mutex);
    return FileSystem::Remove(path);
  }

  std::atomic<uint64_t> removal_count = 0;  // Of blob files.
  std::mutex removal_mutex;                 // Its holder delays those removals.
  std::atomic<uint64_t> min_failing_offset = UINT64_MAX;
  std::atomic<bool> skips_reclaim = false;
  std::atomic<bool> fails_syncs = false;
  std::atomic<uint64_t> sync_count = 0;
  std::mutex sync_mutex;  // Its holder delays the syncs.

 private:
  static bool IsPack(const File& file) { return file.path().parent_path().filename() == "packs"; }
};

// Keys are named after the index of their put.
class PackTest : public StoreFixture {
 protected:
  PackTest() {
    options_.scrub_interval = 1000h;
    options_.file_system = file_system_;
    Reopen();
  }

  LogEntry MakeNextPut(size_t size = kBlobSize) {
    ++last_index_;
    return MakeBlobPut(last_index_, std::to_string(last_index_), size);
  }

  // One at a time, so that they fill the first pack in order.
  void Put(size_t count, size_t size = kBlobSize) {
    for (; count > 0; --count) {
      const LogEntry entry = MakeNextPut(size);
      ASSERT_TRUE(StoreBlobs({entry}).ok());
      store_.AppendAndApply(0, entry);
    }
  }

  void Delete(LogIndex key) { store_.AppendAndApply(0, MakeDelete(++last_index_, std::to_string(key))); }

  Chunk ReadForSending(LogIndex key) {
    return *store_.Await<Result<Chunk>>(
        [&](auto done) { store_->ReadBlobUnverified(0, {1, key}, nullptr, 0, kBlobSize, done); });
  }

  // Returns the keys whose payloads are not intact.
  std::vector<LogIndex> ListLostKeys() {
    std::vector<LogIndex> keys;
    for (const ObjectRecord& record : store_->ScanByIndex(0, 0, SIZE_MAX)) {
      if (record.kind != EntryKind::kPut) continue;
      const Result<Chunk> chunk = store_.Read(0, record.key);
      if (!chunk.ok()) keys.push_back(record.position.index);
      EXPECT_TRUE(!chunk.ok() || chunk->data == MakePayload(record.position.index, record.size)) << record.key;
    }
    return keys;
  }

  // Does what payload recovery would.
  void RepairMissingPayloads() {
    for (const ObjectRecord& record : store_->ScanMissing(0, 0, SIZE_MAX)) {
      ASSERT_TRUE(StoreBlobs({{.record = record}}).ok());
      store_->RepairPayload(0, record.key, record.position, {});
    }
    Reopen();
    EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
  }

  size_t CountStoredBlobs() const {
    return std::ranges::count_if(*ListPayloads(GetLayout()), [](const FileRange& range) { return range.size > 1000; });
  }
  bool WaitForBlobCount(size_t count) {
    return store_.WaitUntil([&] { return CountStoredBlobs() == count; });
  }
  bool WaitForMissingCount(uint64_t count) {
    return store_.WaitUntil([&] { return store_->GetMissingCount(0) == count; }, 1s);
  }

  // Afterwards no start replays the release of an earlier blob.
  void ForgetReleasedBlobs() {
    // The store forgets a batch of removals before it starts the next, and the first file may join an earlier batch.
    for (int count = 0; count < 2; ++count) {
      const uint64_t removal_count = file_system_->removal_count;
      Put(1, kMinPackedBlobSize - 1);
      Delete(last_index_);
      ASSERT_TRUE(store_.WaitUntil([&] { return file_system_->removal_count > removal_count; }));
    }
    RunCheckpoints();
  }

  void RunCheckpoints() {
    // The first may have started before this call, and a merge also writes a manifest.
    for (int count = 0; count < 4; ++count) {
      const fs::path old_path = FindNewestManifest();
      store_->InstallRecord(1, MakeDelete(++other_index_, "key").record, false);
      ASSERT_TRUE(store_.WaitUntil([&] { return FindNewestManifest() > old_path; }, 100h));
    }
  }

  fs::path FindNewestManifest() const {
    fs::path newest_path;
    for (const fs::path& path : ListFiles(GetLayout().index())) {
      if (path.extension() == ".manifest") newest_path = std::max(newest_path, path);
    }
    return newest_path;
  }

  uint64_t CountAllocatedBytes() const {
    uint64_t bytes = 0;
    for (const fs::path& path : ListFiles(GetLayout().packs())) {
      struct stat attributes{};
      if (::stat(path.c_str(), &attributes) == 0) bytes += attributes.st_blocks * 512;
    }
    return bytes;
  }

  void OverwritePack(uint64_t offset, const std::string& bytes) const {
    ASSERT_TRUE(FileSystem().WriteBytes(**File::Open(pack_), offset, bytes).ok());
  }
  std::string ReadTable() const { return std::string(ReadPackTable(**File::Open(pack_)).GetView()); }

  const std::shared_ptr<PackObserver> file_system_ = std::make_shared<PackObserver>();
  const fs::path pack_ = GetLayout().GetPackPath(1);
  LogIndex last_index_ = 0;
  LogIndex other_index_ = 0;  // Of group 1.
};

TEST_F(PackTest, OnlyMediumBlobsArePackedAndRaiseTheFormatVersion) {
  const auto get_version = [&] { return ReadIdentity(**File::Open(GetLayout().identity()))->format_version; };
  Put(1, kMinPackedBlobSize - 1);
  Put(1, kMaxPackedBlobSize + 1);
  EXPECT_EQ(get_version(), kBaseFormatVersion);
  for (const size_t size : {kMinPackedBlobSize, kMaxPackedBlobSize, (uint64_t{256} << 10) - 48}) Put(1, size);
  EXPECT_EQ(get_version(), kPackFormatVersion);
  EXPECT_THAT(ListFiles(GetLayout().blobs()), testing::SizeIs(3));
  Reopen();
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
}

TEST_F(PackTest, BlobsShareSyncsAndTheirChunksWaitForThem) {
  constexpr size_t kCount = 90;
  Put(1);
  const uint64_t initial_sync_count = file_system_->sync_count;
  std::unique_lock lock(file_system_->sync_mutex);
  size_t answer_count = 0;
  const auto count_answer = [&](const Status& status) { answer_count += status.ok() ? 1 : 0; };
  for (size_t count = 0; count < kCount; ++count) {
    const ObjectRecord record = MakeNextPut().record;
    store_->StageChunk(0, *record.blob, 0, MakeChunk(MakePayload(last_index_, kBlobSize)), count_answer);
    store_->CompleteBlob(0, *record.blob, record.size, record.crc32c, count_answer);
  }
  store_.Sync();
  EXPECT_EQ(answer_count, 0);
  lock.unlock();
  ASSERT_TRUE(store_.WaitUntil([&] { return answer_count == 2 * kCount; }));
  EXPECT_LT(file_system_->sync_count - initial_sync_count, kCount / 3);
}

TEST_F(PackTest, IncompleteBlobsHoldBoundedMemory) {
  const Chunk chunk = MakeChunk(MakePayload(1, 1 << 20));
  for (uint64_t sequence = 0; sequence < 60; ++sequence) {
    ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->StageChunk(0, {2, sequence}, 0, chunk, done); }).ok());
  }
  EXPECT_GE(ListFiles(GetLayout().staging()).size(), 12);
  EXPECT_TRUE(store_.WaitUntil([&] { return CountFileBytes(GetLayout().staging()) == 60 << 20; }));
}

TEST_F(PackTest, NewBlobsReusePagesAndAnIdleStoreReturnsThem) {
  Put(10);
  for (LogIndex key = 1; key <= 10; key += 2) Delete(key);
  ASSERT_TRUE(WaitForBlobCount(5));
  EXPECT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() == kTableBytes + 5 * kExtentBytes; }));
  Put(5);
  EXPECT_EQ(CountFileBytes(GetLayout().packs()), kTableBytes + 10 * kExtentBytes);
  Reopen();
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
  store_->DeleteGroup(0);
  EXPECT_TRUE(store_.WaitUntil([&] { return ListFiles(GetLayout().packs()).empty(); }));
}

TEST_F(PackTest, SlowRemovalsDelayNoWrite) {
  Put(20, 100);
  const std::lock_guard lock(file_system_->removal_mutex);
  for (LogIndex key = 1; key <= 20; ++key) Delete(key);
  ASSERT_TRUE(store_.WaitUntil([&] { return file_system_->removal_count != 0; }));
  Put(1, 100);
  Put(1);
}

TEST_F(PackTest, BulkDeleteEndsTheRetentionOnlyOfBlobsWithoutAReader) {
  constexpr size_t kCount = 8300;
  options_.blob_retention = 1000h;
  options_.checkpoint_records = 100'000;
  Reopen();
  std::vector<LogEntry> entries;
  while (entries.size() < kCount) {
    entries.push_back(MakeNextPut(1));
    if (entries.size() % 20 != 0) continue;
    ASSERT_TRUE(StoreBlobs({entries.end() - 20, entries.end()}).ok());
  }
  for (const LogEntry& entry : entries) store_.AppendAndApply(0, entry);
  Delete(1);
  EXPECT_TRUE(IsBlobIntact(entries[0].record));
  for (LogIndex key = 2; key <= kCount; ++key) Delete(key);
  ASSERT_TRUE(store_.WaitUntil([&] { return file_system_->removal_count > 100; }));
  EXPECT_TRUE(IsBlobIntact(entries[0].record));
  EXPECT_FALSE(IsBlobIntact(entries[1].record));
  EXPECT_TRUE(IsBlobIntact(entries.back().record));
}

TEST_F(PackTest, StartReturnsThePagesThatNoEntryLists) {
  Put(1);
  store_.Close();
  OverwritePack(fs::file_size(pack_), std::string(kExtentBytes, 'x'));
  Reopen();
  EXPECT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() == kTableBytes + kExtentBytes; }));
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
}

TEST_F(PackTest, PagesOfAnUnsentChunkAreNeitherReusedNorDeallocated) {
  Put(2);
  Chunk chunk = ReadForSending(1);
  ASSERT_TRUE(chunk.extent);
  Delete(1);
  Delete(2);
  ASSERT_TRUE(WaitForBlobCount(0));
  ASSERT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() <= kTableBytes + kExtentBytes; }));
  Put(3);
  std::string bytes(kBlobSize, '\0');
  ASSERT_EQ(::pread(chunk.extent->descriptor, bytes.data(), bytes.size(), chunk.extent->offset), bytes.size());
  EXPECT_TRUE(bytes == MakePayload(1, kBlobSize).view());
  chunk = {};
  EXPECT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() == kTableBytes + 3 * kExtentBytes; }));
}

// Like a socket, a pipe refers to the cached pages after `sendfile` has returned.
TEST_F(PackTest, ReuseChangesNoBytesThatTheKernelStillSends) {
  constexpr size_t kSentSize = 4 * kPageSize;
  file_system_->skips_reclaim = true;  // It would detach the pages before their reuse.
  for (const fs::path& parent : {fs::path("/dev/shm"), fs::temp_directory_path()}) {
    store_.Close();
    UseParentDirectory(parent);
    Reopen();
    last_index_ = 0;
    Put(2);
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe(ends.data()), 0);
    const FileDescriptor output(ends[0]);
    const FileDescriptor input(ends[1]);
    Chunk chunk = ReadForSending(1);
    auto offset = static_cast<off_t>(chunk.extent->offset);
    ASSERT_EQ(::sendfile(input.get(), chunk.extent->descriptor, &offset, kSentSize), kSentSize);
    chunk = {};
    Delete(1);
    ASSERT_TRUE(WaitForBlobCount(1));
    do {
      Put(1);
    } while (ListPayloads(GetLayout())->front().offset != kTableBytes);
    std::string bytes(kSentSize, '\0');
    ASSERT_EQ(::read(output.get(), bytes.data(), bytes.size()), kSentSize);
    EXPECT_TRUE(bytes == MakePayload(1, kSentSize).view()) << parent;
  }
}

TEST_F(PackTest, BlobThatIsStoredAgainDuringItsRemovalStays) {
  Put(1);
  const LogEntry entry = MakeNextPut();
  ASSERT_TRUE(StoreBlobs({entry}).ok());
  std::unique_lock lock(file_system_->sync_mutex);
  store_.AppendAndApply(0, {.record = {.position = {1, 2}, .kind = EntryKind::kRefusal}, .request = {1, 2}});
  ASSERT_TRUE(WaitForBlobCount(1));
  const Status status = store_.Await<Status>([&](auto done) {
    store_->StageChunk(0, {1, 2}, 0, MakeChunk(MakePayload(2, kBlobSize)), [](const Status&) {});
    store_->CompleteBlob(0, {1, 2}, kBlobSize, entry.record.crc32c, done);
    lock.unlock();
  });
  EXPECT_TRUE(status.ok());
  Reopen();
  EXPECT_TRUE(store_->HasCompleteBlob(0, {1, 2}) && IsBlobIntact(entry.record));
}

TEST_F(PackTest, LateExpiryDoesNotReleaseAKeptBlob) {
  Put(2);
  FlipBit(pack_, kTableBytes);
  ASSERT_THAT(ListLostKeys(), testing::ElementsAre(1));
  ASSERT_TRUE(WaitForMissingCount(1));
  store_.AppendAndApply(0,
                        {.record = {.position = {1, ++last_index_}, .kind = EntryKind::kRefusal}, .request = {1, 1}});
  Delete(2);
  ASSERT_TRUE(store_.WaitUntil([&] { return CountStoredBlobs() < 2; }));
  ForgetReleasedBlobs();
  FlipBit(pack_, kTableBytes);
  Reopen();
  EXPECT_TRUE(WaitForMissingCount(0));
}

TEST_F(PackTest, ExpiryReleasesOnlyTheBlobThatNoMissingRecordUses) {
  const LogEntry put = MakeNextPut();
  store_.AppendAndApply(0, put);
  const LogEntry abandoned = MakeBlobPut(100, "abandoned", kBlobSize);
  ASSERT_TRUE(StoreBlobs({put, abandoned}).ok());
  for (const RequestId blob : {*put.record.blob, *abandoned.record.blob}) {
    store_.AppendAndApply(0,
                          {.record = {.position = {1, ++last_index_}, .kind = EntryKind::kRefusal}, .request = blob});
  }
  EXPECT_TRUE(store_->HasCompleteBlob(0, *put.record.blob));
  EXPECT_FALSE(store_->HasCompleteBlob(0, *abandoned.record.blob));
}

TEST_F(PackTest, ScrubFindsOnlyTheDamagedBlobAndItsPagesAreKept) {
  options_.scrub_interval = 1s;
  Reopen();
  Put(3);
  FlipBit(pack_, kTableBytes + kExtentBytes);
  ASSERT_TRUE(WaitForMissingCount(1));
  Delete(1);
  ASSERT_TRUE(WaitForBlobCount(2));
  Reopen();
  Put(3);
  EXPECT_THAT(ListLostKeys(), testing::ElementsAre(2));
  EXPECT_TRUE(IsBlobIntact(MakeBlobPut(2, "", kBlobSize).record, kBlobBlockSize));
  RepairMissingPayloads();
  EXPECT_EQ(CountStoredBlobs(), 5);
}

TEST_F(PackTest, DamagedBlobIsReplacedInTheOtherKindOfStorage) {
  for (const bool packs_blobs : {false, true}) {
    Put(1);
    const FileRange stored = ListPayloads(GetLayout())->back();
    options_.packs_blobs = packs_blobs;
    Reopen();
    FlipBit(stored.path, stored.offset);
    EXPECT_THAT(ListLostKeys(), testing::SizeIs(1));
    RepairMissingPayloads();
    EXPECT_EQ(CountStoredBlobs(), last_index_);
  }
}

TEST_F(PackTest, AnySectorCostsAtMostItsBlob) {
  Put(3);
  store_.Close();
  fs::copy(options_.directory, root_ / "original", fs::copy_options::recursive);
  for (uint64_t offset = 0; offset < kTableBytes + 3 * kExtentBytes; offset += kPageSize) {
    if (offset > kPageSize && offset < kTableBytes + kExtentBytes - 2 * kPageSize) continue;
    store_.Close();
    fs::remove_all(options_.directory);
    fs::copy(root_ / "original", options_.directory, fs::copy_options::recursive);
    OverwritePack(offset, std::string(kPageSize, '\0'));
    Reopen();
    std::vector<LogIndex> expected;
    if (offset >= kTableBytes) expected.push_back((offset - kTableBytes) / kExtentBytes + 1);
    ASSERT_EQ(ListLostKeys(), expected) << offset;
  }
}

// The pages also hold removed blobs: whole ones, and one whose start was overwritten.
TEST_F(PackTest, LostTableIsRebuiltFromThePages) {
  Put(1, 3 * kBlobSize);
  Put(3);
  const std::string old_pages((*File::Open(pack_))->ReadBytes(0, fs::file_size(pack_))->view());
  Delete(1);
  Delete(3);
  ASSERT_TRUE(WaitForBlobCount(2));
  Put(1);
  ForgetReleasedBlobs();
  const LogEntry unapplied = MakeNextPut(4 * kBlobSize);
  ASSERT_TRUE(StoreBlobs({unapplied}).ok());
  RunCheckpoints();
  store_.Close();
  OverwritePack(kTableBytes + kExtentBytes, old_pages.substr(kTableBytes + kExtentBytes));
  OverwritePack(0, std::string(kTableBytes, '\0'));
  for (int start = 0; start < 2; ++start) {
    Reopen();
    EXPECT_EQ(store_->GetMissingCount(0), 0);
    EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
    EXPECT_TRUE(IsBlobIntact(unapplied.record));
    // The whole one expires like any unused blob.
    EXPECT_THAT(store_->ListUnusedBlobs(0), testing::ElementsAre(RequestId{1, 3}, *unapplied.record.blob));
    EXPECT_TRUE(WaitForBlobCount(5));
  }
}

TEST_F(PackTest, AuditRepairsTheTableOfARunningStore) {
  Put(3);
  const std::string table = ReadTable();
  for (const uint64_t offset : {kPackEntrySize, kTableBytes - 1}) {
    FlipBit(pack_, offset);
    EXPECT_TRUE(store_.WaitUntil([&] { return ReadTable() == table; }, 1s));
  }
}

TEST_F(PackTest, TruncationCostsOnlyTheBlobsAfterIt) {
  for (const bool is_running : {false, true}) {
    Put(4);
    const uint64_t count = CountStoredBlobs();
    if (!is_running) store_.Close();
    fs::resize_file(pack_, fs::file_size(pack_) - kExtentBytes - 100);
    if (!is_running) Reopen();
    Put(1);  // It extends the file again.
    ASSERT_TRUE(WaitForMissingCount(2));
    EXPECT_THAT(ListLostKeys(), testing::SizeIs(2));
    RepairMissingPayloads();
    EXPECT_EQ(CountStoredBlobs(), count + 1);
  }
}

TEST_F(PackTest, BlobsOfAnAbsentPackAreMissingUntilItReturns) {
  Put(3);
  fs::rename(pack_, root_ / "pack");
  ASSERT_TRUE(WaitForMissingCount(3));
  Put(1);
  fs::rename(root_ / "pack", pack_);
  ASSERT_TRUE(WaitForMissingCount(0));
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
  store_.Close();
  fs::remove_all(GetLayout().blobs());
  Reopen();
  EXPECT_EQ(store_->GetMissingCount(0), 4);
  RepairMissingPayloads();
}

TEST_F(PackTest, PackThatIsUnreadableAtTheStartIsNotOverwrittenAndReturns) {
  Put(3);
  for (const FileAccess access : {FileAccess::kRead, FileAccess::kLookup}) {
    store_.Close();
    {
      const InjectedFileError error(access, pack_, EIO);
      Reopen();
      EXPECT_EQ(store_->GetMissingCount(0), 3);
      Put(2);
      int poll_count = 0;
      store_.WaitUntil([&] { return ++poll_count > 50; }, 10s);
    }
    ASSERT_TRUE(WaitForMissingCount(0));
    EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
  }
}

TEST_F(PackTest, BlobThatWasDeletedWhileItsPackWasUnreadableBecomesUnused) {
  Put(2);
  store_.Close();
  {
    const InjectedFileError error(FileAccess::kLookup, pack_, EIO);
    Reopen();
    Delete(1);
    ForgetReleasedBlobs();
    store_.Close();
  }
  Reopen();
  ASSERT_TRUE(WaitForMissingCount(0));
  EXPECT_THAT(store_->ListUnusedBlobs(0), testing::ElementsAre(RequestId{1, 1}));
}

TEST_F(PackTest, SurvivesADamagedInode) {
  for (const fs::path& path : {pack_, GetLayout().packs()}) {
    store_.Close();
    fs::remove_all(options_.directory);
    Reopen();
    last_index_ = 0;
    Put(2);
    store_.Close();
    const InjectedFileError error(FileAccess::kLookup, path, EUCLEAN);
    Reopen();
    EXPECT_EQ(store_->GetMissingCount(0), 2);
    RepairMissingPayloads();
    store_.Close();
  }
}

TEST_F(PackTest, BlobsOutliveTheLossOfTheIndexAndOfTheirGroupsFirstOperation) {
  options_.checkpoint_records = 1000;
  CreateWithCommitProofs();
  store_->PurgeTombstones(0, 0);
  store_.Sync();
  Put(2);
  ASSERT_TRUE(StoreBlobs({MakeNextPut()}).ok());
  store_.Close();
  ASSERT_TRUE(FileSystem().WriteBytes(**File::Open(GetLayout().GetSegmentPath(1)), 0, std::string(40, 'x')).ok());
  for (int start = 0; start < 2; ++start) {
    Reopen();
    EXPECT_THAT(store_->ScanByKey(0, "", "", SIZE_MAX), testing::SizeIs(2));
    EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
    EXPECT_EQ(CountStoredBlobs(), 3);  // No record shows the group of the last one.
  }
  fs::remove_all(GetLayout().damaged());
  Reopen();
  EXPECT_EQ(CountStoredBlobs(), 2);
}

TEST_F(PackTest, FailedSyncEndsTheProcessBeforeTheBlobIsComplete) {
  struct ProcessEnd {};
  options_.on_failure = [](StoreFailure /*failure*/, const std::string& /*message*/) { throw ProcessEnd(); };
  Reopen();
  Put(1);
  const LogEntry entry = MakeNextPut();
  file_system_->fails_syncs = true;
  EXPECT_THROW(std::ignore = StoreBlobs({entry}), ProcessEnd);
  EXPECT_EQ(store_.Open(options_).code(), StatusCode::kIoError);
  file_system_->fails_syncs = false;
  Reopen();
  EXPECT_FALSE(store_->HasCompleteBlob(0, *entry.record.blob));
}

TEST_F(PackTest, FullDiskRefusesNewPagesButRemovesAndReuses) {
  file_system_->min_failing_offset = 0;
  EXPECT_EQ(StoreBlobs({MakeBlobPut(100, "", kBlobSize)}).code(), StatusCode::kNoSpace);
  EXPECT_THAT(ListFiles(GetLayout().packs()), testing::IsEmpty());
  file_system_->min_failing_offset = kTableBytes + 3 * kExtentBytes;
  Put(3);
  EXPECT_EQ(StoreBlobs({MakeBlobPut(101, "", kBlobSize)}).code(), StatusCode::kNoSpace);
  Delete(2);
  ASSERT_TRUE(WaitForBlobCount(2));
  ASSERT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() == kTableBytes + 2 * kExtentBytes; }));
  Put(1);
  Reopen();
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
  EXPECT_THAT(store_->ListUnusedBlobs(0), testing::IsEmpty());
}

// Neither retention nor spare pages may take the space that a store needs, whatever the sizes.
TEST_F(PackTest, OverwritesOfNearlyFullStoreStayWithinCapacity) {
  constexpr uint64_t kKeyCount = 100;
  options_.capacity_bytes = kKeyCount * 300'000 * 4 / 3;
  options_.blob_retention = 1000h;
  Reopen();
  std::mt19937_64 random(1);
  for (uint64_t count = 0; count < 5 * kKeyCount; ++count) {
    const uint64_t key = count < kKeyCount ? count : random() % kKeyCount;
    const LogEntry entry = MakeBlobPut(++last_index_, std::to_string(key), 130'000 + random() % 340'000);
    ASSERT_TRUE(store_.WaitUntil([&] {
      return store_->GetSpaceState() == SpaceState::kNormal && CountAllocatedBytes() < options_.capacity_bytes;
    }));
    ASSERT_TRUE(StoreBlobs({entry}).ok());
    store_.AppendAndApply(0, entry);
  }
  EXPECT_THAT(ListLostKeys(), testing::IsEmpty());
}

// The next keep-alive of a paused download may come seconds after the delete.
TEST_F(PackTest, BlobOfSeveralChunksKeepsItsRetentionWhileSmallerOnesGoEarly) {
  options_.capacity_bytes = 64 << 20;
  options_.blob_retention = 1000h;
  Reopen();
  const LogEntry large_put = MakeNextPut(kMaxPackedBlobSize + 1);
  ASSERT_TRUE(StoreBlobs({large_put}).ok());
  store_.AppendAndApply(0, large_put);
  Put(32, kMaxPackedBlobSize);
  for (LogIndex key = 1; key <= 33; ++key) Delete(key);
  const uint64_t allocated_bytes = CountAllocatedBytes();
  ASSERT_TRUE(store_.WaitUntil([&] { return CountAllocatedBytes() + 4 * kMaxPackedBlobSize < allocated_bytes; }));
  EXPECT_TRUE(IsBlobIntact(large_put.record));
}

TEST_F(PackTest, SlowRemovalsEndTheRetentionOfNoFurtherBlob) {
  options_.capacity_bytes = 64 << 20;
  options_.blob_retention = 1000h;
  Reopen();
  constexpr uint64_t kSize = 2 * kMaxPackedBlobSize;
  for (int count = 0; count < 24; ++count) Put(1, kSize);
  const LogEntry last_put = MakeNextPut(kSize);
  ASSERT_TRUE(StoreBlobs({last_put}).ok());
  store_.AppendAndApply(0, last_put);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetStatistics().available_bytes < 8 * kSize; }));
  const std::lock_guard lock(file_system_->removal_mutex);
  for (LogIndex key = 1; key <= 25; ++key) Delete(key);
  store_.Sync();
  ASSERT_TRUE(store_.WaitUntil([&] { return file_system_->removal_count != 0; }));
  EXPECT_TRUE(IsBlobIntact(last_put.record));
}

TEST(PackModelTest, PagesAreUsedSpareOrHolesAsInAPlainArray) {
  enum class Use : uint8_t { kHole, kSpare, kExtent };
  std::vector<Use> pages(kPackPageCount);
  const auto set_pages = [&](uint32_t first, uint32_t end, Use use, bool was_used) {
    for (uint32_t page = first; page < end; ++page)
      ASSERT_EQ(std::exchange(pages[page], use) == Use::kExtent, was_used);
  };
  Pack pack(PackCodec(1, 1));
  std::mt19937_64 random(1);
  size_t failure_count = 0;
  for (int step = 0; step < 3000; ++step) {
    if (const uint64_t choice = random() % 10; choice < 6) {
      const auto size =
          static_cast<uint32_t>(kMinPackedBlobSize + random() % (kMaxPackedBlobSize - kMinPackedBlobSize));
      const PackExtent* extent = pack.AllocateExtent({}, size);
      const auto free_run = std::search_n(pages.begin() + kTablePageCount, pages.end(), CountExtentPages(size),
                                          Use::kExtent, std::not_equal_to());
      ASSERT_EQ(extent != nullptr ? extent->GetFirstPage() : kPackPageCount, free_run - pages.begin());
      if (extent != nullptr) set_pages(extent->GetFirstPage(), extent->GetEndPage(), Use::kExtent, false);
      failure_count += extent == nullptr ? 1 : 0;
    } else if (choice < 9 && !pack.extents().empty()) {
      PackExtent& extent = *pack.FindExtent(pack.extents()[random() % pack.extents().size()].last_page);
      set_pages(extent.GetFirstPage(), extent.GetEndPage(), Use::kSpare, true);
      pack.SetState(extent, ExtentState::kRetired);
      pack.FreeRetiredExtents();
    } else if (pack.spare_page_count() != 0) {
      const auto [first, end] = pack.TakeSparePages(100);
      set_pages(first, end, Use::kHole, false);
    }
    ASSERT_EQ(pack.spare_page_count(), std::ranges::count(pages, Use::kSpare));
  }
  EXPECT_GT(failure_count, 0);
  pack.AddSparePages({0, UINT32_MAX});
  EXPECT_EQ(pack.spare_page_count(), kPackPageCount - kTablePageCount - std::ranges::count(pages, Use::kExtent));
}

}  // namespace
}  // namespace kaskade

// Garbage collection, tombstone purge and full disks.

#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <atomic>
#include <iostream>
#include <random>

#include "base/status.h"
#include "store/chunk.h"
#include "store/files/injected_file_error.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

constexpr size_t kPayloadSize = 4096;

class SpaceTest : public StoreFixture {
 protected:
  SpaceTest() {
    options_.segment_bytes = options_.index_file_bytes = 0;
    options_.checkpoint_records = 1000;
  }

  void Put(uint64_t key) {
    ASSERT_TRUE(store_.WaitUntil([&] { return !store_->IsBacklogged(); }));
    store_.AppendAndApply(0, MakePut(++last_index_, std::to_string(key), MakePayload(key, kPayloadSize)));
    if (last_index_ % 16 == 0) store_.Sync();
  }

  void Delete(uint64_t key) { store_.AppendAndApply(0, MakeDelete(++last_index_, std::to_string(key))); }

  uint64_t FillUntilFull() {
    uint64_t key_count = 0;
    while (store_->GetSpaceState() == SpaceState::kNormal && key_count < 100'000) Put(key_count++);
    return key_count;
  }

  void ExpectKeys(uint64_t first_key, uint64_t key_count, uint64_t stride = 1) {
    for (uint64_t key = first_key; key < key_count; key += stride) {
      const Result<Chunk> chunk = store_.Read(0, std::to_string(key));
      ASSERT_TRUE(chunk.ok() && chunk->data == MakePayload(key, kPayloadSize)) << key;
    }
  }

  // Deletes the even keys, which leaves every segment half live.
  void ExpectDeletesToFreeSpace(uint64_t key_count) {
    ExpectKeys(0, key_count);
    for (uint64_t key = 0; key < key_count; key += 2) Delete(key);
    store_.Sync();
    ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
    Put(0);
    Reopen();
    ExpectKeys(1, key_count, 2);
  }

  LogIndex last_index_ = 0;
};

TEST_F(SpaceTest, IdleIncompleteBlobExpiresSoonWhileSpaceIsShort) {
  options_.capacity_bytes = uint64_t{32} << 20;
  Reopen();
  const RequestId blob{1, 1};
  const Chunk chunk = MakeChunk(MakePayload(1, 1 << 20));
  for (uint64_t offset = 0; store_->GetSpaceState() == SpaceState::kNormal; offset += chunk.size()) {
    ASSERT_LT(offset, 2 * options_.capacity_bytes);
    ASSERT_TRUE(store_.Await<Status>([&](auto done) { store_->StageChunk(0, blob, offset, chunk, done); }).ok());
    store_.SkipTime(1s);
    store_.Poll();
  }
  for (int second = 0; second < 30; ++second) {
    store_.SkipTime(1s);
    store_.Poll();
  }
  EXPECT_EQ(store_->GetStagedSize(0, blob), 0);
}

TEST_F(SpaceTest, CapacityLimitRefusesWritesUntilObjectsAreDeleted) {
  options_.capacity_bytes = 16 << 20;
  Reopen();
  const uint64_t key_count = FillUntilFull();
  EXPECT_EQ(store_->GetSpaceState(), SpaceState::kFull);
  EXPECT_GT(key_count * kPayloadSize, options_.capacity_bytes * 0.85);
  EXPECT_LT(CountFileBytes(options_.directory), options_.capacity_bytes);
  ExpectDeletesToFreeSpace(key_count);
}

TEST_F(SpaceTest, AbsentSegmentsLeaveSpaceForTheirReplacements) {
  options_.capacity_bytes = 8 << 20;
  options_.checkpoint_records = 100;
  Reopen();
  for (uint64_t key = 0; key < 1400; ++key) Put(key);
  store_.Close();
  for (SegmentId segment = 1; segment <= 30; ++segment) std::filesystem::remove(GetLayout().GetSegmentPath(segment));
  Reopen();
  const std::vector<ObjectRecord> records = store_->ScanMissing(0, 0, SIZE_MAX);
  ASSERT_GT(records.size(), 800);
  // Each segment keeps a missing payload until the last round.
  for (size_t round = 0; round < 8; ++round) {
    for (size_t index = round; index < records.size(); index += 8) {
      const ObjectRecord& record = records[index];
      store_->RepairPayload(0, record.key, record.position, MakePayload(std::stoull(record.key), kPayloadSize));
    }
    store_.Sync();
    ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
  }
  ExpectKeys(0, 1400);
}

TEST_F(SpaceTest, WritesInFlightExhaustReserve) {
  options_.capacity_bytes = 4 << 20;
  Reopen();
  uint64_t key_count = FillUntilFull();
  for (int count = 0; count < 160; ++count) Put(key_count++);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kExhausted; }));
  EXPECT_EQ(store_.StoreBlob(0, {1, 1}, MakePayload(1, 100)).code(), StatusCode::kNoSpace);
  ExpectDeletesToFreeSpace(key_count);
}

TEST_F(SpaceTest, DiskFullSwitchHoldsUntilObjectsAreDeleted) {
  options_.fault_switches = std::make_shared<FaultSwitches>();
  Reopen();
  for (uint64_t key = 0; key < 500; ++key) Put(key);
  options_.fault_switches->disk_full = true;
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kFull; }));
  ExpectDeletesToFreeSpace(500);
}

// A disk that another program can fill, and whose writes then fail with kNoSpace.
class SmallFileSystem : public FileSystem {
 public:
  explicit SmallFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    uint64_t end = offset;
    for (const std::string_view part : parts) end += part.size();
    if (end <= file.GetSize() + ComputeSpace(total_bytes).available_bytes)
      return FileSystem::Write(file, offset, parts);
    KASKADE_RETURN_IF_ERROR(FileSystem::Write(file, offset, parts.first(parts.size() / 2)));
    ++failure_count;
    return MakeError(StatusCode::kNoSpace, "injected ENOSPC");
  }

  Status Allocate(const File& file, uint64_t size) override {
    if (size <= file.GetSize() + ComputeSpace(total_bytes).available_bytes) return FileSystem::Allocate(file, size);
    return MakeError(StatusCode::kNoSpace, "injected ENOSPC");
  }

  DiskSpace GetSpace(const std::filesystem::path& /*path*/) override {
    return ComputeSpace(hides_failures ? uint64_t{1} << 40 : total_bytes.load());
  }

  std::atomic<uint64_t> total_bytes = 64 << 20;
  std::atomic<uint64_t> failure_count = 0;
  bool hides_failures = false;  // GetSpace reports a large, empty disk.

 private:
  DiskSpace ComputeSpace(uint64_t total) const { return {total, total - std::min(total, CountFileBytes(directory_))}; }

  const std::filesystem::path directory_;
};

TEST_F(SpaceTest, ReserveFileServesDeletesWhenAnotherProgramFillsDisk) {
  const auto file_system = std::make_shared<SmallFileSystem>(options_.directory);
  options_.file_system = file_system;
  Reopen();
  for (uint64_t key = 0; key < 800; ++key) Put(key);
  ASSERT_TRUE(store_.WaitUntil([&] { return std::filesystem::exists(GetLayout().reserve()); }));
  file_system->total_bytes = CountFileBytes(options_.directory);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() != SpaceState::kNormal; }));
  ExpectDeletesToFreeSpace(800);
  EXPECT_GT(file_system->failure_count, 0);
}

TEST_F(SpaceTest, NewStoreOpensWithItsReserveFile) {
  Reopen();
  EXPECT_GE((*File::Open(GetLayout().reserve()))->GetAllocatedBytes(), 256 << 10);
}

TEST_F(SpaceTest, PutsStayRefusedAtAQuotaAndDeletesEndThat) {
  const auto file_system = std::make_shared<SmallFileSystem>(options_.directory);
  file_system->hides_failures = true;
  file_system->total_bytes = 24 << 20;
  options_.file_system = file_system;
  Reopen();
  uint64_t key_count = 0;
  // The first rounds may find space that the reserve file has given up.
  for (int round = 0; round < 20; ++round) {
    while (store_->HasCredit(SpaceUse::kNewPayload)) Put(key_count++);
    store_.Sync();
    const TimePoint end_time = std::chrono::steady_clock::now() + 50ms;
    store_.SkipTime(2s);
    while (std::chrono::steady_clock::now() < end_time) store_.Poll();
  }
  EXPECT_GT(key_count * kPayloadSize, 18 << 20);
  EXPECT_GT(*GetFileSize(GetLayout().reserve()), 2 << 20);
  ExpectDeletesToFreeSpace(key_count);
}

TEST_F(SpaceTest, RaisedQuotaGivesItsWholeCredit) {
  const auto file_system = std::make_shared<SmallFileSystem>(options_.directory);
  file_system->hides_failures = true;
  file_system->total_bytes = 8 << 20;
  options_.file_system = file_system;
  Reopen();
  FillUntilFull();
  file_system->total_bytes = 500 << 20;
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetCredit(SpaceUse::kNewPayload) > (256 << 20); }));
}

// The other program takes all free space before half of the store's allocations, also before those that it repeats.
class ContendedFileSystem : public SmallFileSystem {
 public:
  ContendedFileSystem(const std::filesystem::path& directory, uint64_t seed)
      : SmallFileSystem(directory), random_(seed) {}

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    const std::lock_guard lock(mutex_);
    TakeFreeSpace();
    const uint64_t size = file.GetSize();
    uint64_t end = offset;
    for (const std::string_view part : parts) end += part.size();
    end = std::max(end, size);
    // A file keeps the rest of its last block.
    const uint64_t new_block_bytes = ((end + 4095) / 4096 - (size + 4095) / 4096) * 4096;
    if (new_block_bytes > GetSpace({}).available_bytes) return MakeError(StatusCode::kNoSpace, "injected ENOSPC");
    total_bytes += end - size - new_block_bytes;
    // NOLINTNEXTLINE(bugprone-parent-virtual-call): this replaces the parent's check, which counts bytes, not blocks.
    return FileSystem::Write(file, offset, parts);
  }

  Status Allocate(const File& file, uint64_t size) override {
    const std::lock_guard lock(mutex_);
    TakeFreeSpace();
    return SmallFileSystem::Allocate(file, size);
  }

  std::atomic<bool> is_contended = false;

 private:
  void TakeFreeSpace() {
    if (is_contended && random_() % 2 == 0) total_bytes -= GetSpace({}).available_bytes;
  }

  std::mutex mutex_;
  std::mt19937_64 random_;
};

class ContendedDiskTest : public SpaceTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(ContendedDiskTest, EveryDeleteWithCreditAndLaterNoopsBecomeDurable) {
  constexpr uint64_t kKeyCount = 1500;
  constexpr uint64_t kMinDeleteCount = 100;
  const auto file_system = std::make_shared<ContendedFileSystem>(options_.directory, GetParam());
  options_.file_system = file_system;
  Reopen();
  for (uint64_t key = 0; key < kKeyCount; ++key) Put(key);
  const auto has_reserve = [&] {
    const Result<uint64_t> size = GetFileSize(GetLayout().reserve());
    return size.ok() && *size > (1 << 20);
  };
  ASSERT_TRUE(store_.WaitUntil(has_reserve));
  file_system->total_bytes = CountFileBytes(options_.directory);
  file_system->is_contended = true;
  const auto sync = [&] {
    return store_.WaitUntil([&, sequence = store_->RequestSync()] { return store_->GetDurableSequence() >= sequence; });
  };
  uint64_t key = 0;
  const auto has_credit = [&] { return store_->HasCredit(SpaceUse::kDelete); };
  // A poll may end the credit for good, once the other program has won enough of the reserve.
  for (; key < kKeyCount && (key < kMinDeleteCount ? store_.WaitUntil(has_credit) : has_credit()); ++key) {
    Delete(key * 7 % kKeyCount);
    ASSERT_TRUE(key % 8 != 0 || sync()) << key;
  }
  EXPECT_GE(key, kMinDeleteCount);
  for (int count = 0; count < 20; ++count) {
    store_.AppendAndApply(0, LogEntry{.record = {.position = {1, ++last_index_}}});
    ASSERT_TRUE(sync());
  }
  Reopen();
  EXPECT_EQ(store_->ScanByKey(0, "", "", kKeyCount).size(), kKeyCount - key);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ContendedDiskTest, testing::Values(1, 2, 3));

// A disk with many bytes and few inodes.
class FewInodesFileSystem : public FileSystem {
 public:
  explicit FewInodesFileSystem(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<std::shared_ptr<File>> CreateFile(const std::filesystem::path& path) override {
    if (std::filesystem::exists(path) || GetSpace({}).available_inodes != 0) return FileSystem::CreateFile(path);
    return MakeError(StatusCode::kNoSpace, "injected ENOSPC");
  }

  DiskSpace GetSpace(const std::filesystem::path& /*path*/) override {
    const uint64_t total = total_inodes;
    return {200 << 20, 150 << 20, total, total - std::min<uint64_t>(total, ListFiles(directory_).size())};
  }

  std::atomic<uint64_t> total_inodes = 100;

 private:
  const std::filesystem::path directory_;
};

class InodeTest : public SpaceTest {
 protected:
  InodeTest() {
    options_.file_system = file_system_;
    Reopen();
  }

  // Returns false if the store refuses the blob.
  bool PutBlob(uint64_t key) {
    LogEntry entry = MakePut(last_index_ + 1, std::to_string(key), MakePayload(key, kPayloadSize));
    entry.record.blob = RequestId{1, key};
    if (!store_.StoreBlob(0, {1, key}, std::exchange(entry.payload, std::nullopt).value()).ok()) return false;
    ++last_index_;
    store_.AppendAndApply(0, entry);
    return true;
  }

  const std::shared_ptr<FewInodesFileSystem> file_system_ = std::make_shared<FewInodesFileSystem>(options_.directory);
};

TEST_F(InodeTest, BlobsLeaveInodesForDeletes) {
  uint64_t key_count = 0;
  while (PutBlob(key_count)) ++key_count;
  EXPECT_GT(key_count, 60);
  EXPECT_GT(file_system_->GetSpace({}).available_inodes, 8);
  EXPECT_NE(store_->GetSpaceState(), SpaceState::kNormal);
  ExpectDeletesToFreeSpace(key_count);
}

TEST_F(InodeTest, ReserveFilesServeDeletesWhenAnotherProgramTakesAllInodes) {
  for (uint64_t key = 0; key < 40; ++key) ASSERT_TRUE(PutBlob(key));
  ASSERT_TRUE(store_.WaitUntil([&] { return std::filesystem::exists(GetLayout().reserve()); }));
  file_system_->total_inodes = ListFiles(options_.directory).size();
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kExhausted; }));
  ExpectKeys(0, 40);
  for (uint64_t key = 0; key < 2000; ++key) Delete(key);  // Enough for a checkpoint.
  store_.Sync();
  EXPECT_TRUE(store_.WaitUntil(
      [&] { return store_->GetSpaceState() == SpaceState::kNormal && !ListFiles(GetLayout().index()).empty(); }));
}

TEST_F(SpaceTest, StoreIsFullWhileWritesExceedQuota) {
  Reopen();
  {
    const InjectedFileError error(FileAccess::kLookup, GetLayout().GetSegmentPath(1), EDQUOT);
    Put(0);
    store_->RequestSync();
    EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kFull; }));
  }
  store_.Sync();
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
}

// As if garbage collection had freed blocks just after the failure.
TEST_F(SpaceTest, OneFailedWriteBesideFreeBlocksIsNoQuota) {
  Reopen();
  std::atomic<bool> has_failed = false;
  const InjectedFileError error([&](FileAccess /*access*/, const std::filesystem::path& path) {
    return path == GetLayout().GetSegmentPath(1) && !has_failed.exchange(true) ? ENOSPC : 0;
  });
  Put(0);
  store_.Sync();
  store_.Poll();
  ASSERT_TRUE(has_failed);
  EXPECT_EQ(store_->GetSpaceState(), SpaceState::kNormal);
}

// Runs tests in child processes, each on a tmpfs of 16 MiB in a private mount namespace.
class SmallDiskTest : public SpaceTest {
 protected:
  void SetUp() override {
    const pid_t probe = ::fork();
    if (probe == 0) ::_exit(MountSmallDisk() ? 0 : 1);
    int probe_status = 0;
    ::waitpid(probe, &probe_status, 0);
    if (probe_status != 0) GTEST_SKIP() << "mounting a tmpfs needs CAP_SYS_ADMIN";
    GTEST_FLAG_SET(death_test_style, "threadsafe");
  }

  [[noreturn]] void RunOnSmallDisk(const std::function<void()>& test) {
    KASKADE_CHECK(MountSmallDisk());
    test();
    store_.Close();
    ::umount2(root_.c_str(), MNT_DETACH);
    std::filesystem::remove(root_);
    // The parent shows the child's standard error only.
    const testing::TestResult& result = *testing::UnitTest::GetInstance()->current_test_info()->result();
    for (int part = 0; part < result.total_part_count(); ++part) std::cerr << result.GetTestPartResult(part);
    ::_exit(HasFailure() ? 1 : 0);
  }

  void FillDisk() const {
    const std::shared_ptr<File> filler = *FileSystem().CreateFile(root_ / "filler");
    while (FileSystem().WriteBytes(*filler, filler->GetSize(), std::string(4096, 'x')).ok()) {
    }
  }

 private:
  bool MountSmallDisk() const {
    return ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
           ::mount("none", root_.c_str(), "tmpfs", 0, "size=16m") == 0;
  }
};

TEST_F(SmallDiskTest, SurvivesRealEnospc) {
  const auto run_test = [&](bool restarts) {
    options_.checkpoint_records = 200;
    Reopen();
    for (uint64_t key = 0; key < 2000; ++key) Put(key);
    FillDisk();
    EXPECT_EQ(store_.StoreBlob(0, {1, 1}, MakePayload(1, 4 << 20)).code(), StatusCode::kNoSpace);
    FillDisk();
    if (restarts) Reopen();
    EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() != SpaceState::kNormal; }));
    ExpectDeletesToFreeSpace(2000);
  };
  EXPECT_EXIT(RunOnSmallDisk([&] { run_test(false); }), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(RunOnSmallDisk([&] { run_test(true); }), testing::ExitedWithCode(0), "");
}

// Release 0244dab could use its last block for the journal, and wrote no parity.
TEST_F(SmallDiskTest, StartWithoutFreeBlockMakesRoomForItsCheckpoint) {
  const auto run_test = [&](bool has_parity) {
    options_.capacity_bytes = has_parity ? 0 : 1;
    Reopen();
    for (uint64_t key = 0; key < 2400; ++key) {
      Put(key);
      if (!has_parity) store_.Sync();  // No hole then fits between the header and the operations of a batch.
    }
    ASSERT_TRUE(store_.WaitUntil([&] { return !ListFiles(GetLayout().index()).empty(); }));
    // No checkpoint starts without a poll.
    for (uint64_t key = 0; key < 2400; ++key) {
      if (key % 3 != 0) Delete(key);
    }
    store_.Close();
    std::filesystem::remove(GetLayout().reserve());
    FillDisk();
    options_.capacity_bytes = 0;
    Reopen();
    EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
    Reopen();
    ExpectKeys(0, 2400, 3);
  };
  EXPECT_EXIT(RunOnSmallDisk([&] { run_test(false); }), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(RunOnSmallDisk([&] { run_test(true); }), testing::ExitedWithCode(0), "");
}

// Counts the store's own writes that fail, or that take more than the maintenance reserve. The rest of the reserve file
// is 3/4 of the reserve, which is 1 MiB on a small disk.
class ObservedFileSystem : public FileSystem {
 public:
  explicit ObservedFileSystem(std::filesystem::path reserve_path) : reserve_path_(std::move(reserve_path)) {}

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    Status status = FileSystem::Write(file, offset, parts);
    const bool is_disk_full = GetSpace(file.path().parent_path()).available_bytes < (768 << 10);
    if (!status.ok() || (is_disk_full && *GetFileSize(reserve_path_) <= (768 << 10))) ++failure_count;
    return status;
  }

  std::atomic<uint64_t> failure_count = 0;

 private:
  std::filesystem::path reserve_path_;
};

// Large metadata makes the index several times the reserve, so a compaction of all of it needs planned space.
TEST_F(SmallDiskTest, IndexCompactionNeverFillsDisk) {
  const auto run_test = [&] {
    const auto file_system = std::make_shared<ObservedFileSystem>(GetLayout().reserve());
    options_.file_system = file_system;
    options_.checkpoint_records = 100;
    Reopen();
    const auto put = [&](uint64_t key) {
      LogEntry entry = MakePut(++last_index_, std::to_string(key), MakePayload(key, kPayloadSize));
      entry.record.metadata = std::string(1000, 'm');
      ASSERT_TRUE(store_.WaitUntil([&] { return !store_->IsBacklogged(); }));
      store_.AppendAndApply(0, entry);
      store_.Sync();
    };
    uint64_t key_count = 0;
    while (store_->GetSpaceState() == SpaceState::kNormal) put(key_count++);
    EXPECT_GT(key_count, 1200);

    // The store must stay writable although each overwrite leaves garbage in the index too.
    const uint64_t kept_count = key_count * 3 / 4;
    for (uint64_t key = kept_count; key < key_count; ++key) Delete(key);
    for (uint64_t count = 0; count < 5 * kept_count; ++count) {
      ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; })) << count;
      put(count * 7919 % kept_count);
    }
    EXPECT_EQ(file_system->failure_count, 0);
    Reopen();
    ExpectKeys(0, kept_count);
  };
  EXPECT_EXIT(RunOnSmallDisk(run_test), testing::ExitedWithCode(0), "");
}

TEST_F(SpaceTest, NothingBecomesDurableWhileWritesFail) {
  const auto file_system = std::make_shared<SmallFileSystem>(options_.directory);
  options_.file_system = file_system;
  Reopen();
  file_system->total_bytes = 0;
  Put(0);
  const Sequence sequence = store_->RequestSync();
  ASSERT_TRUE(store_.WaitUntil([&] { return file_system->failure_count >= 3; }));
  EXPECT_LT(store_->GetDurableSequence(), sequence);
  ExpectKeys(0, 1);
  file_system->total_bytes = 64 << 20;
  store_.Sync();
  Reopen();
  ExpectKeys(0, 1);
}

TEST_F(SpaceTest, StoreIsPausedWhileItsDiskTakesNothing) {
  const auto file_system = std::make_shared<SmallFileSystem>(options_.directory);
  file_system->hides_failures = true;
  options_.file_system = file_system;
  Reopen();
  file_system->total_bytes = 0;
  for (uint64_t key = 0; store_->HasCredit(SpaceUse::kDelete); ++key) {
    ASSERT_LT(key, 10 * options_.checkpoint_records);
    Delete(key);
    store_.Poll();
  }
  file_system->total_bytes = 64 << 20;
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->HasCredit(SpaceUse::kRecord); }));
}

TEST_F(SpaceTest, StartJournalsNothingForUnpublishedBlobs) {
  options_.packs_blobs = false;
  Reopen();
  ASSERT_TRUE(store_.StoreBlob(0, {1, 1}, MakePayload(1, 100)).ok());
  const Sequence sequence = store_->RequestSync();
  store_.Close();
  std::filesystem::remove(ListFiles(GetLayout().blobs()).at(0));
  Reopen();
  EXPECT_TRUE(store_->ListUnusedBlobs(0).empty());
  EXPECT_EQ(store_->RequestSync(), sequence);
}

TEST_F(SpaceTest, OverwritesOfNearlyFullStoreStayWithinCapacity) {
  constexpr uint64_t kKeyCount = 3000;
  options_.capacity_bytes = kKeyCount * kPayloadSize * 4 / 3;
  Reopen();
  // An entry that is never applied must not pin its segment, and must survive its relocation.
  const LogEntry tail_entry = MakePut(1, "tail", MakePayload(1, 100));
  store_->AppendEntry(1, tail_entry);
  std::mt19937_64 random(1);
  for (uint64_t count = 0; count < 4 * kKeyCount; ++count) {
    Put(count < kKeyCount ? count : random() % kKeyCount);
    ASSERT_LE(store_->GetStatistics().used_bytes, options_.capacity_bytes);
    ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
  }
  Reopen();
  EXPECT_FALSE(std::filesystem::exists(GetLayout().GetSegmentPath(1)));
  EXPECT_EQ(store_->TakeRecoveredGroups().at(1).tail.at(0).payload, tail_entry.payload);
  ExpectKeys(0, kKeyCount);
}

// Counts the bytes written to journal or survivor segments, and those of them that extended a file.
class SegmentObserver : public FileSystem {
 public:
  explicit SegmentObserver(SegmentId first_segment) : prefix_(fmt::format("/segments/{:x}", first_segment >> 28)) {}

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    const uint64_t old_size = file.GetSize();
    KASKADE_RETURN_IF_ERROR(FileSystem::Write(file, offset, parts));
    if (file.path().string().find(prefix_) == std::string::npos) return {};
    for (const std::string_view part : parts) written_bytes += part.size();
    allocated_bytes += file.GetSize() - old_size;
    return {};
  }

  std::atomic<uint64_t> written_bytes = 0;
  std::atomic<uint64_t> allocated_bytes = 0;

 private:
  const std::string prefix_;
};

TEST_F(SpaceTest, JournalReusesSegmentsAndIdleStoreDeletesSpares) {
  constexpr uint64_t kKeyCount = 500;
  const auto file_system = std::make_shared<SegmentObserver>(1);
  options_.file_system = file_system;
  options_.segment_bytes = 128 << 10;
  Reopen();
  for (uint64_t count = 0; count < kKeyCount || file_system->allocated_bytes > file_system->written_bytes / 2;
       ++count) {
    ASSERT_LT(count, 100 * kKeyCount);
    Put(count % kKeyCount);
  }
  ExpectKeys(0, kKeyCount);
  for (uint64_t key = 0; key < kKeyCount; ++key) Delete(key);
  EXPECT_TRUE(store_.WaitUntil([&] { return CountFileBytes(GetLayout().segments()) < 2 * options_.segment_bytes; }));
}

TEST_F(SpaceTest, SurvivorsReuseSegments) {
  constexpr uint64_t kKeyCount = 500;
  const auto file_system = std::make_shared<SegmentObserver>(kFirstSurvivorSegment);
  options_.file_system = file_system;
  options_.segment_bytes = 128 << 10;
  Reopen();
  std::mt19937_64 random(1);
  for (uint64_t count = 0; file_system->allocated_bytes >= file_system->written_bytes / 2; ++count) {
    ASSERT_LT(count, 100 * kKeyCount);
    Put(count < kKeyCount ? count : random() % kKeyCount);
  }
  Reopen();
  ExpectKeys(0, kKeyCount);
}

// The holder of `mutex` delays the writes of survivors.
class SlowCollectionFileSystem : public FileSystem {
 public:
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    if (file.path().string().find("/segments/8") != std::string::npos) const std::lock_guard lock(mutex);
    return FileSystem::Write(file, offset, parts);
  }

  std::mutex mutex;
};

TEST_F(SpaceTest, LaggingCollectionDelaysSyncsBeforeItRefusesWritesAndDelaysNoCheckpoint) {
  constexpr uint64_t kKeyCount = 3000;
  const auto file_system = std::make_shared<SlowCollectionFileSystem>();
  options_.file_system = file_system;
  options_.capacity_bytes = kKeyCount * kPayloadSize * 3 / 2;
  options_.checkpoint_records = 100;  // Four unfinished checkpoints would cause a backlog.
  Reopen();
  std::unique_lock lock(file_system->mutex);
  for (uint64_t count = 0; store_->GetStatistics().available_bytes > (1 << 20) * 11 / 10; ++count) {
    Put(count < kKeyCount ? count : count * 7 % kKeyCount);
  }
  store_.Sync();
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (uint64_t key = 0; key < 4; ++key) {
    Put(key);
    store_.Sync();
  }
  EXPECT_GT(std::chrono::steady_clock::now() - start_time, 100ms);
  lock.unlock();
  Reopen();
  ExpectKeys(0, kKeyCount);
}

TEST_F(SpaceTest, DeletedGroupGivesBackItsSpace) {
  options_.segment_bytes = 64 << 10;
  Reopen();
  for (uint64_t key = 0; key < 1500; ++key) Put(key);
  ASSERT_TRUE(store_.StoreBlob(0, {1, 1}, MakePayload(1, 2 << 20)).ok());
  store_->DeleteGroup(0);
  Reopen();
  EXPECT_TRUE(store_->TakeRecoveredGroups().empty());
  EXPECT_TRUE(store_.WaitUntil([&] { return CountFileBytes(options_.directory) < (3 << 19); }));
}

TEST_F(SpaceTest, PurgesOnlyTombstonesAtOrBelowHorizon) {
  options_.checkpoint_records = 50;
  Reopen();
  for (uint64_t key = 0; key < 100; ++key) Delete(key);
  store_->PurgeTombstones(0, 60);
  ASSERT_TRUE(store_.WaitUntil([&] {
    Put(1000);
    return store_->ScanByIndex(0, 0, 1).at(0).position.index > 60;
  }));
  EXPECT_EQ(store_->ScanByIndex(0, 0, 1000).size(), 41);
}

}  // namespace
}  // namespace kaskade

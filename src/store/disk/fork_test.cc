// Forks: the blobs, the background work and the damage that the random tests rarely meet at the right moment.

#include "store/fork.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "kaskade/batch.h"
#include "store/blob/blob_file.h"
#include "store/journal/segment_table.h"
#include "support/store/fork_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr GroupTree kTree{1};
constexpr GroupId kLower = 1;
constexpr GroupId kUpper = 2;
constexpr std::array<size_t, 2> kBlobSizes = {130'000, 2'000'000};  // For a pack, and for a file.

// Returns a key of `group`'s range that starts with `name`.
std::string MakeKeyOf(GroupId group, const std::string& name) {
  for (int number = 0;; ++number) {
    std::string key = fmt::format("{}-{}", name, number);
    if (IsKeyInRange(key, kTree.GetRange(group))) return key;
  }
}

// Blocks the writes of survivor segments while `is_blocking` is set.
class BlockingFileSystem : public FileSystem {
 public:
  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    if (file.path().parent_path().filename() == "segments" && file.path().filename() >= "80000000") {
      for (; is_blocking; std::this_thread::sleep_for(1ms)) has_blocked = true;
    }
    return FileSystem::Write(file, offset, parts);
  }

  std::atomic<bool> is_blocking = false;
  std::atomic<bool> has_blocked = false;
};

class ForkTest : public ForkFixture {
 protected:
  static std::string MakeKey(LogIndex index) { return fmt::format("key-{:06}", index); }

  static GroupId FindOwner(std::span<const GroupId> groups, std::string_view key) {
    return *std::ranges::find_if(groups, [&](GroupId group) { return IsKeyInRange(key, kTree.GetRange(group)); });
  }

  void CreateStore() {
    CreateWithCommitProofs();
    store_->SetGroupTree(kTree);
  }

  void WritePuts(LogIndex last_index, size_t size = 500) {
    while (index_ < last_index) {
      ++index_;
      store_.AppendAndApply(0, MakePut(index_, MakeKey(index_), MakePayload(index_, size)));
      if (index_ % 10 == 0) store_.Sync();
    }
  }

  // Every `step`th put of WritePuts must be readable in its owner among `groups`, and only there.
  void ExpectPuts(const std::vector<GroupId>& groups, LogIndex step = 1, size_t size = 500) {
    for (LogIndex index = step; index <= index_; index += step) {
      const GroupId owner = FindOwner(groups, MakeKey(index));
      const Result<Chunk> chunk = store_.Read(owner, MakeKey(index));
      ASSERT_TRUE(chunk.ok() && chunk->data == MakePayload(index, size)) << "index " << index;
      for (const GroupId group : groups) ASSERT_EQ(store_->Lookup(group, MakeKey(index)).has_value(), group == owner);
    }
  }

  // Leaves only every `step`th put.
  void EraseOtherPuts(const std::vector<GroupId>& groups, LogIndex step) {
    for (LogIndex index = 1; index <= index_; ++index) {
      if (index % step != 0) store_->EraseRecord(FindOwner(groups, MakeKey(index)), MakeKey(index));
    }
  }

  std::vector<GroupId> ReopenAndListGroups() {
    Reopen();
    std::vector<GroupId> groups;
    for (const StoredGroup& stored : store_->TakeRecoveredGroups()) {
      if (stored.group < 100) groups.push_back(stored.group);
    }
    return groups;
  }

  Status StageBytes(GroupId group, RequestId blob, const Bytes& data, size_t begin, size_t end) {
    return store_.Await<Status>(
        [&](auto done) { store_->StageChunk(group, blob, begin, MakeChunk(data.Slice(begin, end - begin)), done); });
  }

  Status CompleteBlob(GroupId group, const ObjectRecord& record) {
    return store_.Await<Status>(
        [&](auto done) { store_->CompleteBlob(group, *record.blob, record.size, record.crc32c, done); });
  }

  bool HasPayload(GroupId group, const ObjectRecord& record) {
    const Result<Chunk> chunk = store_.Read(group, record.key);
    return chunk.ok() && chunk->data == MakePayload(record.position.index, record.size);
  }

  // Returns when a blob that is released now has been removed, and so all that were released before.
  void WaitForBlobRemovals() {
    constexpr GroupId kOtherGroup = UINT32_MAX - 1;
    const RequestId blob{9, 9};
    ASSERT_TRUE(store_.StoreBlob(kOtherGroup, blob, MakePayload(9, 2'000'000)).ok());
    store_->ReleaseUnusedBlob(kOtherGroup, blob);
    const fs::path name = GetLayout().GetBlobPath(0, blob).filename();
    ASSERT_TRUE(store_.WaitUntil(
        [&] { return std::ranges::count(ListFiles(GetLayout().blobs()), name, &fs::path::filename) == 0; }));
  }

  LogIndex index_ = 0;
};

TEST_F(ForkTest, NeitherTheForkNorTheSeparationWritesAPayload) {
  CreateStore();
  WritePuts(500);
  store_.Sync();
  const uint64_t segment_bytes = CountFileBytes(GetLayout().segments());
  store_->ForkGroup(0, kTree);
  ExpectPuts({kLower, kUpper});
  ASSERT_TRUE(WaitForSeparation());
  ExpectPuts({kLower, kUpper});
  EXPECT_LT(CountFileBytes(GetLayout().segments()), segment_bytes + 500);
}

TEST_F(ForkTest, GarbageCollectionKeepsThePayloadsOfAncestors) {
  for (const uint64_t separation_records : {0, 50}) {
    SCOPED_TRACE(separation_records);
    UseParentDirectory("/dev/shm");
    options_.separation_records = separation_records;
    index_ = 0;
    CreateStore();
    WritePuts(600);
    for (const GroupId group : {0, 1, 3}) store_->ForkGroup(group, kTree);
    const std::vector<GroupId> leaves = {2, 4, 7, 8};
    EraseOtherPuts(leaves, 6);
    ASSERT_TRUE(store_.WaitUntil([&] { return !fs::exists(GetLayout().GetSegmentPath(1)); }));
    ExpectPuts(leaves, 6);
    EXPECT_EQ(ReopenAndListGroups(), leaves);
    ExpectPuts(leaves, 6);
    store_.Close();
  }
}

TEST_F(ForkTest, CollectionStepThatOverlapsAForkAndItsSeparationLosesNoPayload) {
  const auto file_system = std::make_shared<BlockingFileSystem>();
  options_.file_system = file_system;
  CreateStore();
  WritePuts(600);
  WriteCheckpoint();
  file_system->is_blocking = true;
  EraseOtherPuts({0}, 6);
  EXPECT_TRUE(store_.WaitUntil([&] { return file_system->has_blocked.load(); }));
  store_->ForkGroup(0, kTree);
  EXPECT_TRUE(WaitForSeparation());
  file_system->is_blocking = false;
  ASSERT_TRUE(WaitForCheckpoint([](const Checkpoint& checkpoint) {
    uint64_t bytes = 0;
    for (const SavedSegment& segment : checkpoint.segments) bytes += segment.size;
    return bytes < 150'000;
  }));
  Reopen();
  ExpectPuts({kLower, kUpper}, 6);
}

TEST_F(ForkTest, UploadContinuesInAChildAtItsOffsetAlsoAfterARestart) {
  CreateStore();
  WritePuts(1);
  std::vector<LogEntry> puts;
  for (const size_t size : {kBlobSizes[0], kBlobSizes[1], kBlobSizes[0], kBlobSizes[1]}) {
    const LogIndex index = puts.size() + 2;
    puts.push_back(MakeBlobPut(index, MakeKeyOf(kUpper, std::to_string(index)), size));
    ASSERT_TRUE(StageBytes(0, {1, index}, MakePayload(index, size), 0, size / 2 + 5000).ok());
  }
  store_->ForkGroup(0, kTree);
  store_->DeleteGroup(kLower);
  for (const LogEntry& put : puts) {
    if (put.index() == 4) Reopen();
    const ObjectRecord& record = put.record;
    const uint64_t offset = store_->GetStagedSize(kUpper, *record.blob);
    // A suspended blob may lose its last partial block.
    ASSERT_GT(offset + kBlobBlockSize, record.size / 2 + 5000) << put.index();
    ASSERT_NE(offset, 0);
    ASSERT_TRUE(StageBytes(kUpper, *record.blob, MakePayload(put.index(), record.size), offset, record.size).ok());
    ASSERT_TRUE(CompleteBlob(kUpper, record).ok());
    store_.AppendAndApply(kUpper, put);
    EXPECT_TRUE(HasPayload(kUpper, record));
  }
}

TEST_F(ForkTest, RunningCompletionGivesEachChildAClaim) {
  CreateStore();
  WritePuts(1);
  store_.Sync();
  const std::vector<LogEntry> puts = {MakeBlobPut(2, MakeKeyOf(kLower, "a"), kBlobSizes[0]),
                                      MakeBlobPut(3, MakeKeyOf(kLower, "b"), kBlobSizes[1])};
  size_t completed_count = 0;
  for (const bool is_forked : {false, true}) {
    for (const auto& [record, request, time, result, payload, side_records] : puts) {
      const GroupId group = is_forked ? kLower : 0;
      store_->StageChunk(group, *record.blob, 0, MakeChunk(MakePayload(record.position.index, record.size)),
                         [](auto) {});
      store_->CompleteBlob(group, *record.blob, record.size, record.crc32c, [&](const Status& status) {
        EXPECT_TRUE(status.ok()) << status.message();
        ++completed_count;
      });
    }
    if (!is_forked) store_->ForkGroup(0, kTree);
  }
  ASSERT_TRUE(store_.WaitUntil([&] { return completed_count == 4; }));
  Reopen();
  for (const GroupId child : {kLower, kUpper}) EXPECT_EQ(store_->ListUnusedBlobs(child).size(), 2);
  for (const LogEntry& put : puts) store_->ReleaseUnusedBlob(kUpper, *put.record.blob);
  WaitForBlobRemovals();
  for (const LogEntry& put : puts) {
    EXPECT_FALSE(store_->HasCompleteBlob(kUpper, *put.record.blob));
    store_.AppendAndApply(kLower, put);
    EXPECT_TRUE(HasPayload(kLower, put.record));
  }
}

TEST_F(ForkTest, RecordThatTakesABlobCancelsTheOtherClaimsAndTheLastClaimFreesIt) {
  CreateStore();
  const std::vector<LogEntry> puts = {MakeBlobPut(1, MakeKeyOf(kLower, "a"), kBlobSizes[1]),
                                      MakeBlobPut(2, "unused", kBlobSizes[0])};
  ASSERT_TRUE(StoreBlobs(puts).ok());
  store_->AppendEntry(0, puts[0]);
  store_->ForkGroup(0, kTree);
  store_->ApplyEntry(kLower, puts[0]);
  EXPECT_THAT(store_->ListUnusedBlobs(kUpper), ElementsAre(*puts[1].record.blob));
  for (const GroupId child : {kUpper, kLower}) {
    for (const LogEntry& put : puts) store_->ReleaseUnusedBlob(child, *put.record.blob);
    WaitForBlobRemovals();
    EXPECT_EQ(CountBlobs(), child == kUpper ? 2 : 1);
  }
  EXPECT_TRUE(HasPayload(kLower, puts[0].record));
}

TEST_F(ForkTest, BlobOfAChildOutlivesTheLossOfTheUnsyncedFork) {
  CreateStore();
  WritePuts(10);
  store_.Sync();
  options_.separation_records = 0;  // Its checkpoint would sync the journal.
  Reopen();
  fs::copy(options_.directory, root_ / "image", fs::copy_options::recursive);
  store_->ForkGroup(0, kTree);
  const LogEntry put = MakeBlobPut(11, MakeKeyOf(kUpper, "a"), kBlobSizes[0]);
  ASSERT_TRUE(store_.StoreBlob(kUpper, *put.record.blob, MakePayload(11, put.record.size)).ok());
  fs::copy(GetLayout().blobs(), root_ / "image/blobs", fs::copy_options::recursive);
  options_.directory = root_ / "image";
  EXPECT_THAT(ReopenAndListGroups(), ElementsAre(0));
  EXPECT_TRUE(IsBlobIntact(put.record));
  EXPECT_THAT(store_->ListUnusedBlobs(0), ElementsAre(*put.record.blob));
}

TEST_F(ForkTest, DeletedChildFreesOnlyItsOwnPayloadsBeforeOrAfterTheSeparation) {
  for (const bool is_separated : {false, true}) {
    SCOPED_TRACE(is_separated);
    UseParentDirectory("/dev/shm");
    options_.separation_records = 7;
    index_ = 0;
    CreateStore();
    WritePuts(200);
    std::vector<LogEntry> puts;
    for (const GroupId child : {kLower, kUpper}) {
      for (const size_t size : kBlobSizes)
        puts.push_back(MakeBlobPut(index_ + puts.size() + 1, MakeKeyOf(child, std::to_string(size)), size));
    }
    ASSERT_TRUE(StoreBlobs(puts).ok());
    for (const LogEntry& put : puts) store_.AppendAndApply(0, put);
    WriteCheckpoint();
    store_->ForkGroup(0, kTree);
    ASSERT_TRUE(!is_separated || WaitForSeparation());
    const size_t kept_count = store_->ScanByKey(kUpper, "key", "", SIZE_MAX).size();
    store_->DeleteGroup(kLower);
    ASSERT_TRUE(WaitForSeparation());
    uint64_t live_bytes = 0;
    for (const SavedSegment& segment : WriteCheckpoint().segments) live_bytes += segment.live_bytes;
    EXPECT_EQ(live_bytes, kept_count * GetChargedBytes(1, {.key = MakeKey(1), .size = 500}));
    EXPECT_EQ(CountBlobs(), 2);
    Reopen();
    EXPECT_TRUE(HasPayload(kUpper, puts[2].record) && HasPayload(kUpper, puts[3].record));
    EXPECT_THAT(store_->ListUnusedBlobs(kUpper), IsEmpty());
    store_->DeleteGroup(kUpper);
    ExpectNoPayloads();
    store_.Close();
  }
}

TEST_F(ForkTest, MissingCountIsAnUpperBoundUntilTheSeparation) {
  options_.separation_records = 0;
  CreateStore();
  store_->InstallRecord(0, MakePut(1, MakeKeyOf(kLower, "a"), MakePayload(1, 10)).record, false);
  WriteCheckpoint();
  store_->ForkGroup(0, kTree);
  EXPECT_EQ(store_->GetMissingCount(kLower), 1);
  EXPECT_THAT(store_->ScanMissing(kUpper, 0, 9), IsEmpty());
  options_.separation_records = 1;
  Reopen();
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(kUpper) == 0; }));
  EXPECT_EQ(store_->GetMissingCount(kLower), 1);
}

TEST_F(ForkTest, EachChildChangesItsOwnCopyOfASharedKey) {
  options_.separation_records = 0;
  CreateStore();
  const std::string key = MakeGroupLocalKey("fence", 0);
  store_.AppendAndApply(0, MakePut(1, key, {}));
  WriteCheckpoint();
  store_->ForkGroup(0, kTree);
  store_->EraseRecord(kLower, key);
  for (const uint64_t separation_records : {0, 10}) {
    options_.separation_records = separation_records;
    Reopen();
    ASSERT_TRUE(separation_records == 0 || WaitForSeparation());
    EXPECT_FALSE(store_->Lookup(kLower, key));
    EXPECT_EQ(store_->ScanByIndex(kUpper, 0, 9).size(), 1);
  }
}

TEST_F(ForkTest, ScrubAndAuditFindTheDamageOfInheritedPayloads) {
  options_.separation_records = 0;
  CreateStore();
  WritePuts(8);
  std::vector<LogEntry> puts;
  for (const size_t size : {kBlobSizes[0], kBlobSizes[1], kBlobSizes[1]})
    puts.push_back(MakeBlobPut(index_ + puts.size() + 1, MakeKeyOf(kUpper, std::to_string(puts.size())), size));
  ASSERT_TRUE(StoreBlobs(puts).ok());
  for (const LogEntry& put : puts) store_.AppendAndApply(0, put);
  WriteCheckpoint();
  store_->ForkGroup(0, kTree);
  const auto count_missing = [&] {
    return store_->ScanMissing(kLower, 0, 99).size() + store_->ScanMissing(kUpper, 0, 99).size();
  };
  ASSERT_TRUE(fs::remove(GetLayout().GetBlobPath(1, *puts[2].record.blob)));
  ASSERT_TRUE(store_.WaitUntil([&] { return count_missing() == 1; }));
  ASSERT_EQ(*CorruptStoredObjects(options_.directory, 1), 10);
  store_.SkipTime(options_.scrub_interval);
  EXPECT_TRUE(store_.WaitUntil([&] { return count_missing() == 11; })) << count_missing();
}

TEST_F(ForkTest, MissingRecordInASourceKeepsItsDamagedBytesAfterARestart) {
  options_.separation_records = 0;
  CreateStore();
  WritePuts(1);
  store_.Sync();
  ASSERT_EQ(*CorruptStoredObjects(options_.directory, 1), 1);
  ASSERT_FALSE(store_.Read(0, MakeKey(1)).ok());
  WriteCheckpoint();
  store_->ForkGroup(0, kTree);
  WriteCheckpoint();
  Reopen();
  const GroupId owner = FindOwner(std::array{kLower, kUpper}, MakeKey(1));
  ASSERT_EQ(store_->ScanMissing(owner, 0, 9).size(), 1);
  EXPECT_NE(store_->Lookup(owner, MakeKey(1)).value().location, 0);
}

TEST_F(ForkTest, ChildrenInheritTheCoverageOfTheScrub) {
  CreateStore();
  WritePuts(8);
  store_.SkipTime(options_.scrub_interval);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetScrubbedIndex(0) == 8; }));
  store_->ForkGroup(0, kTree);
  for (const GroupId child : {kLower, kUpper}) EXPECT_EQ(store_->GetScrubbedIndex(child), 8);
}

TEST_F(ForkTest, SalvageRepeatsAForkWhoseBatchIsLost) {
  options_.separation_records = 0;
  options_.checkpoint_records = 1000;
  options_.segment_bytes = 1 << 20;
  CreateStore();
  WritePuts(20);
  const uint64_t offset = fs::file_size(GetLayout().GetSegmentPath(1));
  store_->ForkGroup(0, kTree);
  store_.Sync();
  LogEntry put = MakePut(21, MakeKeyOf(kUpper, "new"), MakePayload(21, 100));
  put.record.position.term = 2;
  store_.AppendAndApply(kUpper, put);
  store_.Sync();
  store_.Close();
  ASSERT_TRUE(FileSystem().WriteBytes(**File::Open(GetLayout().GetSegmentPath(1)), offset, "damaged header").ok());
  EXPECT_THAT(ReopenAndListGroups(), ElementsAre(kLower, kUpper));
  ExpectPuts({kLower, kUpper});
  EXPECT_TRUE(HasPayload(kUpper, put.record));
}

TEST_F(ForkTest, SalvageWithoutTheIndexAndTheForksGivesEachSurvivorToOneGroup) {
  options_.fault_switches = std::make_shared<FaultSwitches>();
  options_.file_system = std::make_shared<FileSystem>();
  CreateStore();
  const auto sort_journal = [&] {
    options_.fault_switches->ages_store = true;
    ASSERT_TRUE(store_.WaitUntil([&] { return !options_.fault_switches->ages_store; }));
  };
  WritePuts(100);
  sort_journal();
  for (const GroupId group : {0, 2}) store_->ForkGroup(group, kTree);
  const LogEntry put = MakePut(101, MakeKeyOf(6, "new"), MakePayload(101, 100));
  store_.AppendAndApply(6, put);
  sort_journal();
  Reopen();  // It deletes the spare segments.
  ASSERT_GE(GetLayout().ListSegments()->front(), 3);
  store_.Close();
  fs::remove_all(GetLayout().index());
  EXPECT_THAT(ReopenAndListGroups(), ElementsAre(1, 5, 6));
  ExpectPuts({1, 5, 6});
  EXPECT_TRUE(HasPayload(6, put.record));
}

TEST_F(ForkTest, FullStoreForksSeparatesAndFreesADeletedChild) {
  options_ = {.directory = options_.directory, .cluster_id = options_.cluster_id, .capacity_bytes = 24 << 20};
  CreateStore();
  constexpr size_t kSize = 200;  // The index is about half of the store.
  while (store_->GetSpaceState() == SpaceState::kNormal) {
    ASSERT_TRUE(store_.WaitUntil([&] {
      return store_->GetSpaceState() != SpaceState::kNormal ||
             (store_->HasCredit(SpaceUse::kPayload) && !store_->IsBacklogged());
    }));
    WritePuts(index_ + 100, kSize);
  }
  store_->ForkGroup(0, kTree);
  uint64_t max_used_bytes = 0;
  ASSERT_TRUE(WaitForCheckpoint([&](const Checkpoint& checkpoint) {
    max_used_bytes = std::max(max_used_bytes, store_->GetStatistics().used_bytes);
    EXPECT_NE(store_->GetSpaceState(), SpaceState::kExhausted);
    return checkpoint.forks->retired_instances.empty() ||
           checkpoint.forks->retired_instances[0].next_key > MakeKey(index_ / 4);
  }));
  EXPECT_LE(max_used_bytes, options_.capacity_bytes);
  store_->DeleteGroup(kLower);
  ASSERT_TRUE(WaitForSeparation());
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetSpaceState() == SpaceState::kNormal; }));
  for (LogIndex index = 1; index <= index_; index += 97) {
    if (FindOwner(std::array{kLower, kUpper}, MakeKey(index)) == kUpper) {
      ASSERT_EQ(store_.Read(kUpper, MakeKey(index))->data, MakePayload(index, kSize));
    }
  }
  store_->DeleteGroup(kUpper);
  ExpectNoPayloads();
  options_.tolerated_garbage_bytes = options_.segment_bytes = 64 << 10;
  Reopen();
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetStatistics().used_bytes < 256 << 10; }))
      << store_->GetStatistics().used_bytes;
}

}  // namespace
}  // namespace kaskade

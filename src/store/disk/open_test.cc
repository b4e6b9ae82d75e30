// Which directories open, and the stored directory that every later release must read.

#include <gmock/gmock.h>

#include "kaskade/batch.h"
#include "store/files/identity_file.h"
#include "store/index/sealed_block.h"
#include "support/base/colliding_keys.h"
#include "support/store/fork_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class OpenTest : public ForkFixture {};

TEST_F(OpenTest, RepeatsAnUncountedBootOnlyWithoutAMutation) {
  const auto open_and_get_boot_count = [&] {
    EXPECT_TRUE(store_.Open(options_, /*counts_boot=*/false).ok());
    return store_->GetIdentity().boot_count;
  };
  EXPECT_EQ(open_and_get_boot_count(), 1);
  EXPECT_EQ(open_and_get_boot_count(), 1);
  store_.AppendAndApply(0, MakeDelete(1, "key"));
  EXPECT_EQ(store_->GetIdentity().boot_count, 1);
  EXPECT_EQ(open_and_get_boot_count(), 2);
}

TEST_F(OpenTest, ReusesTheCountOfABootRequestOnlyWithoutAMutation) {
  Reopen();
  const uint64_t first_nonce = store_->GetBootNonce();
  Reopen();
  const uint64_t aborted_nonce = store_->GetBootNonce();
  ASSERT_TRUE(store_.Open(options_, /*counts_boot=*/false).ok());
  ASSERT_TRUE(store_->ReuseBootCount());
  EXPECT_EQ(store_->GetIdentity().boot_count, 2);
  EXPECT_EQ(store_->GetPreviousBootNonce(), first_nonce);
  EXPECT_NE(store_->GetBootNonce(), aborted_nonce);
  store_.AppendAndApply(0, MakeDelete(1, "key"));
  ASSERT_TRUE(store_.Open(options_, /*counts_boot=*/false).ok());
  EXPECT_FALSE(store_->ReuseBootCount());
  EXPECT_EQ(store_->GetIdentity().boot_count, 3);
}

TEST_F(OpenTest, CopiesWithEqualBootCountsHaveDifferentNonces) {
  Reopen();
  const uint64_t first_nonce = store_->GetBootNonce();
  store_.Close();
  const std::filesystem::path identity_path = Layout{options_.directory}.identity();
  const std::filesystem::path copy_path = options_.directory / "identity-copy";
  std::filesystem::copy_file(identity_path, copy_path);
  Reopen();
  const uint64_t second_nonce = store_->GetBootNonce();
  store_.Close();
  std::filesystem::rename(copy_path, identity_path);
  Reopen();
  EXPECT_EQ(store_->GetIdentity().boot_count, 2);
  EXPECT_EQ(store_->GetPreviousBootNonce(), first_nonce);
  EXPECT_NE(store_->GetBootNonce(), second_nonce);
}

TEST_F(OpenTest, KeepsIdentityAndCountsBoots) {
  Reopen();
  const StoreIdentity first = store_->GetIdentity();
  store_->RenewStoreId();
  const uint64_t renewed_id = store_->GetIdentity().store_id;
  EXPECT_NE(renewed_id, first.store_id);
  Reopen();
  EXPECT_EQ(store_->GetIdentity().store_id, renewed_id);
  EXPECT_EQ(store_->GetIdentity().boot_count, first.boot_count + 1);
  EXPECT_LT(CountFileBytes(options_.directory) - *GetFileSize(GetLayout().reserve()), 16 << 10);
  EXPECT_LE(*GetFileSize(GetLayout().reserve()), 384 << 10);
}

TEST_F(OpenTest, RefusesDirectoryInUse) {
  Reopen();
  EXPECT_THAT(StoreDriver().Open(options_).message(), HasSubstr("is in use"));
}

TEST_F(OpenTest, RefusesOtherClusterOrNode) {
  Reopen();
  DiskStoreOptions other = options_;
  other.node_id = 8;
  EXPECT_THAT(store_.Open(other).message(), HasSubstr("belongs to node 7, not to node 8"));
  other.cluster_id = "other";
  EXPECT_THAT(store_.Open(other).message(), HasSubstr("belongs to cluster test-cluster"));
  EXPECT_TRUE(store_.Open(options_).ok());
}

TEST_F(OpenTest, RefusesNewerFormatAndFormat1) {
  Reopen();
  store_.Close();
  const auto open_with_version = [&](uint32_t version) {
    const std::string block = SealBlock(std::string("KASKADE-STORE\n") + static_cast<char>(version), 4096);
    EXPECT_TRUE(FileSystem().WriteBytes(**File::Open(GetLayout().identity()), 0, block).ok());
    return store_.Open(options_).message();
  };
  EXPECT_THAT(open_with_version(kStoreFormatVersion + 1),
              HasSubstr("has format version " + std::to_string(kStoreFormatVersion + 1)));
  EXPECT_THAT(open_with_version(1), HasSubstr("commit 0244dab, which converts it"));
}

TEST_F(OpenTest, RefusesInterruptedConversionOfFormat1AndKeepsItsIndex) {
  Reopen();
  store_.Close();
  fs::create_directory(GetLayout().index());
  ASSERT_TRUE(FileSystem().CreateFile(GetLayout().index() / "CURRENT").ok());
  EXPECT_THAT(store_.Open(options_).message(), HasSubstr("commit 0244dab, which converts it"));
  EXPECT_TRUE(fs::exists(GetLayout().index() / "CURRENT"));
}

TEST_F(OpenTest, RefusesDataWithoutIdentityAndKeepsIt) {
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 100)));
  store_.Close();
  fs::rename(GetLayout().identity(), root_ / "identity");
  fs::remove(GetLayout().identity_backup());
  EXPECT_THAT(store_.Open(options_).message(), HasSubstr("the owner of the data is unknown"));
  fs::rename(root_ / "identity", GetLayout().identity());
  Reopen();
  EXPECT_TRUE(store_.Read(0, "key").ok());
}

TEST_F(OpenTest, RefusesForeignDirectoryWhoseFilesItWouldDelete) {
  fs::create_directories(GetLayout().index() / "user-data");
  EXPECT_THAT(store_.Open(options_).message(), HasSubstr("holds no store"));
  EXPECT_TRUE(fs::exists(GetLayout().index() / "user-data"));
}

// From format 5 on, the sample's first and last entry have these side records.
std::vector<ObjectRecord> MakeSideRecordSample(LogIndex index) {
  ObjectRecord put = MakePut(index, "side put " + std::to_string(index), {}).record;
  put.metadata = "side metadata";
  return {MakeDelete(index, "side delete " + std::to_string(index)).record, put};
}

// The content of each directory in testdata: every kind of record before a checkpoint, and again after it.
void WriteSample(StoreDriver& store, GroupId group) {
  LogEntry inline_put = MakePut(1, "inline", MakePayload(1, 100));
  inline_put.record.metadata = "metadata";
  inline_put.request = {3, 4};
  inline_put.side_records = MakeSideRecordSample(1);
  store.AppendAndApply(group, inline_put);
  LogEntry blob_put = MakePut(2, "blob", MakePayload(2, 300));
  blob_put.record.blob = RequestId{3, 5};
  ASSERT_TRUE(store.StoreBlob(group, {3, 5}, std::exchange(blob_put.payload, std::nullopt).value()).ok());
  ASSERT_TRUE(store.StoreBlob(group, {3, 6}, MakePayload(3, 10)).ok());
  store.AppendAndApply(group, blob_put);
  store.AppendAndApply(group, MakeDelete(3, "deleted"));
  store->InstallRecord(group, MakePut(9, "missing", MakePayload(4, 10)).record, false);
  LogEntry tail_put = MakePut(4, "tail", MakePayload(5, 50));
  tail_put.side_records = MakeSideRecordSample(4);
  store->AppendEntry(group, tail_put);
}

// From format 5 on, group 3 is forked before the checkpoint, and its lower child after it. Neither is separated.
constexpr GroupTree kSampleTree{4};
constexpr std::array<GroupId, 3> kForkedSampleGroups = {11, 24, 25};

std::vector<LogEntry> MakeForkedSample() {
  std::vector<LogEntry> puts;
  for (int number = 0; puts.size() < 12; ++number) {
    const std::string key = std::to_string(number);
    if (kSampleTree.ContainsHash(3, GetKeyHash(key)))
      puts.push_back(MakePut(puts.size() + 1, key, MakePayload(number, 10)));
  }
  return puts;
}

void ExpectForkedSample(StoreDriver& store) {
  for (const LogEntry& put : MakeForkedSample()) {
    for (const GroupId group : kForkedSampleGroups) {
      const Result<Chunk> chunk = store.Read(group, put.record.key);
      EXPECT_EQ(chunk.ok() && chunk->data == *put.payload, kSampleTree.ContainsHash(group, GetKeyHash(put.record.key)));
    }
  }
}

// From format 6 on, group 1 has these records, which share their index and their hash.
std::vector<ObjectRecord> MakeCollidingSample() {
  return {{{1, 20}, EntryKind::kPut, MakeCollidingKey("key", 0)},
          {{1, 20}, EntryKind::kPut, MakeCollidingKey("key", 1)}};
}

Bytes MakePackedSample() { return Bytes::FromString(std::string(130'000, 'p')); }

void ExpectSample(StoreDriver& store, uint32_t format_version) {
  const bool has_side_records = format_version >= kCommitProofFormatVersion;
  if (format_version >= kLongSuffixFormatVersion) {
    EXPECT_THAT(store->ScanByIndex(1, 19, 9), testing::UnorderedElementsAreArray(MakeCollidingSample()));
  }
  const bool has_pack = store->Lookup(2, "packed").has_value();  // From format 4 on.
  EXPECT_TRUE(!has_pack || store.Read(2, "packed")->data == MakePackedSample());
  std::vector<StoredGroup> groups = store->TakeRecoveredGroups();
  ASSERT_EQ(groups.size(), 2 + (has_side_records ? kForkedSampleGroups.size() : 0));
  if (has_side_records) ExpectForkedSample(store);
  groups.resize(2);
  for (const auto& [group, snapshot, tail] : groups) {
    EXPECT_EQ(snapshot, (GroupSnapshot{.applied = {1, 3}, .results = {{{1, 1}, {3, 4}}}}));
    EXPECT_EQ(tail.at(0).payload, MakePayload(5, 50));
    EXPECT_EQ(store->Lookup(group, "inline").value().record.metadata, "metadata");
    EXPECT_EQ(store.Read(group, "inline")->data, MakePayload(1, 100));
    EXPECT_EQ(store.Read(group, "blob")->data, MakePayload(2, 300));
    EXPECT_EQ(store->ScanByIndex(group, 2, 1).at(0), MakeDelete(3, "deleted").record);
    EXPECT_EQ(store->ScanMissing(group, 0, 9).at(0).key, "missing");
    EXPECT_EQ(store->ListUnusedBlobs(group), (std::vector<RequestId>{{3, 6}}));
    if (!has_side_records) continue;
    EXPECT_THAT(tail.at(0).GetSideRecords(), testing::ElementsAreArray(MakeSideRecordSample(4)));
    for (const ObjectRecord& record : MakeSideRecordSample(1)) {
      EXPECT_EQ(store->Lookup(group, record.key).value().record, record);
    }
  }
}

// With KASKADE_SAMPLE_DIRECTORY set, this test saves the sample of the current format there.
TEST_F(OpenTest, ReadsSampleOfCurrentFormat) {
  options_.compresses_index = true;
  options_.separation_records = 0;
  options_.fault_switches = std::make_shared<FaultSwitches>();
  options_.file_system = std::make_shared<FileSystem>();
  CreateWithCommitProofs();
  WriteSample(store_, 1);
  for (const ObjectRecord& record : MakeCollidingSample()) store_->InstallRecord(1, record, true);
  for (const LogEntry& put : MakeForkedSample()) store_.AppendAndApply(3, put);
  options_.fault_switches->ages_store = true;  // That ends with a checkpoint.
  ASSERT_TRUE(store_.WaitUntil([&] { return !options_.fault_switches->ages_store; }));
  EXPECT_TRUE(HasSortedSegment());
  store_->ForkGroup(3, kSampleTree);
  WriteCheckpoint();
  WriteSample(store_, 2);
  store_->ForkGroup(kSampleTree.GetChild(3, 0), kSampleTree);
  ObjectRecord packed = MakePut(10, "packed", MakePackedSample()).record;
  packed.blob = RequestId{3, 7};
  ASSERT_TRUE(store_.StoreBlob(2, *packed.blob, MakePackedSample()).ok());
  store_->InstallRecord(2, packed, false);
  store_.Close();
  fs::remove(GetLayout().reserve());
  if (const char* output_directory = std::getenv("KASKADE_SAMPLE_DIRECTORY")) {
    fs::copy(options_.directory, output_directory, fs::copy_options::recursive);
  }
  Reopen();
  EXPECT_EQ(ReadFormatVersion(), kStoreFormatVersion);
  ExpectSample(store_, kStoreFormatVersion);
}

// A release that reads only format 2 would take a compressed block for damage, and can open the directory until then.
TEST_F(OpenTest, FormatVersionRisesOnlyWhenStoreIsNearlyFull) {
  options_.capacity_bytes = 16 << 20;
  Reopen();
  LogIndex index = 0;
  for (const auto& [object_count, expected_version] : {std::pair<LogIndex, uint32_t>{2000, 2}, {3200, 3}}) {
    while (index < object_count) {
      ++index;
      store_.AppendAndApply(0, MakePut(index, std::to_string(index), MakePayload(index, 4096)));
      ASSERT_TRUE(store_.WaitUntil([&] { return !store_->IsBacklogged(); }));
    }
    Reopen();
    EXPECT_EQ(ReadIdentity(**File::Open(GetLayout().identity()))->format_version, expected_version);
  }
}

class StoredFormatTest : public OpenTest, public testing::WithParamInterface<uint32_t> {
 protected:
  // Returns the sample's store ID.
  uint64_t CopySample() {
    store_.Close();
    fs::remove_all(options_.directory);
    fs::copy(fs::path(KASKADE_TEST_DATA_DIRECTORY) / fmt::format("format-{}", GetParam()), options_.directory,
             fs::copy_options::recursive);
    return ReadIdentity(**File::Open(GetLayout().identity()))->store_id;
  }
};

TEST_P(StoredFormatTest, ReadsStoredDirectory) {
  const uint64_t store_id = CopySample();
  for (int start = 0; start < 2; ++start) {
    Reopen();
    EXPECT_EQ(store_->GetIdentity().store_id, store_id);
    ExpectSample(store_, GetParam());
  }
}

// Fails every change of the index directory after the first `allowed_count`, as if the process had ended there.
class InterruptedFileSystem : public FileSystem {
 public:
  explicit InterruptedFileSystem(int allowed_count) : allowed_count_(allowed_count) {}

  Status Write(const File& file, uint64_t offset, std::span<const std::string_view> parts) override {
    return IsInterrupted(file.path()) ? Status(StatusCode::kIoError, "interrupted")
                                      : FileSystem::Write(file, offset, parts);
  }
  Status Rename(const fs::path& from, const fs::path& to) override {
    return IsInterrupted(from) ? Status(StatusCode::kIoError, "interrupted") : FileSystem::Rename(from, to);
  }
  Status Remove(const fs::path& path) override { return IsInterrupted(path) ? Status() : FileSystem::Remove(path); }

  bool was_interrupted() const { return allowed_count_ < 0; }

 private:
  bool IsInterrupted(const fs::path& path) { return path.parent_path().filename() == "index" && --allowed_count_ < 0; }

  std::atomic<int> allowed_count_;
};

TEST_P(StoredFormatTest, SurvivesInterruptedFirstStart) {
  for (int allowed_count = 0;; ++allowed_count) {
    SCOPED_TRACE(allowed_count);
    const uint64_t store_id = CopySample();
    const auto file_system = std::make_shared<InterruptedFileSystem>(allowed_count);
    DiskStoreOptions interrupted_options = options_;
    interrupted_options.file_system = file_system;
    const Status status = store_.Open(interrupted_options);
    EXPECT_TRUE(status.ok() || status.message().ends_with("interrupted")) << status.message();
    Reopen();
    EXPECT_EQ(store_->GetIdentity().store_id, store_id);
    ExpectSample(store_, GetParam());
    if (!file_system->was_interrupted()) break;
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, StoredFormatTest, testing::Range(kBaseFormatVersion, kStoreFormatVersion + 1));

}  // namespace
}  // namespace kaskade

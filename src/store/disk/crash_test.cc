// Cuts the power at every write, sync, rename and removal, and checks what each resulting directory recovers.

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "base/codec.h"
#include "base/file.h"
#include "base/status.h"
#include "store/files/fault_injection.h"
#include "store/files/identity_file.h"
#include "store/index/index_manifest.h"
#include "store/journal/sync_tracker.h"
#include "support/store/crashing_file_system.h"
#include "support/store/fork_fixture.h"
#include "support/store/random_workload.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

class CrashFixture : public ForkFixture {
 protected:
  void UseCrashingFileSystem(uint64_t seed) {
    options_.file_system = file_system_ = std::make_shared<CrashingFileSystem>(options_.directory, seed);
  }

  void RunWorkload(uint64_t seed) {
    options_.segment_bytes = 4 << 10;
    Reopen();
    store_id_ = store_->GetIdentity().store_id;
    RandomWorkload workload(store_, seed);
    if (has_forks_) workload.EnableForks(25);
    if (has_collisions_) workload.EnableCollisions();
    if (has_moves_) workload.EnableMoves();
    states_ = {workload.DescribeModel()};
    for (size_t step = 1; step <= 700 || file_system_->reuse_count < 5; ++step) {
      ASSERT_LT(step, 5000) << "the journal does not reuse segments";
      workload.Mutate();
      states_.push_back(workload.DescribeModel());
      for (std::string& line : workload.TakePackedBlobLines()) packed_blob_lines_.emplace(step, std::move(line));
      if (workload.Draw(3) == 0) store_.Poll();
      if (workload.Draw(20) == 0) store_.SkipTime(3s);
      if (workload.Draw(20) == 0) {
        store_.Sync();
        file_system_->durable_step = step;
      }
      if (step == 300) options_.compresses_index = true;
      if (step % 300 == 0) Reopen();
    }
  }

  // A start does not read all blocks, and a later read of a damaged one ends the process.
  Status VerifyRunFiles() const {
    std::vector<fs::path> paths = ListFiles(GetLayout().index());
    std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".manifest"; });
    if (paths.empty()) return {};
    const Result<std::string> encoded = ReadSealedManifest(paths.back(), FlippedBit::kReject);
    if (!encoded.ok()) return encoded.status();
    const Manifest manifest = Decode<Manifest>(*encoded).value();
    for (const ManifestRun& run : manifest.runs) {
      for (const IndexFileInfo& info : run.files) {
        const auto file = IndexFile::Open(GetLayout().index() / fmt::format("{:016x}.run", info.id), info);
        if (file.ok()) KASKADE_RETURN_IF_ERROR((*file)->VerifyBlocks());
      }
    }
    return {};
  }

  // Whether `state` is `expected` with further claims on packed blobs, which a start gives to all relatives.
  bool HasAllButPackedBlobs(const std::string& state, const std::string& expected) const {
    const auto is_packed_blob = [&](std::string_view line) {
      return std::ranges::any_of(packed_blob_lines_, [&](const auto& item) {
        return line.ends_with(std::string_view(item.second).substr(item.second.find(':')));
      });
    };
    std::string_view rest = expected;
    for (std::string_view lines = state; !lines.empty();) {
      const std::string_view line = lines.substr(0, lines.find('\n') + 1);
      lines.remove_prefix(line.size());
      if (rest.starts_with(line)) {
        rest.remove_prefix(line.size());
      } else if (!is_packed_blob(line)) {
        return false;
      }
    }
    return rest.empty();
  }

  // A packed blob becomes durable without a sync of the journal, so those of later steps may be there too.
  bool IsStateAllowed(std::string state, size_t durable_step) const {
    for (size_t step = states_.size(); step-- > durable_step;) {
      if (has_forks_ ? HasAllButPackedBlobs(state, states_[step]) : state == states_[step]) return true;
      if (has_forks_) continue;
      const auto blob = packed_blob_lines_.find(step);
      const size_t position = blob != packed_blob_lines_.end() ? state.find(blob->second) : std::string::npos;
      if (position != std::string::npos) state.erase(position, blob->second.size());
    }
    return false;
  }

  // Closes the store, and checks that each image recovers one of `states_`, at or after its durable step.
  testing::AssertionResult RecoverImages() {
    store_.Close();
    options_.file_system = nullptr;
    for (const CrashImage& image : file_system_->TakeImages()) {
      auto failure = testing::AssertionFailure() << image.directory.filename() << " before " << image.boundary;
      SCOPED_TRACE(failure.message());
      options_.directory = image.directory;
      const bool was_created = fs::exists(GetLayout().segments());
      if (const Status status = VerifyRunFiles(); !status.ok()) return failure << ": " << status.message();
      Reopen();
      if (was_created && store_->GetIdentity().store_id != store_id_) return failure << " has a new store ID";
      const std::string state = DescribeStore(*store_);
      if (!IsStateAllowed(state, image.durable_step)) return failure << " holds\n" << state;
      if (VerifyPayloads(store_) != 0) return failure << " has damaged payloads";
      store_.Close();
      fs::remove_all(image.directory);
    }
    return testing::AssertionSuccess();
  }

  std::shared_ptr<CrashingFileSystem> file_system_;
  bool has_forks_ = false;
  bool has_collisions_ = false;
  bool has_moves_ = false;
  uint64_t store_id_ = 0;
  std::vector<std::string> states_;
  std::map<size_t, std::string> packed_blob_lines_;  // By step.
};

class CrashTest : public CrashFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(CrashTest, RecoversPrefixWithAllSyncedMutations) {
  const uint64_t seed = GetParam() + 1000 * GTEST_FLAG_GET(random_seed);
  SCOPED_TRACE(seed);
  UseCrashingFileSystem(seed);
  if (GetParam() % 2 == 1) options_.prewrite_bytes = 3 << 10;
  options_.segment_bytes = 4 << 10;
  has_forks_ = GetParam() >= 3;
  has_collisions_ = GetParam() == 6;
  has_moves_ = GetParam() == 7;
  options_.separation_records = 6;
  if (GetParam() % 3 == 2) UseFrequentSorts();
  RunWorkload(seed);
  EXPECT_EQ(HasSortedSegment(), GetParam() % 3 == 2);
  EXPECT_TRUE(RecoverImages());
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrashTest, testing::Values(0, 1, 2));
INSTANTIATE_TEST_SUITE_P(Forks, CrashTest, testing::Values(3, 5));
INSTANTIATE_TEST_SUITE_P(Collisions, CrashTest, testing::Values(6));
INSTANTIATE_TEST_SUITE_P(Moves, CrashTest, testing::Values(7));

// Shows that CrashTest would notice a missing sync of the index.
class OmittedSyncTest : public CrashFixture, public testing::WithParamInterface<const char*> {};

TEST_P(OmittedSyncTest, LosesData) {
  UseCrashingFileSystem(0);
  file_system_->omitted_sync_suffix = GetParam();
  RunWorkload(0);
  EXPECT_FALSE(RecoverImages());
}

INSTANTIATE_TEST_SUITE_P(Paths, OmittedSyncTest, testing::Values(".run", "/index"));

// Overwrites a few keys with packed blobs, several at a time, so that each soon takes the pages of another. Blob N
// belongs to the entry with index N. The durable step is the last blob that was completed.
class PackCrashTest : public CrashFixture {
 protected:
  static constexpr LogIndex kKeyCount = 4;
  static constexpr LogIndex kRoundSize = 3;

  static LogEntry MakeEntry(LogIndex index) {
    return MakeBlobPut(index, std::to_string(index % kKeyCount), 127'000 + index * 7919 % 30'000);
  }

  void RunOverwrites() {
    options_.blob_retention = 0s;
    Reopen();
    for (LogIndex first = 1; first < 10 * kRoundSize; first += kRoundSize) {
      std::vector<LogEntry> entries;
      for (LogIndex index = first; index < first + kRoundSize; ++index) entries.push_back(MakeEntry(index));
      ASSERT_TRUE(StoreBlobs(entries).ok());
      file_system_->durable_step = entries.back().index();
      for (const LogEntry& entry : entries) store_.AppendAndApply(0, entry);
      // Nothing but the removal requests a sync of these entries.
      ASSERT_TRUE(store_.WaitUntil([&] { return ListPayloads(GetLayout())->size() <= kKeyCount; }));
    }
    EXPECT_LT(CountFileBytes(GetLayout().packs()), 16 * 150'000) << "the pages were not reused";
  }

  testing::AssertionResult RecoverPackImages() {
    store_.Close();
    options_.file_system = nullptr;
    for (const CrashImage& image : file_system_->TakeImages()) {
      auto failure = testing::AssertionFailure() << image.directory.filename() << " before " << image.boundary;
      options_.directory = image.directory;
      Reopen();
      const std::vector<StoredGroup> groups = store_->TakeRecoveredGroups();
      const LogIndex applied_index = groups.empty() ? 0 : groups[0].snapshot.applied.index;
      for (LogIndex index = applied_index - std::min(applied_index, kKeyCount) + 1;
           index <= image.durable_step + kRoundSize; ++index) {
        const ObjectRecord record = MakeEntry(index).record;
        const bool is_complete = store_->HasCompleteBlob(0, *record.blob);
        if (!is_complete && index <= image.durable_step) return failure << " lacks blob " << index;
        if (is_complete && !IsBlobIntact(record)) return failure << " has damaged blob " << index;
      }
      for (const RequestId blob : store_->ListUnusedBlobs(0)) {
        if (blob.sequence <= applied_index)
          return failure << " has used or removed blob " << blob.sequence << " as unused";
      }
      store_.Close();
      fs::remove_all(image.directory);
    }
    return testing::AssertionSuccess();
  }
};

TEST_F(PackCrashTest, KeepsEveryCompleteBlobWhilePagesAreReused) {
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  RunOverwrites();
  EXPECT_TRUE(RecoverPackImages());
}

TEST_F(PackCrashTest, KeepsEveryCompleteBlobWithProvisionalEntries) {
  CreateWithCommitProofs();
  store_.Close();
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  RunOverwrites();
  EXPECT_TRUE(RecoverPackImages());
}

// The journal still lists the first copy as released. The surplus of packed blobs is hidden by one that has a file.
TEST_F(PackCrashTest, KeepsABlobThatIsStoredAgainAfterItsRemoval) {
  options_.blob_retention = 0s;
  CreateWithCommitProofs();
  store_.Close();
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  Reopen();
  const LogEntry file_entry = MakeBlobPut(1, "file", 1000);
  const std::vector<LogEntry> entries = {MakeEntry(2), MakeEntry(3), MakeEntry(4)};
  ASSERT_TRUE(StoreBlobs({file_entry}).ok());
  store_.AppendAndApply(0, file_entry);
  ASSERT_TRUE(StoreBlobs({entries[0]}).ok());
  store_->ReleaseUnusedBlob(0, *entries[0].record.blob);
  ASSERT_TRUE(store_.WaitUntil([&] { return ListPayloads(GetLayout())->size() == 1; }));
  for (const LogEntry& entry : entries) {
    ASSERT_TRUE(StoreBlobs({entry}).ok());
    file_system_->durable_step = entry.index();
  }
  store_.Close();
  options_.file_system = nullptr;
  for (const CrashImage& image : file_system_->TakeImages()) {
    SCOPED_TRACE(image.boundary);
    options_.directory = image.directory;
    Reopen();
    const std::vector<RequestId> unused_blobs = store_->ListUnusedBlobs(0);
    // The next start finds the same blobs, once a mutation has had them registered and confirmed.
    store_->PurgeTombstones(1, 0);
    for (int count = 0; count < 3; ++count, store_.SkipTime(300ms)) store_.Sync();
    Reopen();
    EXPECT_EQ(store_->ListUnusedBlobs(0), unused_blobs);
    for (const LogEntry& entry : entries) {
      const bool is_complete = store_->HasCompleteBlob(0, *entry.record.blob);
      EXPECT_TRUE(is_complete ? IsBlobIntact(entry.record) : entry.index() > image.durable_step) << entry.index();
      EXPECT_EQ(std::ranges::count(unused_blobs, *entry.record.blob), is_complete) << entry.index();
    }
  }
}

TEST_F(PackCrashTest, NoticesAnOmittedSync) {
  UseCrashingFileSystem(0);
  file_system_->omitted_sync_suffix = "/packs/00000001";
  RunOverwrites();
  EXPECT_FALSE(RecoverPackImages());
}

// The crash may come while both copies are in tables.
TEST_F(PackCrashTest, ReplacementOfDamagedBlobNeverLosesItsIntactBlocks) {
  const LogEntry entry = MakeEntry(1);
  Reopen();
  ASSERT_TRUE(StoreBlobs({entry}).ok());
  store_.AppendAndApply(0, entry);
  const FileRange stored = ListPayloads(GetLayout())->at(0);
  FlipBit(stored.path, stored.offset);
  ASSERT_FALSE(store_.Read(0, entry.record.key).ok());
  store_.Close();
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  Reopen();
  ASSERT_TRUE(StoreBlobs({entry}).ok());
  file_system_->durable_step = 1;
  store_->RepairPayload(0, entry.record.key, entry.record.position, {});
  store_.Close();
  options_.file_system = nullptr;
  for (const CrashImage& image : file_system_->TakeImages()) {
    SCOPED_TRACE(image.boundary);
    options_.directory = image.directory;
    Reopen();
    const size_t copy_count = ListPayloads(GetLayout())->size();
    EXPECT_TRUE(IsBlobIntact(entry.record, kBlobBlockSize));
    EXPECT_EQ(copy_count, 1);
    EXPECT_EQ(IsBlobIntact(entry.record), ListPayloads(GetLayout())->at(0).offset != stored.offset);
    EXPECT_TRUE(image.durable_step == 0 || IsBlobIntact(entry.record));
  }
}

// Each directory is what a release left after 4,000 steps of RandomWorkload, with merged index files and survivor
// segments. The text file beside it is that workload's DescribeModel.
class AgedStoreTest : public CrashFixture, public testing::WithParamInterface<const char*> {};

TEST_P(AgedStoreTest, OpensWholeAfterAPowerLossAtEachStepOfItsFirstStart) {
  const fs::path sample = fs::path(KASKADE_AGED_STORES_DIRECTORY) / GetParam();
  fs::copy(sample, options_.directory, fs::copy_options::recursive);
  store_id_ = ReadIdentity(**File::Open(GetLayout().identity()))->store_id;
  states_ = {*ReadFile(sample.string() + ".txt", 1 << 20)};
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  Reopen();
  EXPECT_EQ(DescribeStore(*store_), states_[0]);
  EXPECT_EQ(VerifyPayloads(store_), 0);
  EXPECT_TRUE(RecoverImages());
}

// The sample's keys ignore the ranges, so each child keeps only those of its parent's records that are in its range.
TEST_P(AgedStoreTest, ForksAndSeparatesWithAPowerLossAtEachStep) {
  const fs::path sample = fs::path(KASKADE_AGED_STORES_DIRECTORY) / GetParam();
  fs::copy(sample, options_.directory, fs::copy_options::recursive);
  options_.separation_records = 10;
  Reopen();
  store_id_ = store_->GetIdentity().store_id;
  std::map<GroupId, std::vector<ObjectRecord>> expected_puts;
  for (GroupId group = 0; group < kWorkloadGroupCount; ++group) {
    for (const ObjectRecord& record : store_->ScanByKey(group, "", "", SIZE_MAX)) {
      const GroupId child = kWorkloadTree.GetGroupAtDepth(GetKeyHash(record.key), 1);
      if (kWorkloadTree.GetParent(child) == group) expected_puts[child].push_back(record);
    }
  }
  store_.Close();
  states_ = {*ReadFile(sample.string() + ".txt", 1 << 20)};
  const fs::path directory = std::exchange(options_.directory, root_ / "copy");
  fs::copy(directory, options_.directory, fs::copy_options::recursive);
  for (GroupId group = 0; group < kWorkloadGroupCount; ++group) {
    Reopen();
    store_->ForkGroup(group, kWorkloadTree);
    Reopen();
    states_.push_back(DescribeStore(*store_));
  }
  store_.Close();
  options_.directory = directory;
  UseCrashingFileSystem(GTEST_FLAG_GET(random_seed));
  Reopen();
  for (GroupId group = 0; group < kWorkloadGroupCount; ++group) store_->ForkGroup(group, kWorkloadTree);
  store_.Sync();
  file_system_->durable_step = kWorkloadGroupCount;
  ASSERT_TRUE(WaitForSeparation());
  ASSERT_GE(expected_puts.size(), 4);
  for (const auto& [child, puts] : expected_puts) EXPECT_EQ(store_->ScanByKey(child, "", "", SIZE_MAX), puts);
  EXPECT_EQ(ReadFormatVersion(), kCommitProofFormatVersion);
  EXPECT_TRUE(RecoverImages());
}

INSTANTIATE_TEST_SUITE_P(Formats, AgedStoreTest, testing::Values("aged-format-2"));

class PowerLossTest : public StoreFixture {};

TEST_F(PowerLossTest, DropsOnlyUnsyncedWrites) {
  options_.checkpoint_records = 1000;
  Reopen();
  const uint64_t store_id = store_->GetIdentity().store_id;
  for (LogIndex index = 1; index <= 40; ++index) {
    store_->AppendEntry(0, MakePut(index, "key", MakePayload(index, 1000)));
    if (index == 20) store_.Sync();
  }
  const fs::path live_directory = options_.directory;
  ASSERT_TRUE(store_.WaitUntil([&] { return CountFileBytes(GetLayout().segments()) > 41'000; }));
  fs::copy(live_directory, root_ / "paused", fs::copy_options::recursive);

  std::set<size_t> tail_sizes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    options_.directory = root_ / std::to_string(seed);
    fs::copy(root_ / "paused", options_.directory, fs::copy_options::recursive);
    ASSERT_TRUE(SimulatePowerLoss(options_.directory, seed).ok());
    Reopen();
    EXPECT_EQ(store_->GetIdentity().store_id, store_id);
    tail_sizes.insert(store_->TakeRecoveredGroups().at(0).tail.size());
  }
  EXPECT_EQ(*tail_sizes.begin(), 20);
  EXPECT_LT(*tail_sizes.rbegin(), 40);
}

TEST_F(PowerLossTest, DropsTheUnsyncedBytesAndNamesOfIndexFiles) {
  Reopen();
  store_.Close();
  SyncTracker tracker(GetLayout());
  const fs::path index = GetLayout().index();
  const std::string content(2000, 'x');
  std::map<std::string, std::set<std::string>> outcomes;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    fs::create_directory(index);
    for (const std::string name : {"synced", "unsynced-bytes", "unsynced-name"}) {
      const std::shared_ptr<File> file = *tracker.CreateFile(index / (name + ".new"));
      ASSERT_TRUE(tracker.WriteBytes(*file, 0, content).ok());
      ASSERT_TRUE(name == "unsynced-bytes" || tracker.Sync(*file).ok());
      ASSERT_TRUE(tracker.Rename(file->path(), index / name).ok());
      ASSERT_TRUE(name == "unsynced-name" || tracker.SyncDirectory(index).ok());
      outcomes.try_emplace(name);
    }
    ASSERT_TRUE(SimulatePowerLoss(options_.directory, seed).ok());
    for (auto& [name, seen] : outcomes) {
      const Result<std::string> stored = ReadFile(index / name, content.size());
      seen.insert(!stored.ok() ? "absent" : *stored == content ? "intact" : "damaged");
    }
    fs::remove_all(index);
  }
  EXPECT_EQ(outcomes["synced"], std::set<std::string>{"intact"});
  EXPECT_EQ(outcomes["unsynced-bytes"], std::set<std::string>{"damaged"});
  EXPECT_EQ(outcomes["unsynced-name"], (std::set<std::string>{"absent", "intact"}));
}

}  // namespace
}  // namespace kaskade

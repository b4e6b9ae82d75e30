// Damage to the index, the journal, the sync mark and the identity: what is repaired, and what the rest costs.

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "base/codec.h"
#include "base/status.h"
#include "store/disk/store_state.h"
#include "store/files/identity_file.h"
#include "store/files/injected_file_error.h"
#include "store/index/index_keys.h"
#include "store/index/index_manifest.h"
#include "store/journal/sync_mark.h"
#include "store/reserved_groups.h"
#include "store/unproven_versions.h"
#include "support/store/random_workload.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

std::string ReadContent(const fs::path& path) { return (std::ostringstream() << std::ifstream(path).rdbuf()).str(); }

// Overwrites `size` bytes from `offset`, as far as the file reaches.
void OverwriteBytes(const fs::path& path, uint64_t offset, uint64_t size = kSectorBytes) {
  const Bytes garbage = MakePayload(offset, std::min(size, fs::file_size(path) - offset));
  ASSERT_TRUE(FileSystem().WriteBytes(**File::Open(path), offset, garbage.view()).ok());
}

// Returns the lines of a DescribeStore that belong to `group`, without the payloads of the tail.
std::string SelectGroup(const std::string& state, GroupId group) {
  std::istringstream lines(state);
  std::string selected;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(fmt::format("{}: ", group))) selected += line.substr(0, line.rfind(" payload ")) + '\n';
  }
  return selected;
}

// The records of an entry have one term, or none if only their payload is left, and at most one of them has a payload.
bool HasOneEntryForEachIndex(const std::vector<ObjectRecord>& records) {
  std::map<LogIndex, uint64_t> terms;
  std::set<LogIndex> payload_indexes;
  return std::ranges::all_of(records, [&](const ObjectRecord& record) {
    const auto [term, index] = record.position;
    return (term == 0 || terms.try_emplace(index, term).first->second == term) &&
           ((record.size == 0 && !record.blob) || payload_indexes.insert(index).second);
  });
}

// The exact states that a group may have after a loss of batches that leaves no gap in its log: one of its earlier
// states, or the applied part of one with all later entries of the final log as its tail.
class GroupHistory {
 public:
  // Call after each mutation, with the result of SelectGroup.
  void Add(const std::string& state) {
    const Parts parts = SplitState(state);
    states_.insert(state);
    applied_states_.insert(parts.applied_state);
    log_.erase(log_.upper_bound(parts.applied_index), log_.end());
    log_.insert(parts.tail.begin(), parts.tail.end());
  }

  bool Allows(const std::string& state) const {
    const Parts parts = SplitState(state);
    return states_.contains(state) || (applied_states_.contains(parts.applied_state) && !parts.tail.empty() &&
                                       parts.tail == Log(log_.upper_bound(parts.applied_index), log_.end()));
  }

 private:
  using Log = std::map<LogIndex, std::string>;
  struct Parts {
    std::string applied_state;
    LogIndex applied_index = 0;
    Log tail;
  };

  static Parts SplitState(const std::string& state) {
    Parts parts;
    std::istringstream lines(state);
    for (std::string line; std::getline(lines, line);) {
      std::string ignored;
      std::string type;
      LogIndex index = 0;
      std::istringstream(line) >> ignored >> type >> ignored >> index;
      if (type == "applied") parts.applied_index = index;
      (type == "tail" ? parts.tail[index] : parts.applied_state) += line + '\n';
    }
    return parts;
  }

  std::set<std::string> states_ = {""};
  std::set<std::string> applied_states_;
  Log log_;
};

class SalvageTest : public StoreFixture {
 protected:
  struct IndexDamage {};

  void Reopen() {
    writes_commit_proofs_ && !fs::exists(options_.directory) ? CreateWithCommitProofs() : StoreFixture::Reopen();
  }

  // Closes the store, and makes its directory the one that RestoreOriginal copies.
  void SaveOriginal() {
    identity_ = store_->GetIdentity();
    store_.Close();
    fs::remove(GetLayout().reserve());
    fs::copy(options_.directory, root_ / "original", fs::copy_options::recursive);
    // Without checkpoints and garbage collection, only the test changes the index.
    options_.checkpoint_records = 1'000'000;
    options_.separation_records = 0;
    options_.tolerated_garbage_bytes = 1 << 30;
    options_.on_failure = [](StoreFailure failure, const std::string& /*message*/) {
      if (failure == StoreFailure::kDamaged) throw IndexDamage();
    };
  }

  void RestoreOriginal() {
    store_.Close();
    fs::remove_all(options_.directory);
    fs::copy(root_ / "original", options_.directory, fs::copy_options::recursive);
  }

  std::vector<fs::path> ListIndexFiles(std::string_view extension) const {
    std::vector<fs::path> paths = ListFiles(GetLayout().index());
    std::erase_if(paths, [&](const fs::path& path) { return path.extension() != extension; });
    return paths;
  }

  // Opens the store as a node does, which starts again after a read has met damage beyond the parity.
  std::string ReopenAndDescribe() {
    try {
      Reopen();
      std::string state = DescribeStore(*store_, false);
      for (GroupId group = 0; group < kWorkloadGroupIdLimit; ++group) store_->ScanByKey(group, "", "", SIZE_MAX);
      return state;
    } catch (const IndexDamage&) {
      ++identity_.boot_count;
      Reopen();
      return DescribeStore(*store_, false);
    }
  }

  // Whether the latest start voided the previous boot's proof of an intact disk.
  bool HasReportedLoss() {
    const uint64_t previous_count = std::exchange(identity_.boot_count, store_->GetIdentity().boot_count);
    return store_->GetIdentity().boot_count != previous_count + 1;
  }

  static bool IsDamagedGroup(const std::string& state, GroupId group) {
    return SelectGroup(state, group).find(fmt::format("lineage {}", kDamagedLineage)) != std::string::npos;
  }

  bool writes_commit_proofs_ = true;
  StoreIdentity identity_;
};

enum class StoreLayout : uint8_t {
  kPlain,
  kCompressedIndex,
  kSortedSegments,
  kForkedGroups,
  kCollidingKeys,
  kMovedBlobs
};

// A store after random mutations, with several runs, survivor segments and a journal to replay.
class RandomStoreSalvageTest : public SalvageTest, public testing::WithParamInterface<StoreLayout> {
 protected:
  RandomStoreSalvageTest() {
    const bool sorts = GetParam() == StoreLayout::kSortedSegments;
    options_.compresses_index = GetParam() == StoreLayout::kCompressedIndex;
    options_.checkpoint_records = 60;
    options_.segment_bytes = 8 << 10;
    if (sorts) UseFrequentSorts();
    const bool forks = HasForks();
    options_.separation_records = 1;
    Reopen();
    if (forks) workload_.EnableForks(60);
    if (GetParam() == StoreLayout::kCollidingKeys) workload_.EnableCollisions();
    if (GetParam() == StoreLayout::kMovedBlobs) workload_.EnableMoves();
    for (int step = 0; step < 600; ++step) {
      workload_.Mutate();
      AddToHistories();
      // These are in the last run and in the journal that a start replays.
      if (forks && (step == 480 || step == 580)) {
        workload_.Fork(*std::ranges::min_element(workload_.groups()));
        AddToHistories();
      }
      if (step % 5 == 0) store_.Sync();
      if (sorts) store_.SkipTime(50ms);
    }
    EXPECT_EQ(HasSortedSegment(), sorts);
    expected_ = workload_.DescribeModel(false);
    SaveOriginal();
  }

  static bool HasForks() { return GetParam() >= StoreLayout::kForkedGroups; }

  // A salvage may fork an earlier state of a group, so each state also enters the histories of all descendants.
  void AddToHistories() {
    MemoryImage image = workload_.GetModelImage();
    std::vector<GroupId> groups = workload_.groups();
    while (!groups.empty()) {
      MemoryStore store(image);
      const std::string state = DescribeStore(store, false);
      for (const GroupId group : std::exchange(groups, {})) {
        histories_[group].Add(SelectGroup(state, group));
        if (!HasForks() || kWorkloadTree.GetDepth(group) == kMaxWorkloadDepth) continue;
        image.ForkGroup(group, kWorkloadTree);
        std::ranges::copy(kWorkloadTree.GetChildren(group), std::back_inserter(groups));
      }
    }
  }

  // Runs `damage` on a copy of the original, and returns the state that the store then opens with.
  std::string OpenDamaged(const std::function<void()>& damage) {
    RestoreOriginal();
    const uint64_t boot_count = identity_.boot_count;
    damage();
    std::string state = ReopenAndDescribe();
    has_reported_loss_ = HasReportedLoss();
    identity_.boot_count = boot_count;
    return state;
  }

  // Only a payload may be lost, and only if `may_lose_payloads`.
  void ExpectRepair(const std::function<void()>& damage, bool may_lose_payloads = false) {
    const std::string state = OpenDamaged(damage);
    ASSERT_FALSE(has_reported_loss_);
    ASSERT_EQ(store_->GetIdentity().store_id, identity_.store_id);
    for (GroupId group = 0; group < kWorkloadGroupIdLimit; ++group) {
      ASSERT_EQ(SelectGroup(state, group), SelectGroup(expected_, group));
    }
    ASSERT_LE(VerifyPayloads(store_), may_lose_payloads ? 1 : 0);
    ASSERT_TRUE(may_lose_payloads || state == expected_);
  }

  // Checks what must hold after any salvage. `is_right` judges the state of a group that is not marked as damaged.
  void ExpectSalvage(const std::function<void()>& damage,
                     const std::function<bool(const std::string&, GroupId)>& is_right) {
    const std::string state = OpenDamaged(damage);
    ASSERT_EQ(store_->GetIdentity().store_id != identity_.store_id, damages_journal_ && has_reported_loss_);
    for (GroupId group = 0; group < kWorkloadGroupIdLimit; ++group) {
      // Nothing of it may be left, or old survivors may have had it forked. The loss mark then stands for it.
      const bool is_lost = HasForks() && damages_journal_ && has_reported_loss_ && SelectGroup(state, group).empty();
      ASSERT_TRUE(IsDamagedGroup(state, group) ? has_reported_loss_ : is_lost || is_right(state, group))
          << "group " << group << ":\n"
          << SelectGroup(state, group) << "instead of\n"
          << SelectGroup(expected_, group);
      std::vector<ObjectRecord> puts = store_->ScanByIndex(group, 0, SIZE_MAX);
      ASSERT_TRUE(HasOneEntryForEachIndex(puts)) << state;
      std::erase_if(puts, [](const ObjectRecord& record) { return record.kind != EntryKind::kPut; });
      std::ranges::sort(puts, {}, &ObjectRecord::key);
      ASSERT_EQ(puts, store_->ScanByKey(group, "", "", SIZE_MAX));
      CountMissingPuts(*store_, group);
      const bool is_stored = !SelectGroup(state, group).empty();
      for (GroupId id = group; is_stored && !kWorkloadTree.IsRoot(id); id = kWorkloadTree.GetParent(id))
        ASSERT_EQ(SelectGroup(state, kWorkloadTree.GetParent(id)), "") << "group " << group << " is stored too";
    }
    const uint64_t boot_count = store_->GetIdentity().boot_count;
    const std::string next_state = ReopenAndDescribe();
    ASSERT_EQ(store_->GetIdentity().boot_count, boot_count + 1);
    for (GroupId group = 0; group < kWorkloadGroupIdLimit; ++group) {
      ASSERT_EQ(SelectGroup(next_state, group), SelectGroup(state, group));
    }
    VerifyPayloads(store_, workload_.written_puts());
  }

  bool IsUnchanged(const std::string& state, GroupId group) const {
    return SelectGroup(state, group) == SelectGroup(expected_, group);
  }

  RandomWorkload workload_{store_, uint64_t{1} + GTEST_FLAG_GET(random_seed)};
  std::map<GroupId, GroupHistory> histories_;
  std::string expected_;
  bool has_reported_loss_ = false;
  bool damages_journal_ = false;
};

TEST_P(RandomStoreSalvageTest, AnyBitOrSectorOfIndexOrIdentityCostsNothing) {
  std::vector<fs::path> paths = ListFiles(GetLayout().index());
  ASSERT_GE(paths.size(), 4);
  paths.insert(paths.end(), {GetLayout().identity(), GetLayout().sync_mark()});
  for (const fs::path& path : paths) {
    for (uint64_t size = fs::file_size(root_ / "original" / path.lexically_relative(options_.directory)), offset = 0;
         offset < size; offset += kSectorBytes) {
      SCOPED_TRACE(fmt::format("{} at {}", path.string(), offset));
      ASSERT_NO_FATAL_FAILURE(ExpectRepair([&] { OverwriteBytes(path, offset); }));
      const uint64_t byte = offset + workload_.Draw(std::min(size - offset, kSectorBytes / 2));
      ASSERT_NO_FATAL_FAILURE(ExpectRepair([&] { FlipBit(path, byte, static_cast<int>(workload_.Draw(8))); }));
    }
  }
  for (const fs::path& path : paths) {
    if (path.extension() == ".run") continue;
    ASSERT_NO_FATAL_FAILURE(ExpectRepair([&] { fs::remove(path); }));
    ASSERT_NO_FATAL_FAILURE(ExpectRepair([&] { fs::resize_file(path, fs::file_size(path) / 2); }));
  }
}

TEST_P(RandomStoreSalvageTest, AnyBitOfJournalCostsAtMostOnePayload) {
  for (const fs::path& path : ListFiles(GetLayout().segments())) {
    const uint64_t size = fs::file_size(root_ / "original/segments" / path.filename());
    // A segment starts with a header and ends with operations.
    for (const uint64_t offset : {workload_.Draw(40), workload_.Draw(size), size - 1 - workload_.Draw(4)}) {
      SCOPED_TRACE(fmt::format("{} at {}", path.string(), offset));
      const auto damage = [&] { FlipBit(path, offset, static_cast<int>(workload_.Draw(8))); };
      ASSERT_NO_FATAL_FAILURE(ExpectRepair(damage, /*may_lose_payloads=*/true));
    }
  }
}

TEST_P(RandomStoreSalvageTest, AnyDamageOfBlobFileCostsAtMostThatPayload) {
  const std::vector<fs::path> paths = ListFiles(GetLayout().blobs());
  ASSERT_GE(paths.size(), 2);
  for (const fs::path& path : paths) {
    if (ParsePackPath(path)) continue;
    SCOPED_TRACE(path);
    const auto draw_offset = [&] { return workload_.Draw(fs::file_size(path)); };
    const std::vector<std::function<void()>> damages = {[&] { fs::remove(path); },
                                                        [&] { fs::resize_file(path, draw_offset()); },
                                                        [&] { FlipBit(path, draw_offset()); }};
    for (const auto& damage : damages) ASSERT_NO_FATAL_FAILURE(ExpectRepair(damage, /*may_lose_payloads=*/true));
  }
}

TEST_P(RandomStoreSalvageTest, LostOrTruncatedRunFileLeavesEachGroupRightOrMarked) {
  const auto is_unchanged = [&](const std::string& state, GroupId group) { return IsUnchanged(state, group); };
  for (const fs::path& path : ListIndexFiles(".run")) {
    SCOPED_TRACE(path);
    ASSERT_NO_FATAL_FAILURE(ExpectSalvage([&] { fs::remove(path); }, is_unchanged));
    for (int count = 0; count < 3; ++count) {
      ASSERT_NO_FATAL_FAILURE(ExpectSalvage([&] { fs::resize_file(path, workload_.Draw(2500)); }, is_unchanged));
    }
  }
  damages_journal_ = true;  // The replay then needs every segment, and garbage collection may have removed some.
  ExpectSalvage([&] { fs::remove_all(GetLayout().index()); }, is_unchanged);
}

TEST_P(RandomStoreSalvageTest, LostPartOfJournalIsReportedOrCostsOnlyPayloads) {
  damages_journal_ = true;
  const auto is_right = [&](const std::string& state, GroupId group) {
    return has_reported_loss_ ? histories_[group].Allows(SelectGroup(state, group)) : IsUnchanged(state, group);
  };
  for (const fs::path& path : ListFiles(GetLayout().segments())) {
    SCOPED_TRACE(path);
    const uint64_t offset = workload_.Draw(fs::file_size(root_ / "original/segments" / path.filename()));
    ASSERT_NO_FATAL_FAILURE(ExpectSalvage([&] { fs::remove(path); }, is_right));
    ASSERT_NO_FATAL_FAILURE(ExpectSalvage([&] { fs::resize_file(path, offset); }, is_right));
    ASSERT_NO_FATAL_FAILURE(
        ExpectSalvage([&] { OverwriteBytes(path, offset / kSectorBytes * kSectorBytes); }, is_right));
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, RandomStoreSalvageTest,
                         testing::Values(StoreLayout::kPlain, StoreLayout::kCompressedIndex,
                                         StoreLayout::kSortedSegments, StoreLayout::kForkedGroups,
                                         StoreLayout::kCollidingKeys, StoreLayout::kMovedBlobs));

// Three groups with kKeyCount objects and a blob each, all in one run file of several parity stripes.
class LargeIndexSalvageTest : public SalvageTest {
 protected:
  static constexpr LogIndex kKeyCount = 1500;

  LargeIndexSalvageTest() {
    options_.checkpoint_records = 1'000'000;
    options_.index_file_bytes = options_.segment_bytes = 8 << 20;
    Reopen();
    for (GroupId group = 0; group < kWorkloadGroupCount; ++group) {
      for (LogIndex index = 1; index <= kKeyCount; ++index) {
        LogEntry entry = MakePut(index, MakeKey(group, index), MakePayload(index, 20));
        entry.record.modified_unix_us = index;
        entry.record.metadata = "metadata";
        if (index == kKeyCount / 2) {
          entry.record.blob = RequestId{1, group};
          EXPECT_TRUE(store_.StoreBlob(group, {1, group}, std::exchange(entry.payload, std::nullopt).value()).ok());
        }
        store_.AppendAndApply(group, entry);
      }
    }
    store_.SkipTime(options_.scrub_interval);  // A scrub pass starts with a checkpoint.
    EXPECT_TRUE(store_.WaitUntil([&] { return !ListIndexFiles(".backup").empty(); }, {}));
    Reopen();
    expected_ = DescribeStore(*store_, false);
    SaveOriginal();
    path_ = ListIndexFiles(".run").at(0);
    content_ = ReadContent(path_);
  }

  static std::string MakeKey(GroupId group, LogIndex index) { return fmt::format("key-{}-{:05}", group, index); }

  // Overwrites 40 KiB, which is beyond the parity, around the middle of the key space kByIndex or kByKey of group 1.
  void DestroyEntries(IndexKeySpace space) {
    const std::string key = MakeKey(1, kKeyCount / 2);
    OverwriteBytes(path_, (space == IndexKeySpace::kByIndex ? content_.find(key) : content_.rfind(key)) - 20'000,
                   40'000);
  }

  void ExpectAllPayloads() {
    EXPECT_EQ(VerifyPayloads(store_), 0);
    for (GroupId group = 0; group < kWorkloadGroupCount; ++group) {
      EXPECT_EQ(store_->ScanByKey(group, "", "", SIZE_MAX).size(), kKeyCount);
      EXPECT_EQ(store_->GetMissingCount(group), 0);
    }
  }

  void ExpectNoLoss() {
    EXPECT_TRUE(ReopenAndDescribe() == expected_);
    EXPECT_FALSE(HasReportedLoss());
    ExpectAllPayloads();
  }

  bool WaitUntilRewritten(Duration time_step) {
    return store_.WaitUntil([&] { return ReadContent(path_) == content_; }, time_step);
  }

  std::string expected_;
  fs::path path_;
  std::string content_;
};

TEST_F(LargeIndexSalvageTest, ReadsOfDamagedSectorsSucceedAndStartTheRepair) {
  options_.scrub_interval = 1000h;
  Reopen();
  for (uint64_t offset = 0; offset < 300'000; offset += 30 * kSectorBytes) OverwriteBytes(path_, offset);
  EXPECT_TRUE(DescribeStore(*store_, false) == expected_);
  EXPECT_TRUE(WaitUntilRewritten(50ms));
}

TEST_F(LargeIndexSalvageTest, UnreadableBlockIsNeverTakenForAbsent) {
  Reopen();
  int failure_count = 8;  // More than the attempts of one read.
  const InjectedFileError error([&](FileAccess access, const fs::path& path) {
    return access == FileAccess::kRead && path == path_ && failure_count-- > 0 ? EIO : 0;
  });
  EXPECT_EQ(store_->Lookup(0, MakeKey(0, 1)).value().record.position.index, 1);
  EXPECT_LE(failure_count, 0);
}

TEST_F(LargeIndexSalvageTest, ScrubRepairsEveryPartOfEveryFileWithoutReads) {
  Reopen();
  for (uint64_t offset = 0; offset < content_.size(); offset += 5 * kSectorBytes + 1) {
    FlipBit(path_, offset);
    ASSERT_TRUE(WaitUntilRewritten(1min)) << offset;
  }
  fs::remove(path_);
  ASSERT_TRUE(WaitUntilRewritten(1min));
  for (const std::string_view extension : {".manifest", ".backup"}) {
    const fs::path path = ListIndexFiles(extension).at(0);
    FlipBit(path, 9);
    ASSERT_TRUE(store_.WaitUntil([&] { return !fs::exists(path) && ListFiles(path.parent_path()).size() == 3; }, 1min));
    EXPECT_TRUE(ReadSealedManifest(ListIndexFiles(extension).at(0), FlippedBit::kReject).ok());
  }
}

// Commit 0244dab wrote neither parity nor a backup.
TEST_F(LargeIndexSalvageTest, IndexWithoutRedundancySurvivesFlippedBitsAndGetsIt) {
  const uint64_t content_bytes = content_.find(std::string(64, '\0'), content_.rfind(MakeKey(2, kKeyCount)));
  fs::resize_file(path_, content_bytes);
  fs::remove(ListIndexFiles(".backup").at(0));
  FlipBit(ListIndexFiles(".manifest").at(0), 9);
  for (uint64_t offset = 7; offset < 300'000; offset += 5000) FlipBit(path_, offset, static_cast<int>(offset % 8));
  options_.scrub_interval = 1000h;
  ExpectNoLoss();
  EXPECT_TRUE(WaitUntilRewritten(50ms));
  EXPECT_THAT(ListIndexFiles(".backup"), testing::SizeIs(1));
}

TEST_F(LargeIndexSalvageTest, DestroyedTablesAreRebuiltFromTheBlocks) {
  const std::string last_record = MakeKey(2, kKeyCount) + '\x14';  // Followed by its size.
  fs::resize_file(path_, content_.rfind(last_record) + 40);
  ExpectNoLoss();
}

TEST_F(LargeIndexSalvageTest, EachKeySpaceIsRebuiltFromTheOther) {
  for (const IndexKeySpace space : {IndexKeySpace::kByIndex, IndexKeySpace::kByKey}) {
    DestroyEntries(space);
    ExpectNoLoss();
    EXPECT_FALSE(fs::exists(path_));
    RestoreOriginal();
    identity_.boot_count -= 2;
  }
}

TEST_F(LargeIndexSalvageTest, SalvageWritesOnlyTheLostEntries) {
  options_.compresses_index = false;
  DestroyEntries(IndexKeySpace::kByKey);
  ExpectNoLoss();
  store_.Close();
  EXPECT_LT(CountFileBytes(GetLayout().index()), content_.size() + 8 * kSectorBytes);
  ExpectNoLoss();
}

TEST_F(LargeIndexSalvageTest, LossOfBothKeySpacesMarksOnlyThatGroupAndKeepsItsPayloads) {
  DestroyEntries(IndexKeySpace::kByIndex);
  DestroyEntries(IndexKeySpace::kByKey);
  const std::string state = ReopenAndDescribe();
  EXPECT_TRUE(HasReportedLoss());
  EXPECT_TRUE(IsDamagedGroup(state, 1));
  for (const GroupId group : {0, 2}) EXPECT_TRUE(SelectGroup(state, group) == SelectGroup(expected_, group));
  ExpectAllPayloads();
  const fs::path kept_path = GetLayout().damaged() / path_.filename();
  ASSERT_TRUE(fs::exists(kept_path));
  constexpr uint64_t kKeptBytes = uint64_t{1} << 30;
  fs::resize_file(kept_path, kKeptBytes);
  Reopen();
  EXPECT_GT(store_->GetStatistics().used_bytes, kKeptBytes);
}

TEST_F(LargeIndexSalvageTest, SalvageWritesSmallFilesThatAMergeFreesOneByOne) {
  options_.compresses_index = false;
  fs::remove(path_);
  Reopen();
  const uint64_t index_bytes = CountFileBytes(GetLayout().index());
  ASSERT_GT(index_bytes, content_.size() / 2);
  for (const fs::path& path : ListIndexFiles(".run")) EXPECT_LT(fs::file_size(path), index_bytes / 4) << path;
  ExpectAllPayloads();
}

TEST_F(LargeIndexSalvageTest, WholeJournalReplacesLostIndex) {
  fs::remove_all(GetLayout().index());
  ExpectNoLoss();
}

TEST_F(LargeIndexSalvageTest, BlobsOutliveTheLossOfTheIndexAndOfTheirGroupsFirstOperation) {
  fs::remove_all(GetLayout().index());
  OverwriteBytes(GetLayout().GetSegmentPath(1), 0, 40);
  const std::string state = ReopenAndDescribe();
  EXPECT_TRUE(IsDamagedGroup(state, 0));
  for (GroupId group = 0; group < kWorkloadGroupCount; ++group) {
    EXPECT_EQ(store_.Read(group, MakeKey(group, kKeyCount / 2))->data, MakePayload(kKeyCount / 2, 20));
  }
}

TEST_F(SalvageTest, BlobsOfAnUnknownGroupReturnToTheirRecordsAndCountOnce) {
  Reopen();
  const std::vector<LogEntry> puts = {MakeBlobPut(1, "file", 2'000'000), MakeBlobPut(2, "packed", 500'000)};
  for (const LogEntry& put : puts) {
    ASSERT_TRUE(store_.StoreBlob(0, *put.record.blob, MakePayload(put.index(), put.record.size)).ok());
    store_.AppendAndApply(0, put);
  }
  store_.Sync();
  SaveOriginal();
  fs::remove_all(GetLayout().index());
  fs::remove(GetLayout().GetSegmentPath(1));
  Reopen();
  for (const LogEntry& put : puts) store_->InstallRecord(0, put.record, /*replace_newer=*/true);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 0; }));
  EXPECT_THAT(store_->ListUnusedBlobs(0), testing::IsEmpty());
  EXPECT_LT(store_->GetStatistics().used_bytes, 2'900'000);
  for (const LogEntry& put : puts) {
    const LogPosition position{1, put.index()};
    store_.AppendAndApply(0,
                          {.record = {.position = position, .kind = EntryKind::kRefusal}, .request = *put.record.blob});
  }
  store_.Sync();
  Reopen();
  for (const LogEntry& put : puts) EXPECT_TRUE(store_->HasCompleteBlob(0, *put.record.blob));
}

TEST_F(SalvageTest, RemovalOfDamagedFilesFreesOnlyTheBlobsThatNoRecordHasTaken) {
  Reopen();
  const std::vector<LogEntry> puts = {MakeBlobPut(1, "kept", 500'000), MakeBlobPut(2, "file", 2'000'000),
                                      MakeBlobPut(3, "packed", 900'000)};
  for (const LogEntry& put : puts) {
    ASSERT_TRUE(store_.StoreBlob(0, *put.record.blob, MakePayload(put.index(), put.record.size)).ok());
    store_.AppendAndApply(0, put);
  }
  store_.Sync();
  SaveOriginal();
  fs::remove_all(GetLayout().index());
  fs::remove(GetLayout().GetSegmentPath(1));
  Reopen();
  store_->InstallRecord(0, puts[0].record, /*replace_newer=*/true);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 0; }));
  ASSERT_GT(store_->GetStatistics().used_bytes, 3'400'000);
  store_->RemoveDamagedFiles();
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetStatistics().used_bytes < 900'000; }));
  EXPECT_FALSE(fs::exists(GetLayout().damaged()));
  Reopen();
  EXPECT_EQ(store_.Read(0, "kept")->data, MakePayload(1, 500'000));
}

TEST_F(SalvageTest, RefusalBesideManyMissingRecordsFreesOnlyABlobThatNoneUses) {
  options_.checkpoint_records = 10'000;
  options_.blob_retention = 0s;
  Reopen();
  for (LogIndex index = 1; index < 2000; ++index) {
    store_->InstallRecord(0, MakePut(index, std::to_string(index), MakePayload(0, 1)).record, /*replace_newer=*/false);
  }
  const std::vector<LogEntry> puts = {MakeBlobPut(2000, "missing", 2'000'000), MakeBlobPut(2001, "unused", 2'000'000)};
  store_->InstallRecord(0, puts[0].record, /*replace_newer=*/false);
  ASSERT_TRUE(StoreBlobs(puts).ok());
  LogIndex index = 0;
  for (const LogEntry& put : puts) {
    store_.AppendAndApply(
        0, {.record = {.position = {1, ++index}, .kind = EntryKind::kRefusal}, .request = *put.record.blob});
  }
  ASSERT_TRUE(store_.WaitUntil(
      [&] { return !store_->Lookup(0, "missing").value().missing && ListFiles(GetLayout().blobs()).size() == 1; }));
  EXPECT_TRUE(IsBlobIntact(puts[0].record));
}

TEST_F(SalvageTest, ReplayKeepsABlobThatAnEarlierBuildUsedAfterItsRefusal) {
  options_.file_system = std::make_shared<FileSystem>();
  auto identity = IdentityFile::Open(*options_.file_system, GetLayout(), options_.cluster_id, options_.node_id);
  StoreContext context(options_, std::move(*identity), {});
  StoreState state(context);
  ObjectRecord record;
  for (LogIndex index = 1; index < 2000; ++index) {
    record = MakeBlobPut(index, std::to_string(index), 1).record;
    state.Execute({.kind = OperationKind::kSetRecord, .data = Encode(record), .missing = true});
  }
  state.Execute({.kind = OperationKind::kRegisterBlob, .request = *record.blob, .blob_size = record.size});
  const std::string refusal = Encode(ObjectRecord{.position = {1, 1}, .kind = EntryKind::kRefusal});
  state.Execute({.kind = OperationKind::kAppend, .data = refusal, .request = *record.blob});
  state.Execute({.kind = OperationKind::kApply});
  state.Execute({.kind = OperationKind::kSetRecord, .data = Encode(record)});
  EXPECT_TRUE(state.released_blobs.empty());
}

TEST_F(SalvageTest, ErasedBlobOfADamagedGroupStaysUntilItsRebuildEnds) {
  Reopen();
  const std::vector<LogEntry> puts = {MakeBlobPut(1, "retried", 2'000'000), MakeBlobPut(2, "deleted", 2'000'000)};
  ASSERT_TRUE(StoreBlobs(puts).ok());
  for (const LogEntry& put : puts) store_.AppendAndApply(0, put);
  store_->InstallSnapshot(0, {.applied = {1, 2}, .lineage = kDamagedLineage});
  for (const LogEntry& put : puts) store_->EraseRecord(0, put.record.key);
  // A blob of another group shows that the retention has ended.
  const LogEntry other = MakeBlobPut(1, "other", 2'000'000);
  ASSERT_TRUE(store_.StoreBlob(1, *other.record.blob, MakePayload(1, other.record.size)).ok());
  store_.AppendAndApply(1, other);
  store_->EraseRecord(1, "other");
  const auto get_blob_count = [&] { return ListFiles(GetLayout().blobs()).size(); };
  ASSERT_TRUE(store_.WaitUntil([&] { return get_blob_count() <= 2; }));
  ObjectRecord retry = puts[0].record;
  retry.position = {2, 300};
  store_->InstallRecord(0, retry, /*replace_newer=*/true);
  store_->InstallSnapshot(0, {.applied = retry.position});
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 0 && get_blob_count() == 1; }));
  EXPECT_TRUE(IsBlobIntact(puts[0].record));
  EXPECT_THAT(store_->ListUnusedBlobs(0), testing::IsEmpty());
}

TEST_F(SalvageTest, FullStoreKeepsUnclaimedBlobsUntilTheyAreDropped) {
  Reopen();
  const std::vector<LogEntry> puts = {MakeBlobPut(1, "retried", 2'000'000), MakeBlobPut(2, "deleted", 2'000'000),
                                      MakeBlobPut(3, "dropped", 2'000'000)};
  ASSERT_TRUE(StoreBlobs(puts).ok());
  for (const LogEntry& put : puts) store_.AppendAndApply(0, put);
  store_->InstallSnapshot(0, {.applied = {1, 3}, .lineage = kDamagedLineage});
  store_.Sync();
  options_.capacity_bytes = 4'500'000;
  Reopen();
  const auto wait_for_blob_count = [&](size_t count) {
    return store_.WaitUntil([&] { return ListFiles(GetLayout().blobs()).size() <= count; });
  };
  store_->EraseRecord(0, "dropped");
  store_->DropUnclaimedBlobs(0);
  for (const char* key : {"retried", "deleted"}) store_->EraseRecord(0, key);
  ASSERT_TRUE(wait_for_blob_count(2));
  Reopen();
  for (int step = 0; step < 3; ++step) {
    store_.SkipTime(options_.blob_retention);
    store_.Sync();
  }
  EXPECT_FALSE(store_->IsBacklogged());
  EXPECT_GT(store_->GetStatistics().used_bytes, 4'000'000);
  ObjectRecord retry = puts[0].record;
  ASSERT_TRUE(store_->HasUnclaimedBlob(0, *retry.blob));
  retry.position = {2, 300};
  store_->InstallRecord(0, retry, /*replace_newer=*/true);
  store_->DropUnclaimedBlobs(0);
  ASSERT_TRUE(wait_for_blob_count(1));
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(0) == 0; }));
  EXPECT_TRUE(IsBlobIntact(puts[0].record));
}

// Garbage collection has moved the payloads of the first keys, and removed the segment with their records.
class SurvivorSalvageTest : public SalvageTest {
 protected:
  explicit SurvivorSalvageTest(bool writes_commit_proofs = true) {
    writes_commit_proofs_ = writes_commit_proofs;
    Reopen();
    for (LogIndex index = 1; index < 200; index += 2) {
      store_.AppendAndApply(0, MakePut(index, std::to_string(index), MakePayload(index, 50)));
      store_.AppendAndApply(0, MakePut(index + 1, "overwritten", MakePayload(0, 6000)));
    }
    store_.Sync();
    EXPECT_TRUE(store_.WaitUntil([&] { return !fs::exists(GetLayout().GetSegmentPath(1)); }));
    SaveOriginal();
    fs::remove_all(GetLayout().index());
  }

  void ExpectPayloadsFrom(LogIndex first_index) {
    for (LogIndex index = first_index; index < 200; index += 2) {
      EXPECT_EQ(store_.Read(0, std::to_string(index))->data, MakePayload(index, 50));
    }
  }
};

TEST_F(SurvivorSalvageTest, PayloadsThatGarbageCollectionMovedOutliveTheLossOfTheIndex) {
  EXPECT_TRUE(IsDamagedGroup(ReopenAndDescribe(), 0));
  ExpectPayloadsFrom(1);
}

class SurvivorWithoutProofTest : public SurvivorSalvageTest {
 protected:
  SurvivorWithoutProofTest() : SurvivorSalvageTest(/*writes_commit_proofs=*/false) {}
};

TEST_F(SurvivorWithoutProofTest, SurvivorsRaiseTheFormatVersion) {
  EXPECT_EQ(ReadFormatVersion(), kSurvivorChecksumFormatVersion);
}

TEST_F(SurvivorWithoutProofTest, IsListedAndKeepsItsPayloadForARebuild) {
  Reopen();
  EXPECT_FALSE(store_->Lookup(0, "1"));
  const ObjectRecord record = MakePut(1, "1", MakePayload(1, 50)).record;
  const ObjectRecord listed = ScanUnprovenVersions(*store_, 0, 0, 1).at(0);
  EXPECT_EQ(std::tie(listed.key, listed.crc32c), std::tie(record.key, record.crc32c));
  store_->InstallRecord(0, record, /*replace_newer=*/true);
  EXPECT_EQ(store_.Read(0, "1")->data, MakePayload(1, 50));
}

TEST_F(SurvivorSalvageTest, DamagedPayloadWithoutItsRecordIsMissing) {
  for (const fs::path& path : ListFiles(GetLayout().segments())) {
    const size_t offset = ReadContent(path).find(MakePayload(1, 50).view());
    if (offset != std::string::npos) FlipBit(path, offset);
  }
  Reopen();
  EXPECT_TRUE(store_->Lookup(0, "1").value().missing);
  ExpectPayloadsFrom(3);
}

TEST_F(SurvivorSalvageTest, InstalledRecordKeepsThePayloadOfItsSurvivor) {
  Reopen();
  const ObjectRecord record = MakePut(1, "1", MakePayload(1, 50)).record;
  ASSERT_EQ(store_->Lookup(0, "1").value().record.position.term, 0);
  store_->InstallRecord(0, record, /*replace_newer=*/true);
  store_->InstallRecord(0, MakePut(3, "3", MakePayload(4, 50)).record, /*replace_newer=*/true);
  store_.Sync();
  Reopen();
  EXPECT_EQ(store_->Lookup(0, "1").value().record, record);
  EXPECT_EQ(store_.Read(0, "1")->data, MakePayload(1, 50));
  EXPECT_TRUE(store_->Lookup(0, "3").value().missing);
}

TEST_F(SalvageTest, AllRecordsOfABatchOutliveTheLossOfTheIndex) {
  Reopen();
  for (LogIndex index = 1; index < 200; ++index) {
    store_.AppendAndApply(0, MakePut(index, "overwritten", MakePayload(0, 6000)));
  }
  store_.Sync();
  ASSERT_TRUE(store_.WaitUntil([&] { return !fs::exists(GetLayout().GetSegmentPath(1)); }));
  LogEntry batch = MakePut(200, "object", MakePayload(1, 50));
  batch.side_records = std::vector{MakePut(200, "side", {}).record, MakeDelete(200, "overwritten").record};
  store_.AppendAndApply(0, batch);
  store_.Sync();
  SaveOriginal();
  fs::remove_all(GetLayout().index());
  EXPECT_TRUE(IsDamagedGroup(ReopenAndDescribe(), 0));
  batch.VisitChanges(
      [&](const ObjectRecord& record) { EXPECT_EQ(store_->Lookup(0, record.key).value().record, record); });
  EXPECT_EQ(store_.Read(0, "object")->data, MakePayload(1, 50));
}

TEST_F(SalvageTest, UnclaimedPayloadOutlivesGarbageCollectionAndRestarts) {
  Reopen();
  const LogEntry committed = MakePut(1, "key", MakePayload(1, 100));
  store_.AppendAndApply(0, committed);
  store_->InstallObject(0, MakePut(2, "key", MakePayload(2, 100)).record, /*replace_newer=*/false, MakePayload(2, 100));
  store_->InstallSnapshot(0, {.applied = {1, 2}, .lineage = kDamagedLineage});
  store_.Sync();
  Reopen();
  LogIndex index = 0;
  ASSERT_TRUE(store_.WaitUntil([&] {
    store_.AppendAndApply(1, MakePut(++index, "overwritten", MakePayload(0, 6000)));
    ++index;
    store_.AppendAndApply(1, MakePut(index, std::to_string(index), MakePayload(0, 600)));
    store_.Sync();
    return !fs::exists(GetLayout().GetSegmentPath(1));
  }));
  Reopen();
  const auto packed = store_.Await<PackedPayloads>(
      [&](auto done) { store_->ReadPackedPayloads(0, {{"key", committed.record.position}}, done); });
  EXPECT_EQ(packed.chunk.data, MakePayload(1, 100));
  store_->InstallRecord(0, committed.record, /*replace_newer=*/true);
  store_->InstallSnapshot(0, {.applied = {2, 2}});
  store_.Sync();
  Reopen();
  EXPECT_EQ(store_.Read(0, "key")->data, MakePayload(1, 100));
}

TEST_F(SalvageTest, ScrubRewritesTheIdentityAndTheSyncMark) {
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 50)));
  store_.Sync();
  // A store that lacks its reserve file too counts as deleted.
  ASSERT_TRUE(store_.WaitUntil([&] { return fs::exists(GetLayout().reserve()); }));
  const std::vector<fs::path> paths = {GetLayout().identity(), GetLayout().identity_backup(), GetLayout().sync_mark()};
  const std::string identity = ReadContent(paths[0]);
  for (const bool removes_files : {false, true}) {
    for (const fs::path& path : paths) {
      OverwriteBytes(path, 0, fs::file_size(path));
      if (removes_files) fs::remove(path);
    }
    store_.SkipTime(options_.scrub_interval);
    EXPECT_TRUE(store_.WaitUntil([&] {
      const auto mark = File::Open(paths[2]);
      return ReadContent(paths[0]) == identity && ReadContent(paths[1]) == identity.substr(0, 4096) && mark.ok() &&
             ReadSyncMark(**mark).sequence != 0;
    }));
  }
}

TEST_F(SalvageTest, TruncatedEntryReplacesNoCommittedVersion) {
  options_.checkpoint_records = 1000;
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 100)));
  store_->AppendEntry(0, MakePut(2, "key", MakePayload(2, 100)));
  store_->AppendEntry(0, MakePut(3, "key", MakePayload(3, 100)));
  store_.Sync();
  for (LogIndex index = 2; index <= 5; ++index) {
    LogEntry entry = MakePut(index, fmt::format("later-{}", index), MakePayload(index, 100));
    entry.record.position.term = 2;
    store_.AppendAndApply(0, entry);
    store_.Sync();
  }
  SaveOriginal();
  const fs::path segment = GetLayout().GetSegmentPath(1);
  OverwriteBytes(segment, ReadContent(segment).find("later-4"), 7);
  fs::create_directories(GetLayout().index());
  std::ofstream(GetLayout().index() / "00000000000000ff.manifest") << "damaged";
  EXPECT_TRUE(IsDamagedGroup(ReopenAndDescribe(), 0));
  EXPECT_EQ(store_.Read(0, "key")->data, MakePayload(1, 100));
  EXPECT_EQ(store_.Read(0, "later-3")->data, MakePayload(3, 100));
}

// No record shares an index with a truncated entry, and no append shows the truncation.
TEST_F(SalvageTest, EntryThatACatchUpDroppedReplacesNoLaterWrite) {
  options_.checkpoint_records = 1000;
  Reopen();
  store_.AppendAndApply(0, MakePut(1, "lost", MakePayload(1, 100)));
  store_.Sync();
  for (LogIndex index = 2; index <= 5; ++index) store_->AppendEntry(0, MakePut(index, "key", MakePayload(index, 100)));
  store_.Sync();
  ObjectRecord record = MakePut(3, "key", MakePayload(9, 100)).record;
  record.position.term = 2;
  store_->InstallObject(0, record, /*replace_newer=*/false, MakePayload(9, 100));
  store_->InstallSnapshot(0, {.applied = {2, 6}});
  store_.Sync();
  SaveOriginal();
  const fs::path segment = GetLayout().GetSegmentPath(1);
  OverwriteBytes(segment, ReadContent(segment).find("lost"), 4);
  EXPECT_TRUE(IsDamagedGroup(ReopenAndDescribe(), 0));
  EXPECT_EQ(store_.Read(0, "key")->data, MakePayload(9, 100));
}

// The first segment holds a committed put of "key", and a tail of term 1: a put, a delete of "key", and another put.
class UnprovenTailSalvageTest : public SalvageTest {
 protected:
  UnprovenTailSalvageTest() {
    options_.tolerated_garbage_bytes = 1 << 30;
    Reopen();
    store_.AppendAndApply(0, MakePut(1, "key", MakePayload(1, 100)));
    for (LogEntry entry : tail_) {
      entry.request = {1, entry.index()};
      entry.issued_unix_us = 1;
      store_->AppendEntry(0, entry);
    }
    store_.Sync();
  }

  void AppendNoop(LogPosition position) { store_->AppendEntry(0, {.record = {.position = position}}); }

  void FillLostSegment() {
    store_.AppendAndApply(2, MakePut(1, "filler", MakePayload(1, options_.segment_bytes)));
    store_.Sync();
  }

  // Returns the keys that remain if the index and the second segment, which follows the tail, are lost.
  std::vector<std::string> SalvageKeys() {
    for (LogIndex index = 1; index <= options_.checkpoint_records; ++index) {
      store_.AppendAndApply(1, MakeDelete(index, std::to_string(index)));
    }
    EXPECT_TRUE(store_.WaitUntil([&] { return !ListIndexFiles(".manifest").empty(); }));
    SaveOriginal();
    fs::remove_all(GetLayout().index());
    EXPECT_TRUE(fs::remove(GetLayout().GetSegmentPath(2)));
    EXPECT_TRUE(IsDamagedGroup(ReopenAndDescribe(), 0));
    std::vector<std::string> keys;
    for (const ObjectRecord& record : store_->ScanByKey(0, "", "", SIZE_MAX)) keys.push_back(record.key);
    return keys;
  }

  const std::vector<LogEntry> tail_ = {MakePut(2, "second", MakePayload(2, 100)), MakeDelete(3, "key"),
                                       MakePut(4, "fourth", MakePayload(4, options_.segment_bytes))};
};

TEST_F(UnprovenTailSalvageTest, ListsTheEntriesWhoseOutcomeIsLost) {
  AppendNoop({2, 2});
  EXPECT_THAT(SalvageKeys(), testing::ElementsAre("key"));
  for (int start = 0; start < 2; ++start, Reopen()) {
    EXPECT_THAT(ScanUnprovenVersions(*store_, 0, 0, 10),
                testing::ElementsAre(tail_[0].record, tail_[1].record, tail_[2].record));
    const auto packed = store_.Await<PackedPayloads>(
        [&](auto done) { store_->ReadPackedPayloads(0, {{"second", tail_[0].record.position}}, done); });
    EXPECT_EQ(packed.chunk.data, *tail_[0].payload);
  }
}

// The segment of the proof outlasts the lost one.
TEST_F(UnprovenTailSalvageTest, ServesTheEntriesThatALaterApplyProves) {
  FillLostSegment();
  store_->ApplyEntry(0, tail_[0]);
  store_->ApplyEntry(0, tail_[1]);
  EXPECT_THAT(SalvageKeys(), testing::ElementsAre("second"));
  EXPECT_THAT(ScanUnprovenVersions(*store_, 0, 0, 10), testing::ElementsAre(tail_[2].record));
}

TEST_F(UnprovenTailSalvageTest, FollowsTheTermEndsOfASnapshot) {
  FillLostSegment();
  store_->InstallSnapshot(0, {.applied = {2, 9}, .results = {{.position = {1, 2}}, {.position = {2, 4}}}});
  EXPECT_THAT(SalvageKeys(), testing::ElementsAre("key", "second"));
  EXPECT_THAT(ScanUnprovenVersions(*store_, 0, 0, 10), testing::IsEmpty());
}

TEST_F(UnprovenTailSalvageTest, ListsTheEntriesBeforeTheFirstTermEndOfASnapshot) {
  FillLostSegment();
  store_->InstallSnapshot(0, {.applied = {2, 9}, .results = {{.position = {2, 4}}}});
  EXPECT_THAT(SalvageKeys(), testing::ElementsAre("key"));
  EXPECT_THAT(ScanUnprovenVersions(*store_, 0, 0, 10), testing::ElementsAre(tail_[0].record, tail_[1].record));
}

TEST_F(UnprovenTailSalvageTest, ServesNoEntryOfAnAbandonedHistory) {
  FillLostSegment();
  store_->ApplyEntry(0, tail_[0]);
  store_->InstallSnapshot(0, {.applied = {2, 9}, .results = {{.position = {2, 2}}}});
  EXPECT_THAT(SalvageKeys(), testing::ElementsAre("key"));
  EXPECT_THAT(ScanUnprovenVersions(*store_, 0, 0, 10), testing::ElementsAre(tail_[0].record));
}

// The lost batch holds an entry of group 1 only.
TEST_F(SalvageTest, LostBatchBreaksOnlyItsGroupAndKeepsLaterBatches) {
  options_.checkpoint_records = 1000;
  Reopen();
  for (LogIndex index = 1; index <= 5; ++index) {
    for (const GroupId group : {0, 1}) {
      store_.AppendAndApply(group, MakePut(index, fmt::format("key-{}-{}", group, index), MakePayload(index, 100)));
      store_.Sync();
    }
  }
  const Sequence sequence = store_->GetDurableSequence();
  SaveOriginal();
  const fs::path segment = GetLayout().GetSegmentPath(1);
  OverwriteBytes(segment, ReadContent(segment).find("key-1-3"), 7);
  for (const bool has_loss : {true, false}) {
    Reopen();
    EXPECT_EQ(HasReportedLoss(), has_loss);
    EXPECT_EQ(store_->GetDurableSequence(), has_loss ? sequence : sequence + 1);  // One more for the loss mark.
    const std::vector<StoredGroup> groups = store_->TakeRecoveredGroups();
    EXPECT_EQ(groups.back().group, kLossMarkGroup);
    EXPECT_EQ(groups.at(0).snapshot, (GroupSnapshot{.applied = {1, 3}}));
    ASSERT_EQ(groups[0].tail.size(), 2);
    EXPECT_EQ(groups[0].tail[1].payload, MakePayload(5, 100));
    EXPECT_EQ(groups.at(1).snapshot, (GroupSnapshot{.applied = {1, 5}, .lineage = kDamagedLineage}));
    EXPECT_EQ(store_.Read(1, "key-1-5")->data, MakePayload(5, 100));
    EXPECT_FALSE(store_->Lookup(1, "key-1-3"));
  }
}

}  // namespace
}  // namespace kaskade

// The index and its compaction, without the rest of the store.

#include <fmt/format.h>

#include <map>
#include <random>

#include "store/index/index_keys.h"
#include "store/index/record_index.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

// The parameter says whether blocks are compressed.
class IndexFileTest : public StoreFixture, public testing::WithParamInterface<bool> {
 protected:
  using Entries = std::map<std::string, std::optional<std::string>>;

  // Few distinct hashes make every lookup pass other keys' slots and blocks.
  static uint64_t ComputeWeakHash(std::string_view key) { return HashKey(key) % 5 * 0x3333'3333'3333'3333; }

  // Keys from a small alphabet are often prefixes of each other.
  std::string DrawKey() {
    std::string key(1 + random_() % 8, '\0');
    for (char& byte : key) byte = "\0a\xFF"[random_() % 3];
    return key;
  }

  std::shared_ptr<const IndexFile> WriteFile(size_t entry_count) {
    while (entries_.size() < entry_count) {
      const size_t size = random_() % 50 == 0 ? 5000 : random_() % 60;
      entries_[DrawKey()] = random_() % 4 == 0 ? std::nullopt : std::optional(std::string(size, 'v'));
    }
    FileSystem file_system;
    IndexFileWriter writer(file_system, *file_system.CreateFile(GetPath()), 7, GetParam());
    for (const auto& [key, value] : entries_) EXPECT_TRUE(writer.Add(key, value, ComputeWeakHash(key)).ok());
    return *IndexFile::Open(GetPath(), (*writer.Finish())->info());
  }

  std::filesystem::path GetPath() const { return root_ / "file"; }

  std::mt19937_64 random_{1};
  Entries entries_;
};

TEST_P(IndexFileTest, FindsAndSeeksLikeSortedMap) {
  const std::shared_ptr<const IndexFile> file = WriteFile(GetParam() ? 4000 : 1500);
  ASSERT_GT(file->info().block_count, 4 * IndexFile::kBlocksPerSeekKey);
  std::string buffer;
  for (int count = 0; count < 500; ++count) {
    const std::string key = DrawKey();
    IndexValue value;
    ASSERT_EQ(*file->Find(key, ComputeWeakHash(key), DiskWait::kAllowed, buffer, value), entries_.contains(key));
    ASSERT_EQ(value, entries_.contains(key) ? IndexValue(entries_[key]) : std::nullopt);

    IndexFileCursor cursor;
    ASSERT_TRUE(cursor.Seek(*file, key).ok());
    for (auto expected = entries_.lower_bound(key); expected != entries_.end(); ++expected) {
      ASSERT_TRUE(cursor.is_valid() && cursor.key() == expected->first && cursor.value() == expected->second);
      ASSERT_TRUE(cursor.Advance().ok());
    }
    ASSERT_FALSE(cursor.is_valid());
  }
}

// The damage shows which calls read the large block.
TEST_P(IndexFileTest, ScansAndLookupsOfRecordsReadLargeResultsOnlyOnce) {
  const std::string before = MakeIndexKey(1, IndexKeySpace::kByKey, "before");
  const std::string results = MakeIndexKey(1, IndexKeySpace::kResults, 1);
  const std::string after = MakeIndexKey(2, IndexKeySpace::kByKey, "after");
  std::string large_value(size_t{1} << 20, '\0');
  for (char& byte : large_value) byte = static_cast<char>(random_());
  entries_ = {{before, "first"}, {results, large_value}, {after, "second"}};
  const std::shared_ptr<const IndexFile> file = WriteFile(0);
  const auto seek = [&](const std::string& key, ResultValues values) {
    IndexFileCursor cursor;
    return cursor.Seek(*file, key, DiskWait::kAllowed, values).ok() ? std::string(cursor.value().value()) : "error";
  };
  std::string buffer;
  IndexValue value;
  EXPECT_EQ(seek(after, ResultValues::kOmitted), "second");
  EXPECT_TRUE(seek(results, ResultValues::kIncluded) == large_value);
  EXPECT_TRUE(*file->Find(results, ComputeWeakHash(results), DiskWait::kAllowed, buffer, value));
  EXPECT_TRUE(value == large_value);
  EXPECT_FALSE(file->needs_rewrite());

  FlipBit(GetPath(), large_value.size() / 2, 0);
  EXPECT_EQ(seek(before, ResultValues::kOmitted), "first");
  EXPECT_EQ(seek(after, ResultValues::kOmitted), "second");
  EXPECT_TRUE(*file->Find(before, ComputeWeakHash(before), DiskWait::kAllowed, buffer, value));
  EXPECT_EQ(value, "first");
  EXPECT_FALSE(file->needs_rewrite());
  EXPECT_EQ(seek(after, ResultValues::kIncluded), "second");
  EXPECT_TRUE(file->needs_rewrite());
}

TEST_P(IndexFileTest, ReadsTheSameAfterDamageOfAnyByte) {
  const IndexFileInfo info = WriteFile(60)->info();
  ASSERT_EQ(std::filesystem::file_size(GetPath()), info.GetFileBytes());
  for (uint64_t offset = 0; offset < info.GetFileBytes(); offset += offset < info.GetContentBytes() ? 1 : 61) {
    for (const int bit : {0, 5}) FlipBit(GetPath(), offset, bit);
    const std::shared_ptr<const IndexFile> file = *IndexFile::Open(GetPath(), info);
    Entries actual;
    IndexFileCursor cursor;
    for (Status status = cursor.Seek(*file, ""); cursor.is_valid(); status = cursor.Advance()) {
      ASSERT_TRUE(status.ok()) << offset;
      actual.emplace(cursor.key(), cursor.value());
    }
    ASSERT_TRUE(actual == entries_) << offset;
    ASSERT_EQ(file->needs_rewrite(), offset < info.GetContentBytes());
    for (const int bit : {0, 5}) FlipBit(GetPath(), offset, bit);
  }
}

TEST_P(IndexFileTest, DetectsDamageOfAnyByteWithoutParity) {
  const IndexFileInfo info = WriteFile(60)->info();
  std::filesystem::resize_file(GetPath(), info.GetContentBytes());
  for (uint64_t offset = 0; offset < info.GetContentBytes(); ++offset) {
    for (const int bit : {0, 5}) FlipBit(GetPath(), offset, bit);
    const auto file = IndexFile::Open(GetPath(), info);
    ASSERT_EQ(file.ok() ? (*file)->VerifyBlocks().code() : file.code(), StatusCode::kCorrupted) << offset;
    IndexFileCursor cursor;
    Status status = file.ok() ? cursor.Seek(**file, "") : file.status();
    while (status.ok() && cursor.is_valid()) status = cursor.Advance();
    ASSERT_EQ(status.code(), StatusCode::kCorrupted) << offset;
    for (const int bit : {0, 5}) FlipBit(GetPath(), offset, bit);
  }
}

// Every 100th value is incompressible. The others shrink so much that the block count limits a compressed file.
TEST_P(IndexFileTest, FindsEveryKeyOfFullFile) {
  const auto make_key = [](uint64_t number) { return fmt::format("{:08}", number); };
  const auto make_value = [](uint64_t number) {
    return number % 100 == 0 ? std::string(MakePayload(number, 2100).view()) : std::string(2100, 'v');
  };
  FileSystem file_system;
  IndexFileWriter writer(file_system, *file_system.CreateFile(GetPath()), 7, GetParam());
  uint64_t key_count = 0;
  for (; !writer.IsFull(UINT64_MAX); ++key_count) {
    ASSERT_TRUE(writer.Add(make_key(key_count), make_value(key_count), HashKey(make_key(key_count))).ok());
  }
  const std::shared_ptr<const IndexFile> file = *writer.Finish();
  EXPECT_EQ(file->info().data_bytes < key_count * 200, GetParam());
  std::string buffer;
  for (uint64_t number = 0; number < key_count; ++number) {
    IndexValue value;
    ASSERT_TRUE(*file->Find(make_key(number), HashKey(make_key(number)), DiskWait::kAllowed, buffer, value));
    ASSERT_EQ(value, make_value(number));
  }
}

INSTANTIATE_TEST_SUITE_P(Compression, IndexFileTest, testing::Bool());

class IndexCompactionTest : public StoreFixture {
 protected:
  // Returns the size of the index directory without the parity, which is several times that of the tiny files here.
  uint64_t CountContentBytes() const {
    std::map<uint64_t, uint64_t> parity_bytes;
    const std::vector<std::filesystem::path> paths = ListFiles(GetLayout().index());
    for (const auto& path : paths) {
      const Result<std::string> encoded = ReadSealedManifest(path, FlippedBit::kReject);
      if (path.extension() != ".manifest" || !encoded.ok()) continue;
      const Manifest manifest = Decode<Manifest>(*encoded).value_or(Manifest());
      for (const ManifestRun& run : manifest.runs) {
        for (const IndexFileInfo& file : run.files)
          parity_bytes[file.id] = file.GetFileBytes() - file.GetContentBytes();
      }
    }
    if (paths.size() != parity_bytes.size() + 2) return UINT64_MAX;
    uint64_t bytes = CountFileBytes(GetLayout().index());
    for (const auto& [id, file_bytes] : parity_bytes) bytes -= file_bytes;
    return bytes;
  }
};

TEST_F(IndexCompactionTest, AKeyScanCanStopAmongErasedKeys) {
  options_.checkpoint_records = 200;
  Reopen();
  const auto make_key = [](LogIndex index) { return fmt::format("key-{:04}", index); };
  for (LogIndex index = 1; index <= 5000; ++index) {
    store_->InstallRecord(0, MakePut(index, make_key(index), {}).record, false);
  }
  store_.Sync();
  Reopen();
  for (LogIndex index = 1; index <= 250; ++index) store_->EraseRecord(0, make_key(index));
  LogIndex index = 0;
  const KeyScan scan = store_->ScanKeys(0, "key", "", /*may_wait=*/true, [&](std::string_view key, bool is_put) {
    EXPECT_EQ(key, make_key(++index));
    EXPECT_EQ(is_put, index > 250);
    if (!is_put) return KeyAction::kSkip;
    return index <= 252 ? KeyAction::kCopy : KeyAction::kStop;
  });
  EXPECT_EQ(scan.records.size(), 2);
}

class DeletedKeyScanTest : public IndexCompactionTest {
 protected:
  void SetUp() override {
    options_.checkpoint_records = 200;
    Reopen();
  }

  static std::string MakeKey(uint64_t number) { return fmt::format("key-{:05}", number); }

  void InstallKey(const std::string& key, EntryKind kind) {
    ObjectRecord record = MakePut(++last_index_, key, {}).record;
    record.kind = kind;
    store_->InstallRecord(0, record, false);
  }

  // Returns up to `limit` keys with puts. Like a listing, it scans in steps of 20 keys.
  std::vector<std::string> ListKeys(std::string_view prefix, std::string cursor, size_t limit) {
    std::vector<std::string> keys;
    for (bool has_more = true; has_more && keys.size() < limit;) {
      has_more = false;
      size_t step_count = 0;
      store_->ScanKeys(0, prefix, std::string(cursor), /*may_wait=*/true, [&](std::string_view key, bool is_put) {
        has_more = keys.size() == limit || ++step_count > 20;
        if (has_more) return KeyAction::kStop;
        ++visit_count_;
        cursor = key;
        if (is_put) keys.emplace_back(key);
        return KeyAction::kSkip;
      });
    }
    return keys;
  }

  LogIndex last_index_ = 0;
  size_t visit_count_ = 0;
};

TEST_F(DeletedKeyScanTest, ALoopThatListsAndDeletesVisitsEachKeyAFewTimes) {
  constexpr size_t kKeyCount = 6000;
  for (size_t number = 0; number < kKeyCount; ++number) InstallKey(MakeKey(number), EntryKind::kPut);
  size_t deleted_count = 0;
  for (std::vector<std::string> keys; !(keys = ListKeys("key", "", 5)).empty();) {
    for (const std::string& key : keys) {
      ASSERT_EQ(key, MakeKey(deleted_count++));
      InstallKey(key, EntryKind::kDelete);
    }
  }
  EXPECT_EQ(deleted_count, kKeyCount);
  EXPECT_LT(visit_count_, 3 * kKeyCount);
  InstallKey(MakeKey(3000), EntryKind::kPut);
  visit_count_ = 0;
  EXPECT_EQ(ListKeys("", "", 5), std::vector{MakeKey(3000)});
  EXPECT_LT(visit_count_, 5);
}

// The keys include neighbors without a key between them, and the deleted runs outnumber the remembered ranges.
TEST_F(DeletedKeyScanTest, ReturnsEveryPutAmongDeletedKeys) {
  constexpr uint64_t kKeyCount = 6000;
  const auto make_key = [](uint64_t number) { return MakeKey(number / 2) + std::string(number % 2, '\0'); };
  std::mt19937_64 random(1);
  std::set<std::string> live_keys;
  for (uint64_t number = 0; number < kKeyCount; ++number) InstallKey(make_key(number), EntryKind::kDelete);
  for (int round = 0; round < 3000; ++round) {
    const std::string key = make_key(random() % kKeyCount);
    if (const auto live = live_keys.lower_bound(key); live != live_keys.end() && random() % 300 < live_keys.size()) {
      random() % 2 == 0 ? InstallKey(*live, EntryKind::kDelete) : void(store_->EraseRecord(0, *live));
      live_keys.erase(live);
    } else {
      InstallKey(*live_keys.insert(key).first, EntryKind::kPut);
    }
    const std::string prefix = make_key(random() % kKeyCount).substr(0, 4 + random() % 6);
    const std::string start_after = random() % 2 == 0 ? "" : make_key(random() % kKeyCount);
    const size_t limit = 1 + random() % 200;
    std::vector<std::string> expected;
    for (auto live = live_keys.upper_bound(start_after); live != live_keys.end() && expected.size() < limit; ++live) {
      if (live->starts_with(prefix)) expected.push_back(*live);
    }
    ASSERT_EQ(ListKeys(prefix, start_after, limit), expected) << round;
  }
}

TEST_F(DeletedKeyScanTest, ReturnsAPutThatAnyMutationWritesIntoADeletedRange) {
  const std::string key = MakeKey(250);
  const auto make_put = [&] { return MakePut(++last_index_, key, MakePayload(1, 100)); };
  const auto apply_entry = [&](const LogEntry& entry) {
    store_->AppendEntry(0, entry);
    store_->ApplyEntry(0, entry);
  };
  const std::map<std::string, std::function<void()>> mutations = {
      {"apply", [&] { apply_entry(make_put()); }},
      {"apply after a truncation",
       [&] {
         LogEntry entry = make_put();
         store_->AppendEntry(0, MakePut(last_index_, MakeKey(100), {}));
         EXPECT_TRUE(ListKeys("key", "", 10).empty());
         ++entry.record.position.term;
         apply_entry(entry);
       }},
      {"catch-up without the payload", [&] { store_->InstallRecord(0, make_put().record, false); }},
      {"refill", [&] { store_->InstallObject(0, make_put().record, false, MakePayload(1, 100)); }},
      {"rebuild with an older record",
       [&] {
         store_->EraseRecord(0, MakeKey(0));
         store_->InstallRecord(0, MakePut(1, key, {}).record, true);
       }},
      {"return of the group",
       [&] {
         store_->DeleteGroup(0);
         InstallKey(key, EntryKind::kPut);
       }},
  };
  for (const auto& [name, mutate] : mutations) {
    SCOPED_TRACE(name);
    store_->DeleteGroup(0);
    for (last_index_ = 0; last_index_ < 500;) InstallKey(MakeKey(last_index_), EntryKind::kDelete);
    store_->InstallSnapshot(0, {.applied = {1, last_index_}});
    ASSERT_TRUE(ListKeys("key", "", 10).empty());
    visit_count_ = 0;
    ASSERT_TRUE(ListKeys("key", "", 10).empty());
    ASSERT_LT(visit_count_, 5) << "the range must be remembered";
    mutate();
    EXPECT_EQ(ListKeys("key", "", 10), std::vector{key});
    EXPECT_EQ(ListKeys(key, MakeKey(249), 10), std::vector{key});
  }
}

// Restarts interrupt merges, some of which drop deletions that hide entries of a partly merged file.
TEST_F(IndexCompactionTest, KeepsRecordsAndBoundsSize) {
  constexpr uint64_t kKeyCount = 2000;
  options_.checkpoint_records = 200;
  Reopen();
  std::mt19937_64 random(1);
  std::map<std::string, LogIndex> expected;
  for (LogIndex index = 1; index <= 30'000; ++index) {
    const std::string key = fmt::format("key-{}", random() % kKeyCount);
    if (random() % 3 == 0) {
      store_->EraseRecord(0, key);
      expected.erase(key);
    } else {
      store_->InstallRecord(0, MakePut(index, key, {}).record, false);
      expected[key] = index;
    }
    ASSERT_TRUE(index % 20 != 0 || store_.WaitUntil([&] { return !store_->IsBacklogged(); }));
    if (index % 1000 != 0) continue;
    Reopen();
    std::map<std::string, LogIndex> actual;
    for (const ObjectRecord& record : store_->ScanByIndex(0, 0, SIZE_MAX)) {
      ASSERT_TRUE(actual.emplace(record.key, record.position.index).second);
    }
    ASSERT_EQ(actual, expected);
    ASSERT_EQ(store_->ScanByKey(0, "", "", SIZE_MAX).size(), expected.size());
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const std::string other = fmt::format("key-{}", number);
      ASSERT_EQ(store_->Lookup(0, other).has_value(), expected.contains(other));
    }
  }
  // A record takes less than 100 bytes, and the runs may hold twice as much garbage.
  EXPECT_TRUE(store_.WaitUntil([&] { return CountContentBytes() < 300 * expected.size(); }));
  store_->DeleteGroup(0);
  EXPECT_TRUE(store_.WaitUntil([&] { return CountContentBytes() < 2000; }));
}

}  // namespace
}  // namespace kaskade

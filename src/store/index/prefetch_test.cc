// Calls that follow their prefetch read nothing from the disk on the node's thread.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

constexpr LogIndex kRecordCount = 20'000;

class PrefetchTest : public StoreFixture {
 protected:
  void SetUp() override {
    UseParentDirectory(testing::TempDir());
    options_.index_file_bytes = 0;
    // Exactly 2 runs, so that no merge is due. A new version of the index between a prefetch and its call is read at
    // other offsets, which are not in the page cache. Only a poll starts a checkpoint, and garbage collection would
    // request more of them.
    options_.segment_bytes = DiskStoreOptions().segment_bytes;
    options_.tolerated_garbage_bytes = DiskStoreOptions().tolerated_garbage_bytes;
    options_.checkpoint_records = kRecordCount / 2;
    options_.record_cache_bytes = 1 << 20;
    Reopen();
    for (LogIndex index = 1; index <= kRecordCount; ++index) {
      store_->InstallRecord(0, MakeRecord(index), false);
      if (index % options_.checkpoint_records != 0) continue;
      const std::filesystem::path manifest = FindNewestManifest();
      ASSERT_TRUE(store_.WaitUntil([&] { return FindNewestManifest() > manifest; }, {}));
    }
    options_.scrub_bytes_per_second = 0;
    options_.checkpoint_records = 10 * kRecordCount;
    manifest_ = FindNewestManifest();
    Reopen();
    DropPageCache();
    if (!ReadsDisk([&] { store_->ScanByIndex(0, 0, 100); })) GTEST_SKIP() << "the file system has no evictable cache";
    DropPageCache();
  }

  static ObjectRecord MakeRecord(LogIndex index) {
    return MakePut(index, fmt::format("key-{:06}", index), MakePayload(index, 10)).record;
  }

  std::filesystem::path FindNewestManifest() const {
    std::filesystem::path newest;
    for (const auto& path : ListFiles(GetLayout().index())) {
      if (path.extension() == ".manifest") newest = path;
    }
    return newest;
  }

  void DropPageCache() const {
    for (const auto& path : ListFiles(GetLayout().index())) {
      if (const auto file = File::Open(path); file.ok())
        ::posix_fadvise((*file)->descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  static bool ReadsDisk(const std::function<void()>& call) {
    const auto count_blocks = [] {
      rusage usage{};
      ::getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_inblock;
    };
    const auto block_count = count_blocks();
    call();
    return count_blocks() != block_count;
  }

  // Expects `call` to read nothing once `prefetch` is complete.
  void ExpectBackgroundLoad(const std::function<void(std::function<void()>)>& prefetch,
                            const std::function<void()>& call) {
    bool is_done = false;
    prefetch([&] {
      EXPECT_FALSE(ReadsDisk(call));
      EXPECT_EQ(FindNewestManifest(), manifest_);
      is_done = true;
    });
    ASSERT_TRUE(store_.WaitUntil([&] { return is_done; }, {}));
  }

  std::filesystem::path manifest_;
};

TEST_F(PrefetchTest, LoadsRecord) {
  const ObjectRecord record = MakeRecord(5000);
  ExpectBackgroundLoad([&](const auto& done) { store_->Prefetch(0, record.key, done); },
                       [&] { EXPECT_EQ(store_->Lookup(0, record.key).value().record, record); });
}

TEST_F(PrefetchTest, LoadsPredecessorsOfInstalledRecords) {
  std::vector<ObjectRecord> records;
  for (LogIndex index = 1; index < kRecordCount; index += 500) {
    records.emplace_back(MakeRecord(index)).position.index += kRecordCount;
  }
  ExpectBackgroundLoad([&](const auto& done) { store_->PrefetchForInstall(0, records, done); },
                       [&] {
                         for (const ObjectRecord& record : records) store_->InstallRecord(0, record, false);
                       });
  EXPECT_EQ(store_->GetMissingCount(0), kRecordCount);
}

TEST_F(PrefetchTest, LoadsEachKindOfScan) {
  constexpr size_t kLimit = 3000;
  const auto expect_scan = [&](const ScanQuery& query, const std::function<std::vector<ObjectRecord>()>& scan) {
    DropPageCache();
    ExpectBackgroundLoad([&](const auto& done) { store_->PrefetchScan(0, query, done); },
                         [&] { EXPECT_EQ(scan().back(), MakeRecord(4000 + kLimit)); });
  };
  expect_scan({ScanQuery::Kind::kByIndex, 4000, "", "", kLimit}, [&] { return store_->ScanByIndex(0, 4000, kLimit); });
  expect_scan({ScanQuery::Kind::kByKey, 0, "key", "key-004000", kLimit},
              [&] { return store_->ScanByKey(0, "key", "key-004000", kLimit); });
  expect_scan({ScanQuery::Kind::kMissing, 4000, "", "", kLimit}, [&] { return store_->ScanMissing(0, 4000, kLimit); });
}

class RecordAdmissionTest : public StoreFixture {};

TEST_F(RecordAdmissionTest, FullCacheAdmitsFewKeysAndCallbacksSeeCurrentRecords) {
  constexpr LogIndex kKeyCount = 1000;
  const auto make_put = [](GroupId group, LogIndex index) {
    return MakePut(index, std::to_string(index), MakePayload(group, 10));
  };
  options_.record_cache_bytes = 0;  // The cache then counts as full even right after an eviction.
  Reopen();
  for (LogIndex index = 1; index <= kKeyCount; ++index) {
    for (const GroupId group : {0, 1}) store_.AppendAndApply(group, make_put(group, index));
    ASSERT_TRUE(store_.WaitUntil([&] { return !store_->IsBacklogged(); }));
  }
  LogIndex last_index = kKeyCount;
  size_t cached_count = 0;
  for (LogIndex index = 1; index <= kKeyCount; ++index) {
    const std::string key = std::to_string(index);
    cached_count += store_.Await<int>([&](const auto& done) {
      store_->Prefetch(0, key, [&, done] {
        for (const GroupId group : {0, 1}) {
          EXPECT_EQ(store_->Lookup(group, key).value().record, make_put(group, index).record);
        }
        EXPECT_FALSE(store_->Lookup(0, key + "-absent"));
        done(store_->IsCached(0, key) ? 1 : 0);
        store_.AppendAndApply(0, MakeDelete(++last_index, key));
        EXPECT_EQ(store_->Lookup(0, key).value().record.kind, EntryKind::kDelete);
      });
    });
    store_.Poll();
  }
  EXPECT_GT(cached_count, kKeyCount / 16);
  EXPECT_LT(cached_count, kKeyCount / 2);
}

}  // namespace
}  // namespace kaskade

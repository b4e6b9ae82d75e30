#include "index/row_updates.h"

#include <gtest/gtest.h>

#include "index/index_writer.h"
#include "support/index/memory_row_store.h"

namespace kaskade {
namespace {

const IndexOptions kOptions{.measure_usage = [](const ObjectRecord&) { return std::optional<BucketUsage>(); }};

// Keeps a copy of each write.
class RecordingRowStore final : public RowStore {
 public:
  Result<std::vector<std::optional<std::string>>> ReadRows(std::span<const std::string> keys) override {
    return store_.ReadRows(keys);
  }
  Status WriteRows(std::span<const RowWrite> writes) override {
    recorded_writes.emplace_back(writes.begin(), writes.end());
    return store_.WriteRows(writes);
  }
  std::unique_ptr<RowIterator> OpenIterator(std::string end_key) override { return store_.OpenIterator(end_key); }

  std::vector<std::vector<RowWrite>> recorded_writes;

 private:
  MemoryRowStore store_;
};

class InlineRunner final : public TaskRunner {
 public:
  void RunWrite(std::function<void()> work, std::function<void()> done) override {
    work();
    done();
  }
  void RunScan(std::function<void()> work, std::function<void()> done) override { RunWrite(work, done); }
};

TEST(RowUpdatesTest, LoadsOnlyAStoreWithAPrefixOfItsWrites) {
  RecordingRowStore source;
  const IndexHeader header = LoadIndex(source, "cluster")->header;
  for (LogIndex position = 1; position <= 6; ++position) {
    IndexBatch batch{.changes = {{{.kind = EntryKind::kPut, .key = std::to_string(position)}}}};
    batch.cursors[HashRange()] = StoredCursor{{.position = position}};
    ASSERT_TRUE(WriteBatch(source, kOptions, std::move(batch)).ok());
    if (position == 3) {
      ASSERT_TRUE(WriteHeader(source, header).ok());
    }
  }
  const size_t write_count = source.recorded_writes.size();
  for (uint32_t kept_mask = 0; kept_mask < (1U << write_count); ++kept_mask) {
    MemoryRowStore store;
    for (size_t index = 0; index < write_count; ++index) {
      if (((kept_mask >> index) & 1U) == 0) continue;
      ASSERT_TRUE(store.WriteRows(source.recorded_writes[index]).ok());
    }
    const bool is_prefix = (kept_mask & (kept_mask + 1)) == 0;
    EXPECT_EQ(LoadIndex(store, "cluster").code(), is_prefix ? StatusCode::kOk : StatusCode::kCorrupted) << kept_mask;
  }
}

// Copies `keys` into `store` for the groups of `ranges`, and sweeps it.
void FillStore(RowStore& store, const std::vector<HashRange>& ranges, const std::vector<std::string>& keys) {
  InlineRunner runner;
  IndexWriter writer(kOptions, store, runner, *LoadIndex(store, "cluster"));
  for (FeedCursor cursor : writer.AssignRanges(ranges)) {
    std::vector<ObjectRecord> records;
    for (const std::string& key : keys) {
      const auto hash = static_cast<uint32_t>(GetKeyHash(key) >> 32);
      if (cursor.range.Contains({hash, hash})) records.push_back({.kind = EntryKind::kPut, .key = key});
    }
    cursor.position = 1;
    writer.AddStep(cursor, {.records = records});
  }
  writer.StartSweep();
  for (int step = 0; step < 2; ++step) writer.Poll();
}

TEST(IndexWriterTest, SweepsTheRowsOfCursorsThatReachPastBothEndsOfTheSlice) {
  std::vector<std::string> keys(200);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = std::to_string(index);
  MemoryRowStore store;
  const auto count_rows = [&] {
    return std::ranges::count_if(store.GetRows(), [](const auto& row) { return row.first.starts_with(kObjectSpace); });
  };
  FillStore(store, {MakeEqualRange(0, 2), MakeEqualRange(1, 2)}, keys);
  ASSERT_EQ(count_rows(), keys.size());
  FillStore(store, {MakeEqualRange(1, 3)}, {});
  EXPECT_EQ(count_rows(), 0);
}

}  // namespace
}  // namespace kaskade

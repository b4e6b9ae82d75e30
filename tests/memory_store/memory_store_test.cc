#include "memory_store/memory_store.h"

#include <gtest/gtest.h>

#include <set>

#include "base/checksum.h"
#include "kaskade/batch.h"

namespace kaskade {
namespace {

constexpr GroupId kGroup = 3;

LogEntry MakePut(LogIndex index, const std::string& key, const std::string& payload) {
  return {.record = {{1, index}, EntryKind::kPut, key, payload.size(), ComputeCrc32c(payload)},
          .request = {1, index},
          .payload = Bytes::Copy(payload)};
}

void Commit(Store& store, const LogEntry& entry) {
  store.AppendEntry(kGroup, entry);
  store.ApplyEntry(kGroup, entry);
}

void StageBlob(Store& store, RequestId blob, const std::string& data) {
  const auto expect_ok = [](const Status& status) { EXPECT_TRUE(status.ok()); };
  store.StageChunk(kGroup, blob, 0, {Bytes::Copy(data), ComputeCrc32c(data)}, expect_ok);
  store.CompleteBlob(kGroup, blob, data.size(), ComputeCrc32c(data), expect_ok);
}

constexpr GroupTree kTree{4};
constexpr GroupId kLower = 10;
constexpr GroupId kUpper = 11;

std::string MakeKeyOf(GroupId group, std::string_view name) {
  return MakeRoutedKey(name, uint64_t{kTree.GetRange(group).first} << 32);
}

TEST(MemoryStoreTest, ForkDividesRecordsAndTailButCopiesSharedKeys) {
  MemoryStore store;
  const std::string local_key = MakeGroupLocalKey("fence", 0);
  Commit(store, MakePut(1, MakeKeyOf(kLower, "a"), "x"));
  Commit(store, MakePut(2, local_key, ""));
  LogEntry batch = MakePut(3, MakeKeyOf(kUpper, "b"), "y");
  batch.side_records.emplace().push_back({{1, 3}, EntryKind::kDelete, local_key});
  store.AppendEntry(kGroup, batch);
  store.AppendEntry(kGroup, MakePut(4, MakeKeyOf(kUpper, "c"), "z"));
  store.ForkGroup(kGroup, kTree);

  EXPECT_EQ(store.GetImage().FindGroup(kGroup), nullptr);
  EXPECT_EQ(store.ScanByIndex(kLower, 0, 10).size(), 2U);
  ASSERT_EQ(store.ScanByIndex(kUpper, 0, 10).size(), 1U);
  EXPECT_TRUE(store.Lookup(kUpper, local_key));
  EXPECT_EQ(store.GetImage().FindGroup(kUpper)->tail.at(0).GetSideRecords().size(), 1U);
  const std::deque<LogEntry>& tail = store.GetImage().FindGroup(kLower)->tail;
  EXPECT_EQ(tail.at(0).record, batch.GetSideRecords()[0]);
  EXPECT_FALSE(tail.at(0).side_records || tail.at(0).payload);
  EXPECT_EQ(tail.at(1).record, (ObjectRecord{.position = {1, 4}}));
  EXPECT_EQ(tail.at(1).request, (RequestId{1, 4}));
}

TEST(MemoryStoreTest, ChildReleasesOnlyItsOwnClaimOnABlob) {
  MemoryStore store;
  StageBlob(store, {7, 1}, "data");
  store.ForkGroup(kGroup, kTree);
  store.ReleaseUnusedBlob(kLower, {7, 1});
  EXPECT_FALSE(store.HasCompleteBlob(kLower, {7, 1}));
  EXPECT_TRUE(store.HasCompleteBlob(kUpper, {7, 1}));
}

TEST(MemoryStoreTest, BlobOfAChildOutlivesALostFork) {
  MemoryStore store;
  Commit(store, MakePut(1, "a", "x"));
  store.CompleteSync(store.RequestSync());
  store.StageChunk(kGroup, {7, 1}, 0, {Bytes::Copy("data"), ComputeCrc32c("data")}, [](const Status&) {});
  store.ForkGroup(kGroup, kTree);
  store.CompleteBlob(kUpper, {7, 1}, 4, ComputeCrc32c("data"), [](const Status& status) { EXPECT_TRUE(status.ok()); });
  MemoryStore reopened(store.GetDurableImage());
  EXPECT_EQ(reopened.TakeRecoveredGroups().size(), 1U);
  EXPECT_TRUE(reopened.HasCompleteBlob(kGroup, {7, 1}));
}

TEST(MemoryStoreTest, CrashKeepsEveryPrefixThatIncludesTheDurableMutations) {
  MemoryStore store;
  store.AppendEntry(kGroup, MakePut(1, "a", "x"));
  const Sequence sequence = store.RequestSync();
  store.AppendEntry(kGroup, MakePut(2, "a", "y"));
  store.AppendEntry(kGroup, MakePut(3, "a", "z"));
  store.CompleteSync(sequence);
  std::set<size_t> tail_sizes;
  for (int attempt = 0; attempt < 100; ++attempt) {
    MemoryStore reopened(store.MakeCrashImage());
    EXPECT_EQ(reopened.GetIdentity().boot_count, 2U);
    tail_sizes.insert(reopened.TakeRecoveredGroups().at(0).tail.size());
  }
  EXPECT_EQ(tail_sizes, (std::set<size_t>{1, 2, 3}));
}

TEST(MemoryStoreTest, BlobStaysDurableUntilItsReplacementIs) {
  MemoryStore store;
  LogEntry entry = MakePut(1, "a", "large");
  entry.payload.reset();
  entry.record.blob = entry.request;
  StageBlob(store, entry.request, "large");
  EXPECT_EQ(store.ListUnusedBlobs(kGroup).size(), 1U);
  Commit(store, entry);
  EXPECT_FALSE(store.Lookup(kGroup, "a")->missing);
  EXPECT_TRUE(store.ListUnusedBlobs(kGroup).empty());
  store.CompleteSync(store.RequestSync());
  Commit(store, MakePut(2, "a", "small"));
  EXPECT_TRUE(MemoryStore(store.GetDurableImage()).HasCompleteBlob(kGroup, entry.request));
  store.CompleteSync(store.RequestSync());
  EXPECT_FALSE(MemoryStore(store.GetDurableImage()).HasCompleteBlob(kGroup, entry.request));
}

TEST(MemoryStoreTest, LateReadSurvivesReplacement) {
  MemoryStore store({}, {.late_callback_probability = 1});
  Commit(store, MakePut(1, "a", "first"));
  const StoredObject object = *store.Lookup(kGroup, "a");
  Commit(store, MakePut(2, "a", "second"));
  std::string data;
  store.ReadPayload(kGroup, object, 1, 100, [&](Result<Chunk> chunk) { data = chunk->data.view(); });
  EXPECT_EQ(data, "");
  EXPECT_TRUE(store.RunNextCallback());
  EXPECT_EQ(data, "irst");
}

TEST(MemoryStoreTest, CorruptPayloadBecomesMissingUntilRepaired) {
  MemoryStore store;
  Commit(store, MakePut(1, "a", "data"));
  ASSERT_TRUE(store.CorruptPayload(kGroup, "a"));
  StatusCode code = StatusCode::kOk;
  store.ReadPayload(kGroup, *store.Lookup(kGroup, "a"), 0, 4, [&](const Result<Chunk>& chunk) { code = chunk.code(); });
  EXPECT_EQ(code, StatusCode::kCorrupted);
  EXPECT_EQ(store.ScanMissing(kGroup, 0, 10).size(), 1U);
  store.RepairPayload(kGroup, "a", {1, 1}, Bytes::Copy("data"));
  store.CompleteSync(store.RequestSync());
  MemoryStore reopened(store.GetDurableImage());
  reopened.RunBackgroundWork();
  EXPECT_EQ(reopened.GetMissingCount(kGroup), 0U);
}

}  // namespace
}  // namespace kaskade

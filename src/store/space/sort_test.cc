// Sorted segments: their layout, the reads that they save, and their failures.

#include "store/files/injected_file_error.h"
#include "store/files/modeled_device.h"
#include "support/store/store_fixture.h"

namespace kaskade {
namespace {

namespace fs = std::filesystem;

class SortTest : public StoreFixture {
 protected:
  static constexpr GroupId kGroupCount = 8;
  static constexpr LogIndex kObjectCount = 500;  // In each group.
  static constexpr uint64_t kPayloadBytes = 4000;

  SortTest() {
    options_.segment_bytes = 4 << 20;
    options_.index_file_bytes = 64 << 10;
    options_.checkpoint_records = 100'000;
    options_.sort_window_bytes = 64 << 20;
    options_.tolerated_garbage_bytes = 1 << 20;
    options_.scrub_interval = 1000h;
    options_.fault_switches = std::make_shared<FaultSwitches>();
    options_.file_system = std::make_shared<FileSystem>();
  }
  ~SortTest() override { store_.Close(); }

  // The order of the keys is not that of the indexes.
  static std::string MakeKey(LogIndex index) {
    return fmt::format("{:08x}", static_cast<uint32_t>(index * 2654435761));
  }

  static LogEntry MakeEntry(GroupId group, LogIndex index) {
    LogEntry entry = MakePut(index, MakeKey(index), MakePayload(index * kGroupCount + group, kPayloadBytes));
    entry.record.metadata = "metadata";
    return entry;
  }

  void WriteObjects() {
    for (LogIndex index = 1; index <= kObjectCount; ++index) {
      for (GroupId group = 0; group < kGroupCount; ++group) store_.AppendAndApply(group, MakeEntry(group, index));
    }
    store_.Sync();
  }

  void AgeStore() {
    options_.fault_switches->ages_store = true;
    ASSERT_TRUE(store_.WaitUntil([&] { return !options_.fault_switches->ages_store; }));
  }

  void CreateSortedStore() {
    CreateWithCommitProofs();
    WriteObjects();
    AgeStore();
  }

  void ReopenWithColdCaches() {
    store_.Close();
    device_.emplace(DeviceKind::kFlash, 64 << 20, counters_);
    Reopen();
    counters_.read_count = counters_.read_bytes = 0;
  }

  Location GetLocation(GroupId group, LogIndex index) { return store_->Lookup(group, MakeKey(index))->location; }
  fs::path GetPath(Location location) const { return GetLayout().GetSegmentPath(GetSegment(location)); }

  // Does what a node does for a client's get.
  std::optional<StoredObject> PrefetchAndLookUp(GroupId group, const std::string& key) {
    return store_.Await<std::optional<StoredObject>>([&](const auto& done) {
      store_->PrefetchForRead(group, key, [&, done] { done(store_->Lookup(group, key)); });
    });
  }

  bool IsIntact(GroupId group, LogIndex index) {
    const LogEntry entry = MakeEntry(group, index);
    const std::optional<StoredObject> object = PrefetchAndLookUp(group, entry.record.key);
    if (!object || object->record != entry.record) return false;
    const auto chunk =
        store_.Await<Result<Chunk>>([&](auto done) { store_->ReadPayload(group, *object, 0, UINT32_MAX, done); });
    return chunk.ok() && chunk->data == *entry.payload;
  }

  size_t CountIntactObjects() {
    size_t count = 0;
    for (LogIndex index = 1; index <= kObjectCount; ++index) {
      for (GroupId group = 0; group < kGroupCount; ++group) count += IsIntact(group, index) ? 1 : 0;
    }
    return count;
  }

  // Reads every `step`-th payload of group 3 as a rebuild would, and returns their bytes.
  uint64_t RebuildGroup(LogIndex step) {
    uint64_t bytes = 0;
    for (LogIndex index = 1; index <= kObjectCount;) {
      std::vector<ObjectReference> objects;
      std::string expected;
      for (; objects.size() < 5 && index <= kObjectCount; index += step) {
        objects.push_back({MakeKey(index), {1, index}});
        expected += MakeEntry(3, index).payload->view();
      }
      const auto packed =
          store_.Await<PackedPayloads>([&](auto done) { store_->ReadPackedPayloads(3, objects, done); });
      EXPECT_TRUE(packed.chunk.data.view() == expected);
      bytes += expected.size();
    }
    return bytes;
  }

  DeviceCounters counters_{};
  std::optional<ModeledDevice> device_;
};

TEST_F(SortTest, SortsOnlyFullWindowsOfColdSegments) {
  options_.segment_bytes = 1 << 20;
  options_.sort_window_bytes = 10 << 20;
  CreateWithCommitProofs();
  WriteObjects();
  for (int minute = 0; minute < 9; ++minute, store_.SkipTime(1min)) store_.Poll();
  EXPECT_FALSE(IsSortedSegment(GetSegment(GetLocation(0, 1))));
  ASSERT_TRUE(store_.WaitUntil([&] { return IsSortedSegment(GetSegment(GetLocation(kGroupCount - 1, 1))); }, 10s));
  for (LogIndex index = 1; index < kObjectCount / 2; ++index)
    EXPECT_LT(GetLocation(2, index), GetLocation(2, index + 1));
  EXPECT_LT(GetLocation(2, kObjectCount / 2), GetLocation(3, 1));
  EXPECT_FALSE(IsSortedSegment(GetSegment(GetLocation(0, kObjectCount))));
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount);
}

TEST_F(SortTest, KeepsTheFormatOfTheLastReleaseWithoutCommitProofs) {
  Reopen();
  WriteObjects();
  AgeStore();
  EXPECT_LT(GetLayout().ListSegments()->back(), kFirstSurvivorSegment);
  EXPECT_LT(ReadFormatVersion(), kCommitProofFormatVersion);
}

TEST_F(SortTest, ColdGetTakesOneRead) {
  CreateSortedStore();
  ReopenWithColdCaches();
  for (LogIndex index = 1; index <= kObjectCount; index += 10) EXPECT_TRUE(IsIntact(index % kGroupCount, index));
  EXPECT_LE(counters_.read_count, kObjectCount / 10 + 4);
  EXPECT_FALSE(PrefetchAndLookUp(0, "absent"));
}

TEST_F(SortTest, NewerVersionsHideTheRecordsInSortedSegments) {
  CreateSortedStore();
  store_.AppendAndApply(0, MakePut(kObjectCount + 1, MakeKey(1), MakePayload(0, 10)));
  store_.AppendAndApply(0, MakeDelete(kObjectCount + 2, MakeKey(2)));
  store_->EraseRecord(0, MakeKey(3));
  store_->DeleteGroup(1);
  store_.AppendAndApply(1, MakeDelete(1, "other"));
  options_.sort_window_bytes = 0;
  Reopen();
  AgeStore();
  ReopenWithColdCaches();
  EXPECT_EQ(PrefetchAndLookUp(0, MakeKey(1))->record.position.index, kObjectCount + 1);
  EXPECT_EQ(PrefetchAndLookUp(0, MakeKey(2))->record.kind, EntryKind::kDelete);
  EXPECT_FALSE(PrefetchAndLookUp(0, MakeKey(3)));
  EXPECT_EQ(CountIntactObjects(), (kGroupCount - 1) * kObjectCount - 3);
}

TEST_F(SortTest, DamageBesideAPayloadNeverChangesItsRecord) {
  CreateSortedStore();
  constexpr LogIndex kDamagedCount = 80;
  std::vector<Location> locations;
  for (LogIndex index = 1; index <= kDamagedCount; ++index) locations.push_back(GetLocation(0, index));
  // One of the 40 bytes before or after each payload.
  for (uint64_t number = 0; number < kDamagedCount; ++number) {
    FlipBit(GetPath(locations[number]), GetOffset(locations[number]) - 40 + number + (number < 40 ? 0 : kPayloadBytes));
  }
  ReopenWithColdCaches();
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount);
}

TEST_F(SortTest, RebuildReadsAGroupInLargeRequests) {
  CreateSortedStore();
  ReopenWithColdCaches();
  const uint64_t bytes = RebuildGroup(1);
  EXPECT_LT(counters_.read_bytes, bytes * 13 / 10);
  EXPECT_LT(counters_.read_count, kObjectCount / 10);
}

TEST_F(SortTest, SparseRequestsDoNotLoadTheWholeGroup) {
  CreateSortedStore();
  ReopenWithColdCaches();
  const uint64_t bytes = RebuildGroup(20);
  EXPECT_LT(counters_.read_bytes, bytes * 6);
}

TEST_F(SortTest, ScrubReadsEachByteOnceInLargeRequests) {
  CreateSortedStore();
  const Location location = GetLocation(5, 7);
  FlipBit(GetPath(location), GetOffset(location));
  options_.scrub_interval = 1h;
  ReopenWithColdCaches();
  store_.Poll();
  store_.SkipTime(1h);
  ASSERT_TRUE(store_.WaitUntil([&] { return store_->GetScrubProgress().pass_count != 0; }));
  EXPECT_LT(counters_.read_bytes, kGroupCount * kObjectCount * kPayloadBytes * 11 / 10);
  EXPECT_LT(counters_.read_count, kGroupCount * kObjectCount / 30);
  EXPECT_EQ(store_->GetMissingCount(5), 1);
  EXPECT_TRUE(store_->Lookup(5, MakeKey(7))->missing);
}

TEST_F(SortTest, GarbageCollectionKeepsSurvivorsSorted) {
  CreateSortedStore();
  const Location location = GetLocation(0, 4);
  for (GroupId group = 0; group < kGroupCount; ++group) {
    for (LogIndex index = 1; index <= kObjectCount; ++index) {
      if (index % 4 != 0) store_->EraseRecord(group, MakeKey(index));
    }
  }
  AgeStore();
  ASSERT_TRUE(store_.WaitUntil([&] { return !fs::exists(GetPath(location)) || GetLocation(0, 4) != location; }));
  AgeStore();
  EXPECT_TRUE(IsSortedSegment(GetSegment(GetLocation(0, 4))));
  ReopenWithColdCaches();
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount / 4);
}

TEST_F(SortTest, SortMarksADamagedPayloadAsMissingAndKeepsItsBytes) {
  CreateWithCommitProofs();
  WriteObjects();
  const Location location = GetLocation(2, 9);
  FlipBit(GetPath(location), GetOffset(location));
  AgeStore();
  const StoredObject object = *store_->Lookup(2, MakeKey(9));
  EXPECT_TRUE(object.missing);
  ASSERT_TRUE(IsSortedSegment(GetSegment(object.location)));
  FlipBit(GetPath(object.location), GetOffset(object.location));
  EXPECT_TRUE(store_.WaitUntil([&] { return store_->GetMissingCount(2) == 0; }));
}

TEST_F(SortTest, SortKeepsASegmentThatItCannotRead) {
  CreateWithCommitProofs();
  WriteObjects();
  const fs::path path = GetPath(GetLocation(0, 1));
  {
    const InjectedFileError error(FileAccess::kRead, path, EIO);
    AgeStore();
  }
  EXPECT_TRUE(fs::exists(path));
  EXPECT_TRUE(IsSortedSegment(GetSegment(GetLocation(0, kObjectCount))));
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount);
}

TEST_F(SortTest, SalvageFindsWholeRecordsInSortedSegments) {
  CreateSortedStore();
  store_.Close();
  fs::remove_all(GetLayout().index());
  Reopen();
  EXPECT_EQ(store_->TakeRecoveredGroups().at(0).snapshot.lineage, kDamagedLineage);
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount);
  Reopen();
  EXPECT_EQ(CountIntactObjects(), kGroupCount * kObjectCount);
}

}  // namespace
}  // namespace kaskade

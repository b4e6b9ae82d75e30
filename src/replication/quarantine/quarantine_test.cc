#include "replication/quarantine/quarantine.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "memory_store/memory_store.h"
#include "store/chunk.h"

namespace kaskade {
namespace {

constexpr GroupId kGroup = 7;

class QuarantineTest : public testing::Test {
 protected:
  QuarantineTest() { Open({}); }

  void Open(MemoryImage image) {
    quarantine_.reset();
    store_.emplace(std::move(image), MemoryStoreOptions{.late_callback_probability = 0.5});
    std::vector<StoredGroup> groups = store_->TakeRecoveredGroups();
    quarantine_.emplace(*store_, clock_, map_).Load(groups);
  }

  ObjectRecord StoreObject(LogIndex index, const std::string& value, bool is_blob = false) {
    ObjectRecord record{
        {3, index}, EntryKind::kPut, "key " + std::to_string(index), value.size(), ComputeCrc32c(value)};
    if (is_blob) {
      record.blob = RequestId{1, index};
      store_->StageChunk(kGroup, *record.blob, 0, MakeChunk(Bytes::Copy(value)), [](const Status&) {});
      store_->CompleteBlob(kGroup, *record.blob, record.size, record.crc32c, [](const Status&) {});
      while (store_->RunNextCallback()) continue;
    }
    store_->InstallObject(kGroup, record, false, is_blob ? Bytes() : Bytes::Copy(value));
    return record;
  }

  void RunFor(Duration duration) {
    for (const TimePoint end = clock_.now + duration; clock_.now < end; clock_.now += 10ms) {
      quarantine_->Poll();
      store_->RunNextCallback();
    }
  }

  bool Secure(const ObjectRecord& record, QuarantineCause cause = QuarantineCause::kForked) {
    return quarantine_->SecureVersion(kGroup, record, cause);
  }

  std::string ReadValue(const ObjectRecord& record, bool is_truncated = false) {
    QuarantineArea& area = quarantine_->GetArea(is_truncated);
    const std::optional<StoredObject> stored = area.FindVersion({record.key, record.position});
    if (!stored) return "absent";
    EXPECT_EQ(ParseQuarantinedVersion(*stored).record, record);
    std::string value;
    store_->ReadPayload(area.group(), *stored, 0, UINT32_MAX,
                        [&](Result<Chunk> chunk) { value = chunk.ok() ? chunk->data.view() : "missing"; });
    while (store_->RunNextCallback()) continue;
    return value;
  }

  Clock clock_{.unix_us = 1'000'000};
  std::optional<MemoryStore> store_;
  ClusterMap map_;
  std::optional<Quarantine> quarantine_;
};

TEST_F(QuarantineTest, SecuresAVersionOnlyWithItsPayloadAndResumesAfterARestart) {
  const std::string large_value(2'500'000, 'x');
  std::vector<ObjectRecord> records = {StoreObject(1, large_value, /*is_blob=*/true)};
  for (LogIndex index = 2; index <= 300; ++index) records.push_back(StoreObject(index, "value"));
  for (const ObjectRecord& record : records) EXPECT_FALSE(Secure(record));
  Open(store_->GetImage());
  EXPECT_FALSE(Secure(records[0]));
  RunFor(2s);
  EXPECT_FALSE(quarantine_->IsBusy());
  for (const ObjectRecord& record : records) EXPECT_TRUE(Secure(record));
  store_->DeleteGroup(kGroup);
  EXPECT_EQ(quarantine_->GetReportedCount(), 300);
  EXPECT_EQ(ReadValue(records[0]), large_value);
  EXPECT_EQ(ReadValue(records.back()), "value");
}

TEST_F(QuarantineTest, CopiesPayloadsFromTheChildrenOfASplitGroup) {
  map_.groups = LeafTable(std::vector<GroupRow>(kGroup + 1));
  std::vector<ObjectRecord> records;
  for (LogIndex index = 1; records.size() < 8; ++index) {
    if (map_.GetGroupOfKey("key " + std::to_string(index)) != kGroup) continue;
    records.push_back(StoreObject(index, "value", /*is_blob=*/records.size() % 2 == 0));
    EXPECT_FALSE(Secure(records.back()));
  }
  map_.SplitGroup(kGroup);
  store_->ForkGroup(kGroup, map_.groups.GetTree());
  EXPECT_TRUE(quarantine_->NeedsPayload(map_.GetGroupOfKey(records[0].key), records[0].blob));
  RunFor(2s);
  for (const ObjectRecord& record : records) EXPECT_EQ(ReadValue(record), "value");
}

TEST_F(QuarantineTest, WaitsWithoutSpace) {
  const ObjectRecord record = StoreObject(1, "value");
  store_->SetSpaceState(SpaceState::kExhausted);
  store_->DenyCredit(SpaceUse::kUrgent);
  EXPECT_FALSE(Secure(record));
  RunFor(1s);
  EXPECT_TRUE(quarantine_->IsBusy());
  store_->DenyCredit(std::nullopt);
  EXPECT_FALSE(quarantine_->IsBusy());
  EXPECT_FALSE(Secure(record));
  RunFor(1s);
  EXPECT_TRUE(Secure(record));
  EXPECT_EQ(ReadValue(record), "value");
}

TEST_F(QuarantineTest, NamesAVersionWithoutItsPayloadAndCopiesThatOnceItIsRepaired) {
  const ObjectRecord record = StoreObject(1, "value");
  store_->CorruptPayload(kGroup, record.key);
  Secure(record);
  RunFor(1s);
  EXPECT_TRUE(Secure(record));
  EXPECT_EQ(ReadValue(record), "missing");

  store_->RepairPayload(kGroup, record.key, record.position, Bytes::Copy("value"));
  EXPECT_FALSE(Secure(record));
  RunFor(1s);
  EXPECT_TRUE(Secure(record));
  EXPECT_EQ(ReadValue(record), "value");
  EXPECT_EQ(quarantine_->GetReportedCount(), 1);
}

TEST_F(QuarantineTest, OnlyTruncatedVersionsExpire) {
  const ObjectRecord forked = StoreObject(1, "forked");
  const ObjectRecord old = StoreObject(2, "old");
  const ObjectRecord recent = StoreObject(3, "recent");
  Secure(forked);
  EXPECT_TRUE(quarantine_->SecureVersion(kGroup, old, QuarantineCause::kTruncated, Bytes::Copy("old")));
  clock_.unix_us += ToMicroseconds(kTruncatedVersionLifetime - 1h);
  Secure(recent, QuarantineCause::kTruncated);
  RunFor(2s);
  EXPECT_EQ(ReadValue(old, /*is_truncated=*/true), "old");
  EXPECT_EQ(quarantine_->GetReportedCount(), 1);
  EXPECT_EQ(store_->GetRequestedSequence(), 0);

  clock_.unix_us += ToMicroseconds(2h);
  RunFor(2s);
  EXPECT_EQ(ReadValue(old, /*is_truncated=*/true), "absent");
  EXPECT_EQ(ReadValue(recent, /*is_truncated=*/true), "recent");

  store_->SetSpaceState(SpaceState::kExhausted);
  RunFor(2s);
  EXPECT_EQ(ReadValue(recent, /*is_truncated=*/true), "recent");
  EXPECT_EQ(ReadValue(forked), "forked");
}

TEST_F(QuarantineTest, TruncatedBlobIsNeededUntilThereIsSpaceForItsCopy) {
  const ObjectRecord record = StoreObject(1, "value", /*is_blob=*/true);
  store_->SetSpaceState(SpaceState::kExhausted);
  quarantine_->SecureVersion(kGroup, record, QuarantineCause::kTruncated, std::nullopt, /*ignores_space=*/true);
  RunFor(1s);
  Open(store_->GetImage());
  store_->SetSpaceState(SpaceState::kExhausted);
  RunFor(1s);
  EXPECT_TRUE(quarantine_->NeedsPayload(kGroup, record.blob));
  EXPECT_FALSE(quarantine_->NeedsPayload(kGroup, RequestId{2, 2}));
  EXPECT_FALSE(quarantine_->NeedsPayload(kGroup + 1));

  store_->SetSpaceState(SpaceState::kNormal);
  RunFor(1s);
  EXPECT_FALSE(quarantine_->NeedsPayload(kGroup));
  EXPECT_EQ(ReadValue(record, /*is_truncated=*/true), "value");
}

}  // namespace
}  // namespace kaskade

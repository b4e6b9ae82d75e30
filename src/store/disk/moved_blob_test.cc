// Rule G: a blob that has moved stays while the record of its source or of its target names it.

#include "base/codec.h"
#include "kaskade/batch.h"
#include "map/record_metadata.h"
#include "support/store/fork_fixture.h"

namespace kaskade {
namespace {

// The parameter is the size of the blob, which is in a file or in a pack.
class MovedBlobTest : public ForkFixture, public testing::WithParamInterface<size_t> {
 protected:
  MovedBlobTest() {
    CreateWithCommitProofs();
    EXPECT_TRUE(StoreBlobs({put_}).ok());
    move_.record.position = {1, 2};
    move_.record.key = "target";
    move_.record.metadata = Encode(std::string(kMoveSourceMetadataName)) + Encode(put_.record.key);
    move_.side_records.emplace().push_back(MakeDelete(2, put_.record.key).record);
  }

  void Install(const ObjectRecord& record) { store_->InstallRecord(0, record, /*replace_newer=*/true); }

  // A released blob would be removed meanwhile.
  void ExpectReadable(const std::string& key, GroupId group = 0) {
    for (int round = 0; round < 3; ++round) {
      store_.SkipTime(1min);
      WriteCheckpoint();
    }
    Reopen();
    EXPECT_EQ(CountBlobs(), 1);
    EXPECT_TRUE(store_->ListUnusedBlobs(group).empty());
    ASSERT_FALSE(store_->Lookup(group, key).value().missing);
    const Result<Chunk> chunk = store_.Read(group, key);
    ASSERT_TRUE(chunk.ok()) << chunk.status().message();
    EXPECT_TRUE(chunk->data == MakePayload(1, GetParam()));
  }

  void ExpectRemovalWithRecord(const std::string& key, GroupId group = 0) {
    ExpectReadable(key, group);
    store_->EraseRecord(group, key);
    EXPECT_FALSE(WriteCheckpoint().moves);
    EXPECT_TRUE(store_.WaitUntil([&] { return CountBlobs() == 0; }));
  }

  const LogEntry put_ = MakeBlobPut(1, "source", GetParam());
  LogEntry move_ = put_;
};

TEST_P(MovedBlobTest, AppliedMoveKeepsTheBlob) {
  store_.AppendAndApply(0, put_);
  store_.AppendAndApply(0, move_);
  EXPECT_EQ(ReadFormatVersion(), kMovedBlobFormatVersion);
  ExpectRemovalWithRecord("target");
}

TEST_P(MovedBlobTest, ReplayedMoveKeepsTheBlob) {
  store_.AppendAndApply(0, put_);
  WriteCheckpoint();
  store_.AppendAndApply(0, move_);
  store_.Sync();
  Reopen();
  ExpectRemovalWithRecord("target");
}

TEST_P(MovedBlobTest, CatchUpReplacesTheSourceAfterARestart) {
  store_.AppendAndApply(0, put_);
  Install(move_.record);
  ExpectReadable("source");
  Install(MakeDelete(9, "source").record);
  ExpectRemovalWithRecord("target");
}

TEST_P(MovedBlobTest, RebuildReturnsTheBlobToTheSource) {
  store_.AppendAndApply(0, put_);
  store_.AppendAndApply(0, move_);
  Install(put_.record);
  store_->EraseRecord(0, "target");
  ExpectRemovalWithRecord("source");
}

TEST_P(MovedBlobTest, EntriesFollowAnInstalledTarget) {
  Install(move_.record);
  store_.AppendAndApply(0, put_);
  store_.AppendAndApply(0, move_);
  ExpectRemovalWithRecord("target");
}

TEST_P(MovedBlobTest, DamageMakesBothRecordsMissingAndTheBytesStay) {
  store_.AppendAndApply(0, put_);
  Install(move_.record);
  store_.Sync();
  const FileRange blob = ListPayloads(GetLayout())->front();
  FlipBit(blob.path, blob.offset);
  EXPECT_EQ(store_.Read(0, "source").code(), StatusCode::kCorrupted);
  EXPECT_TRUE(store_->Lookup(0, "target").value().missing);
  Install(MakeDelete(9, "source").record);
  store_.SkipTime(1min);
  WriteCheckpoint();
  FlipBit(blob.path, blob.offset);
  EXPECT_TRUE(store_.WaitUntil([&] { return !store_->Lookup(0, "target").value().missing; }, 1s));
  ExpectRemovalWithRecord("target");
}

TEST_P(MovedBlobTest, ForkAndDeletedSiblingKeepTheBlob) {
  const GroupTree tree{1};
  LogEntry put = put_;
  put.record.key = MakeRoutedKey("source", 0);
  move_.record.key = MakeRoutedKey("target", 0);
  move_.record.metadata = Encode(std::string(kMoveSourceMetadataName)) + Encode(put.record.key);
  store_.AppendAndApply(0, put);
  Install(move_.record);
  store_->ForkGroup(0, tree);
  const auto [lower, upper] = tree.GetChildren(0);
  store_->DeleteGroup(upper);
  store_->EraseRecord(lower, put.record.key);
  ExpectRemovalWithRecord(move_.record.key, lower);
}

INSTANTIATE_TEST_SUITE_P(, MovedBlobTest, testing::Values(1000, 200 << 10));

}  // namespace
}  // namespace kaskade

#include "gateway/multipart/garbage_collector.h"

#include <gmock/gmock.h>

#include "map/retained_key.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class GarbageCollectorTest : public testing::Test {
 protected:
  std::vector<std::string> GetParts() const { return cluster_.GetKeys(kPartDataPrefix); }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
};

TEST_F(GarbageCollectorTest, KeepsThePartsOfAReplacedObjectForTheGracePeriod) {
  cluster_.CompleteUpload();
  const auto reader = client_.Run(ObjectReader::Open(cluster_.first.storage, cluster_.first.buckets, GetName(), {}));
  ASSERT_TRUE(client_.Run(reader->SelectRange({4, 8})));
  client_.Run(cluster_.second.Put("new"));
  client_.Run(cluster_.second.Sweep(3, 0s, 1h));
  EXPECT_EQ(client_.Run(reader->Read()), "t,");
  EXPECT_EQ(client_.Run(reader->Read()), "sec");
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_EQ(cluster_.GetDataKeys(), cluster_.GetKeys(kObjectPrefix));
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "new");
}

TEST_F(GarbageCollectorTest, CollectsReplacedAndUnusedPartsAndThenReadsNothingOfTheObject) {
  const std::string upload_id = cluster_.PrepareUpload();
  for (uint32_t number = 2; number < 30; ++number) client_.Run(cluster_.first.WritePart(upload_id, number, "unused"));
  client_.Run(cluster_.first.WritePart(upload_id, 2, "second"));
  ASSERT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(GetParts(), SizeIs(2));
  EXPECT_THAT(cluster_.GetKeys(kPartRecordPrefix), SizeIs(2));
  EXPECT_THAT(cluster_.GetKeys(kGarbagePrefix), IsEmpty());
  client_.read_counts.clear();
  client_.Run(cluster_.second.Sweep(2));
  for (const std::string& key : cluster_.GetDataKeys()) EXPECT_EQ(client_.read_counts[key], 0) << key;
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "first,second");
}

TEST_F(GarbageCollectorTest, RacingCollectorsLeaveNoRecord) {
  RunSeeds([](TestCluster& cluster, double failure_rate, uint64_t seed) {
    if (seed % 10 != 0) return;
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    for (uint32_t number = 3; number < 25; ++number) client.Run(cluster.first.WritePart(upload_id, number, "unused"));
    client.Run(cluster.first.Complete(upload_id));
    client.Run(cluster.first.Delete());
    std::array<std::string, 2> results;
    client.failure_rate = failure_rate / 8;
    for (size_t index = 0; index < results.size(); ++index) {
      const ObjectInfo garbage = client.objects.at(cluster.GetKeys(kGarbagePrefix).at(index)).info;
      cluster.Start(TestGateway::GetOutcome(CollectGarbage(cluster.second.storage, garbage)), results.at(index));
    }
    client.RunSteps();
    client.failure_rate = 0;
    client.Run(cluster.third.Sweep(1));
    EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
  });
}

TEST_F(GarbageCollectorTest, GarbageWithAnUnavailablePartIsQueuedAgain) {
  cluster_.CompleteUpload();
  client_.Run(cluster_.second.Sweep(1));
  client_.Run(cluster_.first.Delete());
  const ObjectInfo garbage = client_.objects.at(cluster_.GetKeys(kGarbagePrefix).at(0)).info;
  client_.is_unavailable = [unavailable_key = GetParts().at(0)](const auto& key) { return key == unavailable_key; };
  client_.Run(CollectGarbage(cluster_.second.storage, garbage));
  EXPECT_GT(client_.objects.at(garbage.key).info.version, garbage.version);
  client_.is_unavailable = [](const auto& /*key*/) { return false; };
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(GarbageCollectorTest, KeepsThePartsOfARetainedObjectUntilItIsDiscardedOrRestored) {
  for (const bool is_restored : {false, true}) {
    cluster_.CompleteUpload();
    client_.Run(cluster_.second.Sweep(1));
    const Object object = client_.objects.at(cluster_.GetKeys(kObjectPrefix).at(0));
    client_.Run(cluster_.first.Put("lost"));
    const std::string retained_key = MakeRetainedKeyPrefix(object.info.key, object.info.version, ".s3/") + "0";
    client_.objects[retained_key].info.key = retained_key;
    client_.Run(cluster_.second.Sweep(2));
    ASSERT_THAT(GetParts(), SizeIs(2));
    const ObjectInfo garbage = client_.objects.at(cluster_.GetKeys(kGarbagePrefix).at(0)).info;
    if (is_restored) {
      const Batch batch{.side_records = {{garbage.key, /*is_delete=*/true}}};
      client_.Run(cluster_.first.storage.PutBatch(object.info.key, object.data, object.info.metadata, batch));
    }
    client_.objects.erase(retained_key);
    client_.Run(CollectGarbage(cluster_.second.storage, garbage));  // Its cursor has read it before the restore.
    EXPECT_THAT(GetParts(), SizeIs(is_restored ? 2 : 0));
  }
}

TEST_F(GarbageCollectorTest, RecordOfUnusedPartsThatLostItsMetadataDeletesNoPart) {
  cluster_.CompleteUpload();
  client_.objects.at(cluster_.GetKeys(kGarbagePrefix).at(0)).info.metadata.clear();
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetKeys(kGarbagePrefix), IsEmpty());
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "first,second");
}

TEST_F(GarbageCollectorTest, AbortDeletesItsPartsAtOnceOrLeavesThemToTheCollector) {
  for (const bool crashes : {false, true}) {
    client_.max_page_size = 1;
    cluster_.RunUntilCrash(cluster_.first.Abort(cluster_.PrepareUpload()), [&] { return crashes; });
    EXPECT_THAT(GetParts(), SizeIs(crashes ? 2 : 0));
    client_.Run(cluster_.second.Sweep(1));
    EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
  }
}

TEST_F(GarbageCollectorTest, PartsThatAnAbortHasDeletedAreNotListedAsThoseOfAnOpenUpload) {
  MultipartStore& uploads = cluster_.first.uploads;
  const OpenUpload upload = client_.Run(uploads.GetOpen(GetName(), cluster_.PrepareUpload()));
  ASSERT_EQ(client_.Run(cluster_.second.Abort(upload.keys.id)), kOk);
  EXPECT_EQ(client_.Run(TestGateway::GetOutcome(uploads.ListParts(upload, 0, 10))), "NoSuchUpload");
}

TEST_F(GarbageCollectorTest, KeepsTheResultOfACompletionAfterItsPartsAreCollected) {
  const std::string upload_id = cluster_.CompleteUpload();
  client_.Run(cluster_.first.Put("newer"));
  client_.Run(cluster_.second.Sweep(2));
  EXPECT_THAT(GetParts(), IsEmpty());
  client_.read_counts.clear();
  client_.Run(cluster_.second.Sweep(2));
  EXPECT_EQ(client_.read_counts[cluster_.GetKeys(kResultPrefix).at(0)], 0);
  EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "newer");
  client_.Run(cluster_.first.Delete());
  client_.Run(cluster_.first.buckets.Delete("bucket"));
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetKeys(kResultPrefix), IsEmpty());
}

TEST_F(GarbageCollectorTest, KeepsAnUploadUntilItsLifetimeEnds) {
  cluster_.PrepareUpload();
  client_.Run(cluster_.second.Sweep(2, 1h));
  EXPECT_THAT(cluster_.GetDataKeys(), SizeIs(5));
  client_.AdvanceTime(2h);
  client_.Run(cluster_.second.Sweep(3, 1h, 1h));
  EXPECT_THAT(cluster_.GetDataKeys(), SizeIs(5)) << "time counts only while a gateway runs";
  client_.Run(cluster_.second.Sweep(2));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(GarbageCollectorTest, KeepsThePartsOfALostObjectOrUploadUntilItsBucketIsDeleted) {
  cluster_.CompleteUpload();
  cluster_.PrepareUpload();
  for (const std::string& key : cluster_.GetDataKeys()) {
    if (!key.starts_with(kPartDataPrefix)) client_.LoseKey(key);
  }
  client_.Run(cluster_.second.Sweep(3));
  EXPECT_THAT(GetParts(), SizeIs(4));
  client_.Run(cluster_.second.buckets.Delete("bucket"));
  client_.Run(cluster_.second.Sweep(3, 1h, 1h));
  EXPECT_THAT(GetParts(), SizeIs(4)) << "a reader of its object has the grace period";
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(GarbageCollectorTest, ReclaimsAnObjectThatSurvivedALossAndWasDeletedLater) {
  cluster_.CompleteUpload();
  const auto survivor = *client_.objects.find(cluster_.GetKeys(kObjectPrefix).at(0));
  client_.LoseKey(survivor.first);
  client_.objects.insert(survivor);
  client_.Run(cluster_.first.Delete());
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(GarbageCollectorTest, FreesTheUploadsOfADeletedBucketWhoseTombstoneFullDisksRefuse) {
  cluster_.PrepareUpload();
  client_.Run(cluster_.second.Sweep(1, 1h));
  client_.is_full = true;
  client_.Run(cluster_.first.buckets.Delete("bucket"));
  client_.Run(cluster_.second.Sweep(2, 1h, 1h));
  EXPECT_THAT(cluster_.GetKeys(kBucketTombstonePrefix), IsEmpty());
  EXPECT_EQ(cluster_.GetDataKeys(), cluster_.GetKeys(kGarbagePrefix));
}

TEST_F(GarbageCollectorTest, FreesEverythingOnFullDisks) {
  cluster_.CompleteUpload();
  const std::string aborted_id = cluster_.PrepareUpload();
  cluster_.PrepareUpload();
  client_.Run(cluster_.second.Sweep(1, 1h, 1h));
  client_.is_full = true;
  EXPECT_EQ(client_.Run(cluster_.first.Put("x")), "InsufficientStorage");
  EXPECT_EQ(client_.Run(cluster_.first.Complete(aborted_id)), "InsufficientStorage");
  EXPECT_EQ(client_.Run(cluster_.first.Abort(aborted_id)), kOk);
  client_.Run(cluster_.first.Delete());
  client_.Run(cluster_.second.Sweep(2));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

}  // namespace
}  // namespace kaskade::gateway

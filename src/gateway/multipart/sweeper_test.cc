#include <gmock/gmock.h>

#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::IsEmpty;

TEST(SweeperTest, KeepsThePartsOfAReplacedObjectForTheGracePeriod) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  const auto reader = client.Run(ObjectReader::Open(cluster.first.storage, cluster.first.buckets, GetName(), {}));
  ASSERT_TRUE(client.Run(reader->SelectRange({4, 8})));
  client.Run(cluster.second.Put("new"));
  client.Run(cluster.second.Sweep(3, 0s, 1h));
  EXPECT_EQ(client.Run(reader->Read()), "t,");
  EXPECT_EQ(client.Run(reader->Read()), "sec");
  client.Run(cluster.second.Sweep(2));
  EXPECT_THAT(cluster.GetKeys(kUploadPrefix), IsEmpty());
  EXPECT_EQ(client.Run(cluster.first.Get()), "new");
}

TEST(SweeperTest, DeletesThePlaceholderOfACompletionThatCrashesAfterAnAbort) {
  size_t leftover_count = 0;
  RunSeeds([&](TestCluster& cluster, double failure_rate, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    std::string completion;
    std::string abort;
    // A gateway whose requests all fail does no more than one that has crashed.
    client.after_write = [&] {
      if (abort == kOk && !cluster.GetKeys(kObjectPrefix).empty()) client.failure_rate = 1;
    };
    client.failure_rate = failure_rate;
    cluster.Start(cluster.first.Complete(upload_id), completion);
    cluster.Start(cluster.second.Abort(upload_id), abort);
    client.RunSteps();
    client.after_write = [] {};
    client.failure_rate = 0;
    if (abort != kOk) return;
    leftover_count += cluster.GetKeys(kObjectPrefix).size();
    client.Run(cluster.third.Sweep(3));
    EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
  });
  EXPECT_GT(leftover_count, 0);
}

TEST(SweeperTest, DeletesAPlaceholderThatNoUploadNames) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  cluster.RunUntilCrash(cluster.first.Complete(upload_id), [] { return true; });
  const auto placeholder = *client.objects.find(cluster.GetKeys(kObjectPrefix).at(0));
  client.Run(cluster.second.Sweep(3));
  ASSERT_THAT(cluster.GetDataKeys(), IsEmpty());
  client.objects.insert(placeholder);  // The delayed write of a gateway that has died since.
  client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

TEST(SweeperTest, AbortedPartsNeedNoGracePeriod) {
  for (const bool crashes : {false, true}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    client.max_page_size = 1;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    cluster.RunUntilCrash(cluster.first.Abort(upload_id), [&] { return crashes; });
    if (crashes) client.Run(cluster.second.Sweep(1, 1h, 1h));
    EXPECT_THAT(cluster.GetKeys(kUploadPrefix), testing::ElementsAre(GetUploadKey(upload_id)));
  }
}

TEST(SweeperTest, KeepsTheResultOfACompletionUntilItsBucketIsDeleted) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  ASSERT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
  client.Run(cluster.first.Put("newer"));
  client.Run(cluster.second.Sweep(4, 1h));
  EXPECT_THAT(cluster.GetKeys(kUploadPrefix), testing::ElementsAre(GetUploadKey(upload_id)));
  EXPECT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
  EXPECT_EQ(client.Run(cluster.first.Get()), "newer");
  client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetKeys(kUploadPrefix), IsEmpty());
  client.read_counts.clear();
  client.Run(cluster.second.Sweep(2));
  EXPECT_EQ(client.read_counts[cluster.GetKeys(kResultPrefix).at(0)], 0);
  EXPECT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
  EXPECT_EQ(client.Run(cluster.first.Get()), "newer");
  client.Run(cluster.first.Delete());
  client.Run(cluster.first.buckets.Delete("bucket"));
  client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetKeys(kResultPrefix), IsEmpty());
}

TEST(SweeperTest, KeepsAnUploadUntilItsLifetimeEnds) {
  TestCluster cluster;
  cluster.client.Run(cluster.first.PrepareUpload());
  cluster.client.Run(cluster.second.Sweep(2, 1h));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 5);
  cluster.client.Run(cluster.second.Sweep(1));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 1);
  cluster.client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

TEST(SweeperTest, TimersFollowMonotonicTimeAcrossGatewaysAndIgnoreWallClocks) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.PrepareUpload());
  std::deque<Sweeper> sweepers;
  const auto run_for_minutes = [&](int minute_count) {
    Sweeper& sweeper = sweepers.emplace_back(cluster.second.storage, SweepOptions{1min, 1h, 1h});
    for (int minute = 0; minute < minute_count; ++minute) {
      client.Run(sweeper.RunPassIfDue());
      client.AdvanceTime(1min);
      client.start_unix_us += ToMicroseconds(1000h);
    }
  };
  run_for_minutes(30);
  run_for_minutes(25);
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 5);
  run_for_minutes(12);
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 1);
}

TEST(SweeperTest, RestoresAnUploadRecordThatWasLostOrRolledBack) {
  for (const bool rolled_back : {false, true}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    const std::string upload_id = client.Run(cluster.first.PrepareUpload());
    const Object open_record = client.objects.at(GetUploadKey(upload_id));
    ASSERT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
    client.LoseKey(GetUploadKey(upload_id));
    if (rolled_back) client.objects[GetUploadKey(upload_id)] = open_record;
    client.Run(cluster.second.Sweep(3));
    EXPECT_EQ(client.Run(cluster.first.Get()), "first,second");
    EXPECT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
    client.Run(cluster.first.Delete());
    client.Run(cluster.second.Sweep(3));
    EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
  }
}

TEST(SweeperTest, KeepsThePartsOfALostObjectUntilItsKeyIsWrittenAgain) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  client.Run(cluster.second.Sweep(1));
  client.LoseKey(cluster.GetKeys(kObjectPrefix).at(0));
  client.Run(cluster.second.Sweep(4));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 3);
  client.Run(cluster.first.Put("new"));
  client.Run(cluster.second.Sweep(3));
  EXPECT_THAT(cluster.GetKeys(kUploadPrefix), IsEmpty());
}

TEST(SweeperTest, ReclaimsAnObjectThatSurvivedALossAndWasDeletedLater) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  const auto survivor = *client.objects.find(cluster.GetKeys(kObjectPrefix).at(0));
  client.LoseKey(survivor.first);
  client.objects.insert(survivor);
  client.Run(cluster.second.Sweep(1));
  client.Run(cluster.first.Delete());
  client.Run(cluster.second.Sweep(3));
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

TEST(SweeperTest, KeepsThePartsOfALostUploadUntilItsBucketIsDeleted) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.LoseKey(GetUploadKey(client.Run(cluster.first.PrepareUpload())));
  client.Run(cluster.second.Sweep(3));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 4);
  client.Run(cluster.second.buckets.Delete("bucket"));
  client.Run(cluster.second.Sweep(3, 1h, 1h));
  EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 4) << "a reader of its object has the grace period";
  client.Run(cluster.second.Sweep(1));
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

// Leaves an upload of a new key in phase kCompleting, after one pass of the sweeper.
void InterruptCompletion(TestCluster& cluster) {
  FakeClient& client = cluster.client;
  const std::string upload_id = client.Run(cluster.first.PrepareUpload());
  client.Run(cluster.second.Sweep(1, 1h));
  cluster.RunUntilCrash(cluster.first.Complete(upload_id), [&] {
    return DecodeRecord<UploadRecord>(client.objects.at(GetUploadKey(upload_id)).info).phase ==
           UploadPhase::kCompleting;
  });
}

TEST(SweeperTest, FinishesAnInterruptedCompletionOfANewKey) {
  TestCluster cluster;
  InterruptCompletion(cluster);
  cluster.client.Run(cluster.second.Sweep(1, 1h));
  EXPECT_EQ(cluster.client.Run(cluster.third.Get()), "first,second");
}

TEST(SweeperTest, ExpiresAnInterruptedCompletionWhoseObjectFullDisksRefuse) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  InterruptCompletion(cluster);
  client.is_full = true;
  client.Run(cluster.second.Sweep(6));
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

TEST(SweeperTest, FreesTheUploadsOfADeletedBucketWhoseTombstoneFullDisksRefuse) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.PrepareUpload());
  client.Run(cluster.second.Sweep(1, 1h));
  client.is_full = true;
  client.Run(cluster.first.buckets.Delete("bucket"));
  client.Run(cluster.second.Sweep(4, 1h));
  EXPECT_THAT(cluster.GetKeys(kBucketTombstonePrefix), IsEmpty());
  EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
}

TEST(SweeperTest, FreesEverythingOnFullDisksWithoutGrowingAnyRecord) {
  for (const bool has_extensions : {true, false}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
    const std::string aborted_id = client.Run(cluster.first.PrepareUpload());
    client.Run(cluster.first.PrepareUpload());
    Sweeper sweeper(cluster.second.storage, {1min, 1h, 10min});
    client.Run(sweeper.RunPassIfDue());
    for (const std::string& key : cluster.GetKeys(kUploadPrefix)) {
      if (!has_extensions) client.objects.at(key).info.metadata.erase(kExtensionName);
    }
    client.is_full = true;
    EXPECT_EQ(client.Run(cluster.first.Put("x")), "InsufficientStorage");
    EXPECT_EQ(client.Run(cluster.first.Abort(aborted_id)), kOk);
    client.Run(cluster.first.Delete());
    const auto sweep_for_minutes = [&](int minute_count) {
      for (int minute = 0; minute < minute_count; ++minute) {
        client.AdvanceTime(1min);
        client.Run(sweeper.RunPassIfDue());
      }
    };
    sweep_for_minutes(15);
    EXPECT_EQ(cluster.GetKeys(kUploadPrefix).size(), 6);  // The open upload's, and the completion's result.
    client.Run(cluster.first.buckets.Delete("bucket"));
    EXPECT_EQ(client.Run(cluster.first.Get()), "NoSuchBucket");
    client.is_full = false;
    sweep_for_minutes(15);
    EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
  }
}

}  // namespace
}  // namespace kaskade::gateway

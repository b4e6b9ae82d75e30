#include <gmock/gmock.h>

#include "gateway/handlers.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns the result of `task`, which must not wait for a request to an unavailable key.
std::string RunWithoutWaiting(TestCluster& cluster, Task<std::string> task) {
  const auto run = [](FakeClient& client, Task<std::string> task) -> Task<std::string> {
    const TimePoint start = client.ReadClock().now;
    std::string result = co_await task;
    EXPECT_LT(client.ReadClock().now - start, FakeClient::kTimeout);
    co_return result;
  };
  return cluster.client.Run(run(cluster.client, std::move(task)));
}

Task<std::string> ListBuckets(BucketCatalog& buckets) {
  std::string result;
  const std::set<std::string> names = co_await buckets.ListNames();
  for (const std::string& name : names) {
    const std::optional<Bucket> bucket = co_await buckets.Find(name);
    if (bucket) result += name + ",";
  }
  co_return result;
}

TEST(BucketTest, NewGatewayNeedsOneCopyOfTheRecordAndFourReplicasOfTheIndex) {
  for (size_t copy = 0; copy < kBucketCopyCount; ++copy) {
    TestCluster cluster(copy);
    FakeClient& client = cluster.client;
    client.Run(cluster.first.Sweep(1));
    std::set<std::string> available_keys = {GetBucketCopyKey("bucket", copy)};
    for (size_t index = 0; index < 4; ++index) available_keys.insert(fmt::format(".s3/i/{}", (copy + index) % 9));
    client.is_unavailable = [&](const std::string& key) {
      return !key.starts_with(kObjectPrefix) && !IsGroupLocalKey(key) && !available_keys.contains(key);
    };
    EXPECT_EQ(RunWithoutWaiting(cluster, cluster.second.Put("data")), kOk);
    EXPECT_EQ(RunWithoutWaiting(cluster, cluster.third.Get()), "data");
    EXPECT_EQ(RunWithoutWaiting(cluster, TestGateway::GetOutcome(cluster.third.Delete())), kOk);
    EXPECT_EQ(RunWithoutWaiting(cluster, cluster.third.Get()), "NoSuchKey");
    EXPECT_EQ(RunWithoutWaiting(cluster, ListBuckets(cluster.third.buckets)), "bucket,");
  }
}

TEST(BucketTest, InterruptedCreationIsInvisibleUntilTheIndexHasIt) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.Sweep(1));  // Marks the index as complete.
  cluster.RunUntilCrash(TestGateway::GetOutcome(cluster.first.buckets.Create("other", "")),
                        [&] { return client.objects.contains(GetBucketKey("other")); });
  EXPECT_FALSE(client.objects.at(GetBucketKey("other")).info.metadata.contains(kRecordName)) << "for layout s3.v1";
  client.is_full = true;
  EXPECT_EQ(client.Run(TestGateway::GetOutcome(cluster.second.buckets.GetCurrent("other"))), "NoSuchBucket");
  EXPECT_EQ(client.Run(ListBuckets(cluster.third.buckets)), "bucket,");
  client.is_full = false;
  EXPECT_FALSE(client.Run(cluster.second.buckets.Create("other", "")));
  EXPECT_EQ(client.Run(TestGateway::GetOutcome(cluster.second.buckets.GetCurrent("other"))), kOk);
  client.is_unavailable = [](const std::string& key) { return key.empty(); };
  EXPECT_EQ(client.Run(ListBuckets(cluster.third.buckets)), "bucket,other,");
}

TEST(BucketTest, StoredUnindexedBucketReachesTheIndexBeforeItIsVisible) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.second.Sweep(1));
  const Bucket bucket{{"other", "0123456789abcdef"}, {"0123456789abcdef"}, std::nullopt, BucketState::kUnindexed};
  client.Run(cluster.first.buckets.GetRecords().WritePrimary(bucket));
  const auto find_and_list = [&]() -> Task<std::string> {
    co_await cluster.third.buckets.GetCurrent("other");
    const BucketIndex::Contents contents = co_await cluster.third.buckets.GetRecords().GetIndex().Read();
    co_return contents.buckets.rbegin()->name;
  };
  EXPECT_EQ(client.Run(find_and_list()), "other");
}

TEST(BucketTest, LatePublicationWritesNoCopyOfTheNextBucket) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  const Bucket deleted = client.Run(cluster.first.buckets.GetCurrent("bucket"));
  client.Run(cluster.first.buckets.Delete("bucket"));
  cluster.RunUntilCrash(TestGateway::GetOutcome(cluster.second.buckets.Create("bucket", "")),
                        [&] { return client.objects.contains(GetBucketKey("bucket")); });
  client.Run(cluster.third.buckets.GetRecords().Publish(deleted));
  EXPECT_THAT(cluster.GetKeys(kBucketCopyPrefix), IsEmpty());
}

TEST(BucketTest, EmptyListingLeavesADeletionAlone) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  cluster.RunUntilCrash(TestGateway::GetOutcome(cluster.first.buckets.Delete("bucket")),
                        [&] { return cluster.GetKeys(kBucketCopyPrefix).empty(); });
  client.after_write = [] { ADD_FAILURE(); };
  const HttpRequest http{"GET", "/bucket"};
  const S3Request request = ParseS3Request(http, {});
  StringSource no_bytes("");
  RequestBody body(request, {.payload_hash = "UNSIGNED-PAYLOAD"}, no_bytes);
  TestGateway& gateway = cluster.second;
  Context context{request, {"bucket"}, body, gateway.storage, gateway.buckets, gateway.uploads};
  EXPECT_EQ(client.Run(HandleListObjects(context)).status, 200);
}

TEST(BucketTest, RefusedDeletionKeepsTheCopies) {
  TestCluster cluster;
  cluster.client.Run(cluster.first.Put("data"));
  cluster.client.after_write = [] { ADD_FAILURE(); };
  EXPECT_EQ(cluster.client.Run(TestGateway::GetOutcome(cluster.second.buckets.Delete("bucket"))), "BucketNotEmpty");
}

TEST(BucketTest, LookupsAreSpreadOverTheCopiesAndRepeatedReadsNeedNone) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.read_counts.clear();
  for (int index = 0; index < 400; ++index) client.Run(cluster.first.Put("data"));
  EXPECT_EQ(client.read_counts[GetBucketKey("bucket")], 0);
  for (const auto& [key, count] : client.read_counts) EXPECT_LT(count, 150) << key;
  client.Run(cluster.second.Get());
  for (TestGateway* gateway : {&cluster.first, &cluster.second}) {
    client.read_counts.clear();
    EXPECT_EQ(client.Run(gateway->Get()), "data");
    EXPECT_EQ(client.read_counts.size(), 1);
  }
}

TEST(BucketTest, SurvivesTheLossOfItsPrimaryRecord) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.Put("data"));
  client.LoseKey(GetBucketKey("bucket"));
  EXPECT_EQ(client.Run(cluster.second.Get()), "data");
  EXPECT_FALSE(client.Run(cluster.second.buckets.Create("bucket", "")));
  client.Run(cluster.third.Sweep(2));
  EXPECT_TRUE(client.objects.contains(GetBucketKey("bucket")));
  EXPECT_EQ(client.Run(cluster.third.Get()), "data");
}

TEST(BucketTest, SurvivesTheLossOfItsPrimaryRecordAfterADeletionRevokedTheCopies) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.Put("data"));
  client.Run(cluster.first.buckets.GetRecords().RevokeCopies("bucket"));
  client.LoseKey(GetBucketKey("bucket"));
  EXPECT_EQ(client.Run(cluster.second.Get()), "data");
  EXPECT_FALSE(client.Run(cluster.third.buckets.Create("bucket", "")));
}

TEST(BucketTest, ObjectsSurviveTheLossOfEveryRecordAndANewBucketOfThatName) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  ASSERT_EQ(client.Run(cluster.first.Complete(client.Run(cluster.first.PrepareUpload()))), kOk);
  client.Run(cluster.first.PrepareUpload());
  client.Run(cluster.third.Sweep(1, 1h));
  const std::vector<std::string> keys = cluster.GetDataKeys();
  client.LoseKey(GetBucketKey("bucket"));
  for (const std::string& key : cluster.GetKeys(kBucketCopyPrefix)) client.LoseKey(key);
  for (const std::string& key : cluster.GetKeys(kBucketIndexPrefix)) client.LoseKey(key);
  client.Run(cluster.third.Sweep(3, 1h));
  EXPECT_TRUE(client.Run(cluster.second.buckets.Create("bucket", "")));
  client.Run(cluster.third.Sweep(3, 1h));
  EXPECT_EQ(cluster.GetDataKeys(), keys);
}

TEST(BucketTest, SweeperRemovesRecordsOfADeletedBucketThatARollbackBringsBack) {
  for (const std::string& key : {GetBucketKey("bucket"), GetBucketCopyKey("bucket", 3)}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    const Object old_record = client.objects.at(key);
    client.Run(cluster.first.buckets.Delete("bucket"));
    client.Run(cluster.first.buckets.Create("bucket", ""));
    client.Run(cluster.first.Put("data"));
    client.LoseKey(key);
    client.objects[key] = old_record;
    client.Run(cluster.second.Sweep(2));
    const std::string id = DecodeRecord<BucketRecord>(client.objects.at(key).info).id;
    EXPECT_NE(id, DecodeRecord<BucketRecord>(old_record.info).id);
    EXPECT_EQ(client.Run(cluster.third.Get()), "data");
  }
}

TEST(BucketTest, RequestsIgnoreRecordsOfADeletedBucketThatARollbackBringsBack) {
  for (uint64_t seed = 0; seed < 72; ++seed) {
    TestCluster cluster(seed);
    FakeClient& client = cluster.client;
    const bool is_recreated = (seed & 1) != 0;
    const size_t copy_count = seed / 4 % 9;
    std::map<std::string, Object> old_records;
    if ((seed & 2) != 0) old_records.insert(*client.objects.find(GetBucketKey("bucket")));
    for (size_t copy = 0; copy < copy_count; ++copy) {
      old_records.insert(*client.objects.find(GetBucketCopyKey("bucket", copy)));
    }
    client.Run(cluster.first.buckets.Delete("bucket"));
    if (is_recreated) client.Run(cluster.first.buckets.Create("bucket", ""));
    if (is_recreated && copy_count < kBucketCopyCount && seed >= 36) {
      client.LoseKey(cluster.GetKeys(kBucketTombstonePrefix).at(0));
    }
    for (const auto& [key, record] : old_records) {
      client.LoseKey(key);
      client.objects[key] = record;
    }
    EXPECT_EQ(client.Run(cluster.second.buckets.Create("bucket", "")), !is_recreated);
    for (size_t round = 0; round < kBucketCopyCount; ++round) {
      client.Run(cluster.second.Put("deleted"));
      client.Run(cluster.third.Delete());
      EXPECT_THAT(cluster.GetDataKeys(), IsEmpty());
    }
    EXPECT_EQ(client.Run(cluster.second.Put("data")), kOk);
    client.Run(cluster.first.Sweep(2));
    EXPECT_EQ(client.Run(cluster.third.Get()), "data");
  }
}

TEST(BucketTest, PrimaryRecordAloneServesAFinishedCreation) {
  TestCluster cluster;
  cluster.client.is_unavailable = [](const std::string& key) {
    return key.starts_with(kBucketCopyPrefix) || key.starts_with(kBucketIndexPrefix);
  };
  EXPECT_EQ(RunWithoutWaiting(cluster, cluster.second.Put("data")), kOk);
  EXPECT_EQ(RunWithoutWaiting(cluster, cluster.third.Get()), "data");
}

TEST(BucketTest, NoCopyOutlivesADeletion) {
  RunSeeds([](TestCluster& cluster, double failure_rate, uint64_t seed) {
    FakeClient& client = cluster.client;
    client.LoseKey(seed % 2 == 0 ? GetBucketKey("bucket") : GetBucketCopyKey("bucket", 0));
    std::array<std::string, 3> results;
    client.failure_rate = failure_rate / 4;
    cluster.Start(TestGateway::GetOutcome(cluster.first.buckets.Delete("bucket")), results[0]);
    cluster.Start(TestGateway::GetOutcome(cluster.second.Sweep(1)), results[1]);
    cluster.Start(cluster.third.Get(), results[2]);
    client.RunSteps();
    client.failure_rate = 0;
    if (results[0] != kOk) return;
    EXPECT_EQ(client.Run(cluster.third.Put("data")), "NoSuchBucket");
    client.Run(cluster.second.Sweep(3));
    EXPECT_THAT(cluster.GetKeys(kBucketCopyPrefix), IsEmpty());
    EXPECT_THAT(cluster.GetKeys(kBucketPrefix), IsEmpty());
    EXPECT_THAT(client.Run(cluster.second.buckets.GetRecords().GetIndex().Read()).buckets, IsEmpty());
  });
}

TEST(BucketTest, ConcurrentCreationsAllReachTheIndex) {
  TestCluster cluster;
  std::vector<std::string> results(120);
  const std::array gateways = {&cluster.first, &cluster.second, &cluster.third};
  for (size_t index = 0; index < results.size(); ++index) {
    BucketCatalog& buckets = gateways[index % 3]->buckets;
    cluster.Start(TestGateway::GetOutcome(buckets.Create(fmt::format("bucket-{}", index), "")), results[index]);
  }
  cluster.client.RunSteps();
  EXPECT_THAT(results, testing::Each(kOk));
  EXPECT_EQ(cluster.client.Run(cluster.first.buckets.GetRecords().GetIndex().Read()).buckets.size(), 121);
}

TEST(BucketTest, CompleteIndexAnswersWithoutANativeListing) {
  TestCluster cluster;
  FakeClient& client = cluster.client;
  client.Run(cluster.first.Sweep(1));
  ASSERT_TRUE(client.Run(cluster.second.buckets.Create("other", "")));
  const uint64_t list_count = client.list_count;
  EXPECT_EQ(client.Run(ListBuckets(cluster.third.buckets)), "bucket,other,");
  EXPECT_EQ(client.list_count, list_count);
}

TEST(BucketTest, IndexThatASweepCompletesHasABucketWhosePrimaryRecordWasLost) {
  for (const bool has_copies : {true, false}) {
    TestCluster cluster;
    FakeClient& client = cluster.client;
    client.LoseKey(GetBucketKey("bucket"));
    if (!has_copies) client.Run(cluster.first.buckets.GetRecords().RevokeCopies("bucket"));
    const size_t lost_count = has_copies ? BucketIndex::kReplicaCount : BucketIndex::kReadQuorum;
    for (size_t replica = 0; replica < lost_count; ++replica) client.LoseKey(fmt::format(".s3/i/{}", replica));
    size_t complete_count = 0;
    client.after_write = [&] {
      for (const std::string& key : cluster.GetKeys(kBucketIndexPrefix)) {
        const auto record = Decode<BucketIndexRecord>(client.objects.at(key).data.view());
        complete_count += record->complete ? 1 : 0;
        EXPECT_TRUE(!record->complete || record->buckets.size() == 1) << key << ", has_copies " << has_copies;
      }
    };
    client.Run(cluster.second.Sweep(1));
    EXPECT_GT(complete_count, 0);
  }
}

TEST(BucketTest, IncompleteIndexDoesNotAnswerForBuckets) {
  TestCluster cluster;
  cluster.client.is_unavailable = [](const std::string& key) { return key.empty(); };
  EXPECT_EQ(cluster.client.Run(TestGateway::GetOutcome(cluster.first.buckets.ListNames())), "ServiceUnavailable");
  cluster.client.is_unavailable = [](const std::string& key) { return key.starts_with(kBucketIndexPrefix); };
  EXPECT_EQ(cluster.client.Run(TestGateway::GetOutcome(cluster.first.buckets.ListNames())), "ServiceUnavailable");
  cluster.client.is_unavailable = [](const std::string& /*key*/) { return false; };
  for (const std::string& key : cluster.GetKeys(kBucketIndexPrefix)) cluster.client.LoseKey(key);
  EXPECT_THAT(cluster.client.Run(cluster.first.buckets.ListNames()), ElementsAre("bucket"));
}

}  // namespace
}  // namespace kaskade::gateway

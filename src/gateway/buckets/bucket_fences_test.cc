#include "gateway/buckets/bucket_fences.h"

#include <gmock/gmock.h>

#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::IsEmpty;

class BucketFenceTest : public testing::Test {
 protected:
  BucketFenceTest() {
    client_.after_write = [this] { ++write_count_; };
    EXPECT_EQ(client_.Run(cluster_.first.Put("old")), kOk);
  }

  // Returns the outcome of `task`, which must take one native write and no read.
  std::string RunWithOneWrite(Task<std::string> task) {
    client_.read_counts.clear();
    write_count_ = 0;
    std::string outcome = client_.Run(std::move(task));
    EXPECT_THAT(client_.read_counts, IsEmpty());
    EXPECT_EQ(write_count_, 1);
    return outcome;
  }

  Task<std::string> Delete(WriteCondition condition = WriteCondition()) {
    return TestGateway::GetOutcome(cluster_.first.Delete(std::move(condition)));
  }

  void DeleteBucketElsewhere() {
    client_.Run(cluster_.second.Delete());
    client_.Run(cluster_.second.buckets.Delete("bucket"));
  }

  static WriteCondition RequireContent(std::string_view data) {
    return {.if_match = FormatEtag({.md5 = ComputeDigest(Algorithm::kMd5, data)})};
  }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
  size_t write_count_ = 0;
};

TEST_F(BucketFenceTest, PutsAndDeletesAreOneNativeWrite) {
  TestGateway& gateway = cluster_.first;
  EXPECT_EQ(RunWithOneWrite(gateway.Put("new")), kOk);
  EXPECT_EQ(RunWithOneWrite(gateway.Put("x", {.if_none_match = "*"})), "PreconditionFailed");
  EXPECT_EQ(RunWithOneWrite(gateway.Put("x", RequireContent("old"))), "PreconditionFailed");
  EXPECT_EQ(RunWithOneWrite(gateway.Put("newer", RequireContent("new"))), kOk);
  EXPECT_EQ(RunWithOneWrite(Delete(RequireContent("newer"))), kOk);
  EXPECT_EQ(RunWithOneWrite(Delete()), kOk);
  EXPECT_EQ(RunWithOneWrite(gateway.Put("x", {.if_match = "*"})), "NoSuchKey");
  EXPECT_EQ(RunWithOneWrite(gateway.Put("x", {.if_none_match = "*"})), kOk);
}

TEST_F(BucketFenceTest, ConditionOnAnUntaggedObjectIsDecidedByARead) {
  client_.objects.at(cluster_.GetKeys(kObjectPrefix).at(0)).info.metadata.erase(kTagMetadataName);
  EXPECT_EQ(client_.Run(cluster_.first.Put("x", RequireContent("other"))), "PreconditionFailed");
  EXPECT_EQ(client_.Run(cluster_.first.Put("x", RequireContent("old"))), kOk);
}

TEST_F(BucketFenceTest, CachedBucketTakesNoWriteAfterItsDeletion) {
  DeleteBucketElsewhere();
  EXPECT_EQ(client_.Run(cluster_.first.Put("x")), "NoSuchBucket");
  EXPECT_THAT(cluster_.GetKeys(kObjectPrefix), IsEmpty());
}

TEST_F(BucketFenceTest, UnfencedWriteOfAnEarlierReleaseIsNotServedFromADeletedBucket) {
  Object object = client_.objects.at(cluster_.GetKeys(kObjectPrefix).at(0));
  object.info.metadata.erase(kTagMetadataName);
  ASSERT_EQ(client_.Run(cluster_.third.Get()), "old");
  DeleteBucketElsewhere();
  client_.objects[object.info.key] = object;
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "NoSuchBucket");
  EXPECT_EQ(client_.Run(cluster_.third.Put("x", RequireContent("other"))), "NoSuchBucket");
}

TEST_F(BucketFenceTest, WriteMovesToTheNextBucketOfThatName) {
  DeleteBucketElsewhere();
  client_.Run(cluster_.second.buckets.Create("bucket", ""));
  EXPECT_EQ(client_.Run(cluster_.first.Put("new")), kOk);
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "new");
  EXPECT_EQ(RunWithOneWrite(cluster_.first.Put("newer")), kOk);
}

TEST_F(BucketFenceTest, WriteIsRefusedIfItsGroupHasLostTheFence) {
  const std::string native_key = cluster_.GetKeys(kObjectPrefix).at(0);
  DeleteBucketElsewhere();
  client_.objects.erase(cluster_.GetKeys(kGroupLocalKeyPrefix).at(0));
  client_.LoseKey(native_key);
  EXPECT_EQ(client_.Run(cluster_.first.Put("x")), "NoSuchBucket");
  EXPECT_THAT(cluster_.GetKeys(kObjectPrefix), IsEmpty());
}

// The group with the highest value is lost, and a gateway knows that value.
TEST_F(BucketFenceTest, FenceRisesAboveALostValue) {
  BucketFences earlier(cluster_.first.storage);
  client_.Run(earlier.Raise("bucket"));
  const FenceValue lost_value = client_.Run(earlier.ReadFence("bucket", 0));
  client_.LoseKey(cluster_.GetKeys(kGroupLocalKeyPrefix).at(0));
  client_.start_unix_us /= 2;  // The time must not raise the value.
  BucketFences later(cluster_.second.storage);
  client_.Run(later.Raise("bucket"));
  EXPECT_GT(client_.Run(later.ReadFence("bucket", 0)), lost_value);
}

TEST_F(BucketFenceTest, FenceRisesAboveAValueThatOnlyOneGroupHas) {
  client_.last_hashes.insert(99);
  BucketFences earlier(cluster_.first.storage);
  client_.Run(earlier.Raise("bucket"));
  client_.Run(cluster_.first.storage.Delete(BucketFences::RequireAtMost("bucket", 0, {}).key));
  const FenceValue partial_value = client_.Run(earlier.ReadFence("bucket", 100));
  client_.start_unix_us /= 2;  // The time must not raise the value.
  BucketFences later(cluster_.second.storage);
  client_.Run(later.Raise("bucket"));
  for (const uint64_t hash : {0, 100}) EXPECT_GT(client_.Run(later.ReadFence("bucket", hash)), partial_value);
}

TEST_F(BucketFenceTest, GroupThatARaiseHasMissedCostsOnlyOneRefusedWrite) {
  client_.last_hashes.insert(99);
  BucketFences fences(cluster_.second.storage);
  client_.Run(fences.Raise("bucket"));
  const FenceValue value = client_.Run(fences.ReadFence("bucket", 0));
  client_.Run(fences.WriteFence("bucket", 0, value, {value.lineage, value.count + 1}));
  const auto write_both_groups = [&]() -> Task<std::string> {
    for (const uint64_t hash : {0, 100}) {
      const std::string key = MakeRoutedKey("key", hash);
      const BucketCatalog::WriteFunction write = [&](Batch batch) {
        return cluster_.first.storage.DeleteBatch(key, std::move(batch));
      };
      BucketCatalog& buckets = cluster_.first.buckets;
      const Bucket bucket = co_await buckets.GetCached("bucket");
      co_await buckets.WriteBehindFence(bucket, BucketCatalog::WriteKind::kDelete, key, Batch(), write);
    }
    co_return std::string(kOk);
  };
  for (int round = 0; round < 2; ++round) client_.Run(write_both_groups());
  write_count_ = 0;
  client_.Run(write_both_groups());
  EXPECT_EQ(write_count_, 2);
}

TEST_F(BucketFenceTest, FenceReachesBothChildrenOfAGroupThatSplitsMeanwhile) {
  // The filter runs when the write is sent, which is after the gateway has listed the groups.
  client_.is_unavailable = [this, call_count = 0](const std::string& /*key*/) mutable {
    if (++call_count == 2) client_.last_hashes.insert(99);
    return false;
  };
  BucketFences fences(cluster_.first.storage);
  client_.Run(fences.Raise("bucket"));
  ASSERT_EQ(client_.last_hashes.size(), 2);
  for (const uint64_t hash : {0, 100}) EXPECT_GT(client_.Run(fences.ReadFence("bucket", hash)), FenceValue());
}

TEST_F(BucketFenceTest, FenceIsRaisedWhileGroupsKeepSplitting) {
  constexpr size_t kGroupCount = 100;
  client_.is_unavailable = [this](const std::string& /*key*/) {
    if (client_.last_hashes.size() < kGroupCount) client_.last_hashes.insert(1000 * client_.last_hashes.size());
    return false;
  };
  BucketFences fences(cluster_.first.storage);
  client_.Run(fences.Raise("bucket"));
  ASSERT_EQ(client_.last_hashes.size(), kGroupCount);
  EXPECT_EQ(write_count_, 1 + kGroupCount);
  for (const uint64_t hash : client_.last_hashes)
    EXPECT_GT(client_.Run(fences.ReadFence("bucket", hash)), FenceValue());
}

// The gateway learns of the fence while its lookup of the bucket, which precedes the deletion, is still on its way.
TEST(BucketFenceRaceTest, PutAndDeletionNeverBothSucceed) {
  RunSeeds([](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    const Bucket bucket = cluster.client.Run(cluster.first.buckets.GetCurrent("bucket"));
    const BucketCatalog::WriteFunction write = [&](Batch batch) {
      return cluster.third.storage.DeleteBatch("key", std::move(batch));
    };
    const auto delete_bucket = [&]() -> Task<std::string> {
      std::string outcome = co_await TestGateway::GetOutcome(cluster.second.buckets.Delete("bucket"));
      co_await cluster.third.buckets.WriteBehindFence(bucket, BucketCatalog::WriteKind::kDelete, "key", Batch(), write);
      co_return outcome;
    };
    std::string put;
    std::string deletion;
    cluster.Start(cluster.third.Put("x"), put);
    cluster.Start(delete_bucket(), deletion);
    cluster.client.RunSteps();
    EXPECT_EQ(put, deletion == kOk ? "NoSuchBucket" : kOk);
  });
}

TEST(BucketFenceRaceTest, SweeperDoesNotCancelAnEnablingOfVersioning) {
  RunSeeds([](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    BucketSweeper sweeper(cluster.second.storage, {});
    std::string enabling;
    std::string sweep;
    cluster.Start(TestGateway::GetOutcome(cluster.first.buckets.EnableVersioning("bucket")), enabling);
    cluster.Start(TestGateway::GetOutcome(sweeper.RunPassIfDue()), sweep);
    cluster.client.RunSteps();
    EXPECT_EQ(enabling, kOk);
  });
}

}  // namespace
}  // namespace kaskade::gateway

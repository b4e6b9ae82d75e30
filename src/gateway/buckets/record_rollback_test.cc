// The records, documents and fences of buckets after a group, or the whole site, has returned to an earlier state.

#include <gmock/gmock.h>

#include "gateway/buckets/bucket_documents.h"
#include "gateway/versions/version_keys.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

class RecordRollbackTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SaveBackup() { backup_ = client_.objects; }

  // Restarts the group of `key` from the backup.
  void RollBack(const std::string& key) {
    client_.LoseKey(key);
    if (backup_.contains(key)) client_.objects[key] = backup_.at(key);
  }

  void RollBackReplicas(size_t begin, size_t end) {
    for (size_t replica = begin; replica < end; ++replica) RollBack(GetReplicaKey(replica));
  }

  void RollBackBucketRecords(size_t copy_count) {
    RollBack(GetBucketKey("bucket"));
    for (size_t copy = 0; copy < copy_count; ++copy) RollBack(GetBucketCopyKey("bucket", copy));
  }

  std::string GetReplicaKey(size_t replica) const {
    return bucket_.GetDocumentPrefix(kPolicyDocument) + std::to_string(replica);
  }

  void SetUnavailableReplicas(size_t begin, size_t end) {
    client_.is_unavailable = [=, this](const std::string& key) {
      return key >= GetReplicaKey(begin) && key < GetReplicaKey(end);
    };
  }

  std::string WriteDocument(std::string text) {
    return client_.Run(TestGateway::GetOutcome(document_.Write(std::move(text))));
  }

  // Lookups read the copies in turn.
  void ExpectVersioning(bool is_expected) {
    for (size_t lookup = 0; lookup < 2 * kBucketCopyCount; ++lookup)
      EXPECT_EQ(client_.Run(cluster_.second.buckets.GetCurrent("bucket")).IsVersioned(), is_expected) << lookup;
  }

  void EnableVersioning() { client_.Run(cluster_.first.buckets.EnableVersioning("bucket")); }

  // The second gateway then has a bucket in its cache that has replaced the one of the backup.
  void RestoreSiteAfterRecreation() {
    SaveBackup();
    client_.Run(cluster_.first.Delete());
    client_.Run(cluster_.first.buckets.Delete("bucket"));
    client_.Run(cluster_.first.buckets.Create("bucket", ""));
    ASSERT_EQ(client_.Run(cluster_.second.Put("lost")), kOk);
    client_.RestoreSite(backup_);
  }

  TestCluster cluster_{GetParam()};
  FakeClient& client_ = cluster_.client;
  const BucketIdentity bucket_ = client_.Run(cluster_.first.buckets.GetCurrent("bucket"));
  BucketDocument document_{cluster_.first.storage, bucket_, kPolicyDocument};
  NativeObjects backup_ = client_.objects;
};

TEST_P(RecordRollbackTest, FailedWriteOfADocumentNeverOverridesALaterOne) {
  client_.after_write = [this] { client_.is_full = !cluster_.GetKeys(kDocumentPrefix).empty(); };
  ASSERT_EQ(WriteDocument("failed"), "InternalError");
  client_.after_write = [] {};
  client_.is_full = false;
  ASSERT_THAT(cluster_.GetKeys(kDocumentPrefix), testing::SizeIs(1));
  client_.is_unavailable = [holder = cluster_.GetKeys(kDocumentPrefix)[0]](const auto& key) { return key == holder; };
  client_.start_unix_us /= 2;
  ASSERT_EQ(WriteDocument(""), kOk);
  SetUnavailableReplicas(0, 0);
  for (int read = 0; read < 20; ++read) EXPECT_EQ(client_.Run(document_.Read()), "");
}

TEST_P(RecordRollbackTest, DocumentThatEveryReplicaRefusesHasNoEffect) {
  client_.is_full = true;
  EXPECT_EQ(WriteDocument("refused"), "InsufficientStorage");
  EXPECT_THAT(cluster_.GetKeys(kDocumentPrefix), testing::IsEmpty());
}

TEST_P(RecordRollbackTest, ReplicaOfARestartedGroupCountsOnlyAfterItsRepair) {
  ASSERT_EQ(WriteDocument("old"), kOk);
  SaveBackup();
  SetUnavailableReplicas(0, 3);
  ASSERT_EQ(WriteDocument("new"), kOk);
  RollBackReplicas(3, 5);
  SetUnavailableReplicas(5, 9);
  EXPECT_EQ(client_.Run(TestGateway::GetOutcome(document_.Read())), "ServiceUnavailable");
  SetUnavailableReplicas(0, 0);
  EXPECT_EQ(client_.Run(document_.Read()), "new");
  SetUnavailableReplicas(5, 9);
  EXPECT_EQ(client_.Run(document_.Read()), "new");
}

TEST_P(RecordRollbackTest, DocumentWithTooFewIntactReplicasIsSuspendedUntilItIsWritten) {
  ASSERT_EQ(WriteDocument("old"), kOk);
  SaveBackup();
  SetUnavailableReplicas(6, 9);
  ASSERT_EQ(WriteDocument(""), kOk);
  RollBackReplicas(0, 6);
  EXPECT_EQ(WriteDocument("new"), "ServiceUnavailable") << "replicas 6 to 8 may have a higher sequence";
  SetUnavailableReplicas(0, 0);
  for (int read = 0; read < 2; ++read) {
    EXPECT_EQ(client_.Run(document_.Read()), "");
    EXPECT_TRUE(document_.IsSuspended());
  }
  ASSERT_EQ(WriteDocument("new"), kOk);
  EXPECT_EQ(client_.Run(document_.Read()), "new");
  EXPECT_FALSE(document_.IsSuspended());
}

TEST_P(RecordRollbackTest, DocumentOfRelease030StaysInForceInRestartedGroups) {
  ASSERT_EQ(WriteDocument("text"), kOk);
  for (const std::string& key : cluster_.GetKeys(bucket_.GetDocumentPrefix(kPolicyDocument)))
    ASSERT_EQ(client_.objects.at(key).info.metadata.erase("s3.lineage"), 1);
  SaveBackup();
  RollBackReplicas(0, 9);
  EXPECT_EQ(client_.Run(document_.Read()), "text");
  SetUnavailableReplicas(0, 4);
  EXPECT_EQ(client_.Run(document_.Read()), "text") << "the first read has confirmed the replicas";
}

TEST_P(RecordRollbackTest, DocumentThatWasNeverWrittenIsAbsentInRestartedGroups) {
  RollBackReplicas(0, 9);
  EXPECT_EQ(client_.Run(document_.Read()), "");
  EXPECT_FALSE(document_.IsSuspended());
}

TEST_P(RecordRollbackTest, VersioningSurvivesTheRollbackOfAnyNumberOfRecords) {
  EnableVersioning();
  RollBackBucketRecords(GetParam() % (kBucketCopyCount + 1));
  ExpectVersioning(true);
  EXPECT_TRUE(client_.Run(cluster_.third.buckets.GetRecords().ReadPrimary("bucket"))->IsVersioned());
}

TEST_P(RecordRollbackTest, RollbackEnablesNoVersioning) {
  RollBackBucketRecords(GetParam() % (kBucketCopyCount + 1));
  client_.Run(cluster_.third.Sweep(1));
  ExpectVersioning(false);
}

TEST_P(RecordRollbackTest, BucketThatIsRestoredFromTheIndexKeepsItsVersioning) {
  EnableVersioning();
  if (GetParam() % 2 == 0) {  // As release 0.3.0 leaves a bucket: with a version, and without markers.
    ASSERT_EQ(client_.Run(cluster_.first.Put("data")), kOk);
    for (const std::string& key : cluster_.GetKeys(kDocumentPrefix)) client_.objects.erase(key);
  }
  backup_.clear();
  RollBackBucketRecords(kBucketCopyCount);
  ExpectVersioning(true);
}

TEST_P(RecordRollbackTest, SweeperRepairsRecordsThatDisagreeOnVersioning) {
  EnableVersioning();
  for (const std::string& key : {GetBucketKey("bucket"), GetBucketCopyKey("bucket", 2)})
    client_.objects[key] = backup_.at(key);
  client_.Run(cluster_.third.Sweep(1));
  ExpectVersioning(true);
}

TEST_P(RecordRollbackTest, WriteKeepsAVersionIfItsGroupHasLostTheFence) {
  ASSERT_EQ(client_.Run(cluster_.second.Put("old")), kOk);
  const std::string object_key = bucket_.GetObjectKey(GetName().key);
  const Object object = client_.objects.at(object_key);
  EnableVersioning();
  client_.objects.erase(cluster_.GetKeys(kGroupLocalKeyPrefix).at(0));
  client_.LoseKey(object_key);
  client_.objects[object_key] = object;
  ASSERT_EQ(client_.Run(cluster_.second.Put("new")), kOk);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::SizeIs(2));
}

TEST_P(RecordRollbackTest, GatewayForgetsFencesThatARestoreOfTheSiteHasLowered) {
  EnableVersioning();
  ASSERT_EQ(client_.Run(cluster_.second.Put("lost")), kOk);
  client_.objects = backup_;
  client_.AdvanceTime(1min);
  ASSERT_EQ(client_.Run(cluster_.second.Put("old")), kOk);
  client_.Run(cluster_.third.buckets.EnableVersioning("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("new")), kOk);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::SizeIs(2));
}

TEST_P(RecordRollbackTest, EnablingAfterARestoreOfTheSiteOutdatesACachedBucket) {
  client_.Run(BucketFences(cluster_.first.storage).Raise("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("lost")), kOk);
  client_.objects = backup_;
  ASSERT_EQ(client_.Run(cluster_.second.Put("old")), kOk);
  client_.Run(cluster_.third.buckets.EnableVersioning("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("new")), kOk);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::SizeIs(2));
}

TEST_P(RecordRollbackTest, EnablingAfterARestoreOutdatesACachedBucketWithAHigherFence) {
  ASSERT_EQ(client_.Run(cluster_.first.Put("old")), kOk);
  SaveBackup();
  client_.Run(BucketFences(cluster_.first.storage).Raise("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("lost")), kOk);
  client_.RestoreSite(backup_);
  client_.start_unix_us /= 2;
  client_.Run(cluster_.third.buckets.EnableVersioning("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("new")), kOk);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::SizeIs(2));
}

TEST_P(RecordRollbackTest, DeletionAfterARestoreOutdatesACachedBucketWithAHigherFence) {
  client_.Run(BucketFences(cluster_.first.storage).Raise("bucket"));
  ASSERT_EQ(client_.Run(cluster_.second.Put("lost")), kOk);
  client_.RestoreSite(backup_);
  client_.start_unix_us /= 2;
  client_.Run(cluster_.third.buckets.Delete("bucket"));
  EXPECT_EQ(client_.Run(cluster_.second.Put("new")), "NoSuchBucket");
}

TEST_P(RecordRollbackTest, GetFindsTheObjectOfARestoredBucket) {
  ASSERT_EQ(client_.Run(cluster_.first.Put("restored")), kOk);
  RestoreSiteAfterRecreation();
  EXPECT_EQ(client_.Run(cluster_.second.Get()), "restored");
}

TEST_P(RecordRollbackTest, DeleteIsNotAcknowledgedInABucketThatARestoreHasUndone) {
  ASSERT_EQ(client_.Run(cluster_.first.Put("restored")), kOk);
  RestoreSiteAfterRecreation();
  EXPECT_EQ(client_.Run(TestGateway::GetOutcome(cluster_.second.Delete())), "InternalError");
  client_.Run(cluster_.second.Delete());
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "NoSuchKey");
}

TEST_P(RecordRollbackTest, ConditionIsNotRefusedInABucketThatARestoreHasUndone) {
  ASSERT_EQ(client_.Run(cluster_.first.Put("restored")), kOk);
  RestoreSiteAfterRecreation();
  const WriteCondition condition{.if_match = "*"};
  EXPECT_EQ(client_.Run(cluster_.second.Put("new", condition)), "InternalError");
  EXPECT_EQ(client_.Run(cluster_.second.Put("new", condition)), kOk);
}

TEST_P(RecordRollbackTest, UploadOfARestoredBucketIsNotDenied) {
  const std::string upload_id = client_.Run(cluster_.first.PrepareUpload());
  RestoreSiteAfterRecreation();
  EXPECT_EQ(client_.Run(cluster_.second.Complete(upload_id)), kOk);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecordRollbackTest, testing::Range<uint64_t>(0, 18));

}  // namespace
}  // namespace kaskade::gateway

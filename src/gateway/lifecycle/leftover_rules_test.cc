#include "gateway/lifecycle/leftover_rules.h"

#include <gmock/gmock.h>

#include "gateway/multipart/orphaned_parts.h"
#include "gateway/versions/version_store.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class LeftoverRulesTest : public testing::Test {
 protected:
  void RunDays(int day_count) {
    for (int day = 0; day < day_count; ++day) {
      client_.Run(jobs_.cursors.RunPassIfDue());
      client_.AdvanceTime(24h);
    }
  }

  // Returns the bytes of a part of an upload that has been aborted and collected.
  Object CollectPart() {
    const std::string upload_id = cluster_.PrepareUpload();
    Object data = client_.objects.at(cluster_.GetKeys(kPartDataPrefix).at(0));
    EXPECT_EQ(client_.Run(cluster_.first.Abort(upload_id)), kOk);
    RunDays(3);
    EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
    return data;
  }

  // Writes the version `null` as the first step of a move without rule G does.
  void CopyToNullVersion() {
    const Object object = client_.objects.at(keys_.GetObjectKey());
    const Batch batch{.options = {.modified_unix_us = object.info.modified_unix_us}};
    client_.Run(storage_.PutBatch(keys_.GetVersionKey(kNullVersionId), object.data, object.info.metadata, batch));
  }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
  Storage& storage_ = cluster_.first.storage;
  const Bucket bucket_ = client_.Run(cluster_.first.buckets.GetCurrent("bucket"));
  const VersionKeys keys_{bucket_, GetName().key};
  TestJobs jobs_{cluster_.second.storage, client_, {}};
};

TEST_F(LeftoverRulesTest, PartThatFollowsTheCollectionOfItsUploadIsDeleted) {
  const Object data = CollectPart();
  client_.Run(storage_.Put(data.info.key, data.data, data.info.metadata));
  RunDays(3);
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(LeftoverRulesTest, PartWhoseAttemptIsNotInTheHistoryOfItsGroupStays) {
  const Object data = CollectPart();
  const Version abandoned_version{data.info.version.term, 1'000'000};
  client_.Run(storage_.Put(data.info.key, data.data, EncodePartOwner({.hash = keys_.GetHash()}, 1, abandoned_version)));
  RunDays(3);
  EXPECT_THAT(cluster_.GetDataKeys(), SizeIs(1));
}

TEST_F(LeftoverRulesTest, AttemptOfAnOpenUploadStays) {
  const std::string upload_id = client_.Run(cluster_.first.uploads.Create(GetName(), {}));
  cluster_.RunUntilCrash(TestGateway::GetOutcome(cluster_.first.WritePart(upload_id, 1, "data")),
                         [this] { return !cluster_.GetKeys(kPartDataPrefix).empty(); });
  RunDays(3);
  EXPECT_THAT(cluster_.GetKeys(kPartDataPrefix), SizeIs(1));
}

TEST_F(LeftoverRulesTest, SecondCopyOfANullVersionIsDeletedWithoutItsParts) {
  cluster_.CompleteUpload();
  CopyToNullVersion();
  RunDays(5);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), IsEmpty());
  EXPECT_EQ(client_.Run(cluster_.third.Get()), "first,second");
}

TEST_F(LeftoverRulesTest, NullVersionBesideAnotherObjectStays) {
  ASSERT_EQ(client_.Run(cluster_.first.Put("old")), kOk);
  CopyToNullVersion();
  ASSERT_EQ(client_.Run(cluster_.first.Put("new")), kOk);
  RunDays(3);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), SizeIs(1));
}

TEST_F(LeftoverRulesTest, ResultOutlivesItsObjectAndIsNeverDenied) {
  client_.Run(cluster_.first.buckets.EnableVersioning("bucket"));
  const std::string upload_id = cluster_.CompleteUpload();
  const auto repeat_completion = [&] {
    return client_.Run(cluster_.third.uploads.Complete(GetName(), upload_id, TestGateway::MakeCompletion()));
  };
  RunDays(2 * kResultLifetimeDayCount);
  const Version version_id = repeat_completion().version_id.value();
  client_.Run(DeleteVersion(storage_, keys_, version_id, [](const auto& /*version*/) {}));
  RunDays(kResultLifetimeDayCount);
  ASSERT_THAT(cluster_.GetDataKeys(), IsEmpty());
  EXPECT_EQ(repeat_completion().version_id, version_id);
  RunDays(5);
  EXPECT_THAT(cluster_.GetKeys(kResultPrefix), IsEmpty());
  EXPECT_EQ(client_.Run(cluster_.third.Complete(upload_id)), "InternalError");

  const std::string aborted_id = cluster_.PrepareUpload();
  ASSERT_EQ(client_.Run(cluster_.first.Abort(aborted_id)), kOk);
  EXPECT_EQ(client_.Run(cluster_.third.Complete(aborted_id)), "NoSuchUpload");
}

}  // namespace
}  // namespace kaskade::gateway

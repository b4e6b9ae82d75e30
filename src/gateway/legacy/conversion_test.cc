#include <gmock/gmock.h>

#include "gateway/legacy/open_upload_converter.h"
#include "map/retained_key.h"
#include "support/gateway/released_gateway.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway::legacy {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class ConversionTest : public testing::Test {
 protected:
  std::string PrepareUpload() {
    std::string upload_id = client_.Run(released_.Create(GetName(), {{"content-type", "video/mp4"}}));
    client_.Run(released_.WritePart(GetName(), upload_id, 1, "first,"));
    client_.Run(released_.WritePart(GetName(), upload_id, 2, "replaced"));
    client_.Run(released_.WritePart(GetName(), upload_id, 2, "second"));
    return upload_id;
  }

  // Returns the upload's ID. The old gateway crashes once `is_reached` holds.
  std::string CompleteUpload(const std::function<bool()>& is_reached = [] { return false; }) {
    std::string upload_id = PrepareUpload();
    const CompletionRequest request = TestGateway::MakeCompletion();
    cluster_.RunUntilCrash(TestGateway::GetOutcome(released_.Complete(GetName(), upload_id, request)), is_reached);
    return upload_id;
  }

  Object& GetObject() { return client_.objects.at(cluster_.GetKeys(kObjectPrefix).at(0)); }
  bool HasTentativeObject() { return !cluster_.GetKeys(kObjectPrefix).empty() && IsTentative(GetObject().info); }

  bool IsCompleting() const {
    const ObjectInfo& info = client_.objects.at(cluster_.GetKeys(kUploadPrefix).at(0)).info;
    return DecodeRecord<UploadRecord>(info).phase == UploadPhase::kCompleting;
  }

  bool IsFinished() const {
    return DecodeRecord<ConversionRecord>(client_.objects.at(std::string(kConversionKey)).info).is_finished;
  }

  // Checks that nothing remains of the object once it is deleted.
  void ExpectReclaimableObject() {
    client_.Run(cluster_.second.Sweep(4));
    EXPECT_TRUE(IsFinished());
    EXPECT_EQ(client_.Run(cluster_.third.Get()), "first,second");
    client_.Run(cluster_.first.Delete());
    client_.Run(cluster_.second.Sweep(1));
    EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
  }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
  ReleasedGateway released_{cluster_.third.storage, cluster_.third.buckets};
};

TEST_F(ConversionTest, ObjectKeepsItsRecordAndTime) {
  const std::string upload_id = CompleteUpload();
  const ObjectInfo before = GetObject().info;
  EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  client_.max_page_size = 2;
  client_.Run(cluster_.second.Sweep(2));
  EXPECT_NE(GetObject().info.version, before.version);
  EXPECT_EQ(GetObject().info.modified_unix_us, before.modified_unix_us);
  EXPECT_EQ(GetObject().info.metadata.at(kRecordName), before.metadata.at(kRecordName));
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(2));
  ExpectReclaimableObject();
  EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
}

TEST_F(ConversionTest, OpenUploadTakesNewPartsAndStopsTheOldRelease) {
  const std::string upload_id = PrepareUpload();
  client_.Run(cluster_.first.WritePart(upload_id, 1, "first,"));
  EXPECT_EQ(client_.Run(TestGateway::GetOutcome(released_.Abort(GetName(), upload_id))), "InternalError");
  client_.Run(cluster_.second.Sweep(3, 1h));
  client_.Run(released_.Sweep());
  EXPECT_FALSE(IsFinished());
  EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  EXPECT_EQ(DecodeRecord<ObjectRecord>(GetObject().info).headers.at(0).value, "video/mp4");
  ExpectReclaimableObject();
}

TEST_F(ConversionTest, InterruptedCompletionIsFinishedSoThatItsDelayedWriteCannotApply) {
  const std::string upload_id = CompleteUpload([&] { return IsCompleting(); });
  ASSERT_TRUE(IsPlaceholder(GetObject().info));
  EXPECT_EQ(client_.Run(cluster_.first.Abort(upload_id)), "NoSuchUpload");
  ExpectReclaimableObject();
}

TEST_F(ConversionTest, TentativeObjectThatWasReadIsNeitherRepeatedNorAborted) {
  const std::string upload_id = CompleteUpload([&] { return HasTentativeObject(); });
  ASSERT_TRUE(HasTentativeObject());
  EXPECT_EQ(client_.Run(cluster_.second.Get()), "first,second");
  client_.Run(cluster_.second.Put("newer"));
  EXPECT_EQ(client_.Run(cluster_.first.Abort(upload_id)), "NoSuchUpload");
  EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "newer");
}

TEST_F(ConversionTest, TentativeObjectThatWasOverwrittenUnseenLeavesTheUploadOpen) {
  const std::string upload_id = CompleteUpload([&] { return HasTentativeObject(); });
  client_.Run(cluster_.second.Put("newer"));
  EXPECT_EQ(client_.Run(cluster_.first.Abort(upload_id)), kOk);
  client_.Run(cluster_.second.Sweep(3));
  EXPECT_EQ(cluster_.GetDataKeys(), cluster_.GetKeys(kObjectPrefix));
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "newer");
}

TEST_F(ConversionTest, PlaceholderIsAbsentAndIsDeletedWithItsUpload) {
  CompleteUpload([&] { return !cluster_.GetKeys(kObjectPrefix).empty(); });
  ASSERT_TRUE(IsPlaceholder(GetObject().info));
  EXPECT_EQ(client_.Run(cluster_.first.Get()), "NoSuchKey");
  EXPECT_EQ(client_.Run(cluster_.first.Put("x", {.if_match = "*"})), "NoSuchKey");
  client_.Run(cluster_.second.Sweep(5));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(ConversionTest, ObjectWhoseUploadRecordWasLostOrRolledBackIsAdopted) {
  for (const bool is_rolled_back : {false, true}) {
    const std::string upload_id = PrepareUpload();
    const Object open_record = client_.objects.at(GetUploadKey(upload_id));
    client_.Run(released_.Complete(GetName(), upload_id, TestGateway::MakeCompletion()));
    client_.LoseKey(GetUploadKey(upload_id));
    if (is_rolled_back) client_.objects[GetUploadKey(upload_id)] = open_record;
    client_.objects.erase(std::string(kConversionKey));
    ExpectReclaimableObject();
    EXPECT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  }
}

TEST_F(ConversionTest, PartsOfALostObjectStayUntilTheirBucketIsDeleted) {
  CompleteUpload();
  client_.LoseKey(cluster_.GetKeys(kObjectPrefix).at(0));
  client_.Run(cluster_.second.Sweep(4));
  EXPECT_TRUE(IsFinished());
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(3));
  client_.Run(cluster_.second.buckets.Delete("bucket"));
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_THAT(cluster_.GetDataKeys(), IsEmpty());
}

TEST_F(ConversionTest, PartsOfALostObjectStayIfItsKeyIsWrittenAgain) {
  CompleteUpload();
  client_.LoseKey(cluster_.GetKeys(kObjectPrefix).at(0));
  ASSERT_EQ(client_.Run(cluster_.first.Put("substitute")), kOk);
  client_.Run(cluster_.second.Sweep(4));
  EXPECT_TRUE(IsFinished());
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(3));
}

// The parameter is the mark of the retained key.
class RetainedObjectConversionTest : public ConversionTest, public testing::WithParamInterface<const char*> {
 protected:
  RetainedObjectConversionTest() {
    CompleteUpload();
    object_ = GetObject();
    client_.Run(cluster_.first.Put("lost"));
    const std::string retained_key =
        MakeRetainedKeyPrefix(object_.info.key, GetObject().info.version, GetParam()) + "0";
    client_.objects[retained_key].info.key = retained_key;
    client_.Run(cluster_.second.Sweep(4));
    client_.objects.erase(retained_key);
  }

  Object object_;
};

TEST_P(RetainedObjectConversionTest, RestoredObjectKeepsItsParts) {
  client_.Run(cluster_.first.storage.Put(object_.info.key, object_.data, object_.info.metadata));
  ExpectReclaimableObject();
}

TEST_P(RetainedObjectConversionTest, PartsAreReleasedOnceTheObjectIsDiscarded) {
  EXPECT_FALSE(IsFinished());
  client_.Run(cluster_.second.Sweep(4));
  EXPECT_TRUE(IsFinished());
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Marks, RetainedObjectConversionTest, testing::Values(".s3/", ""));

TEST_F(ConversionTest, PassRunsAgainAfterARestoreOfTheSite) {
  CompleteUpload();
  const NativeObjects backup = client_.objects;
  ConversionPass conversion(cluster_.second.storage, 0s);
  for (int round = 0; round < 2; ++round) {
    client_.objects = backup;
    for (int pass = 0; pass < 4; ++pass) client_.Run(conversion.RunIfDue());
    EXPECT_TRUE(GetObject().info.metadata.contains(kGarbageKeyMetadataName)) << round;
  }
}

TEST_F(ConversionTest, UploadThatFollowsTheEndOfTheConversionIsConvertedByItsOnlyRepetition) {
  ConversionPass conversion(cluster_.second.storage, 0s);
  const auto run_days = [&] {
    for (int day = 0; day < 8; ++day) {
      client_.Run(conversion.RunIfDue());
      client_.AdvanceTime(25h);
    }
  };
  client_.Run(conversion.RunIfDue());
  ASSERT_TRUE(IsFinished());
  CompleteUpload();
  run_days();
  EXPECT_TRUE(GetObject().info.metadata.contains(kGarbageKeyMetadataName));
  client_.list_count = 0;
  run_days();
  EXPECT_EQ(client_.list_count, 0);
}

TEST_F(ConversionTest, PartsOfAnObjectThatLostItsMetadataStay) {
  CompleteUpload();
  GetObject().info.metadata.clear();
  client_.Run(cluster_.second.Sweep(4));
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(3));
}

TEST_F(ConversionTest, ConvertedUploadThatIsLostWithItsObjectDoesNotOpenAgain) {
  const std::string upload_id = PrepareUpload();
  ASSERT_EQ(client_.Run(cluster_.first.Complete(upload_id)), kOk);
  for (const std::string& key : cluster_.GetKeys(kRoutedKeyPrefix)) client_.LoseKey(key);
  client_.LoseKey(cluster_.GetKeys(kObjectPrefix).at(0));
  client_.Run(cluster_.second.Sweep(4));
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(3));
}

TEST_F(ConversionTest, PartsOfAReplacedObjectHaveOneGracePeriodDespiteLaterPasses) {
  CompleteUpload();
  client_.Run(cluster_.first.Put("newer"));
  ConversionPass conversion(cluster_.first.storage, 0s);
  client_.Run(conversion.RunIfDue());
  const std::string garbage_key = cluster_.GetKeys(kGarbagePrefix).at(0);
  const Version version = client_.objects.at(garbage_key).info.version;
  client_.Run(conversion.RunIfDue());
  EXPECT_TRUE(IsFinished());
  EXPECT_EQ(client_.objects.at(garbage_key).info.version, version);
  EXPECT_THAT(cluster_.GetKeys(kUploadPrefix), SizeIs(3));
  client_.Run(cluster_.second.Sweep(1));
  EXPECT_EQ(cluster_.GetDataKeys(), cluster_.GetKeys(kObjectPrefix));
}

TEST(ConversionRaceTest, AcknowledgedReplacementOfTheOldReleaseIsKept) {
  size_t replacement_count = 0;
  RunSeeds([&](TestCluster& cluster, double /*failure_rate*/, uint64_t /*seed*/) {
    FakeClient& client = cluster.client;
    ReleasedGateway released(cluster.third.storage, cluster.third.buckets);
    const std::string upload_id = client.Run(released.Create(GetName(), {}));
    client.Run(released.WritePart(GetName(), upload_id, 1, "first,"));
    client.Run(released.WritePart(GetName(), upload_id, 2, "replaced"));
    const Version version = client.objects.at(GetUploadKey(upload_id)).info.version;
    std::string replacement;
    std::string conversion;
    bool has_started = false;
    client.after_write = [&] {
      if (client.objects.at(GetUploadKey(upload_id)).info.version == version || std::exchange(has_started, true))
        return;
      cluster.Start(TestGateway::GetOutcome(ConvertIfActive(cluster.first.storage, upload_id)), conversion);
    };
    cluster.Start(TestGateway::GetOutcome(released.WritePart(GetName(), upload_id, 2, "second")), replacement);
    client.RunSteps();
    if (replacement != kOk) return;
    ++replacement_count;
    EXPECT_EQ(client.Run(cluster.first.Complete(upload_id)), kOk);
  });
  EXPECT_GT(replacement_count, 0);
}

TEST(ConversionRaceTest, AdoptionNeverUndoesAPut) {
  RunSeeds([](TestCluster& cluster, double /*failure_rate*/, uint64_t seed) {
    if (seed % 10 != 0) return;
    FakeClient& client = cluster.client;
    ReleasedGateway released(cluster.third.storage, cluster.third.buckets);
    const std::string upload_id = client.Run(released.Create(GetName(), {}));
    client.Run(released.WritePart(GetName(), upload_id, 1, "first,"));
    client.Run(released.WritePart(GetName(), upload_id, 2, "second"));
    client.Run(released.Complete(GetName(), upload_id, TestGateway::MakeCompletion()));
    ConversionPass pass(cluster.first.storage, 0s);
    std::string put;
    bool has_started = false;
    client.after_write = [&] {
      if (!std::exchange(has_started, true)) cluster.Start(cluster.second.Put("newer"), put);
    };
    client.Run(pass.RunIfDue());
    EXPECT_EQ(client.Run(cluster.second.Get()), "newer");
  });
}

}  // namespace
}  // namespace kaskade::gateway::legacy

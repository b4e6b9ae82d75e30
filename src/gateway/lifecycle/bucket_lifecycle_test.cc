#include "gateway/lifecycle/bucket_lifecycle.h"

#include <gtest/gtest.h>

#include "gateway/buckets/bucket_documents.h"
#include "gateway/lifecycle/lifecycle_configuration.h"
#include "gateway/lifecycle/rule_permission.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

class BucketLifecycleTest : public testing::Test {
 protected:
  void SetUp() override {
    client_.Run(buckets_.Create("clips", ""));
    bucket_ = client_.Run(buckets_.GetCurrent("clips"));
    WriteDocument(LifecycleConfiguration{"0123456789abcdef", {{"all", true, false, "", {}, {}, 1}}}.FormatDocument());
    rule_ = client_.Run(LoadDelayedRules(storage_, buckets_, {}, 24h)).rules.back();
  }

  void WriteDocument(std::string text) {
    BucketDocument document(storage_, bucket_, kLifecycleDocument);
    client_.Run(document.Write(std::move(text)));
    client_.AdvanceTime(2s);
  }

  ObjectInfo PutObject() {
    client_.Run(storage_.Put(bucket_.GetObjectKey("key"), Bytes(), EncodeObjectRecord({})));
    return client_.objects.at(bucket_.GetObjectKey("key")).info;
  }

  // Returns whether the key is gone afterwards.
  bool RunAction(const ObjectInfo& object) {
    client_.Run(rule_.action(object));
    return !client_.objects.contains(object.key);
  }

  FakeClient client_;
  Storage storage_{client_, client_};
  BucketCatalog buckets_{storage_};
  BucketIdentity bucket_;
  DelayedRule rule_;
};

TEST_F(BucketLifecycleTest, DeletesOnlyTheVersionThatTheCursorSaw) {
  const ObjectInfo replaced = PutObject();
  const ObjectInfo current = PutObject();
  EXPECT_FALSE(RunAction(replaced));
  EXPECT_TRUE(RunAction(current));
}

TEST_F(BucketLifecycleTest, RuleThatWasRemovedDuringThePassDeletesNothing) {
  WriteDocument("");
  EXPECT_FALSE(RunAction(PutObject()));
}

TEST_F(BucketLifecycleTest, FenceRefusesTheDeleteOfAGatewayThatHasNotSeenTheChange) {
  RulePermission permission(storage_, buckets_, bucket_, "0123456789abcdef", /*max_read_age=*/24h);
  BucketCatalog other_buckets(storage_);
  ASSERT_TRUE(client_.Run(permission.IsCurrent()));
  client_.Run(RulePermission::RevokeEarlierRevisions(storage_, other_buckets, "clips"));
  EXPECT_TRUE(client_.Run(permission.Delete(PutObject().key, Batch())).version);

  WriteDocument("");
  client_.Run(RulePermission::RevokeEarlierRevisions(storage_, other_buckets, "clips"));
  const std::string key = PutObject().key;
  EXPECT_FALSE(client_.Run(permission.Delete(key, Batch())).version);
  EXPECT_TRUE(client_.objects.contains(key));
}

TEST_F(BucketLifecycleTest, WriteThatWaitsForItsGroupIsCancelledOnceTheRuleIsGone) {
  RulePermission permission(storage_, buckets_, bucket_, "0123456789abcdef", /*max_read_age=*/1s);
  BucketDocument document(storage_, bucket_, kLifecycleDocument);
  WaitList outage(client_);
  bool is_cancelled = false;
  const BucketCatalog::WriteFunction write = [&](Batch /*batch*/) -> Task<WriteResult> {
    co_await document.Write("");
    try {
      co_await outage.Wait();
    } catch (const S3Error&) {
      is_cancelled = true;
    }
    co_return WriteResult();
  };
  client_.Run(permission.Write(0, Batch(), write));
  EXPECT_TRUE(is_cancelled);
}

TEST_F(BucketLifecycleTest, RuleThatCannotBeReadDeletesNothingAndIsNotForgotten) {
  const ObjectInfo object = PutObject();
  client_.is_unavailable = [](const std::string& key) { return key.starts_with(kDocumentPrefix); };
  EXPECT_THROW(RunAction(object), S3Error);
  EXPECT_FALSE(client_.Run(LoadDelayedRules(storage_, buckets_, {}, 24h)).is_complete);
}

}  // namespace
}  // namespace kaskade::gateway

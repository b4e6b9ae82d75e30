#include <gtest/gtest.h>

#include "gateway/buckets/bucket_documents.h"
#include "gateway/buckets/configuration_cache.h"
#include "support/gateway/fake_client.h"

namespace kaskade::gateway {
namespace {

constexpr std::string_view kPublicPolicy =
    R"({"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::bucket/*"}})";

class ConfigurationTest : public testing::TestWithParam<uint64_t> {
 protected:
  ConfigurationTest() {
    client_.Run(buckets_.Create("bucket", ""));
    bucket_ = client_.Run(buckets_.GetCurrent("bucket"));
    document_.emplace(storage_, bucket_, kPolicyDocument);
    client_.Run(document_->Write(std::string(kPublicPolicy)));
  }

  std::string GetReplicaKey(size_t replica) const {
    return bucket_.GetDocumentPrefix(kPolicyDocument) + std::to_string(replica);
  }

  void SetUnavailableReplicas(size_t begin, size_t end) {
    client_.is_unavailable = [=, this](const std::string& key) {
      return key >= GetReplicaKey(begin) && key < GetReplicaKey(end);
    };
  }

  bool IsPublic() { return client_.Run(cache_.Get("bucket"))->policy.AllowsRead("key"); }

  FakeClient client_{GetParam()};
  Storage storage_{client_, client_};
  BucketCatalog buckets_{storage_};
  std::atomic<uint64_t> change_count_ = 0;
  ConfigurationCache cache_{storage_, buckets_, change_count_};
  BucketIdentity bucket_;
  std::optional<BucketDocument> document_;
};

TEST_P(ConfigurationTest, RevocationSurvivesUnavailableReplicasAndTheLossOfOne) {
  SetUnavailableReplicas(0, 3);
  client_.Run(document_->Write(""));
  client_.LoseKey(GetReplicaKey(3));
  SetUnavailableReplicas(5, 9);
  EXPECT_EQ(client_.Run(document_->Read()), "");
  for (size_t replica = 0; replica < 5; ++replica) EXPECT_TRUE(client_.objects.at(GetReplicaKey(replica)).data.empty());
}

TEST_P(ConfigurationTest, RevocationWorksOnFullDisksAndAfterAStepOfTheClock) {
  client_.is_full = true;
  client_.start_unix_us /= 2;
  client_.Run(document_->Write(""));
  EXPECT_FALSE(IsPublic());
}

TEST_P(ConfigurationTest, WriteWithoutAQuorumHasAnUnknownOutcome) {
  SetUnavailableReplicas(0, 4);
  try {
    client_.Run(document_->Write(""));
    ADD_FAILURE();
  } catch (const S3Error& error) {
    EXPECT_EQ(error.code(), kInternalError);
  }
}

TEST_P(ConfigurationTest, UnconfirmedPolicyExpires) {
  EXPECT_TRUE(IsPublic());
  SetUnavailableReplicas(0, 5);
  client_.AdvanceTime(ConfigurationCache::kMaxAge);
  EXPECT_THROW(IsPublic(), S3Error);
  SetUnavailableReplicas(0, 4);
  EXPECT_TRUE(IsPublic());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConfigurationTest, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace kaskade::gateway

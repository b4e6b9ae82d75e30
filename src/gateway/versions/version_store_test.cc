#include "gateway/versions/version_store.h"

#include <gmock/gmock.h>

#include "gateway/buckets/bucket_documents.h"
#include "support/gateway/test_cluster.h"

namespace kaskade::gateway {
namespace {

class NoncurrentExpiryTest : public testing::Test {
 protected:
  static constexpr const char* kRevision = "0123456789abcdef";

  NoncurrentExpiryTest() {
    client_.Run(gateway_.buckets.EnableVersioning("bucket"));
    BucketDocument document(gateway_.storage, bucket_, kLifecycleDocument);
    client_.Run(document.Write(kRevision));
  }

  // Returns all versions, oldest first.
  std::vector<ObjectInfo> PutVersions(size_t count, const std::string& data) {
    for (size_t index = 0; index < count; ++index) EXPECT_EQ(client_.Run(gateway_.Put(data)), kOk);
    std::vector<ObjectInfo> versions = client_.Run(ListKeyVersions(gateway_.storage, keys_, 10'000));
    std::ranges::reverse(versions);
    return versions;
  }

  // Only versions with the data "due" are due.
  void Expire(std::vector<ObjectInfo> successors) {
    const std::function<bool(const ObjectInfo&)> is_due = [this](const ObjectInfo& version) {
      ++examination_count_;
      return version.size == 3;
    };
    client_.Run(DeleteOlderVersions(gateway_.storage, permission_, keys_, std::move(successors), is_due));
  }

  void MakeUnreadable(ObjectInfo& version) {
    version.metadata.clear();
    client_.objects.at(version.key).info = version;
  }

  TestCluster cluster_;
  FakeClient& client_ = cluster_.client;
  TestGateway& gateway_ = cluster_.first;
  const BucketIdentity bucket_ = client_.Run(gateway_.buckets.GetCurrent("bucket"));
  const VersionKeys keys_{bucket_, GetName().key};
  RulePermission permission_{gateway_.storage, gateway_.buckets, bucket_, kRevision, /*max_read_age=*/24h};
  size_t examination_count_ = 0;
};

TEST_F(NoncurrentExpiryTest, WorkForOneSuccessorDoesNotGrowWithTheVersionsThatStay) {
  Expire({PutVersions(200, "stays").back()});
  const size_t first_count = std::exchange(examination_count_, 0);
  Expire({PutVersions(800, "stays").back()});
  EXPECT_EQ(examination_count_, first_count);
}

TEST_F(NoncurrentExpiryTest, EachVersionOfABatchIsDeletedOnce) {
  const std::vector<ObjectInfo> versions = PutVersions(200, "due");
  size_t write_count = 0;
  client_.after_write = [&] { ++write_count; };
  Expire(versions);
  EXPECT_EQ(write_count, versions.size() - 1);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::ElementsAre(versions.back().key));
}

TEST_F(NoncurrentExpiryTest, BatchReachesTheVersionBehindItsOldestSuccessor) {
  PutVersions(1, "due");
  const std::vector<ObjectInfo> versions = PutVersions(200, "stays");
  Expire({versions.begin() + 1, versions.end()});
  EXPECT_FALSE(client_.objects.contains(versions.front().key));
}

TEST_F(NoncurrentExpiryTest, ReadableSuccessorReachesAVersionBehindManyUnreadableOnes) {
  PutVersions(1, "due");
  std::vector<ObjectInfo> versions = PutVersions(200, "stays");
  for (size_t index = 1; index + 1 < versions.size(); ++index) MakeUnreadable(versions[index]);
  Expire({versions.begin() + 1, versions.end() - 1});
  EXPECT_TRUE(client_.objects.contains(versions.front().key));
  Expire({versions.back()});
  EXPECT_FALSE(client_.objects.contains(versions.front().key));
}

TEST_F(NoncurrentExpiryTest, OlderSuccessorStandsInForOneThatIsUnreadableOrGone) {
  std::vector<ObjectInfo> versions = PutVersions(4, "due");
  MakeUnreadable(versions[2]);
  client_.objects.erase(versions[3].key);
  Expire(versions);
  EXPECT_THAT(cluster_.GetKeys(kVersionPrefix), testing::ElementsAre(versions[2].key, versions[1].key));
}

}  // namespace
}  // namespace kaskade::gateway

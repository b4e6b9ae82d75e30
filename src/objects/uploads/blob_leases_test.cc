#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// Node 2 holds a blob that no write has used.
class BlobLeasesTest : public testing::Test {
 protected:
  static constexpr NodeId kHolder = 2;

  BlobLeasesTest() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.settings.SetVersion(ClusterVersion::kServersAfter030); });
    Put(cluster_, "other", "value");
    const WriteRequest request = MakeBlobPut(cluster_, {kHolder});
    StageBlob(cluster_, request, {kHolder});
    lease_ = {.id = request.request, .blob = request.request, .key_hash = GetKeyHash(request.key)};
  }

  void SendLeaseRequest(bool is_end = false) {
    cluster_.SendRequest(kHolder, LeaseRequest{lease_, is_end});
    cluster_.RunFor(3 * options_.sweep_interval);
  }
  void DrainHolder() {
    cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
    cluster_.RunFor(15s);
    ASSERT_FALSE(NamesNode(cluster_.row(), kHolder));
  }
  void RestartHolder() {
    cluster_.Crash(kHolder);
    cluster_.Restart(kHolder);
  }
  bool HasBlobAfter(Duration duration) {
    cluster_.RunFor(duration);
    return cluster_.GetStore(kHolder).HasCompleteBlob(cluster_.map().GetGroupOfHash(lease_.key_hash), lease_.blob);
  }
  uint64_t CountGroupsWithTransfers() {
    const std::vector<Counter> gauges = cluster_.Inspect(kHolder, {}).gauges;
    return std::ranges::find(gauges, kUploadGroupsGauge, &Counter::name)->value;
  }

  const GroupOptions options_{.blob_expiry = 20s, .reset_client_timeout = 30s, .silent_client_timeout = 60s};
  ScriptedCluster cluster_{options_};
  BlobLease lease_;
};

TEST_F(BlobLeasesTest, FormerMemberKeepsItsCopyUntilTheLeaseEnds) {
  SendLeaseRequest();
  DrainHolder();
  EXPECT_TRUE(HasBlobAfter(20s));
  EXPECT_EQ(CountGroupsWithTransfers(), 1);
  SendLeaseRequest(/*is_end=*/true);
  EXPECT_FALSE(HasBlobAfter(1s));
}

TEST_F(BlobLeasesTest, LeaseOfASilentClientExpires) {
  SendLeaseRequest();
  DrainHolder();
  EXPECT_FALSE(HasBlobAfter(options_.silent_client_timeout));
}

TEST_F(BlobLeasesTest, LeaseEndsWithItsClient) {
  SendLeaseRequest();
  DrainHolder();
  cluster_.DisconnectClient(kHolder, StatusCode::kIoError);
  EXPECT_FALSE(HasBlobAfter(options_.abandoned_blob_timeout + 3 * options_.sweep_interval));
}

TEST_F(BlobLeasesTest, LeaseOutlivesACrashForAsLongAsAReset) {
  SendLeaseRequest();
  DrainHolder();
  RestartHolder();
  EXPECT_TRUE(HasBlobAfter(options_.reset_client_timeout - 1s));
  EXPECT_FALSE(HasBlobAfter(5s));
}

TEST_F(BlobLeasesTest, ExpiryDeletesTheIncompleteBlob) {
  ++lease_.id.sequence;
  lease_.blob = lease_.id;
  Store& store = cluster_.GetStore(kHolder);
  store.StageChunk(0, lease_.blob, 0, {Bytes::FromString("data"), ComputeCrc32c("data")}, [](const Status&) {});
  SendLeaseRequest();
  cluster_.RunFor(options_.silent_client_timeout / 2);
  ASSERT_NE(store.GetStagedSize(0, lease_.blob), 0);
  cluster_.RunFor(options_.silent_client_timeout / 2 + 1s);
  EXPECT_EQ(store.GetStagedSize(0, lease_.blob), 0);
}

TEST_F(BlobLeasesTest, DownloadBeyondTheLimitStillKeepsTheCopy) {
  for (int index = 0; index < 1024; ++index) {
    ++lease_.id.sequence;
    cluster_.SendRequest(kHolder, LeaseRequest{{.id = lease_.id, .blob = lease_.id, .key_hash = lease_.key_hash}});
  }
  ++lease_.id.sequence;
  cluster_.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  for (int second = 0; second < 20; ++second) {
    SendLeaseRequest();
    EXPECT_TRUE(HasBlobAfter(1s));
  }
  EXPECT_FALSE(NamesNode(cluster_.row(), kHolder));
}

TEST_F(BlobLeasesTest, LeaseYieldsOnAFullDisk) {
  SendLeaseRequest();
  DrainHolder();
  cluster_.GetStore(kHolder).SetSpaceState(SpaceState::kFull);
  EXPECT_FALSE(HasBlobAfter(3 * options_.sweep_interval));
}

TEST_F(BlobLeasesTest, OnlyTheChildOfItsKeyInheritsALease) {
  SendLeaseRequest();
  cluster_.SplitGroup(0);
  cluster_.RunFor(15s);
  EXPECT_EQ(CountGroupsWithTransfers(), 1);
  SendLeaseRequest(/*is_end=*/true);
  EXPECT_EQ(CountGroupsWithTransfers(), 0);
}

TEST_F(BlobLeasesTest, UnusedBlobExpiresOnlyWithoutALease) {
  SendLeaseRequest();
  EXPECT_TRUE(HasBlobAfter(2 * options_.blob_expiry));
  SendLeaseRequest(/*is_end=*/true);
  EXPECT_FALSE(HasBlobAfter(5s));
}

TEST_F(BlobLeasesTest, RestartsDoNotPostponeTheExpiryOfAnUnusedBlob) {
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(HasBlobAfter(options_.blob_expiry / 4));
    RestartHolder();
  }
  EXPECT_FALSE(HasBlobAfter(options_.blob_expiry / 2 + 3s));
}

}  // namespace
}  // namespace kaskade

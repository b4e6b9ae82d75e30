#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

TEST(DamagedFileExpiryTest, FilesStayForTheRetentionAndWhileAPayloadIsMissing) {
  ScriptedCluster cluster({.damaged_file_retention = 20s});
  Put(cluster, "key", "value");
  cluster.RunFor(10s);
  EXPECT_TRUE(cluster.GetStore(0).has_damaged_files());
  cluster.Isolate(2);
  cluster.GetStore(2).EvictPayload(0, "key");
  cluster.RunFor(20s);
  EXPECT_FALSE(cluster.GetStore(0).has_damaged_files());
  EXPECT_TRUE(cluster.GetStore(2).has_damaged_files());
  cluster.Heal();
  cluster.RunFor(20s);
  EXPECT_FALSE(cluster.GetStore(2).has_damaged_files());
}

TEST(DamagedFileExpiryTest, FilesStayAfterTheRestartOfAGroup) {
  ScriptedCluster cluster({.damaged_file_retention = 20s});
  Put(cluster, "key", "value");
  cluster.CommitEpoch([](ClusterMap& map) {
    map.groups[0].lineage = map.epoch;
    map.groups[0].lineage_source = map.GetMember(0);
    map.groups[0].term = Term(map.epoch);
    map.groups[0].voters = {map.GetMember(0), map.GetMember(2)};
  });
  cluster.RunFor(40s);
  ASSERT_EQ(cluster.Read(0, "key"), "value");
  EXPECT_TRUE(cluster.GetStore(0).has_damaged_files());
}

}  // namespace
}  // namespace kaskade

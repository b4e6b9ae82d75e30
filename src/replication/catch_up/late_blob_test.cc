// Rule L, on a member that has no space for the records that it has missed.

#include <gtest/gtest.h>

#include "support/node/scripted_blobs.h"
#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

TEST(LateBlobTest, MemberThatSkipsRecordsFreesOnlyTheBlobsOfFinishedPuts) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  const WriteRequest replaced_put = MakeBlobPut(cluster, {0, 1});
  StageBlob(cluster, replaced_put, {0, 1});
  ASSERT_EQ(cluster.Write(0, replaced_put).header.code, ReplyCode::kOk);
  Put(cluster, "key", "newer value");
  const WriteRequest running_put = MakeBlobPut(cluster, {0, 2});
  cluster.Isolate(2);
  cluster.Restart(2);
  StageBlob(cluster, replaced_put, {2});
  StageBlob(cluster, running_put, {0, 2});
  MemoryStore& store = cluster.GetStore(2);
  store.LimitFreeBytes(0, 64 << 10);
  cluster.Heal();
  cluster.RunFor(5s);
  ASSERT_FALSE(store.Lookup(0, "key"));
  EXPECT_EQ(store.ListUnusedBlobs(0), std::vector{running_put.request});
}

}  // namespace
}  // namespace kaskade

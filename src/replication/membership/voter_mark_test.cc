// Rule E: before a swap of the voters, a blocking set of the old ones holds the row's epoch on disk.

#include <gtest/gtest.h>

#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

TEST(VoterMarkTest, IsAcknowledgedOnlyAfterASync) {
  ScriptedCluster cluster;
  cluster.Crash(2);
  cluster.GetStore(1).SetBacklogged(true);
  std::optional<TimePoint> mark_time;
  std::optional<TimePoint> acknowledgement_time;
  cluster.SetFilter([&](NodeId sender, NodeId receiver, const Message& message) {
    const auto* append = std::get_if<Append>(&message);
    if (!mark_time && receiver == 1 && append != nullptr && !append->pending_voters.empty()) mark_time = cluster.now();
    const auto* reply = std::get_if<AppendReply>(&message);
    if (!acknowledgement_time && sender == 1 && reply != nullptr && reply->marked_row_version != 0) {
      acknowledgement_time = cluster.now();
    }
    return false;
  });
  cluster.SendRequest(0, cluster.MakePut("key", "value"));  // Node 1 takes neither this entry nor the barrier.
  cluster.CommitEpoch([](ClusterMap& map) { map.groups[0].targets = {0, 1, 3}; });
  cluster.RunFor(1s);
  ASSERT_TRUE(Contains(cluster.row().voters, Member{3, 1}));
  EXPECT_GE(acknowledgement_time.value() - mark_time.value(), ScriptedCluster::kSyncDelay);
}

}  // namespace
}  // namespace kaskade

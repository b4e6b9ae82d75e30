#include "support/node/scripted_cluster.h"

namespace kaskade {
namespace {

// Node 1 ends with a promise for the ballot of the voter at index 2.
TEST(OpenPromiseTest, OutlivesAChangeToTwoVoters) {
  ScriptedCluster cluster;
  cluster.Appoint(2);
  cluster.RunFor(100ms);
  cluster.SetFilter([](NodeId, NodeId, const Message& message) { return std::holds_alternative<Offer>(message); });
  cluster.StartTakeover(1, 2, 0);
  Put(cluster, "key", "value");
  cluster.RunFor(1s);
  cluster.CommitEpoch([](ClusterMap& map) {
    map.groups[0].voters = {map.GetMember(1), map.GetMember(2)};
    map.nodes[0].up = false;
  });
  cluster.RunFor(1s);
  ASSERT_FALSE(cluster.GetTermRequests().empty());
  cluster.Appoint(2);
  EXPECT_EQ(cluster.Read(2, "key"), "value");
}

}  // namespace
}  // namespace kaskade

# A rolled-back node that the leader could not reach never rejoined

**Found by** an independent model tester of the monitors' fixes.

**Cause.** Only the leader tells a node to renew its store ID or to discard its proof. A standby dropped such a request as answered, so it saw no ignored work and never took over.

**Fix.** A reply that a standby withholds counts as requested work for a second. If the node keeps asking, the standby takes over after 1.5 s, as for any other boot.

**Test.** `test_a_rolled_back_node_that_the_leader_cannot_reach_rejoins`.

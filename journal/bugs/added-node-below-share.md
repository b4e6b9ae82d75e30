# An added node stays below its share

**Found by** a model developer who ran the placements of the operator's tests for many seeds. A third node in one of 4 racks got 12 or 13 replicas, for a share of 16, in 0.5% of them. On real processes with 96 groups it got 30 of 32.
The manual says that new nodes get their share. Every group keeps 3 copies in 3 racks.

**Cause.** The node's rack must hold a copy of every group. `BalanceReplicas` moves replicas only directly, from nodes above their share, and stops if the rack already holds all groups of those nodes.

**Fix.** The [balancer of bytes](../balancing-bytes.md) lets a node at its share give a replica to one far below, and refills it in a later step.

**Test.** `tests/cluster/test_share_of_added_node.py`. `PlacementTest.FillsANodeWhoseRackMustHoldEveryGroup` checks 2,000 placements.

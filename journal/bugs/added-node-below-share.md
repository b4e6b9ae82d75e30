# An added node stays below its share

**Found by** a model developer who ran the placements of the operator's tests for many seeds. A third node in one of 4 racks got 12 or 13 replicas, for a share of 16, in 0.5% of them. On real processes with 96 groups it got 30 of 32.
The manual says that new nodes get their share. Every group keeps 3 copies in 3 racks.

**Cause.** The node's rack must hold a copy of every group. `BalanceReplicas` moves replicas only directly, from nodes above their share, and stops if the rack already holds all groups of those nodes.

**Not fixed,** for lack of time. Moves along a chain, as for primaries, would fix it, but copy more data.

**Test.** `tests/cluster/test_share_of_added_node.py`. `test_replace_a_node_and_add_it_again` is not marked, and fails for the same cause in 0.5% of its runs.

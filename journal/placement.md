# Placement: a stored table and one incremental balancer

The balancer of counts that this entry describes was later replaced by [one of bytes](balancing-bytes.md).

## Problem

Replicas and primaries must be within 5% of even, or one group, with 3 copies in distinct racks, and a change of the cluster may
move at most 1.2 times the minimum. At 1,000 nodes a node has 60 replicas and 20 primaries, so the tolerance is 3 replicas and
1 primary.

## Options

- **Pseudo-random placement (CRUSH, rendezvous hashing).** Not built. A node's count is then binomial, with a standard deviation
  of about sqrt(60) = 7.7 replicas, or 13%. It needs an exception table on top, and the map stores a row for each group anyway.
- **A stored table with a greedy balancer.** Chosen. Shares come from dividing by weight with limits (a rack holds at most one
  replica of each group). A slot that is empty or invalid goes to the legal node that is emptiest relative to its share, with
  ties broken at random. Then replicas move directly from nodes above their share to nodes below it. The first placement is the
  same code on empty slots.

## Results

Replicas moved over all steps of 500 groups, against the minimum (`map_test`):

| Change | 12 nodes, 200 groups | 1,200 nodes, 20,000 groups |
|---|---|---|
| Add a node | 46 / 46 | 49 / 49 |
| Replace a node | 50 / 50 | 50 / 50 |
| Drain a node | 50 / 50 | 50 / 50 |
| Add a rack | 120 / 120 | 1,920 / 1,920 |
| Replace a rack | 150 / 150 | 2,000 / 2,000 |
| Drain a rack | 150 / 150 | 2,000 / 2,000 |

The first placement of 20,000 groups takes about 0.15 s on a loaded machine. It runs once, when nothing serves yet. That is as
long as the leader timeout, and at 1,000 nodes a second monitor did compute it too and lost the compare-and-swap.

New nodes wait 10 s for each other before they join. Nodes that joined one at a time would each take a share and hand part of it
on to the next.

On a running cluster (30 nodes in 5 racks, 500 groups, 2,000 operations a second, 1 ms and 8 ms injected), one run each, on a
machine with a load average over 100, so only indicative:

| During | Time to clean | Write p99, max | Read p99, max |
|---|---|---|---|
| Nothing | | 27, 54 ms | 19, 26 ms |
| Draining a rack | 2.8 s | 68, 99 ms | 33, 77 ms |
| Adding it again | 2.8 s | 41, 61 ms | 21, 46 ms |

The drain is above the 50 ms and 30 ms that a rejoin may cost. [membership-changes.md](membership-changes.md) has the cause and the fix.

## Small clusters

The first placement is random. These counts are of 100,000 seeds with 8 nodes in 4 racks and 48 groups, the cluster of `tests/cluster/test_operations.py`.

- **Draining a node** of 18 replicas moved 22 or more in 223 cases. A rack takes only the drained replicas of groups that it lacks, and the rest of its share must come from other nodes. In 122 cases
  that alone raised the minimum to 22. The balancer never made more than 3 moves beyond the minimum, and every node ended within one replica of its share. `test_drain_and_remove` checks both.
- **Adding a third node to a rack** left it with 12 or 13 replicas, for a share of 16, in 474 cases. The rack must then hold every group, and the balancer moves replicas only directly, from nodes above
  their share. This was [a bug](bugs/added-node-below-share.md), and made `test_replace_a_node_and_add_it_again` fail that often. Moves along a chain, as for primaries, would fix it, but copy more than the minimum.

## What failed: primaries

The preferred primary is the first target, so balancing primaries only reorders targets. The test found two faults.

1. A node's share of primaries was a third of its current replica count. That adds the two rounding errors: after a new rack at
   300 nodes, one node led 14 groups where 15.15 was even. The share now comes from the weight. That fixed the 300-node case only.
2. Swapping within one group while it helps stops at a local optimum, where a node is off by 1.02 to 1.13 and all its neighbors
   are off in the same direction. The guess had been that with 40 neighbors this never happens; it happened in 3 of the 12 changes
   at 1,000 and 1,200 nodes. A breadth-first search now shifts one primary along a chain of groups. It runs only if a node is out
   of tolerance, at most 16 times an epoch.

## Full disks

A full node sheds all its groups and then has space, so it would take the same share and fill again. Each time that it fills,
its weight drops to 80%, which converges. Restoring the weight when the disk is under half full was considered and rejected: a
node that is being refilled is under half full for hours.

# Choosing primaries

## Problem

Every change of a primary stalls the group's writes for a peering. The policy must move a primary at once when that ends a stall,
and otherwise rarely. These choices were made by reasoning, and are checked on simulated time in `monitor_test`.

## Decisions

- **Failover goes to the first live voter in succession order**, because that is where clients send overdue writes. A voter is
  passed over only if it is slow, has just returned, was last reported as lagging, is full, or keeps flapping.
- **The first probation is 25 s.** The first value, 15 s, suits a node that is up for 10 s of every 20. A node that is down for 1 s
  of every 20 would have got its primaries back once and lost them again. 25 s covers any flap with a period of 20 s, and costs
  only uneven load for 10 s longer. It doubles with each failure.
- **Primaries return 4 to a node in each epoch**, and only to a member that lacks no payload.
- **At most a third of the nodes are marked slow.** Beyond that the cause is load, and moving primaries adds to it.
- **No voter is evicted while most nodes are down.** After a power cut, the first two voters to return would otherwise drop the
  third just before it boots.

## A bug found by review

A drained primary never left if its first successor was full: the handoff was skipped because the rule "move primaries off full
disks" would have moved it straight back to the drained node. The two rules now agree: a primary leaves a full disk only for a
target, and a handoff takes the least impaired target.

## Stale reports

A primary's "clean" can be older than a replica's restart, which changes no row. A report therefore counts only if the reporter's
map epoch is at least the epoch in which each member last went up or down. `wait-clean` also demands a report from every node
that arrived after the command started, since otherwise it succeeds in the interval between a crash and its detection.

## Rule X twice

A restarted group has two voters, of which only the source has the history. If the source is destroyed before the other has
caught up, the map shows a blocking set, but nobody can report. `declare-lost` therefore also inspects groups whose source is gone
while still a voter, and restarts those in which too few voters have the row's lineage. Found by review.

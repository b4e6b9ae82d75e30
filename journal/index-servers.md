# Index servers

## Problem

A direct page asks every node and confirms every group. [Bounding that path](listing-cost.md) made it harmless, not cheap: 20 pages a second keep 22 of the 24 cores of 1,500 nodes
with 50,000 groups busy, and a page takes 5 s. Only an ordered index makes a page cheap, and a put must not pay for it.

## Options

| Option | Verdict |
|---|---|
| Range shards, with an intent written in parallel with the object | Two more replicated writes for each put. Its model shows a get that returns an object which the next listing omits. |
| An index write before and after the object (Ceph's gateway) | Writes wait for serial syncs and for a second group. |
| An ordered table as the authority | Moves all metadata, and sequential keys overload one range. |
| Cached or prefetched pages | A first page costs as much as before, and a cached one misses writes. |
| Sorted copies of the feed, with a read barrier that all listings share | Chosen. Writes gain no message, and the copy is disposable. |

## Roofline

A page needs one round of polls, one scan and one reply. Costs on the 32-core virtual machine, with injected delay:

| Part | Cost | Limit |
|---|---|---|
| A poll | About 45 µs at the server | 20,000 a second on one core |
| A round | One poll for each node | 15 ms at 300 nodes, 75 ms at 1,500; plus two round trips |
| A page of 1,000 rows | 0.55 ms at the server, and 0.37 ms at the client with the benchmark's check | 1,800 pages a second for each core |

So the page's latency is the rotation, and the nodes' cost stops growing once rounds follow each other. More slices do not shorten a round, since each slice
has groups on every node; they multiply the polls. The design had 16 slices for 2,400 nodes, by the size of their data. One slice for each 150 nodes would send
1,500 nodes 200,000 polls a second, so the sizing rule counts groups, objects and writes instead, and all clients start with the same server of a slice.

## Decisions

**Confirmation is kept for each group.** The first idea was to test all groups when the oldest listing could be due. Under writes some group is always between a
follower's poll and its primary's, so that test never passes. Each reply now raises the round of its node's groups from cached pairs, and a group keeps the tail
keys of the pair that raised it. A tail key may be dropped only while the cursor is complete: a truncated page can pass an entry whose key was changed again.

**The client reads tail keys**, not the server. It knows where the merged page ends, the server needs no client of its own, and an unavailable group is
reported by the code that already did that.

**A sweep instead of counters for each generation.** The design kept usage for each generation and bucket, and dropped old rows in compaction. That adds a
write for each change, and a query would read groups times buckets rows. Here a bucket has one row. After a reset, a sweep deletes the stale rows and subtracts
them, and the usage is marked inexact until then. It reads the whole store, but resets are rare, and the usual one, after a long outage, concerns every group.
The same mechanism drops the groups of a former slice, and it lets the children of a split reset independently.

**One rule omits a group:** it has kept a round waiting for 1 s. That covers copying, lag and partitions. The client, not the server, decides that a page omits too much,
so a server that is cut off from the nodes is left like one that was wiped.

**A single client is not paced.** Polls at a fixed rate would cap paging at that rate. Only while requests overlap is a node polled at most every 10 ms, which keeps
the cost flat on small clusters. With that, paging needed no prefetching, which could not have kept a page right.

**Deleted rows.** RocksDB's collector compacts files with many deletes, but not the write buffer, and not before a flush. So a scan that has passed 8,192 deletes also
compacts its own range. The first listings after a mass delete still pay for it.

## What went wrong

| Finding | Cause | Change |
|---|---|---|
| Idle servers used a whole core each at 300 nodes | A round that was not confirmed after 10 ms started another. A rotation takes longer than that, so each round started the next. | Only the voters of unconfirmed groups are polled again, ahead of the rotation |
| Page p99 438 ms at 1,500 nodes | Probably that each retry during a failover was a whole rotation | The same. At 300 nodes the p99 went from 58 to 45 ms. At 1,500 two later runs had 272 ms and 1.3 s, the latter beside an unexplained read stall of 1.2 s while the host withheld CPU time. A rotation of 75 ms and a failover of over 100 ms leave no room for the target of 150 ms. |
| At 42,000 deletes a second, up to half of the groups were omitted | A page from a voter behind the cursor's source is ignored, and blocked its group for the timeout of 2 s. Followers were also scanned for what the primary was about to push. | Another voter is asked at once; a follower's status waits for the primary's reply; many writes shorten the idle interval. The next run, at 27,000 a second, omitted none. |
| A listing named an unavailable group only after 30 s | Without monitors the request was relayed, and silence on a relayed route did not count | It counts after 2 s |
| The simulator's rows lacked keys | A feed page that a batch had made longer than its limit counted as the last | Fixed in the feed |
| Escaping XML took 28% of the gateway's time for a page | One character at a time | Plain runs are appended whole |

## Open

**The direct path at 1,500 nodes.** With 20 pages a second a run had 138 false takeovers, and runs without listings had 130 and 166. So the 670 of [the earlier run](listing-cost.md#at-1500-nodes) were not
reproduced, and a rack's failure alone causes that many on one machine. Direct listings still fill the nodes' cores, and triple the read p99 outside faults. A window that shrinks to an eighth while a batch takes over twice the lowest latency
was written for that. Its run and the control both exceeded their limit of 80 s, so it is not adopted.

**The sizing rule starts at 10 nodes**, since one client paged about 7 times faster through index servers on 12. The price is 13% of the peak write rate where the index servers take their 2.3 cores from the nodes.
At such rates many pushes do not continue the cursor, and the nodes scan for pages: 51,000 queries for 1.3 million records in one run. That is the next cost to remove.

## Simulator

15% of the seeds have index servers. Each key of each page joins the history, and at the end each server's rows and totals must equal the primaries' records. Random seeds
catch the ten planted bugs of the server and the client, the rarest after about 4,000 seeds. They did not catch a pair with different row versions in 2,300 seeds, so a unit test pins that. A bug that keeps a
confirmation across a reset was not caught in 20,000 seeds and has no test: it needs a reset between a group's confirmation and that of its round.

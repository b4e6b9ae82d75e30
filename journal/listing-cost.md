# What a listing costs other requests

## Problem

A page asks every node, and each node confirms the term of every group that it leads. On release 0.2.0, 2 to 4 listings a second raised the write p99
of 1,500 nodes from 40 ms to 6 s, with 14,000 false takeovers. Only an ordered index makes a page cheap. This entry is about making the path without
one harmless, with the wire format and the read rule unchanged.

The figures come from a shared machine with 32 cores and a load average of 7 to 135. Counts and CPU times are usable; latencies are rough.

## Causes

1. **The client's loop.** A stream that was silent for 0.5 s became one stream for each group, so that a timeout could name one. Each reply then scanned
   all streams, and a rate limit made each scan send almost nothing.
2. **The node's budget missed most of the cost.** Barriers started on arrival and were only charged; scans waited. But a barrier is four messages, and 48 of a
   group's estimated 53 µs. So the budget delayed replies without reducing the load, and barriers rarely shared a confirmation.
3. **Late replies started failure checks.** A listing pinged a node after 50 ms through `NodeHealth`. It allowed the ping 50 ms, but the check is shared, and any read
   asks for a takeover a few milliseconds into it. So a node that kept its budget was checked ten times a second.
4. **Bursts.** A client sent 2,048 requests at once, whatever their number of groups. Budgets of nodes do not help where nodes share cores.
5. **Deleted keys.** Tombstones, and later the index's markers, lie in the key order, and each listing passed them all.
6. **ListBuckets** ran two listings beside each read of its index, for gateways of 0244dab, which created buckets without it.

## The client (causes 1, 3 and 4)

| Option | Verdict |
|---|---|
| A lower rate limit | No rate suits both 3 nodes and 1,500 on one machine |
| A window of 1,024 groups, with a queue for each node | Chosen. It slows down with the nodes, and the requests that wait for one node leave together |
| One batch in flight for each node | More sharing, but a long scan would delay every other listing |
| Streams for single groups, with timers | Still 20,000 requests for each listing after a pause |
| Name an unavailable group from the map, or by halving a refused request | Chosen. A stream stays whole, and retries only the group that it has isolated |

A batch leaves the window after 100 ms, so silent nodes leave a floor of 10,000 groups a second. 32 listings run, and the others wait without state for any group. Once the oldest has waited
for half its timeout the newest starts first, since otherwise each would start just before its timeout. One step handles streams of 2,048 groups; only the start of a listing
reads every row. A late reply causes a plain ping, and only 100 ms of silence to it starts a check. Requests for rows are limited to 20,000 a second, and carry their group in their tag.

One gateway thread, 96 nodes and 16,000 groups; 8 listings start during a pause of all nodes for 0.7 s:

| | Gateway CPU | Longest get | Failed requests |
|---|---|---|---|
| Before | 23.5 s | 13.6 s | 7 |
| After | 0.2 s | 0.7 s | 0 |

## The node (cause 2)

Barriers are now steps in the queue of the scans. Those that wait for one group start together, and are charged once. A later barrier only reads a newer state.

| Option | Verdict |
|---|---|
| Refuse beyond the budget | Clients of 0.2.0 repeat after 2 ms |
| Barriers before scans, or after them | Either starves the other |
| Confirm with one follower, and with the other after a delay | Would halve the messages, but adds a timer to every primary read. Not built |
| Pair reads for whole nodes | 4 messages a node instead of 4 a group, but a new message and read rule. The index's polls are that |

The first version queued requests for groups that the node no longer led. Hung reads can stop the queue, and without monitors only a refusal makes a client look for the new primary, so that check is now first.

## Results

48 nodes, 1,600 groups, 1 ms messages, 8 ms syncs, and 1,000 other requests a second for 8 s. Each row is one run. Without listings the read p99 is 4 ms (6 to 10 ms through S3), and no takeover occurs.

| Listings a second | Version | Load | False takeovers | Read p99 | Page p50 | Node CPU for each request (0.5 ms without listings) |
|---|---|---|---|---|---|---|
| 50 | Before | 31 | 1 | 23 ms | 107 ms | 5.7 ms |
| 50 | Client alone | 7 | 0 | 4 ms | 344 ms | 2.6 ms |
| 50 | Client and node | 43 | 0 | 14 ms | 29 ms | 3.3 ms |
| 400 | Before | 28; 65; 123 | 45; 208; 1,704 | 8.1 s; 3.9 s; 2,054 requests failed | 3.5 s; 15 s; failed | 20; 4.4; 14 ms |
| 400 | Client alone | 14 | 0 | 8 ms | 8.0 s | 1.4 ms |
| 400 | Client and node | 48; 76; 135; 44 | 0; 0; 11; 0 | 16; 49; 81; 9 ms | 7.1; 8.5; 12; 6.2 s | 3.1; 3.5; 3.0; 4.3 ms |
| 50, S3 | Before | 63; 197 | 453; 1,528 | 0.8 s; 12 s | 8.6 s; 10 s | 3.5; 3.9 ms |
| 50, S3 | Client and node | 34; 31; 53; 237 | 1; 0; 46; 263 | 12; 11; 95; 725 ms | 38; 42; 75; 926 ms | 4.4; 4.2; 3.8; 2.2 ms |

So the client's change protects other requests, and the node's change gives listings their latency back. 400 a second is over twice the capacity, and the rest wait. No run had a false down mark.

**Not settled.** 96 nodes and 3,200 groups with 200 listings a second had no false takeover. With a rack's loss of power and its 30,000 probes a second they had 16 to 107 in 7 runs, against 0 to 5 without
listings. The first guess was a long step of the client. But its threads used under 40% of a core, and waited in the run queue for up to 0.78 s of each second, so those runs are void.
`workloads/listings-large-cluster.json` asks the same of 1,500 nodes. The window is for each client, so many clients can still saturate cores that nodes share.

## Deleted keys (cause 5)

| Option | Verdict |
|---|---|
| A key space for tombstones | A new format, and the markers of the deleted puts would remain |
| A flag for blocks without a put | Their markers hide puts of older runs, which a scan must still pass |
| Merge runs when scans meet many markers | Tombstones must stay for catch-up |
| Remember ranges without a put | Chosen |

Scans add the ranges that they find, 64 at most for each group, and a put splits its range. They are only in memory. Three nodes, and listings of an emptied prefix through S3:

| Deleted keys | Before | After: the first listing | After: later ones |
|---|---|---|---|
| 0 | 2 ms | 3 ms | 2 ms |
| 30,000 | 29 ms | 14 ms | 3 ms |
| 300,000 | 257 ms | 256 ms | 3 ms |

A loop that lists and deletes is now linear. The first listing after a mass delete, a restart or a change of primary still pays once. Deleted keys that alternate with live ones in over 64 runs are passed
again, but there a page ends at its limit.

An independent test found no omitted key. Every record enters a table through `RecordTable::Set`, and a deleted group loses its ranges with its table. A unit test writes into a remembered range by
each mutation of the store; without the split, all its cases fail but the group's return. The store's model test also passes with ranges of a single key, and `test_times_and_listings.py` compares listings through failovers and refills.

## ListBuckets (cause 6)

A complete index now answers alone, which saves two listings of every group. Only an incomplete one, before the first sweep or after a loss, needs them.

The listings had hidden a gap in the sweeper. It marked replicas as complete with only the buckets whose *primary* record it had listed. After a loss of that record and of 4 replicas, ListBuckets could omit
a bucket until a later step or pass. The sweeper now also adds the buckets of surviving copies and of the other replicas, in the write that sets the mark.

## At 1,500 nodes

`workloads/listings-large-cluster.json` offers 20 pages a second to 1,500 nodes with 50,000 groups on one 32-core machine, through a
rack's crash and return. Release 34df209 and commit 30baef3 ran alternately, three times each, with a limit of 110 s for a run of 25 s.

| Run | CPU-seconds that the host withheld | Result |
|---|---|---|
| 34df209, all three | 135, 268, 1,928 | Did not end |
| 30baef3, first | 112 | No failed request or false down mark, but 670 false takeovers. Read p99 34 ms, write p99 50 ms, page p50 7.9 s. Write stall p99 130 ms at the crash, 264 ms at the return. |
| 30baef3, second and third | 2,225, 1,809 | Did not end. The host withheld half of the cores, so these say nothing about the code. |

So the collapse is gone in the one usable run, but listings that saturate the cores that all nodes share may still cause takeovers. That run has no control without listings.

## 18 million keys through index servers

The target was 200,000 keys a second for one client over 20 million keys, and no run had passed 3 million. This is one run of the steps of `tests/measure_listings.py` on commit 896924b8: 6 nodes in `/dev/shm`,
one slice with 2 index servers of 1 GiB each, objects of 8 bytes and no injected delay. The 32 cores were shared with builds and tests.

The cluster took 1 KB for each key, so I stopped the preload at 18,386,055 keys to stay under 20 GB. For the same reason the lagging server missed 300,000 keys, not a tenth.

| Step | Load average | Result | With 1 million keys, at a load of 140 |
|---|---|---|---|
| One client pages through all keys, twice | 110 to 122 | 359,000 and 370,000 keys a second | 453,000 |
| 1,000 random pages | 110 | p50 2.4 ms, p99 5.9, longest 9.6 | 2.0; 5.0; 13 |
| The same with the first server killed | 109 | 2.4; 6.8; 14 | 2.1; 6.1; 8.1 |
| That server is wiped, and copies the slice to a disk | 81 to 109 | 148 s, or 124,000 keys a second | 6.7 s |
| 53,283 random pages during that copy | | 2.3; 10; 37 | 2.2; 9.3; 17 |
| Only that server runs, and its 441 MiB of files are evicted from the page cache every 20 ms | 78 | 2.7; 12; 30 | 2.4; 6.8; 20 |
| The other restarts 300,000 keys behind | 78 | Current after 3.4 s; pages 2.9; 14; 26 | 2.2 s for 100,000 |
| One client pages through that server alone | 78 to 92 | 438,000 keys a second | 431,000 |

Each pass returned as many keys as `usage` counted, and each random page had 1,000 keys and ended at the same key as in the first pass. The copying server's peak memory was 784 MiB.

So the rate is 1.8 times the target, and a page costs about the same at 18 times the size. The copy is nearly linear, and at this rate the design's slice of 4 billion keys would take 9 hours, not 5.
The keys are sequential and compress to 25 bytes a row, so these files fit in the server's memory: the run says nothing about a server whose data is 10 times its memory.

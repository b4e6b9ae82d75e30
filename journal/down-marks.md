# Down marks off the critical path

## Problem

With takeovers, a write waited for the monitor's verdict only where a ballot is impossible: during a voter change, beside a voter that has not caught up, and with 2 voters. The detector was still
built for every failover: a 70 ms timeout, made safe by three estimators (cluster lag, round trips by rack, retracted reports), 22 timers and 10 verdict branches. `failure-detector.md` tells how each was added
after a false mark. It was fast enough to do harm:

- On separate machines, a rack with 200 ms of delay was marked down 59 to 192 times in 13 s.
- A killed rack stalled writes longer than a paused one, 52 to 61 ms against 46. Its mark was committed after 23 to 45 ms, and the publication and the takeovers of all idle groups collided with those that writes waited for.

## Options

| Option | Verdict |
|---|---|
| One long timeout | A primary's failure in the three states would stall for a second, against 50 or 150 ms on commit 0244dab |
| A short timeout on a member's request | Keeps the estimators, since a short timeout without them fails in an overload during a rebalance |
| The ineligible voter asks for a term, on the trigger of rule T | Chosen. A term is safe at any time and concerns one group, and the trigger already copes with load. |

A group with 2 voters has no third voter to probe, and needs a new member, which only a mark provides. The monitor sees such rows in the map, so their voters get a short timeout of 200 ms, and none after a refusal.
The same rule covers a cluster in the middle of its upgrade, and keeps the serial baseline from looking slower than it is. It is slower than the old 70 ms. Two waits behind the mark were removed in return: the
policy tick that finds a new member (200 to 700 ms), and the 200 ms between epochs before its promotion.

One notion replaced the control probes, the lone-witness rule and the loss estimator: a *witness* has answered a probe that was sent after its report had lasted for the timeout. The answer travels on the connection
of the report, so no retraction can be in flight. Witnesses are probed only then, so an overload in which every report is retracted costs the monitor no probes of reporters.

One estimator is left, for each node: the decaying maximum of its lag and its round trip. Without the round trip, a delayed voter of a 2-voter group would be marked down again after each return.

## What the late mark had hidden

| Who relied on the mark | Now |
|---|---|
| A primary admits a restarted voter on the third voter's confirmation, and waited 200 ms for a third voter that had failed | It asks for a term once that voter is overdue or disconnected |
| A new primary resumed the voter change, and could replace a working voter while it kept the failed one | It drops no following voter while it would keep one that lags |
| A successor asked the monitors 50 ms after the mark, unless the third voter had offered | It waits until the map has reached every node |

## False marks

| Case | Marks |
|---|---|
| 12 nodes on 2 cores of a busy machine, at 80% of a closed loop's rate with 8 s at twice; long and short timeouts, two runs each | 0 |
| The same on a 100 Mbit/s loopback that dropped 8% of the packets; two runs each | 0 |
| There, a closed loop of 16,384 requests; a partition timeout of 3 s, then 6 s; one run each | 3, then 0 |
| 24 nodes, a rack with 200 ms of delay for 13 s, then a rack and a node with 400 ms | 0 |

I expected lost packets to be the danger to the *partitioned* verdict. It was queues: the probes to the busiest node waited for over 3 s behind appends, while the monitor's own connection was empty. A link that queues for over 6 s still causes a mark.
Retracting a report on any reply would close that, but a node that hears no peer also sends replies, unasked.

The price is in cases that no write waits for: an idle node that cannot receive is marked down after about 8 s instead of 1.5.

## Stalls

Three alternating runs on a quiet 32-core machine, with 1 ms messages and 8 ms syncs. Cells are the write stall p99 in ms; with 2 voters, the longest write.

| Workload | Fault | 0244dab | Now |
|---|---|---|---|
| `stall-voter-change` | Killed | 41, 37, 39 | 53, 46, 51 |
| | Paused | 144, 141, 141 | 62, 65, 66 |
| `stall-catch-up` | Killed | 79, 79, 80 | 39, 43, 40 |
| | Paused | 181, 188, 185 | 50, 50, 46 |
| `stall-two-voters` | Killed | 753, 740, 767 | 116, 109, 130 |
| | Paused | 1,263, 1,284, 1,257 | 382, 391, 404 |
| 12 nodes | One hears no other node | 213, 208, 214 | 1,075, 907, 1,258 |

Two cases are slower than on 0244dab. A node killed during a voter change costs about 12 ms more; the cause was not traced. The other is a node that answers clients and monitors but hears no peer:
the old detector marked it down within 200 ms, and now only overdue writes reveal it.

The gains in the last two workloads are not this change's alone. Catch-ups start 50 ms sooner, so some may have finished before the fault, and groups with 2 voters have since been given stand-ins in a rack outage.

At 1,000 nodes, two of three runs were disturbed (controls of 41 and 50 ms). In the third the control gave 24 ms, a killed node 37, a killed rack 68 and a paused rack 41.
So the later mark did not bring a killed rack down to its 50 ms, and the collision was not the only cause.

## Deleted paths

Commit d53a2b2 is the last with each of these, unless another is named.

| Path | Why it no longer pays |
|---|---|
| The arbiter's estimators, its crash rule by the resets of two observers, the probing of a whole rack, and the tracking of stale connections | They made a 70 ms timeout safe |
| Standby monitors sharing the publication of a large epoch | A rack's failure changes no row. `map-publication.md` could not distinguish the variants even when it did. |
| Voters before primaries in the publication, and a down mark at once to all voters of the node's groups | The second was the burst that collided with the takeovers |
| The client's hints to all voters about any suspect (last in c164051) | They only hastened the mark. The hint to the third voter remains, as the trigger. |
| 50 ms before an epoch reaches unaffected nodes (last in e5db8ce) | It protected the failover, and kept a restarted voter behind for 50 ms longer |

The child process that holds a node's memory stays. Without it, a killed rack stalled writes for 108, 77 and 94 ms in three quiet runs, against 68 in the one quiet run with it. A single node of about 20 MB did not need it (32 to 36 ms).
A node of 200 MB would reset its connections after 34 ms (`crash-detection.md`), and so count as silent.

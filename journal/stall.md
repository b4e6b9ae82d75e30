# The stall: what is in it, and what was taken out

## Floors

With 1 ms messages and 8 ms syncs. A sync often waits for the one in progress, which adds up to 8 ms.

| Step | Floor | Measured, 300 nodes |
|---|---|---|
| Crash to map: the reset, then a commit | 11 ms | 20 ms |
| Silence to map: a hedge, a probe by a voter, a probe by the monitor, a commit | set by the timeouts | 122 ms |
| Map to write: delivery, report, append, sync, acknowledgement, reply | 13 to 21 ms | p50 20 ms, p99 24 to 27 ms (60 nodes) |

So map to write is at its floor, and what is left of the write stall is detection.

## Each serial step by itself, on real processes

60 nodes, 1,000 groups, 1,500 operations a second plus probes; three node kills in a run, of which the median counts; one run on each of three
8-core machines. Map to write, p50 and p99 in ms:

| Steps | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| None (pipelined) | 20.1, 23.6 | 21.4, 25.9 | 21.9, 24.0 |
| Peer on every change | 20.9, 26.3 | 23.2, 26.1 | 30.0, 35.3 |
| Query info | 21.4, 24.7 | 24.3, 27.9 | 22.8, 27.0 |
| Fetch the log | 20.4, 27.2 | 21.2, 25.3 | 22.3, 24.9 |
| Query missing sets | 21.9, 26.1 | 21.9, 23.8 | 21.6, 26.6 |
| Sync the map | 33.8, 38.1 | 36.4, 40.9 | 34.6, 40.9 |
| Activate | 37.4, 39.6 | 37.6, 44.6 | 42.0, 48.0 |
| Record at the monitor | 55.0, 58.7 | 58.1, 64.5 | 60.9, 70.7 |
| All (`--peering serial`) | 82.9, 90.2 | 87.0, 95.9 | 94.7, 116.1 |

The exchanges cost almost nothing, partly because logs rarely differ and the fetch and the query are then skipped, as in Ceph. The three steps that
write something down are the stall. Recording at the monitor cost 35 ms where the count in `peering.md` says 12; probably the requests of the
groups arrive apart, and most wait for a commit in progress. With all steps, a *rejoin* stalls writes for 94 to 114 ms against 35 to 46 ms.

## Slopes

Map to write p50 in ms, the median of the same three machines:

| One-way delay, with 8 ms syncs | 0 | 1 | 2 | 4 | Slope |
|---|---|---|---|---|---|
| Pipelined | 17.0 | 21.4 | 25.3 | 35.8 | 4.7 messages |
| Serial | 67.1 | 87.0 | 109.6 | 142.3 | 19 messages |

| Sync, with 1 ms delay | 0 | 4 | 8 | 16 | Slope |
|---|---|---|---|---|---|
| Pipelined | 8.3 | 13.5 | 21.4 | 31.4 | 1.4 syncs |
| Serial | 35.6 | 62.0 | 87.0 | 139.3 | 6.5 syncs |

The design has 5 messages (map, report, append, acknowledgement, reply) and 1 sync. The other 0.4 sync is the wait for the one in progress.

## A rack on one machine

1,000 nodes on 32 cores at 40,000 operations a second use 60% of the machine, and the probes of a rack fault add 30,000 operations a second. Any
extra message then adds to every wait. Write stall p99 for a rack kill, one run each; the workloads were shortened in different ways:

| State | Write stall | Read stall |
|---|---|---|
| The generator starves (`wake-ups.md`) | 3,513 ms | 3,519 ms |
| Nodes at nice +19 | 606, 782 ms | 512, 786 ms |
| The read hedge delay may exceed 15 ms; a node sends 8 probes at once instead of 48 | 375 ms | 326 ms |
| Hints only after an unanswered ping; hedges are free only for a rack's worth of suspects; probes cost more on a lagging node; fewer redials and status reports | 227, 254 ms | 172, 200 ms |

The profile of the transient showed no hot spot. Counting messages by type did: in the 100 ms after the kill there were 4,800 probes, 1,400 hints,
2,300 connection attempts and 50% more read requests, nearly all about *healthy* nodes that were merely slow. Each defence against a silent node was
a positive feedback under a shared CPU. The changes of the last row were not measured apart.

Fewer probes from the nodes slow the detection of a silent rack, so the monitor now probes the whole rack of one silent node. Its own probes to all
40 nodes then start within 50 ms of the fault. A silent rack 6 s after a rack restart still took 500 ms to the map: the timeouts were stretched by the
round trips of that restart, which halve every 2 s.

The full-length workload then gave 289 ms. Two more runs gave 428 and 399 ms after one more change: the test bed restores a node's priority before it kills
it, so that it dies promptly. That took the time to the map from 130 ms to 102 and 83 ms, and may have made the stall worse by concentrating the work; one
run against two does not settle it.

One of these runs reported 4,686 ms from map to write although no write waited over 514 ms. Primaries were handed back in that window, and each got a single
probe, which could reach the old primary before the map did. With 4 probes the figure did not recur.

On separate machines (`scale.md`) map to write for a rack was 19 ms in the last run, so what remained here was mostly the shared machine.

### The second attempt

I had written that the profile showed no hot spot. It did, once the steady state was subtracted from it. With the probes running, the nodes leave about 3 cores
free, so each core-second of failover work is 300 ms of stall. A trace of every message, by type and by 20 ms, gave the rest:

| Cause | Before | Change | After |
|---|---|---|---|
| Every node decoded, stored and applied all 800 changed rows, of which 2 or 3 concern it | 0.5 core-seconds | It parses them, applies its own, and keeps the bytes for clients. The others are applied 1 to 2 s later, or before a snapshot. | 0.03 for the parse |
| Every peer of a dead node redialled and probed it | 3,000 dials, 2,000 probes | After a reset, a node leaves the peer to its observers for 200 ms. A primary with another follower reconnects later. | 650, 800 |
| Health reports of all primaries | 1,400 messages | Postponed by 400 ms after a reset | 0 |
| `bench` read the counters of all nodes at once, every 1.1 s | 1,000 wake-ups | 25 nodes every 25 ms | |
| A client pinged each node whose read was overdue | 1,300 pings in 40 ms | The overdue read is the ping | 280 |
| For each reset and each changed node, a node visited all of its 60 groups | 0.08 core-seconds | An index of groups by peer | |
| Unaffected nodes all got an epoch 100 ms later | A burst of 1,000 wake-ups | Spread over 180 ms | |

Write and read stall p99 of a rack kill, one run each on 30 cores, with the host's noise on top:

| State | Write stall | Read stall |
|---|---|---|
| Start | 432, 442 | 348, 391 |
| No hand-off for a sync (`wake-ups.md`) | 264, 424 | 203, 348 |
| And partitioned cores, without the table above | 194 | 143 |
| The first four rows of the table, without partitioned cores | 178 | 114 |
| Both | 114 | 68 |

Three alternating runs of `workloads/rack-failover.json` on 32 cores, release 0.1.0 against commit 88d4eaa, gave write stalls of 264 to 360 against 111 to 185 ms for
the kill, 311 to 762 against 49 to 103 for the return, and 391 to 819 against 295 to 299 for the silent rack.

- **Other partitions of the cores** (26 for nodes, or nodes on all of them) were no clear gain in six noisy runs each, and most made the generator lag.
- **The lazy rows had a bug that the simulator found in 21 of 3,406 seeds.** A node deletes a group when the map's row omits it and is the newest that it knows.
  If a message had already brought a newer row, that row later arrived as another node's and was skipped, so the copy stayed for ever. A row is now urgent for
  as long as the node holds the group.
- **Rejected: a message with only a node's own rows.** Without the node records, a new primary would keep sending to the dead one. It would also have needed
  a new message type, while parsing lazily keeps the wire format.
- **Letting killed nodes die at nice +19** made their work compete less, but some took 180 ms to close their sockets, and the map took 8 epochs instead of 3.
  They die at normal priority, and only the release of their memory runs at idle priority.

### The third attempt

[Copysets](copysets.md), a later release of a dead node's memory, and [the test bed's scheduling](wake-ups.md) together. Three alternating runs of `workloads/rack-failover.json` on a quiet host, p99 in ms:

| | fe821d6 | 84024ae |
|---|---|---|
| Crash: map to write | 93, 84, 124 | 46, 44, 47 |
| Crash: write stall | 124, 112, 125 | 82, 81, 80 |
| Crash: read stall | 84, 82, 100 | 19, 21, 19 |
| Return: write stall | 91, 58, 50 | 32, 32, 32 |
| Return: read stall | 72, 29, 44 | 16, 14, 17 |
| Return: time to clean, s | 2.4, 1.5, 1.6 | 1.2, 1.2, 1.2 |
| Silence: map to write | 116, 58, 67 | 38, 43, 46 |
| Silence: write stall | 295, 217, 215 | 184, 191, 205 |
| Silence: read stall | 118, 36, 44 | 27, 26, 30 |
| Node CPU for each operation, µs | 289, 268, 272 | 238, 240, 245 |

Two protocol changes were therefore not built. A voter that has a new term but none of its entries could still answer reads under the old row, which would save two messages of waiting. And a new primary
could send its first append before any report, which would save one, but would have to withdraw entries of its own term if the voter's log is newer.

## Catch-up before payloads

After a long outage, payload recovery of the first groups competed with the metadata of the others on the same event loop. Limiting recovery to one
request while any catch-up runs took the time to current metadata from 12.9 s to 11.7 s on the same machine, and the time to clean from 24.8 to 28.3 s.

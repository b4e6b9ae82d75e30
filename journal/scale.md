# Separate machines: what broke

Virtual machines whose traffic passes through a user-space tunnel, one thread on each machine. The round trip is about 2 ms, and syncs are real.
Their processors differ by up to a factor of 2.

## Six machines, faults from outside

12 nodes on 6 machines of 2 cores, 2 generators, 2,000 operations a second with objects up to 64 MB, for 150 s. Faults: a power loss that drops unsynced
writes, a partition of the monitor leader's machine, a one-way partition, a frozen machine, a disk capped at 20 operations a second, 5% packet loss, and
clocks stepped by an hour in both directions on servers and on a generator. Result: 0 violations and 0 failed requests in 1.07 million, and write stalls
of 106 to 383 ms at p99. The machines ran at 80% CPU, so the run is void as a measurement (generator lag 21 ms). It had one false down mark.

## 1,200 nodes on 30 machines

The cluster was clean 6 s after its processes started.

**The peak of 1.08 million operations a second could not be offered.** The tunnel thread saturates at roughly 5,000 operations a second for a generator,
and at about 2,000 for a rack, and then drops packets.

| Offered | Result |
|---|---|
| 18,000 | Read p99 11 ms; machines 14 to 59% busy, of which the nodes are 2 to 10% |
| 45,000 with dense probes | Node faults stalled writes for 71 ms. The rack's probes saturated their generator's tunnel, and 9,630 requests timed out. |
| 60,000 | Sustained without a failure, at a read p99 of 819 ms |
| 150,000 | 49,500 completed, and 939,000 requests timed out after 20 s. 3% of a generator's segments were retransmissions. |

No run had a violation. The last one shows that a network which drops packets is an overload that the client's window (`overload.md`) does not prevent:
56 clients may have 229,000 requests in flight.

**Two bugs that only a real partition showed.** The injected partition holds bytes back, and keeps connections alive. A real one does not.

1. Connections time out on one side during the partition. After it heals, the other side's next segment is answered with a reset, which the detector took
   for a crash. About 30 of the 40 returned nodes were marked down again. Now a node that has just returned needs a *refused* connection, and its own
   reports of resets do not count.
2. Then 4, 6 and 18 false marks remained in three runs, now as "partitioned". They were true in a way: connections to the returned nodes were in TCP's
   exponential backoff, and stayed silent for seconds. A node that is marked up now has its stalled connections replaced. The next run had none.

## Three sizes

15 operations a second for each node, 1 KB objects, one run each. Stalls are the worst p99 of the node faults (a kill and restart, and a node that flaps
twice), and of a rack that is cut off.

| Nodes | 200 | 600 | 1,200 |
|---|---|---|---|
| Read p99, write p99, ms | 8.7, 21 | 10, 20 | 11, 18 |
| Node: write stall, read stall, ms | 46, 26 | 54, 39 | 78, 58 |
| Silent rack: write stall, read stall, ms | 161, 13 | 190, 25 | 209, 47 |
| Silent rack: map to write, ms | 114 | 141 | 95 |
| Busiest monitor: percent of a core, KB/s of TCP | 2, 31 | 3, 90 | 5, 179 |

The rack's probes ran every 250 ms, so its stalls are lower bounds by up to that much for a single group. A second run at 1,200 nodes, after the second
fix, gave a write stall of 416 ms, a read stall of 53 ms and 19 ms from map to write; its nodes were detected over a longer time.

The monitors' traffic grows in proportion to the nodes, and their CPU more slowly. Nothing measured grows faster than the cluster.

## Beyond 1,200 nodes (extrapolated)

- **Every node and client holds the whole map**, about 120 bytes for each group. At 12,000 nodes that is 24 MB, more than an idle node uses now.
- **Every epoch goes to every node.** A rack's epoch of 28 KB to 12,000 nodes is 340 MB from 3 monitors, about 90 ms on 10 Gbit/s links. Failures also
  become 10 times as frequent, so this traffic grows with the square of the cluster. It is the first limit; nodes would have to get only their own rows.
- **A client has a connection to every node** that it uses, and a listing asks all of them.
- A node's own work does not grow: it has about 100 peers and 3 observers at any size.

# Batching: when a busy client sends

## Problem

On `workloads/peak-mix.json` (12 nodes, 10 client threads, 2,048 requests in flight, 32 cores) the clients spent 42% of their time in
`sendto`, and 7 to 9 cores were idle. The nodes were saturated and the clients were not. So each reply batch of a node woke a client,
which answered with a few new requests, spread over as many connections: 1.2 to 1.4 TCP segments for each operation. The node paid
for the wake-up, 9% of its loop.

[transport.md](transport.md) had rejected a minimum interval between batches. That version had one fixed interval for every process,
turned on by the event rate alone, and lost a third of the throughput at 128 requests in flight. The client's CPU was not recorded.

## Design

Only clients wait (`src/client/library/batch_pacer.h`), since a saturated node batches by itself. The interval is a quarter of the mean
latency, which Little's law gives from two counters, and at most 0.5 ms. It is zero unless it would collect 8 requests. So it needs 32
requests in flight and 16,000 a second on one client, and a lightly loaded client never sleeps. The thread sleeps outside `epoll`, so a
node's `send` wakes nobody.

## Measurements

One build with the limits as variables; 2 s of load on 150,000 objects; runs in one alternating series.

| Longest interval | Thousand ops/s | Node µs | Client µs | Segments for each operation |
|---|---|---|---|---|
| None | 596, 602 | 22.4, 22.5 | 13.5, 13.1 | 1.29, 1.18 |
| 0.3 ms | 680 | 20.4 | 10.9 | 0.92 |
| 0.7 ms | 668 | 20.6 | 9.5 | 0.71 |
| 1.5 ms, half of the latency | 626 | 22.2 | 8.5 | 0.66 |
| 0.3 ms, Reno instead of BBR | 672 | 20.8 | 11.1 | 0.95 |
| 0.7 ms, Reno | 652 | 20.9 | 9.3 | 0.76 |

Past about 0.7 ms too many of the requests wait in the clients, and the nodes' batches shrink. The limit of 0.5 ms lies between the
two good values. The congestion control makes no difference, and stays the system's.

With pacing, 6 client threads instead of 10 cut the client's cost from 9.7 to 7.6 µs, and left the nodes' unchanged (21.8 against
21.4). The guess that the nodes' cost follows the number of client connections was wrong: what remains is mostly work for each operation
([cpu-per-operation.md](cpu-per-operation.md)).

## 512 requests in flight on ext4

The shape of the comparison with Ceph, on 18 cores; single runs of 3 s, on a day when the machine was a fifth slower than in that comparison.

| | Thousand ops/s | Node µs | Client µs | Read p50, ms | Write p50, ms |
|---|---|---|---|---|---|
| Before all changes of [cpu-per-operation.md](cpu-per-operation.md)'s second round | 161 | 59.5 | 29.7 | 1.60 | 6.2 |
| After | 195 | 52.7 | 23.7 | 1.58 | 5.8 |
| After, 3 client threads, with `perf` running | 222 | 48.7 | 10.7 | 1.50 | 5.3 |
| The same on tmpfs, without `perf` | 305 | 39.2 | 8.5 | 1.43 | 1.9 |

Ten times Ceph's rate is 568,000 a second, which this shape cannot reach with one loop for each node. It needs a mean latency of
0.9 ms, while the syncs of 12 nodes on one virtual disk hold a write for over 5 ms, and 1.16 GB/s of synced journal writes, where the
disk takes 1.55 GB/s sequentially and unbuffered. About 220 reads in flight over 72 connections also leave little to batch.

## Rejected: polling for the reply

At 300 requests a second, a client that polled its sockets for 0.6 ms after each request, instead of sleeping, had a read p50 of 0.57 ms
against 0.58 ms, for 757 against 481 µs of CPU. One run each. Removed.

# CPU for each small operation

## Problem

The targets for 4 KB objects, in CPU time of all nodes, are 15 µs on the 5:1 mix, 48 µs a write and 8.5 µs a read, and
1.08 million operations a second on 32 cores that also run the generator. The mix took about 20 µs, at 650,000 a second.

Unless stated otherwise, figures are from an otherwise idle 32-core virtual machine, by `scripts/measure.py` on
`workloads/peak-*.json` with 3 s of load on 200,000 objects. The host has other tenants: the same build gave 600,000 and
732,000 operations a second within two minutes. Differences under 10% are therefore not established.

## Floor

From the machine's measured costs: a fully batched loopback message costs about 0.15 µs on each side, or 0.6 µs with 4 KB.
The store alone takes 7 µs for a create, and 1.4 to 3 µs for a read.

| | Messages on nodes | Store | Floor | Measured |
|---|---|---|---|---|
| Read | 3 small ends, 1 large | 1.4 to 3 µs | 2.5 to 4 µs | 7.6 to 8.7 µs |
| Write | 5 small ends, 5 large | 3 × 7 µs | 25 µs | 49.5 to 52.7 µs |
| Mix | | | 6 to 7.5 µs | 19.5 to 21.1 µs |

The measured read and write alone add up to 15.5 µs on the mix. The mix costs 4 µs more, probably because its batches of
each kind are smaller.

## Profile

Share of node CPU on the mix (6 nodes, loaded machine): `sendto` 16%, `pwritev` 11%, `pread` 10%, `recvfrom` 4%. In user
space: `malloc` and `free` 7%, the record table 7%, encoding 3%, `memcpy` 3% and CRC 2.5%. No other function reaches 2%.
Trivial functions such as `Group::Admit` rank high, which points to cache misses, not instructions.

The first guess was that the hot key's primary saturates. On this workload that is wrong: uniform keys give the same rate
(639,000 to 718,000 against 634,000 to 692,000), and the 12 loop threads together used 12.0 cores, so all were busy.

## Tried

| Change | Without, node µs | With, node µs | Kept |
|---|---|---|---|
| Encode small fields into a buffer, and append it once | 24.4, 22.0, 28.8 | 21.8, 20.9, 20.9 | Yes |
| jemalloc, preloaded in nodes and generator | 22.0, 18.7, 21.8, 20.9, 20.9 | 19.3, 18.5, 21.3, 20.0, 21.0 | No |
| jemalloc on transparent huge pages | 22.0, 18.7 | 21.6, 18.2 | No |
| glibc's heap on transparent huge pages | 22.0, 18.7 | 18.2, 18.4 | No |
| Link-time optimization | 22.0, 18.7, 19.7 | 19.6, 19.2 | No |
| 7 generator threads instead of 10 | 21.8, 20.9, 20.9 | 19.8, 20.6, 19.7 | An option |

- The encoder's "without" runs of 24.4 and 28.8 were disturbed: the first followed the machine's start, and during the other
  the host withheld 42 s of CPU. The clean pair shows 5%, and the profile predicts at most 3%. Against the tag `baseline` the
  whole tree shows no gain (23.4, 19.5, 18.9 against 21.1, 19.5, 20.2), so even that is unproven.
- jemalloc's median gain over five pairs is 2%, for 12 to 20 MB more on each loaded node. An earlier series had shown 8%
  ([transport.md](transport.md)). That is too little for one more dependency.
- The run of 22.0 was the first on a fresh machine, and flatters every variant beside it.
- Fewer generator threads make larger batches. They also cut the client's own cost from 13.5–14.2 to 9.7–10.3 µs.

Not built: mapping the journal segments, which would remove most of the 10% in `pread`, but turns a disk error into SIGBUS and
a page cache miss into a stall of the loop.

## One event loop against several

A node with two loops would split its groups between them, which is close to two nodes. With 7 generator threads:

| Loops | Concurrency | Thousand ops/s | Node µs |
|---|---|---|---|
| 12 | 2,048 | 703, 762, 646 | 19.4, 18.3, 20.9 |
| 16 (8 generator threads) | 2,048 | 754 | 23.1 |
| 20 | 6,000 | 853 | 23.9 |
| 24 | 4,096 | 887, 942, 853 | 25.1, 24.1, 26.4 |

Twice the loops give 26% more throughput, and each operation costs 30% more: every batch is split over more connections.
One loop stays. It serves about 60,000 operations a second of the mix, and a machine with spare cores can run more nodes.

## Too many requests in flight lowered the throughput

| Concurrency on 12 nodes | Thousand ops/s | Read p99, ms | Write p99, ms | Largest node, MB |
|---|---|---|---|---|
| 2,048 | 690, 642, 689 | 9 to 11 | 15 to 18 | 82 to 87 |
| 4,096 | 679 | 29 | 52 | 114 |
| 8,192 | 475, and 553 with 10 generator threads | 247, 139 | 606, 528 | 248, 289 |

No request failed, but the work for each grew: payload copies led the profile of three of six nodes, as many as a group has
voters. A read of a hot key waits at the primary for a commit, and is hedged once, within the budget. From then on it asked both
replicas again every few milliseconds, one for the payload, at no charge. That delays the acknowledgements that the commit needs,
so more reads wait. The mechanism was inferred from the code and the profile; the requests were not counted.

Now each such repetition costs a hedge while the primary's reply is pending. It stays free if the primary is a suspect, or the read
is older than the resend interval. Alternating runs of builds that differ only in this:

| Thousand ops/s (node µs) | Before | After |
|---|---|---|
| 12 nodes, 8,192 in flight | 616 (21.9), 314 (38.0), 318 (36.2) | 609 (22.5), 624 (22.0), 659 (20.9) |
| 12 nodes, 2,048 in flight | 826 (17.1), 778 (18.4), 752 (18.9) | 746 (18.7), 717 (19.4), 812 (17.5) |
| 6 nodes on 12 cores, 8,192 in flight, loaded machine | 181 (32.8), 224 (28.3), 197 (31.1) | 282 (23.1), 316 (21.0), 316 (21.1) |

The collapse did not occur in every run before, and in none after. At 2,048 the ranges overlap, with a median 4% lower after. The
rate at 8,192 is still about a sixth below that at 2,048, with a read p99 of 137 to 164 ms; that rest was not profiled. In one
run on 18 nodes, on a loaded machine, the read stall p99 after a pause, a kill and a power loss was 7, 5 and 10 ms, against 12, 20
and 26 ms before, so no harm to stalls showed.

## Second round: the node is bound by memory latency

The floor above leaves out two costs that a later profile showed to be fixed on this machine. tmpfs takes about 4 µs for each page that it
stores, and a `pread` that misses the payload cache about 4 µs, nearly all of it cache misses in the kernel. With the mix's 0.5 stored pages
and an estimated 0.4 such reads for each operation, and 2.5 µs of copies and checksums, the floor is still about 6.5 µs before any system call
for the network. Those took another 6 to 8 µs. So 15 µs leaves almost nothing for user time, which was 10 µs.

**Method.** Alternating runs differed by up to 25% with the host's other tenants, and the first run after a pause by 50%: the guest returns free
memory to the host, and faults it in again (`post_alloc_hook` in a profile). So small changes were measured *side by side*: two clusters of 3
nodes and one client on one 8-core machine, started at the same instant with `--start-at`, for 4 or 5 pairs of 2.5 s after a discarded one. The
figure is the median ratio of node CPU for each operation, with the range.

| Change | Gain by itself | Kept |
|---|---|---|
| Clients pace their batches ([batching.md](batching.md)) | 9% on 32 cores, and 19 to 29% of the client's CPU | Yes |
| Prefetching ([prefetching.md](prefetching.md)) | 8% (7 to 9) | Yes |
| jemalloc, linked statically, one arena | 6.5% (1 to 8), for 6 to 9 MB on a busy node | Yes |
| Reads go around a busy voter ([hot-keys.md](hot-keys.md)) | 5 to 10% on 32 cores, single runs | Yes |
| Decode in place, one function for each frequent message, varints without a loop, one key copy less | 3% (2 to 6) | Yes |
| More hints for writes, and an idle test that no longer moves a busy loop between its two threads | 2% (−1 to 3); 1.5% (0 to 5) on writes; not measured apart | Yes |
| mimalloc, preloaded | 3% (0 to 5) | No |
| jemalloc on transparent huge pages | About 3% beyond jemalloc in one series, and −1% (−6 to 4) in a direct one | No |
| `-O3` with link-time optimization | 2% (−3 to 4); 7% in alternating runs | No: every program links slowly |

- jemalloc had been rejected above at 2%. It gains more now, because a batch of decoded messages overflows glibc's thread cache. On 100 mostly
  idle nodes it changed nothing (346, 338, 356, 356 µs against 344, 333, 354, 355), and cost each node 1 MB.
- The gains do not add up. Side by side, the tree before the last kept row was 8% (6 to 10) cheaper than release 0.1.0 on the mix, and the final one
  15% (13 to 18) on writes. Three nodes and one client gain nothing from pacing or routing, and the tree also has unrelated changes, among them the
  loop with two threads. Their share of the difference was not measured.
- Profile-guided optimization was not tried: the build would have to run a cluster, and compile everything twice.

On 32 cores, with 1.5 to 2 s of load on 100,000 to 150,000 objects. Each row is one series; other processes used up to 3 cores in some of them.

| Load | Release 0.1.0: thousand ops/s (node µs, client µs) | Now |
|---|---|---|
| Mix | 661 (20.5, 12.1) | 858 (16.8, 8.0), 866 (16.9, 8.1) |
| Mix, while the host withheld CPU | Not run | 672 (21.6, 10.7) |
| Mix | 545 (23.3, 14.0) | 792 (17.4, 8.4), 792 (18.3, 8.8) |
| Writes, while the host withheld CPU | 243 (66.6, 21.6) | 288 (59.2, 17.3), 274 (60.5, 17.3) |
| Writes | 279 (56.1, 17.4) | 303 (53.4, 13.8), 307 (54.7, 14.8) |
| Reads | 1,109 (9.7, 8.5) | 1,684 (6.4, 5.6) |
| Mix on 20 nodes, 5,000 in flight, 8 clients; two series | Not run | 1,260 (15.9, 5.9); 1,114 (18.6, 6.9) |
| `peak-rate.json`, 1.08 million offered for 3 s; the second of those series | Not run | 990 (20.4, 7.9), with waits of 0.5 s |

Reads meet their target, and the closed loop passes the peak rate. The mix and the writes still miss, and the open loop fell behind. What is left
of a node on the mix: `sendto` 18 to 22%, `pwritev` 10 to 13%, `pread` 9%, waking the sync thread 4%, copies and CRC 7%, and no other function
above 2%. Writes alone still send 1.6 to 1.8 segments for each operation, with a p99 of ten times the p50; that was not diagnosed.

## Third round: a newer processor, and the same limit

On a 32-core AMD EPYC of family 26 the mix cost as much as before. A cache miss takes 350 ns there, and a copy of 4 KiB takes 75 ns in the cache, 0.7 µs
to cold memory and 1.1 µs from it. Shares of node CPU:

| | User | `send` | `pwritev` | `pread` | `recv` | Waking the sync thread |
|---|---|---|---|---|---|---|
| Mix | 40% | 24% | 11% | 8% | 7% | 6% |
| Writes | 45% | 18% | 20% | | 8% | 5% |

**The guess that fewer segments would close the gap was wrong.** 6,000 requests in flight, or 5 clients, cut the segments for each operation from 0.71 to
0.50 and 0.48, and the CPU only from 20.9 to 20.4 and 20.1 µs. Even 3 nodes with one client took at least 17 µs. Larger batches probably lose in cache misses
what they save in calls.

Side by side, on 3 nodes and one client each, beside other load. Three copies of one build differed by up to 4%, so only the gain on writes is established.

| Change | Gain on the mix | On writes | Kept |
|---|---|---|---|
| Payloads from 2 KiB are sent without a copy | 1.5% | 4.9%, 4.4% | Yes |
| Headers hold their row on the heap; members and pending syncs are inline; a corrected hint ([prefetching.md](prefetching.md)) | 1.0%, −0.5%, 1.0% | 2.3%, 3.1% | Yes |
| The payload cache is indexed by key, so that an overwrite of a hot key costs one miss | 1.8%, −0.9%, 0.6% | | Yes |
| Reno instead of BBR | 2.3% | | No |
| Larger thread caches and slabs in jemalloc | 0.1%, −0.4% | | No |
| jemalloc on huge pages | −5.6%; on 32 cores −30% and −42%, with a write p99 of over 50 ms | | No |
| jemalloc in the generator | 0% and 4% of its own CPU; glibc's allocator was 15% of it under overload | | Yes |

Changes to the scheduling need all 12 nodes. They were switched at random every 80 ms within one run, through shared memory. Cells are the median of 11
slices of the mix or 6 of writes: thousand operations a second, and node µs. The quartiles lie 10% or more from the medians. None was kept.

| Variant | Mix | Writes |
|---|---|---|
| Unchanged | 741, 20.4 | 322, 52.6 |
| A node writes to a client right after reading from it | 672, 21.6 | |
| The loop takes finished syncs after its input, not before | 717, 20.1 | 309, 54.0 |
| A sync at most every 1.5 ms | 695, 20.0 | 311, 54.1 |
| The same, and sends to other nodes too | 725, 20.2 | |
| A node's batch at most every 1 ms | 594, 20.5 | 274, 54.1 |
| The same at 1.2 ms (mix) or 1.4 ms, without payload copies, and with rows 2 (mix only) and 3 | 608, 21.4 | 292, 45.4 |
| A client's batch every 0.9 ms (mix) or 1.2 ms | 651, 22.1 | 326, 51.5 |
| The loop writes and syncs the journal itself | 616, 19.3 | 259, 47.4 |

Two variants meet the target for writes by giving up 9% and 20% of the throughput, and the last is safe only on tmpfs. An earlier run of this series took 30 to
35 µs for every variant of the mix, probably because tmpfs grew into memory that the host had not backed yet.

The tree before and after this round, alternating on 32 cores; the later one also has changes to the store. Thousand operations a second, with node µs:

| Load | Before | After |
|---|---|---|
| Mix, 2 s on 100,000 objects | 616 (23.5), 813 (18.0), 723 (20.1) | 626 (23.0), 815 (18.0), 807 (18.2) |
| Writes, the same | 256 (64.7), 356 (50.2), 322 (52.6) | 258 (65.7), 375 (48.1), 328 (51.7) |
| Reads, the same | | 1,860 (5.2) |
| Mix, 10 s on 500,000 objects | 610 (23.8) | 625 (23.4) |
| The same for 15 s | | 536 (27.4) |

### The open loop at 1.08 million a second

Eight client threads at 8.6 µs cannot exceed 930,000 a second, so the generator now takes up to a third of the cores. Runs of 3 s, the first of 2 s:

| Build | Nodes, clients | Thousand ops/s | Generator lag p99, ms |
|---|---|---|---|
| Before | 20, 8 | 903 | 610 |
| After, with glibc's allocator in the generator | 20, 10 | 1,079; 830 under `perf` | 89; 840 |
| | 18, 10; 20, 12; 24, 11 | 912; 849; 1,002 | 606; 848; 905 |
| After | 20, 10; 20, 8 | 1,056; 1,031 | 358; 477 |
| After, 900,000 offered | 20, 9 | 899, with a read p99 of 11 ms | 5.5 |

Nodes and clients together take 27 to 35 µs, and 32 cores allow 29.6. So the peak is at the machine's limit, and by its lag every run at it is void. These runs
showed a bug in the client ([overload.md](overload.md#congestion-that-sustained-itself)).

### Why the p99 of writes is 5 to 15 times their p50

The closed loop's 2,048 requests collect at whichever node is slowest at the moment. A node completes about 25,000 writes a second, so half of them wait 40 ms there.

- It is not the hot keys: the three hottest had a p99 of 23 to 38 ms, against 28 ms for all.
- It is not the guest's scheduler: 10 of 49,000 waits for a core exceeded 3 ms.
- In a log of all batches, 93% took under 1.2 ms, and 38 of 32,000 over 9.6 ms, with a mean of 567 messages and 480 page faults. A message costs 21 µs in those
  against 13 µs, so a node that is behind catches up slowly.
- Reading at most 32 KiB from a client in a batch lowered the p50 from 3.8 to 2.9 ms, and raised the p99 from 46 to 60 ms: the queue only moves into the socket.
- An open loop of 200,000 writes a second, about 60% of the limit, has a p50 of 1.4 ms and a p99 of 6.3 ms.

## Commit ee7e8a2

On a 32-core AMD EPYC virtual machine, a cluster of 12 nodes, 4 racks and 256 groups in `/dev/shm` shares the machine with the load
generator. Checksums are on, and every answer is verified. Cells are the range of all runs.
Node CPU is the sum over all nodes; client CPU includes the generator's own work. One untimed run came first.

```sh
scripts/measure.py workloads/peak-mix.json     # Also peak-rate
scripts/measure.py workloads/peak-writes.json load.duration_s=6  # Also peak-reads, peak-uniform
```

| 4 KiB objects | Runs | Thousand ops/s | Node CPU, µs | Target, µs | Client CPU, µs |
|---|---|---|---|---|---|
| 5 reads to 1 write, Zipf keys | 6 | 762–918 | 16.8–19.7 | 15 | 8.6–10.0 |
| The same with uniform keys | 3 | 684–786 | 18.3–20.7 | | 8.7–9.9 |
| Zipf keys on 20 nodes, in an open loop that offers 1,080 | 3 | 997–1,009 | 20.5–20.7 | | 8.7 |
| Writes | 3 | 347–396 | 45.7–50.0 | 48 | 12.4–13.5 |
| Reads | 3 | 1,234–2,085 | 5.1–6.8 | 8.5 | 4.7–7.1 |

The mix misses its target, and so do writes in the two runs in which the host withheld over a core. The open loop saturates the machine below the peak: the generator lagged
by 1.3 to 1.5 s at p99, so those runs are void. [baseline.md](baseline.md) has the tag `baseline` beside these runs.

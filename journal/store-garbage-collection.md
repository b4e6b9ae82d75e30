# Garbage collection and full disks

## Problem

A store that is 80% full must take overwrites with a write amplification of at most 3, and a full one must serve deletes and give the
space back. Greedy cleaning of uniformly overwritten data costs about 2.7 at a utilization of exactly 80%, so the reserve and the index
leave almost no margin.

## Design

Survivors go to their own segments, and relocations are not journaled: the checkpoint that saves them also deletes the victim, so a
crash simply forgets them. Live-byte counts only choose victims. Each payload is checked against the tail, the cache or the index before
its segment is dropped, so a counting error cannot lose data. An unapplied entry is relocated like a record, and pins nothing.

## Write amplification

`store_benchmark full`, all bytes written by the process over payload bytes, second pass of overwrites.

| Version | Uniform | Zipf | Setting |
|---|---|---|---|
| Greedy, reserve 2%, segments 1/512 of the capacity | 6.59 to 6.87 | 5.42 to 5.47 | 100,000 objects, 64 groups, payloads alone 80% of the capacity |
| Greedy, reserve 1%, segments 1/1024 | 3.21 | 3.25 | 200,000 objects, 4 groups, all files 80% of the capacity |
| Garbage × age / live bytes, otherwise the same | 3.20 | 2.50 | The same |

The first two rows differ in the setting too, and I did not separate the effects. In the first, the index and a million retained
request results came on top of the 80%, in a store of only 488 MB. The last two rows isolate the policy: greedy gains nothing from skew,
because it cleans young segments just before their hot keys die, and leaves garbage in cold ones. Uniform overwrites miss the target.

At saturation the collector is the limit (28,000 to 36,000 writes a second on a loaded machine), and writes wait for it: p99 of a batch
was 11 to 15 ms. While garbage remains, that state is reported as a backlog and not as a full disk, which would move the node's groups.
About one batch in 12,500 still saw a full store. The longest wait, 0.2 to 0.8 s, came in the pass in which the store first ran short of
space; I did not find its cause.

## Bugs

- **Collection could not start on a disk that another program had filled.** The reserve file was 128 KiB and segments were 4 MiB, so the
  survivors never fitted. Segments now start at 128 KiB and grow with the store, the reserve file holds two of them plus the pending
  checkpoint, and a victim is chosen only if its survivors leave room for that checkpoint. Found by the injected `ENOSPC` test.
- **A node could not restart on a full disk,** because RocksDB writes a manifest when it opens. A start now releases the reserve file
  and tries again. Found only by the test on a real tmpfs: RocksDB's writes bypass the injected errors.

The first form of that test filled the disk again after the restart had released the reserve. No store can record a delete then, so
that step was replaced by two runs, with and without a restart.

## Second pass: the index's share, and latency

An index compaction could fill the disk; [store-sorted-runs.md](store-sorted-runs.md) has that bug and its fix.

`store_benchmark full`, 200,000 objects, 4 groups, 13,000 to 15,000 overwrites a second, second pass, one run each. Rows marked *
ran on a busy 32-core machine and the others on a quiet 8-core one, so only the write amplification compares across all.

| Version | Uniform | Zipf | p99 of a batch, ms |
|---|---|---|---|
| RocksDB, steps of 512 payloads | 3.28 | 2.56 | 3.06 |
| Sorted runs | 3.13 | 2.48 | 2.73 |
| Steps of 96 payloads * | 3.13 | | 1.00, and 4.11 in another run |
| Tiers of 6.5 times while space is short * | 3.11 | | 0.99 |
| Tiers of 10.5 times, and a later full merge * | 3.12 | | 1.06 |
| Tiers of 6.5 times, free space held at 13/8 of the reserve instead of 2 * | 3.07 | | 1.09 |
| Tiers of 9.5 times below 3 reserves, free space at 7/4 (kept) * | 3.05 | 2.39 | 1.17 |

Wider tiers at first gained nothing, and I nearly concluded that the index did not matter. The bytes written by each thread said
otherwise: journal 1.03, survivors and checkpoints 1.81, compaction 0.34. Collection holds the free space right at the threshold that
chose the wide tiers, so the narrow ones probably applied often enough to merge everything. The kept version uses a higher threshold.

Cleaning uniformly overwritten data at a utilization of 80% costs 2.69 by itself. What is left above that is the index and the free
space. The next step would be a smaller index: each record is stored twice, and its key three times.

At saturation the same benchmark gives 3.2, because writes that wait for space force smaller checkpoints.

**Collection ran ahead of its checkpoints.** Survivors take space at once, and a victim returns it only with the next checkpoint. On
a loaded machine a test saw the store exceed its capacity by 0.5%. Collection now waits for the checkpoint when free space nears the reserve.

## In a real cluster, with deletes

`workloads/full-store.json` for 10 minutes on 8 cores, one run, before the wide tiers: 3 nodes of 4 GB, each 80% full, and a second of
load has 6,000 overwrites, 1,000 deletes, 1,000 creates and 2,000 reads of uniform keys.

- Space is bounded: 3,713 to 3,778 of 3,815 MiB from the 40th second on.
- The write p99 was 3.49 ms, against 3.36 with 5,000 objects. The read p99 was 2.72 against 2.61.
- Write amplification was 3.6, and 3.8 in the last minute, which misses the target of 3. The index took 145 to 260 MiB, and grew
  for about the first 400 s. That is how long the groups' 65,536 retained entries take to fill with tombstones, which come on top of
  the 80%, like the request results.

With the wide tiers I ran only 110 s. Seconds 51 to 101 gave 3.3, against 3.4 for seconds 51 to 111 of the run above.

## Third pass: a compressed index

Near this utilization each 1% of the capacity costs about 0.13. The index took 5 to 7%, and its own writes an estimated 0.4 more.

`store_benchmark full --objects 244333 --groups 16 --operations 400000 --deletes --rate 14000` is a third of `workloads/full-store.json`, and
its four passes stand for the 10 minutes. For these runs I patched in keys, metadata and checksums like those of `kaskade bench`. One run each,
on a busy machine.

| Version | Passes | Mean | Index after each, MB |
|---|---|---|---|
| Uncompressed | 3.11, 3.54, 3.53, 3.63 | 3.45 | 65–87 |
| LZ4, blocks of 2 KiB (kept) | 2.68, 3.01, 3.02, 3.06 | 2.94 | 36–57 |
| The same with blocks of 4 KiB | 2.67, 2.96, 3.02, 3.07 | 2.93 | 34–55 |
| With tiers of 14.5 times, and a full merge at 55% | 2.67, 2.94, 2.99, 3.09 | 2.92 | 33–53 |
| With free space at 13/8 of the reserve | 2.68, 3.01, 3.03, 3.15 | 2.97 | 35–55 |

The mean meets the target of 3, and the steady state misses it by 2%. CPU for a write is unchanged, at 41 to 47 µs against 40 to 50 side by side.

At half that size, the first two passes gave 3.06 and 3.45 uncompressed, 2.74 and 3.02 with LZ4, and 2.66 and 2.99 with zstd, for 30 to 50% more
CPU. I expected half the reserve to gain 0.1. It gave 3.54 and 4.37, probably because checkpoints and index files shrink with it.

Storing only the key in the order by index would shrink the index about as much, but every record of a catch-up would need a lookup. Not built.

Compression needs format version 3, because an older release would misread the blocks. A store gains little from it until it is
nearly full, so it starts at two thirds, and only then raises the version. Lookups and seeks then decode three times as many bytes; that was not timed by itself.

## Victims that have left the page cache

All runs above were on tmpfs. `workloads/full-store.json` with its three nodes on one ext4 disk and 4 cores held its rate for six minutes, at a write amplification of
2.41, 2.91, 2.97, 2.98, 3.03 and 3.01. It then wrote a third less, and 407,000 requests timed out. That machine evicts pages that are idle for minutes, so the probable
cause is that victims began to come from the disk, as they always do in a large store. (That build's test bed also slowed every sync of the index directory.)
A step reads each header and each payload by itself, on the thread that also runs the checkpoints.

Another thread now reads the victim and its likely successor ahead, and the survivors' writeback starts at once. `store_benchmark full` on ext4 at saturation, 244,333 objects, one run each:

| Overwrites a second; p99 of a batch in ms | Segments evicted | Segments cached |
|---|---|---|
| Before, two series | 8,450; 27 and 8,220; 24 | 11,450; 13 and 8,600; 18 |
| Reading ahead, in the first series | 10,300; 14 | |
| And early writeback, in the second | 10,750; 12 | 10,800; 13 |

Collection and checkpoints still share one thread, so a full store on this disk takes a third of the overwrites of an empty one.

On ext4 with 8 cores of another machine, the cluster then held its rate for all 10 minutes with a write p99 of 6 ms. Nearly all victims were cached there, so that does not confirm the cause.
On tmpfs it did too, at a write amplification of 2.40, 2.92, 2.99, 3.01, 3.05, 3.02, 3.06, 3.06, 3.10 and 3.20.

## Small stores that are marked full

Stores of 300 MB were marked full after faults, although a fifth of each was garbage. The first guess was the hysteresis of `kFull`.
A log of each change of the space state showed something else: the stores went from normal straight to exhausted, after 1.2 to 2 MB of
repairs. A backlog stops new recovery requests, but the replies to those in flight are stored. They hold up to 2 MB with client traffic
and 16 MB without, and only half the reserve, here 1.5 MB, lies between backlogged and exhausted.

Three nodes, 48 groups, 55,000 objects of 4 KB on tmpfs, 3,600 overwrites a second for 25 s, with a kill, a pause and an isolation of 2 s each.
Five series, each with the three versions at once, on 32 cores with a load average of 48 to 131:

| Version | Times that a store left the normal state | Failed writes | Write p99, s |
|---|---|---|---|
| Before | 14, 11, 10, 9, 10 | 0, 946, 60, 6, 0 | 6.7, 9.9, 9.6, 10.6, 21.1 |
| At most one request in flight for each MiB of free space (kept) | 2, 0, 1, 0, 2 | 0, 0, 0, 0, 1 | 8.6, 0.5, 12.8, 14.2, 16.4 |
| A reserve of 1/32 of the capacity, up to 16 MiB | 0, 1, 3, 1, 1 | 0 in all | 5.1, 0.2, 3.5, 10.9, 5.1 |

The larger reserve has the shorter waits, but takes 2% more of a small store, and repairs still overran it. The limit removes that cause
at no cost in space. It cannot apply from 3.4 GB on, where a store that is not backlogged has room for all 32 requests. The measured build
also limited the requests for which a client waits; the kept one does not. Three more series ran that one, with other unrelated
changes, at a load average of about 40:

| Version | Times that a store left the normal state | Failed writes | Write p99, s | Longest write, s |
|---|---|---|---|---|
| Before | 10, 15, 9 | 9, 741, 265 | 3.8, 8.8, 2.5 | Failed |
| Kept | 0 in all | 0 in all | 0.43, 0.36, 0.51 | 1.6, 0.8, 2.6 |

Still open, from the first five series: twice a follower stored about 3 MB of appends before its store measured its space again, and twice the repairs that the limit
allowed were enough. The waits did not shrink, and several runs had them before the first fault: collection in so small a store needs a
checkpoint for every few segments, and falls behind without a free core.

## Fourth pass: saturation on a real disk

3 nodes of 2 GB on one ext4 disk, 366,000 objects of 4 KB, the mix of `workloads/full-store.json` in a closed loop of 256. The rate fell from 60,000 to 6,500 a second when the stores had filled, and writes took up to 8 s.

I expected the collector's thread to be the limit, but it was mostly idle. Victims return their space only with a checkpoint, which takes 30 to 120 ms, and collection could run only 15 MB ahead of it.
Once writes had used that up, each victim of 2 MB needed its own checkpoint and freed 0.6 MB. The backlog then refused writes, and the clients' backoff made the long waits.

| Version | Thousand operations a second | Write p99, ms | Longest write, ms |
|---|---|---|---|
| Before | 6.2, 6.8, 6.9 | 471–510 | 5,960, 5,510, 8,220 |
| Three collectors on their own threads, spares for survivors, headroom from the write rate, delayed syncs | 23.6, 36.9, 36.8 | 61, 23, 20 | 688, 615, 378 |
| And fewer checkpoints, merges that commit 4 MiB at once, and delayed syncs when merges lag (kept) | 40.7, 40.7, 43.6 | 18, 20, 19 | 322, 361, 133 |
| The kept version on nodes of 7 GB | 63.4, 60.9, 73.5 | 12, 16, 10 | 80, 194, 121 |

Each run lasted 15 s, and the rate is that of the last 10. The first two rows alternated on one machine, and the last two on another. The host disturbed the first run of the second row. I did not measure the changes of a row one by one.

- **Headroom that follows the current rate stays at its minimum**, because the lack of it is what lowers the rate. The first version did that, and on a busy machine still collapsed. It now starts from the long checkpoints of a store that is not full yet, and shrinks slowly.
- **Headroom costs copying.** Under this load it takes its limit, a quarter of the space that is not live. The disk then writes 1.2 GB/s of the 1.5 that it can, so little is left to gain without less copying.
- **Freeing space is paced too.** After a bulk delete, a checkpoint deleted all its victims at once, and the disk discards about 4 GB/s. They now become spares, which shrink in steps of 8 MiB.

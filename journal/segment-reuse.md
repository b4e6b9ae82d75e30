# The journal on a real disk: reused segments, and no `O_DIRECT`

## Problem

On ext4 a write cost 172 µs of node CPU, against 55 on tmpfs, and the mix ran at 5.2 times Ceph's rate instead of 10. The suspect was the
buffered journal, and the plan was `O_DIRECT` on preallocated files.

## The disk alone

Each thread appends to its own file, buffered with `fdatasync` or with `O_DIRECT | O_DSYNC`. One run of under a second each, on a quiet machine.

| File | One thread, 4.3 KB: p50, µs | 12 threads, 43 KB: syncs/s | CPU for each, µs | Requests for each |
|---|---|---|---|---|
| Buffered, growing | 466 | 4,290 | 373 | 3.6 |
| Buffered, after `fallocate` | 518 | 4,990 | 353 | 3.6 |
| Buffered, overwritten | 168 | 10,100 | 164 | 2.1 |
| Direct, growing | 276 | 5,150 | 227 | 3.1 |
| Direct, after `fallocate` | 368 | 5,050 | 264 | 3.8 |
| Direct, overwritten | 175 | 10,900 | 129 | 2.1 |

So the cost is the metadata, not the page cache. `fallocate` saves none of it, since each sync converts an extent. A first run beside
compilers had shown direct writes 1.7 times as fast as buffered ones, and would have misled me.

## Design

A checkpoint keeps the files of collected segments as spares, and the journal (later also collection) renames one when it starts a segment. The format is unchanged:

- A batch's checksum covers its segment ID, so old batches are invalid under the new name.
- A spare keeps its old name. To any release it is a segment whose deletion a crash has undone.
- The writer truncates a segment before it syncs the next, as it already did for zeros.

A read in the pool may still hold a collected segment, and would find other bytes in it. Such a file is deleted instead.

The crash test now gives unsynced sectors their old content again, undoes renames, and runs until 5 segments were reused. It fails
without the truncation of a spare, without the directory sync after the rename, and (in one of its two seeds) without the sync of a truncation.

## In a cluster

12 nodes and the generator on 18 cores, ext4, 512 in flight, 25,600 objects of 4 KiB, uniform keys. Each block is one series of single runs.

| Load | Version | Thousand ops/s | Node µs | Write p50, p99, ms |
|---|---|---|---|---|
| Mix, 4 s, 3 clients | Before | 204 | 48.3 | 6.7, 12 |
| | Reuse | 193 | 50.6 | 6.7, 28 |
| | And segments of 8 MiB instead of about 2 | 207 | 47.4 | 5.7, 23 |
| | Reuse on tmpfs | 250 | 44.2 | 2.2, 7.2 |
| Writes, 7 s, 3 clients | Before | 51.9 | 176 | 8.7, 32 |
| | Reuse, segments of 8 MiB | 60.3 | 134 | 7.5, 23 |
| | And 64 MiB of garbage tolerated instead of 16 (kept) | 62.6 | 137 | 7.8, 15 |
| | And `O_DIRECT` with `O_DSYNC` | 32.0 | 179 | 14, 38 |
| Mix, 8 s, 4 clients | Before | 193 | 47.8 | 6.2, 57 |
| | Kept | 245 | 41.8 | 4.9, 10 |
| | And at least 1.8 ms between syncs | 246 | 40.9 | 4.8, 9.8 |
| The same, 3 alternating runs | Before | 220, 203, 222 | 41.4, 45.1, 42.5 | 5.3–6.5, 29–35 |
| | Final, with other changes of that day | 256, 235, 262 | 37.6, 39.7, 37.4 | 4.4–5.1, 9.7–12 |

- **Reuse alone gained nothing at first.** A new store has no spare for about 2 s, and each new segment takes three syncs. The final version
  sizes segments for a quarter second of writes, up to 8 MiB, and tolerates 8 of them as garbage.
- **`O_DIRECT` halved the rate.** The prototype copied each write into an aligned buffer, and kept the payloads in a cache of 256 MiB. It made
  12,000 disk reads against 45; garbage collection must read each victim, which is no longer in the page cache. Even without that it could gain only the
  8% of the first table. Removed.
- **A minimum interval between syncs** changed nothing: a saturated disk groups the commits by itself. Removed.

## What is left

- Writes alone put 0.9 to 1.0 GB/s on the disk, to which 12 direct writers get 0.94 to 1.13. Ten times Ceph's rate on the mix needs 0.76 GB/s of journal
  and a mean latency of 1.4 ms, which the reads alone take. The same load missed that target on tmpfs too.
- A store that only grows has nothing to reuse. That holds for `workloads/peak-writes.json`, where two thirds are creates.
- At 300 operations a second, zeros already gave the same effect: the write p50 is 2.06 ms before and 2.13 after. One sync every 8 ms takes 750 to 800 µs
  buffered and 720 direct, against 170 in a loop, and needs 3 requests instead of 2. The third is probably the inode with its new modification
  time, which this ext4 without a journal writes in `fdatasync`. With two round trips of 0.55 ms the floor is 1.85 ms, so a third of Ceph's latency is out of reach.

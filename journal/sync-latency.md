# Sync latency at low load

## Problem

A write to an idle cluster on ext4 took 1.27 ms, and the target is 1.0 ms. It has one sync on its path. The journal grew with every batch, so
that sync also had to allocate a block and write the inode. On the test disk, 4 KB and `fdatasync` take 524 µs in a growing file, 349 µs after
`fallocate`, and 211 µs over blocks that were written before.

## Design

When a batch passes the end of the zeros, the same sync also writes the next 256 KiB of zeros. One sync in about 55 is slower, on one voter, and
a commit needs only the faster two. A separate background write would need a second flush, which a batch could queue behind.

- Zeros double the bytes written, so they stop while the journal grows by more than 5 MB/s. A sync then serves many writes anyway.
- They are off on tmpfs, where they would only cost memory.
- Replay already treats zeros as a torn end. But it would then ignore all later segments, so the writer truncates a segment before it starts
  the next, and syncs both. The crash test now also undoes unsynced truncations, and runs one of its seeds with zeros.
  It fails if the sync after the truncation is removed.
- Reusing collected segments gives the same at any rate, while there is garbage to collect ([segment-reuse.md](segment-reuse.md)).

## Measurements

`workloads/low-load.json` for 3 to 4 s, which has only about 150 writes; write p50 and p99 in ms.

| Machine | Without zeros | With zeros |
|---|---|---|
| 32 cores, one run each; the builds also differ in changes that only a busy node reaches | 2.18, 2.93 | 1.78, 2.77 |
| 8 cores with noisy neighbours, p50 of three alternating runs | 2.58, 2.30, 3.23 | 2.56, 2.43, 2.62 |

The gain of 0.4 ms on the first machine matches the disk's figures; the second shows none beyond its noise. Both machines woke threads far
more slowly that day: the unchanged build had a read p50 of 0.56 to 0.58 ms and a write p50 of 2.14 to 2.66 ms, against 0.28 and 1.27 ms earlier.

A read needs three wake-ups in series (the generator's timer, the node, the client) and about 10 µs of work, so its latency at low load is the
virtual machine's and did not change. Polling in the client did not help ([batching.md](batching.md)). A third of Ceph's read latency was not reached.

# The store's index and caches

This entry describes the first index, on RocksDB. The caches stay; [store-sorted-runs.md](store-sorted-runs.md) replaced RocksDB.

## Problem

A replica has 16 µs of CPU for a 4 KB write and 8.5 µs for a read, network included. A RocksDB put costs 4.6 to 7.1 µs and a get 7.5 to
15 µs on this hardware, and one write needs a get, two puts and a delete: the key, the index order, and the old version.

The floor on tmpfs, from a loop of system calls on a loaded machine, in µs for 4 KB: append 2.13, freeing the page later 1.08, `pread`
of a hot page 0.70, `pread` uniformly over 1 GB 1.91. So 2 µs for a uniform read is below what `pread` and one hash lookup cost.

## Design

- A write-back hash table for each group holds encoded records, one allocation each. A group created in this process knows that it
  holds all its keys until the first eviction, so a miss costs nothing.
- A checkpoint swaps each group's list of changes on the loop. The maintenance thread sorts it, writes one SST file and ingests it.
  RocksDB's log and memtable are never used, and RocksDB is not even opened before the first checkpoint: an empty store is 8 KB and
  one thread. It is linked statically, so that a node does not relocate the shared library.
- An overwrite of an uncached key does not look up the old version. The checkpoint does, in sorted batches. Only a group with uncached
  missing or blob records needs the old version at once, and it prefetches on append.
- Scans merge the index with the uncommitted changes, which are sorted only when a scan asks.
- Request results are saved as one chunk a checkpoint. Saving all of them each time would rewrite 16 results for each write.

## Measurements

`store_benchmark objects`, 250,000 objects of 4 KB, 32 writes a sync, quiet 32-core machine, old and new alternately, three runs. CPU in
µs of the whole process. The new version has all three changes below, but each affects a different row.

| | First version | With the changes | Change responsible |
|---|---|---|---|
| Read, Zipf | 2.13, 2.52, 2.62 | 1.41, 1.45, 1.48 | Payload cache |
| Read, uniform | 2.79, 3.00, 3.17 | 2.86, 2.89, 3.07 | None; the cache costs 30 MB here and gains nothing |
| Read after a restart, uniform | 5.81, 6.37, 6.74 | 4.24, 4.31, 4.32 | Index reads on tmpfs skip the read pool |
| Longest batch of creates, ms | 9.6 to 22.4 | 2.6 to 5.0 | Hash stored in the slot |
| Create | 6.92 to 8.88 | 6.64 to 7.69 | Within the noise |
| Overwrite, uniform, with garbage collection | 12.1, 13.1, 14.9 | 11.4, 12.4, 13.0 | Within the noise |

- **Payload cache.** 32 MiB, direct-mapped by location, so it needs no invalidation. I expected admission on the second miss to keep it
  empty under uniform reads. It only fills more slowly.
- **Hash in the slot.** With pointers only, a rehash touched every record, and the benchmark's 64 tables grow in the same batch.
- **Prefetch instructions** in the checkpoint, whose records were written by another core: no gain that the noise lets me claim.
- **`mmap` reads, rejected.** A uniform 4 KB copy took 0.80 to 0.88 µs against 1.91 for `pread`. But a page that is not cached would
  block the loop, a disk error would be a `SIGBUS`, and every touched page would count as the node's memory.
- **Huge pages for `malloc`** (`glibc.malloc.hugetlb=1`): one run on a machine with a load average over 100, which showed nothing.

The write target of 6 µs is missed by about 1 µs for creates, and by 2 times once garbage collection runs. The loop's share is 3 to 4 µs.
The rest is the kernel's page allocation, two thread wake-ups for each sync, and the checkpoint. Reusing segment files instead of
deleting them would save the allocation and the free, and is the next thing to try.

In a 3-node cluster under the peak mix, on a loaded machine, the sync and maintenance threads took 4.9% and 2.8% of all samples against
45.8% for the node loops. The store's largest function on the loop was the hash lookup, at 2.3%: cache misses.

## 25 million objects

One run on the quiet machine, 100 B objects, uniform keys, against 250,000 objects. Memory (546 MB) and restart (0.07 s, which depends on how
much journal follows the last checkpoint) meet their targets. The cost does not: a create takes 8.4 µs against 2.3, mostly in
compaction and the checkpoint's lookups, and an uncached read 10.5 µs against 2.1. Only overwrites, at 9.1 against 5.2, stay within twice.
A read that misses the cache is one RocksDB get, so closing that gap needs a compact in-memory hash of all keys, which would give up
memory that does not grow with the object count. I did not build it.

At saturation the longest batch took 0.98 s. I guessed that a read on the loop was deleting a compacted file, and set
`avoid_unnecessary_blocking_io`; the stall was 1.01 s before, so the guess was wrong. The next suspect, not verified, is the backlog rule:
when checkpoints fall behind, writes wait for a job of 400,000 records to end.

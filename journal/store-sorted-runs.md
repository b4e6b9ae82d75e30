# The index: from RocksDB to sorted runs

## Problem

Three misses pointed at the index.

- A RocksDB compaction needs as much free space as its input, up to the whole index. On a nearly full disk it could take the
  space that syncs need.
- With 25 million objects an uncached read cost 8 times as much as with 250,000. The target is 2.
- At saturation, writes stalled for 1 to 3 s.

## Option 1: keep RocksDB, and schedule its compactions

I turned automatic compaction off, chose merges myself, and ran them with `CompactFiles`. Each first claimed its input's size from
the space monitor, a wrapper of RocksDB's file system metered its output, and a store counted as full unless its whole index fitted
a second time.

The new test on a 16 MiB tmpfs deadlocked it in 3 of 3 runs: 6.0 MB of index, half of it garbage, and 5.0 MB free. An index that
outgrows the free space once can never be merged again, and deletes only make it larger. Leveled compaction bounds the temporary
space, but I estimated twice the rewrites for it, and did not build it.

The same build had blocks of 1 KB, CRC32C, and `malloc` on huge pages. Reads hardly gained (table below). The profile showed
`rocksdb::SyncPoint::Data::Process`: Debian builds both of its RocksDB libraries with assertions and test hooks. A get took about
11 µs, of which 3.5 were the binary search of the block index and 1.9 the Bloom filters, all cache misses.

## Option 2: a hash of all keys in memory

Exact records take about 32 bytes each even without their keys, which is 800 MB. A hash that points into RocksDB's files cannot
follow its compactions, and would bypass its checksums. Not built.

## Option 3: sorted runs of our own (kept)

The store used little of RocksDB: no log, no memtable, only whole sorted files, point lookups and scans. That part is about 1,100 lines.

- **A merge frees its input as it goes.** A run is a list of small files. Each step writes one file, and commits a manifest in which
  the input runs start at the next key. Any interruption leaves a valid index, so no merge state is stored. The first valid key is
  necessary: without it, a partly merged file would bring back an entry whose deletion the merge has dropped.
- **A hash table for each file** replaces both the Bloom filter and the block index. One cache miss gives the block or proves the key
  absent, and the misses of all runs overlap. It takes 5 bytes a key, against about 2.5 for RocksDB's two structures.
- **Blocks of 640 bytes,** so a lookup copies and verifies little.
- **Every write goes through the store's file layer,** so the crash test now cuts the power inside checkpoints and merges too.
- **Reads can refuse to wait** (`RWF_NOWAIT`), which the scans below need.

The cost is code that a library used to provide, and a new disk format. RocksDB is still linked, only to convert an old index.
A review found that a start raised the format version before it converted the index. On a disk without room for the second copy,
neither release could then open the directory. The version now rises between the sync of the new files and their manifest.

`store_benchmark objects --object-bytes 100 --batch 256`, uniform keys, 8-core virtual machine, one run each, CPU µs. That machine
returns freed memory to its host, and the same build differs by up to 1.6 times between runs.

| 25 million objects (250,000) | RocksDB | Option 1, tuned | Sorted runs |
|---|---|---|---|
| Create | 13.0 (3.0) | 11.7 (4.3) | 8.0 (2.5) |
| Overwrite | 29.6 (10.2) | 12.8 (7.2) | 13.4 (6.2) |
| Read | 26.6 (3.5) | 22.2 (4.1) | 10.6 (1.9) |
| Read after a restart | 18.1 (5.4) | 17.3 (7.2) | 9.3 (2.6) |
| Longest batch, ms | 2,875 | 1,721 | 377 |
| Peak memory, MB | 564 | 674 | 692 |

Alone, the store still misses the factor of 2, and any index would: by the profile, the two `pread` calls of an uncached read take
3.5 µs in a page cache of 8 GB, and evicting and allocating a cached record about 2.

With 250,000 objects of 4 KB the change gains nothing. Three alternating runs, Zipf keys: a create took 8.9, 10.1 and 8.3 µs with
RocksDB and 10.4, 10.5 and 8.9 with runs, which are merged earlier; an overwrite 11.6, 12.7 and 10.5 against 10.3, 11.8 and 10.3. In a
cluster under writes, checkpoints take 5% of the nodes' CPU and merges 2.4%. No function of the store exceeds 2.2%, apart from the
kernel's copy into the page cache (5%) and the checksum.

## The stall of a second

The earlier suspect was right in kind: once 400,000 changes were waiting, writes stopped until the running checkpoint ended, and with
a lookup for each change that took seconds. The running checkpoint's remaining changes now count towards the limit, so writes are
admitted at the rate of its progress. The table above is from before this change, whose gain I did not isolate. With it, the longest
write of a saturated cluster was 73 ms, and that included a crash.

## In a real node

`workloads/many-objects.json`: 3 nodes that each hold every object, the peak mix in a closed loop, 8 cores, one run each. Two
stores were on tmpfs and one on ext4, for lack of memory. The runs with 250,000 objects lasted 8 s, because creates more than double that count
even so; the others lasted 60 s, and include a crash.

| Keys | Node µs for each operation, 250,000 objects | 25 million | Ratio | Peak memory, MB | Restart until marked up, s | Longest write, ms |
|---|---|---|---|---|---|---|
| Uniform | 9.1 | 20.0 | 2.2 | 532 | 0.31 | 73 |
| Zipf 0.99 | 10.2 | 12.0 | 1.2 | 539 | 0.34 | 55 |

A read looks its key up on two voters, so it pays for two misses.

I lowered the record cache from 256 to 160 MiB when a node of an earlier run, with glibc's allocator, held 860 MB. That run ended
because the machine ran out of memory.

## Bugs found by the test on a small tmpfs

The test fills 16 MiB with objects whose metadata makes the index a third of the data, overwrites them, and allows no failed write.

| Bug | Fix |
|---|---|
| Garbage collection added index entries faster than merges removed them: 8.6 MB of index for 3 MB of entries, in up to 80 runs | Collection and writes wait while a merge is behind |
| The reserve file counts as free space, but could be nearly as large as the reserve | A checkpoint is due at an eighth of the reserve, which bounds the file to half |
| Pending changes were not counted as used space | They are |

The first was seen in the failing runs' traces. The other two came from reading the code, and did not make the test pass by themselves.
I did not run this test against the RocksDB release, whose index bypasses the test's file layer.

## Scans off the loop

A scan merges the index with changes that only the loop may touch, and its callers are state machines. Running it on another thread
would need snapshots, and callbacks into groups that may be gone by then. Instead the caller first asks for a prefetch, and to the
protocol that is only a delayed message. The prefetch tries the scan with reads that never wait. If one fails, a pool thread reads
the same range, and the trial repeats. A scan on a disk therefore runs twice on the loop; on tmpfs there is no trial.

`store_benchmark cold --objects 3000000 --object-bytes 100`, 1,000 listings of 100 keys on ext4 after dropping the store from the page
cache, one run on a busy machine:

| | Listings a second | Call on the loop, ms: p50, p99, longest |
|---|---|---|
| Blocking | 1,087 | 0.58, 6.3, 25.5 |
| Prefetched, 16 in flight | 2,745 | 0.10, 0.52, 2.7 |

Cold reads ran at 7,050 a second, with 97 µs of the loop's CPU each. I suspect that a refused read still submits its readahead, but
did not profile it. The read pool has 16 threads instead of 2, which was not timed by itself.

## A prefetch is a hint

`PrefetchTest.LoadsEachKindOfScan` failed in 4 of 216 runs on a loaded 8-core machine, each time with one blocking read of 3 or 4 pages. Its
fixture left a merge due, and a version that is installed between a prefetch and its scan is read at other offsets. With at most 3 runs,
and so no merge, it failed in 1 of 2,283 runs. The cause of that one is not known. Such a read costs time, and gives the right answer.

A second reading found that fixture change right: it leaves the assertions alone, and two runs cannot become due for a merge. The failure did
not recur in 437 runs, nor in 14,500 instrumented scans on a loaded machine with a newer kernel. Each scan needed exactly one background load, and had
no major fault, even after the test program was evicted from the page cache. So neither the limit of three attempts nor a page fault in
the code explains it. The kernel may evict a page between the prefetch and the scan, which remains the likeliest cause, and is unproven.
Another 13,000 runs at a load average of about 100 on 32 cores had no failure. That machine had proactive page reclaim (DAMON) enabled, which could cause such an eviction.

## Admission to the record cache

In a profile of 3 nodes with 5 million objects and uniform keys, `pread` took about 18%, finding the block 5%, and inserting, evicting
and allocating cached records about 6%. Only the last is avoidable. A full cache now admits one in 8 of the records that a read finds in the page cache,
and keeps the others only for that read. A record that needed the disk is always admitted.

One store with 2.5 million objects of 32 B and a cache of 30 MB, 6 alternating pairs of 250,000 reads in one process, busy machine, CPU µs:

| Keys | Admit all | Admit one in 8 |
|---|---|---|
| Uniform | 8.60, 7.68, 6.81, 8.26, 7.46, 6.76 | 7.11, 6.12, 6.29, 6.48, 6.60, 6.06 |
| Zipf | 3.68, 3.73, 3.37, 3.41, 3.42, 3.23 | 3.64, 3.40, 3.32, 3.28, 3.27, 3.21 |

A read that waits at the primary looks its key up a second time. On another machine, the cluster with 25 million objects and uniform keys then took 15.9 µs against 7.9 and 8.2 with 250,000: a ratio of 2.0.

## Power loss and the index

The crash test sees every index write since the index uses `FileSystem`. `OmittedSyncTest` proves it: ignoring the syncs of run files, or of their directory,
makes it fail. The test bed's `power-loss` runs in another process and knew only the journal's sync mark, so it never touched the index.

- **Damage the files that no manifest names.** Rejected: it assumes the order of syncs that it should test.
- **Marker files.** Chosen. A node with a fault file records each unsynced name and the first unsynced offset of index files and survivor segments. Journal writes pay
  only a comparison of their path. Unsynced removals are still undone only by the crash test.

Neither this nor a power loss at each step of the conversion from format 1 found a bug.

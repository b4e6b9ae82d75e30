# Credits, and a reserve that another program cannot take at once

## Problem

18 known issues had one cause: nobody knew whether an entry would fit. A primary guessed its followers' space from its own. The reserve file was deleted whole at the first `ENOSPC`,
so a program that kept filling the disk had it milliseconds later. A voter that skipped records was no replica any more, and nothing kept it from getting there. And a full primary refused puts
until a monitor had replaced it.

## The store

One number, the free bytes, and a level for each use (`base/space_use.h`) replace `WriteLimit`, `UncommittedLimits` and `NeedsTombstonePurge`. The simulator's store uses the same levels.
Two signals stay. `SpaceState` is in the messages of release 0.2.0, and says what a credit of 0 cannot: whether waiting helps. `IsBacklogged` is about throughput.

| How to keep space from another program | For | Against |
|---|---|---|
| One preallocated file with an allocator inside | Exact | A file system of our own, and a conversion of every store. Thousands of test nodes would each need a size. |
| A pool of preallocated files that are renamed into place | No race | A file cannot shrink and keep its blocks, so a manifest of 4 KiB would cost a whole pool file, or every format would have to allow stale bytes at its end. |
| Free just the blocks that a failed write lacks, and repeat it (**built**) | 150 lines under all writers, at a start too. No format changes. | A race for each write, which on ext4 spans a journal commit |

So the reserve is not strictly safe. A lost race costs the blocks of one write, at most 1/32 of the file, and the credits leave a multiple of what they cover. Background work stops 128 KiB before the end, and deletes 64 KiB,
so no-ops commit after everything else has stopped. A program that takes every freed block for ever makes the store read-only in the end.

The file holds 1.75% of a large store, which was never usable. An empty store holds 384 KiB, not 256, and a store of up to about 900 MB 19% of its size.

- **Wrong guess: that a reserve which depends on the capacity can be held.** It is 64 MiB for an empty store on a large disk. A small store whose disk was filled then had no credit for records, and stopped its groups' puts. The reserve now shrinks with what the store can have.
- **A salvage writes the whole index before it frees the old one**, so the maintenance reserve is at least the index. That is free above about 25 KB an object, where the index is under 1%; at 4 KB it costs about 2% of a disk. Without a limit, stores of the last release that are mostly index were full after their upgrade, so it ends at 6 MiB plus 1/32 of the store, and one known issue stays. More free space then made the salvage stop compressing, and the test still failed; its threshold is now half of the disk.
- **A new store allocated its reserve file only at its next periodic measurement**, up to 1 s after its first write. A file system that was filled in that second left no credit for deletes (6 of 6 runs). The first write now triggers a measurement (0 of 6).
- **Wrong guess: that a failed write beside free space means a quota.** Merges now reach the maintenance reserve through failed writes, and free much before the next measurement, so stores reported themselves full with megabytes free. The free blocks are now read when the write fails.
- **Deletes of uncached keys are garbage that only a checkpoint finds.** A store now waits for one before it calls itself full, and staged chunks wait for garbage collection as small puts did.

## Credits

The review proposed credits for each group, in reports and append replies. They are for each pair of nodes instead, in a message of their own:

- With 768 groups on 26 MB, a group's share is smaller than one put. A peer's share is not, and stalled groups spend only the credit of their own dead voters.
- An idle group would keep a large, old grant, and need a revocation. A notice goes to all peers whenever a share has fallen by an eighth.
- The codec cannot add a field, so every reply would have needed a second type. With much space, no notice is sent at all.
- Every peer has the notice before it leads, so a failover gains no round trip.

A share may be an eighth out of date, and one entry may exceed it. So payloads and records each have two levels: one down to which they are granted, and a lower one down to which they are taken.

**The cost** is the one that the review names: a voter without space for records stops its groups' puts, where they used to go on with two copies. That would make a full disk worse than a dead one, so it does not hold
for a voter that is being replaced, or that is 3 s behind. What remains is a cluster with no other node for the group, or with over 10% of its disks full, where the monitors move no group. Records have 0.25% of a large disk, tens of millions of them, before that happens.
On stores of 20 MB it takes seconds: with two of ten disks filled, 304 puts failed and the same clients' reads waited up to 5 s. The old code failed none, and kept those groups on two copies.

**Not deleted: the skipping of records in a catch-up.** A member that was down granted nothing, and may return to more records than fit. It could drop payloads to make room, but those may be last copies.

**A full primary** goes on with the credit of admitted payloads while both followers have space. The monitors replace it meanwhile. Storing no payload on the primary would need no credit, but changes which acknowledgements count.

**Wrong guess: that this was enough.** A filled disk usually has garbage, so it is not full, and no monitor replaces it. The other two voters' credit kept it supplied with writes, its collection never caught up in 1 MB,
and the first version stalled for 2 to 6 s on a busy machine. Such a store now reports itself as slow once it has no credit for admitted payloads, and its primaries use the credit of records until they are moved. Only a full voter's credit for records stops puts.

The allowances for `.reclaim` puts, 32 and 4 KiB for each group and term, became the credits of admitted payloads and records.

## The quarantine

Truncated entries were dropped whenever tombstones were purged early. After a fork, one may be the last copy of an acknowledged write, and its holder cannot tell. They now stay for their week.
An inline one needs no credit, since its truncation makes as much garbage. A blob that cannot be copied yet is not released. The first version then kept a salvaged, full node from voting,
because it waited to copy the blob of a put whose retry had been committed. Such a version is now recognized by its blob ID.

A release that another member requests [spares it too](bugs/release-deletes-quarantined-blob.md).

## Simulation

The disk store has ten kinds of threads and reads through descriptors, so it does not run in the deterministic simulator. Instead, the simulator's store counts its bytes and its garbage, and a fault leaves one disk or all a few KB, which the workload fills.
`ContendedDiskTest` runs the disk store on a simulated file system in which another program wins half of all races.

## Measurements

All ran beside builds and tests on 32 cores, so only runs of the same moment compare. Each is one run.

`workloads/nearly-full-store.json`: 1,500 requests a second on 3 nodes of 1 GB on tmpfs, 90% full, beside its control.

| Duration; load average | Write p99 in ms: control | 90% full | 90% full, before the credits |
|---|---|---|---|
| 30 minutes; 100 to 600 | 17.7 | 109 | |
| 150 s; about 110 | 21.2 | 77 | 66 |
| 110 s; about 60 | 6.9 | | 7.0 |
| 110 s; about 130, final version | 7.5 | 11.1 | |

No request failed and no store became full. The target of 1.5 times is missed in the long run, on a machine without a free core, and just met in the last short one. I suspected the delay of syncs while collection lags, and limited it to fast writers:
6.4 ms in the third row's run, which shows no gain, so that change is not kept.

`workloads/filled-disk.json`, write stall of the affected groups, p50 and maximum in ms:

| Version; load average | Control | The disk fills |
|---|---|---|
| First version; 280 | 107, 178 | 4,456, 6,362 |
| With the report as slow; 210 | 111, 205 | 56, 333 |
| The same with creates only; 190 | 89, 123 | 62, 269 |
| Final version, two runs; 130 | 46, 58; 86, 147 | 54, 73; 59, 148 |
| Before the credits, alternating with those | 56, 89; 30, 41 | 40, 579; 34, 617 |

## Not solved

- Garbage collection and merges go on while another program takes every freed block, and can then cost more than they free. In `ContendedDiskTest` a reserve of 1 MB lasts for about 290 deletes.
- A put with a lost attempt cannot be refused for certain while a member that may hold it is down, since `declare-lost` could commit it. That is rule X, not space.
- A returning voter without space for the tombstones that it has missed holds the purge horizon. It could omit those that all other voters have, but that changes a safety rule.
- Staged blobs may use a voter's credit down to that of admitted payloads, and leave half a reserve for records. If their puts fail and more records than that follow, the voter falls behind, and the release of those blobs
  needs its vote once another voter is down. We had removed this known issue, but its test fails in 4 of 8 concurrent runs.
- A merge that stops compressing can multiply a very compressible index, and with it the maintenance reserve: 0.3 MB became 4.4 MB on a disk of 16 MB, which then stayed full. We saw it only after such a false report of a quota.

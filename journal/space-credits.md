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

## Omitted tombstones

A voter that returned to more tombstones than fit held the purge horizon, although nobody needed them: it had no record of their keys, and all others had applied them. It now omits those while it has no credit
for retention, and takes a purge horizon past them with the last page. That is the state that it would have after installing and purging them. The one new condition is that its horizon, unlike the primary's, may pass
its own former commit index; it still never passes that of another voter. `spec/log_only.pml` has the step, two mutants, and now asserts that no voter needs a rebuild (3.3 million states).
Only 22 of 20,000 seeds omit a tombstone, so a build that omits them at any free space ran 12,000 more: 2,118 omitted one, and none failed.

| Choice | Reason |
|---|---|
| The limit travels in `Append::retention_index`, to a member that is being probed | The codec cannot add a field. An older primary sends at most the end of the member's own log, below which nothing is omitted; an older member only trims its log in memory. In `purge_horizon`, a late append would make an ordinary member purge early, and so cause rescans of the feed. |
| Only keys without a record, and without an entry in the tail | The store does not change before the last page. Erasing a put without its tombstone would leave no evidence if the other voters were then restored to a history without that delete. |
| It starts at the level of retention, not when the store is full | Tombstones past the commit index cannot be purged before the last page |
| A sync before the horizon is passed on | A crash could otherwise put the member behind the others' horizon |

**Wrong guess: that the primary could drop a stuck voter.** I had designed that before I found that it [had been tried](bugs/stuck-voter-causes-epoch-loop.md).

## The quarantine

Truncated entries were dropped whenever tombstones were purged early. After a fork, one may be the last copy of an acknowledged write, and its holder cannot tell. They now stay for their week.
An inline one needs no credit, since its truncation makes as much garbage. A blob that cannot be copied yet is not released. The first version then kept a salvaged, full node from voting,
because it waited to copy the blob of a put whose retry had been committed. Such a version is now recognized by its blob ID.

A release that another member requests [spares it too](bugs/release-deletes-quarantined-blob.md).

## Simulation

The disk store has ten kinds of threads and reads through descriptors, so it does not run in the deterministic simulator. Instead, the simulator's store counts its bytes and its garbage, and a fault leaves one disk or all a few KB, which the workload fills.
`ContendedDiskTest` runs the disk store on a simulated file system in which another program wins half of all races.

One seed in 500 records each node's mutations, and afterwards replays them on the disk store, over the file system of the crash tests (`tests/simulation/disk_store_replay.cc`). The random workload of those tests has no rebuilds,
quarantine, marks or protocol order of blobs and forks; the recordings do. A replay costs about 0.1 s a seed. 3,000 such seeds found no fault.
Of 7 planted bugs of the store that were tried, 200 such seeds caught 6; they miss `release_ignores_sibling_claims`.

The disk store's answers do not reach the nodes, and its disk never fills there. For that it would need:

- an executor interface in place of `WorkerPool`, the journal's thread and their condition variables, and no blocking wait such as `SyncAndWait` or `RetryWhileDiskFull`;
- reads, `statvfs` and directory listings through `FileSystem`, which today has only the changes, and the injected clock in place of `steady_clock`;
- invariants and disk faults that use `Store` and files. They now read and edit a `MemoryImage`, and check the durable image after every sync.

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
- A returning voter without space for the puts that it has missed is no replica, and holds the purge horizon. Where another node has space, the monitors move its groups. Dropping its payloads would not be enough in the test,
  whose records alone are about the size of its disk. It would have to become a [log-only voter](log-only-voter.md) for the range that it has skipped. That needs the other two to have applied that range, which is unknown once one has failed;
  a rule that keeps a second voter from doing the same; pair reads from a copy with stale records; and tombstones that it may purge. Each changes the model, so it was not built in the last hours of a round.
- The blob of a truncated put stays for the quarantine's week, so a former primary that it fills stays behind. Its test can pass only if that version is dropped, which after a fork may be the last copy of an acknowledged write.
- Retaining the value before a lost write copies it, so on full disks the group waits. A record that shares the blob would need reference counts in the store.
- A merge that stops compressing can multiply a very compressible index, and with it the maintenance reserve: 0.3 MB became 4.4 MB on a disk of 16 MB, which then stayed full. We saw it only after such a false report of a quota.

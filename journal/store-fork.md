# The fork of a group in the disk store

**Problem.** A split must not stall a group of 3 million objects for more than 50 ms, and must rewrite no payload. The index is in key order within each group's instance,
so the two halves of a hash range are interleaved, and segments, blob paths and pack entries name the group that wrote them. Copying the records takes seconds.

## Options

| Option | Verdict |
|---|---|
| Share the parent's instance for ever, and filter by range | No background work, but every listing and feed page costs 2^depth times more, and group-local keys collide. |
| Build the children's instances beside the shared one, then switch | Reads need no merge, but each checkpoint writes twice, the switch splits the cache again, and group-local keys still need a second instance. |
| The design: a key lives in the oldest source whose cursor has not passed it | It writes no deletion markers. But the cursor commits on the maintenance thread, while the node's thread and 20 readers hold older ones, and the source frees no space before its last key. |
| **A key has entries in one instance; a checkpoint moves it by a deletion and an addition in one commit** | Chosen. |

In the chosen form no reader knows a cursor. A lookup probes the hash tables of the child and its sources in one version of the index, and a scan merges them. A write to a key is also its move, and a record
goes straight to its leaf at any depth. The saved `next_key` only skips markers. The markers count as index garbage, so the existing merges return space while the separation runs, which a full store needs.
The price is two markers for each record. The design model's `cursor_precedes_records` and `scan_ignores_cursor` have no counterpart.

The design also keeps the parent's record table beneath the children. Here the fork distributes the uncommitted changes instead, which checkpoints bound at about 100,000 for the whole store
(500,000 in a backlog), and drops the clean cache. So it does visit those records, but nothing after it has a special case.

**Counts.** The missing and blob counts are kept for each instance, and a child reports its own plus those of its sources. That upper bound is safe for all users, needs no "unknown" state, and is exact
once the source is empty. The sum over the groups that share a blob directory is exact throughout, which the audit and the space accounting need. I had added object counts too, and removed them when the balancer chose to count by scans.

**Salvage.** A lost batch may hold the fork, and a rebuilt index finds survivors of both a group and its children. So the identity holds the number of root groups, and a salvage forks again where an ID shows that it must.

## Measurements

`store_benchmark fork /dev/shm/b --objects 3000000 --object-bytes 100 --batch 256 --rate 20000`: one group, 20,000 puts and gets a second on uniform keys, on tmpfs. Three runs at a high CPU priority on a machine with a load average of 100 to 400.

| | Result |
|---|---|
| Fork, with at least 60,000 uncommitted changes in that group | 19.6, 13.8, 14.3 ms |
| Fork of a child, with fewer changes | 1.4 to 4.3 ms |
| Separation of an idle store | 8.8, 9.4, 8.8 s, with 3.6 to 3.9 µs of CPU a record, merges included (the design estimated 8.4) |
| Separation under load | 11.7, 12.7, 11.0 s; the store grows by 150 to 175 MB, the load's writes included |
| A batch of puts, p99: before; during | 4.5, 5.4, 6.1 ms; 4.3, 6.5, 4.7 ms |
| A get, p99: before; during | 23, 35, 29 µs; 33, 38, 31 µs |

| Step, one run each | Fork, ms |
|---|---|
| First version: three passes over the changes | 96 |
| One pass that prefetches and moves the pointers | 39 |
| The shared keys come from the index and that pass; a scan of the table had sorted all changes | 20, but 42 for a child |
| The benchmark uses the node's jemalloc; glibc had consolidated the freed cache on the node's thread | 14 to 20, and 4 for a child |

I had guessed that the hash tables cost the 39 ms. A profile showed them at a sixth.

**On real processes the target is missed when one group has all of a store's changes.** One run of 3 nodes with one group of 500,000 objects, 5,000 requests a second, 8 ms syncs and 1 ms messages: the write stall
was 97 ms for the first split, with 4 false takeovers, and 41 ms for a second one 5 s later; the control was 32 ms. The likely cause, not confirmed, is that only the first had many uncommitted changes to distribute,
long enough to trigger a takeover. A checkpoint before a planned split, or the design's table beneath the children, would remove that time. Loading 3 million objects into one group of a cluster did not finish in 4 minutes.

## Tests

The random workload forks to depth 3, deletes children and creates groups again, in the model, crash and salvage tests. The model test ends by comparing the saved counts with the records, deleting all groups,
and requiring 0 live bytes in each segment and no blob. Twelve mutants are planted (`tests/simulation/regressions.txt`). `collector_uses_written_group` survived the first crash workload, whose victims had no live payload of a parent; the one with sorted segments catches it.

Reading found two defects that no random test had: a collection step that overlaps a fork and its separation takes moved records for dead, and a child that was loaded with sources cached its missing records without the location of their damaged bytes. Both have tests.

## Limits

- During the separation, a scan by index passes the source's entries of the other descendants without a bound. For a child without records that is the whole source. Listings are bounded, since they count foreign keys.
- The fork reads the shared keys from the index on the node's thread, with two seeks in each run if they are cold.
- A start may give the relatives a claim on a packed blob that was completed just before its group's deletion. The blob is removed anyway, and the claim expires.
- The merges after a separation were measured only on tmpfs.

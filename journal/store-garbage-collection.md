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

## Left

An index compaction may need as much temporary space as the index has, which is 4% of the data with 4 KB objects, and the reserve does
not include it. On a nearly full disk of small objects, a compaction can therefore hit `ENOSPC` and delay syncs until it gives up.

Latency misses its target too. At 15,000 writes a second on the quiet machine, the p99 of a batch is 2.6 to 2.7 ms against 0.5 to 0.6 ms
without collection. The likely cause is the relocation steps of up to 512 payloads on the loop; smaller steps are untried. The benchmark
ran 40 s of overwrites and no deletes, not 10 minutes of both.

# The map in pages

## Problem

At 80,000 groups a row took 52 bytes on the wire and 128 in memory: a snapshot of 4.2 MB, and 10 MB in each node, each gateway thread and each call of `kaskade get`. A receiver also built an 11 MB
list of rows first. A monitor copied and encoded all rows for its backup each second, for each witness's compaction and for each epoch's first snapshot, all on its loop. An operator's command
subscribed at three monitors and decoded three snapshots, even `status`, which needs none.

A clean row holds about 33 bits of information, three node IDs. The rest is two 9-byte epochs that equal those of its neighbours, and defaults.

## Options

| Option | Judgement |
|---|---|
| Compress the old encoding | Not tried. It saves bytes, but adds to the decoding, and saves no memory. |
| Send a node only its own rows | Rejected by the design of splits below 5,000 nodes: clients fetch from nodes. |
| One immutable map for all threads, with a private overlay | Not built. Each thread merges the rows of its replies, and in time every row changes, so the overlays become whole maps. |
| Fixed rows of 32 bytes | Not built. A quarter of the memory, but nothing for the wire or for a short-lived client. |
| Pages of 32 IDs that are encoded, decoded or both | Built |

One mechanism serves four purposes:

- **Wire and etcd.** A clean row takes about 7 bytes ([wire.md](../docs/wire.md#map-updates)), so a snapshot of the target size is about 0.7 MB with its node records. That is calculated; a unit test bounds the row.
  A row whose version differs from its neighbour's takes 3 to 7 bytes more, so the map of an old cluster is up to twice that.
- **Snapshots.** A page keeps its encoding until it changes, so a snapshot is a concatenation.
- **Nodes and commands** parse a snapshot once to validate it, keep the bytes, and decode a page on its first lookup. A node encodes changed pages again and frees their rows.
- **Threads** get decoded pages from one cache, which compares the encodings. Sharing therefore returns by itself once the threads have seen the same changes.

Pages are keyed by ID and not by position, so that they are equal in processes that have reached the same map by different routes. 32 rows is a compromise: a changed foreign row costs a node the decoding and encoding of its page, and each page costs about 130 bytes.

## Results

| Figure | Before | After | Method |
|---|---|---|---|
| Peak resident memory of a node, 2,400 nodes and 80,000 groups | 35 MB | 20 MB | `workloads/target-size.json`, one run each of ff3421f4 and ea10ca66; the largest node, with about 9 MB of shared code |
| The same, on the final code | | 17 MB | |
| The same, 960 nodes and 32,000 groups | 18 MB | 14 MB | Likewise |

[map-relays.md](map-relays.md) has the start and the commands at the target size.

## What remains

- A snapshot is not decoded off the loop, but in one pass that allocates no rows. A running client that falls behind all retained deltas still decodes every row in one step, as does a monitor that loads its state.
- Below cluster version 3 the wire keeps the old encoding.
- The monitors' side tables are hash tables by group ID, so their scans miss the cache for each group. In a profile at 80,000 groups, `ReportTable` and `UsageTable` took 60% of a leader's time. Paging them likewise is not tried.

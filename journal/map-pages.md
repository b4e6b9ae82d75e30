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
- **Nodes and commands** parse a snapshot once to validate it, keep the bytes, and decode a page on its first lookup. Above 32,768 groups, a node encodes changed pages again and frees their rows.
- **Threads** get decoded pages from one cache, which compares the encodings. Sharing therefore returns by itself once the threads have seen the same changes.

Pages are keyed by ID and not by position, so that they are equal in processes that have reached the same map by different routes. 32 rows is a compromise: a changed foreign row costs a node the decoding and encoding of its page, and each page costs about 130 bytes.

## Results

| Figure | Before | After | Method |
|---|---|---|---|
| Peak resident memory of a node, 2,400 nodes and 80,000 groups | 35 MB | 20 MB | `workloads/target-size.json`, one run each of ff3421f4 and ea10ca66; the largest node, with about 9 MB of shared code |
| The same, on the final code | | 17 MB | |
| The same, 960 nodes and 32,000 groups | 18 MB | 14 MB | Likewise |

[map-relays.md](map-relays.md) has the start and the commands at the target size.

## The cost in a rack's failure

A rack's rows are spread over all pages. A node applied the foreign rows of each delta separately, in one step of its loop, so it decoded and encoded every page several times for one failure.
At 1,000 nodes, `perf` showed 7 CPU-seconds in `AddRow`, `Encoder::Flush` and `ReadRowBlock` alone during 15 s with four such events.

| Option | Result |
|---|---|
| Merge the rows of all retained deltas, and apply 64 in each step | Built. Those functions fell to 4.1 s. False takeovers without index servers: 207 before, 97 and 110 after, on a noisy host. |
| Keep a map of up to 32,768 groups decoded, as release 0.2.0 did | Built: at most 4 MB. A rack's resume stalls for 41 to 50 ms instead of 58 to 91 ([table](map-relays.md#only-whole-maps-are-relayed)). |
| Append changed rows to a page's encoding | Not built. It would help larger maps too, but every reader of a page would have to merge. |
| A longer `foreign_row_delay` | Not tried. `RackShare` reads foreign rows, and would divide the rack's limit by older ones. |

## What remains

- A snapshot is not decoded off the loop, but in one pass that allocates no rows. A running client that falls behind all retained deltas still decodes every row in one step, as does a monitor that loads its state.
- Below cluster version 3 the wire keeps the old encoding.
- The monitors' side tables are hash tables by group ID, so their scans miss the cache for each group. In a profile at 80,000 groups, `ReportTable` and `UsageTable` took 60% of a leader's time. Paging them likewise is not tried.

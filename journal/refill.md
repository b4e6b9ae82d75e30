# Refilling an empty node in one pass

## Problem and floor

A refill without clients should reach 80% of the lower of the loopback and storage limits. With 4 KiB objects it reached 14 to 16% of loopback
([bulk-transfers.md](bulk-transfers.md)). On the 32-core virtual machine of this entry, `scripts/measure_limits.py` gave in MB/s:

| Loopback | `/dev/shm`, one writer | `/dev/shm`, 8 writers | ext4, one buffered writer | ext4, 8 direct writers |
|---|---|---|---|---|
| 1,950–2,720 | 1,180–1,460 | 7,500–8,900 | 1,240–1,330 | 720–1,200 |

So an object may cost the receiver's loop about 2.2 µs. Under the profiler it cost 11: `recvmsg` 1.4, requests 0.8, copies 0.6, checksums 0.6, and
the rest in a flat profile of index work. Each record was installed as missing, checkpointed, scanned, requested by key, looked up and installed again.

## Options

| Option | Verdict |
|---|---|
| Pages of the compacted log that carry their payloads | Built. One journal operation for each object, and no change of the disk format. The payloads are one attachment, so they are checksummed once and not copied. |
| Payload segments that other threads write | Not built. It needs a new journal operation with a location, and an order between two files' syncs. |
| Copying the source's segments and index files | Not built. A segment mixes all groups of its node, and the receiver shares few of them. |

One pass delays the metadata, and until then new writes have two copies. So it is used only without client traffic, and is decided for each page
([protocol.md](../docs/protocol.md#c-catch-up)). Three things made an idle cluster look busy. The no-ops of voter changes counted as client traffic. So did
old requests, when the pacer first looked at its counters. And one request counted for 200 ms, in which a third of all records went without payloads; it is now 50.

| `workloads/refill.json` in `/dev/shm`, single runs | MB/s |
|---|---|
| Before, under the profiler | 367 |
| One pass, with reads in the source's pool, under the profiler | 559 |
| The last two corrections above, under the profiler | 613 |
| Pages of 256 records and at most 12 MiB unwritten, without the profiler | 886, 659, 876 |
| Before, without the profiler | 408 |

## Writing on ext4

| The journal's writes of recovered payloads | MB/s |
|---|---|
| Before, in two passes, with half as many objects | 292 |
| Buffered, with `sync_file_range` after each | 251 |
| Direct, through an aligned buffer | 488, 404 |
| Buffered, with `sync_file_range`, and evicted from the page cache 32 MiB later | 563 |

The first row was a wrong guess from a small benchmark, where it equalled direct writes (1,490 against 1,390 MB/s). That benchmark got pages that had just been
freed. A refill gets pages that the virtual machine has returned to its host, at 2.9 ms for each MB. Direct writes avoid those, but the disk is idle while
the one thread copies and syncs; `direct_append.cc` of commit bae2c93 has that code. Eviction reuses warm pages and keeps the disk busy. It also spares the cache for what clients read.

## What remains

None of the four cases reaches 80%.

- The boot, the last voter change and the status report take about 0.25 s. At the target the whole refill of 1 GB would take 0.55 s.
- With 4 KiB objects in `/dev/shm`, the loop and the journal's thread are both saturated. The loop takes 6 µs an object under the profiler, nearly half of it in the kernel.
  One writer gets 940 to 1,000 MB/s of new pages, and writes to one file do not run in parallel. After `fallocate` it got 2,050, and 4 threads with `mmap` 650.
  Allocating the next segment on another thread was not built: it helps only tmpfs, and the loop would still be the limit.
- With 1 MiB objects the loop is saturated at 650 µs an object: `recvmsg` about 45%, two checksum passes 20%, and requests and thread wake-ups most of the rest. Completing a blob
  while its last chunk is written saves two wake-ups, and did not change the refill: 1,220 and 1,226 MB/s against 1,347. Puts of 4 MiB on ext4 went
  from 17.3 to 16.0 ms of node CPU, in one pair of runs that includes other changes. Verifying a chunk by its block checksums would save one pass, and was not built.
- With 1 MiB objects on ext4 a refill ran at 465 MB/s, while its sources read as much from the same disk.
- Puts of 4 MiB in `/dev/shm` on 8 cores reached 1,095 MB/s in one run, or 3,290 MB/s of copies. That is 44% of what 8 writers got on those cores without a network.

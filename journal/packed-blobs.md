# Packed blobs

## The problem

Each blob had a file: a create, a sync, a rename and a directory sync, beside the journal's sync. A node of 5 TB with objects of 130 KiB had 38 million of them.
After 20,000 deletes, puts stalled for 8 s. The cause of that was in the store and not in the disk: each removal was an unlink with its own directory sync,
all removals entered the pool of the writes at once when their retention ended, and that pool is first in, first out. Every 250 ms the event loop also visited all released blobs.

## The disk alone

16 threads write 256 KiB at a time to ext4 without a journal, mounted with `discard`. One run each, on a busy machine, so only the CPU time compares well.

| Layout | A second | CPU for each, µs |
|---|---|---|
| A file each: direct write, sync, rename, directory sync | 1,822 | 521 |
| Its unlink and directory sync | 3,794 | 153 |
| One file with shared syncs, direct, into holes | 1,939 | 159 |
| The same after `fallocate` | 1,558 | 179 |
| The same over written blocks | 3,370 | 87 |
| Buffered: into holes; over written blocks | 1,526; 2,042 | 439; 192 |

I had planned to preallocate. It gains nothing, since each sync then converts an extent. Only blocks that were written before are cheap, so packs are sparse, and freed pages stay allocated.

## Options

| Option | Verdict |
|---|---|
| Raise the inline limit to 1 MiB | One sync less for a put, and no new code. But collection copies each byte twice more in a full store, and the bytes go through the log, in front of small writes. Not built. |
| Slots of fixed sizes | Objects of mixed sizes would share no syncs, since each size has its own file. Not built. |
| Extents listed in the index, with a free map in the checkpoint | 7 bytes of memory for a blob. But a lost index or batch would leave no way to tell free pages from last copies, short of reading the whole disk. Not built. |
| Files, with removals on their own thread and one directory sync for a batch | Built; it is what blobs over 1 MiB and older ones use. `packs_blobs = false` selects it for all. |
| Packs with their own tables | Chosen. |

A pack behaves like a directory of blob files: a blob is whole once it can be found, and stays until it is removed. So the rules for unused, released and kept blobs, the
audit and the salvage needed no new states. The price is memory, about 55 bytes for each blob, or 2 GB in the worst case of 5 TB. Above 1 MiB a file's cost is small beside its bytes, and
the store does not know a blob's size until its last chunk, so it would have to hold more in memory.

Fragmentation costs only offsets. A gap that no blob fits becomes a hole, and the file system uses its blocks elsewhere. Nothing is ever copied.

## Details that were not obvious

- **An empty entry has a checksum too.** Otherwise a zeroed sector of the table would mean 128 free cells, and the next writes would destroy their blobs.
- **Rebuilding needs no sequence numbers.** The copy of the entry is at the end of its extent. Of two overlapping extents whose copies both survive, the one that ends first was written later.
- **The table has its own sync.** With one sync for data and entry, a start would have to verify every unused blob, and could not tell a torn one from a damaged last copy. The data's sync overlaps the journal's, so
  a completion still takes two syncs in series.
- **Sockets keep cached pages after `sendfile` returns.** A direct write replaces such pages, but on tmpfs a write changed bytes that were still to be sent. The receiver's checksum would have caught it.
  There the store now makes the range a hole first.
- **Retention must yield.** At 500 MB/s, 10 s of replaced blobs fill any free space, and the store would go from short to full within 40 ms.

## Results

PUT of 256 KiB through one gateway, 64 connections, 12 nodes on one ext4 disk, 2 s; three alternating runs. 12 direct writers got 1.40 to 1.72 GB/s from that disk, which allows 1,750 to 2,150 puts a second.

| | Files | Packs |
|---|---|---|
| PUT a second | 1,695, 1,096, 1,139 | 918, 1,580, 1,720 |
| CPU of all nodes for each, ms | 3.2, 7.1, 6.8 | 3.7, 2.0, 1.9 |
| Disk requests for each | 25, 28, 27 | 12, 12, 12 |
| Cached GET a second; node CPU, µs | 12,600–13,000; 163–182 | 7,900, 14,100, 14,900; 232, 146, 147 |
| PUT of 8 MiB a second, a file in both | 77, 52, 58 | 42, 69, 63 |

The host withheld 113 CPU-seconds from the first run with packs, and at most 44 from the others. Files were fast only in the first run, probably because ext4 without a journal skips recently deleted inodes.
The two undisturbed runs reach 81 and 91% of the disk's rate. With the gateway's 1.35 ms, a put takes 3.3 ms of CPU, which misses the target of 2 ms. In a profile on a busy machine, the largest parts of a node's time were
syncs, socket calls and wake-ups. With 12 nodes and 64 connections few blobs wait together. Treating the copy of the entry as the commit would save two of a copy's four syncs, but each start would have to search the free pages.

Puts of 130 KiB at 200 a second on 3 nodes, in the 2.5 s before and the 12 s from the start of the deletes, which run in a closed loop of 256; three runs:

| Deleted | The deletes take, s | p99 before, ms | p99 after, ms | Longest put, ms | Longest once the deletes have ended, ms |
|---|---|---|---|---|---|
| 20,000 of 130 KiB | 0.24 | 3.8, 4.5, 6.7 | 9.2, 9.2, 9.0 | 16, 16, 14 | 11, 10, 10 |
| 400,000 of 4 KiB | 4.3–4.6 | 5.7, 5.4, 4.2 | 14, 15, 13 | 22, 24, 22 | 7, 11, 9 |

That misses 1.5 times the normal p99, mainly in the seconds in which 90,000 deletes a second saturate the nodes.

A million blobs need 400 GB on 3 nodes, so I ran one store on tmpfs with the writes of their bytes left out. It took 106 MB, a start took 1.1 s, and deleting all of them in scattered order cost 76,000 syncs of tables. The batches were
paced after that. `Flush` took 0.8 ms of CPU at the median and 26 ms at most, for 64 deletes each and with a record cache of only 1 MB.

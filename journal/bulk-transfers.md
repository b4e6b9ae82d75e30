# Bulk transfers: large objects and refilling a node

## Problem

Objects of 1 to 64 MB, and the refill of a wiped node, should reach 80% of the loopback or disk limit. One core moves 2.6 to
3.2 GB/s over loopback, so a get of 64 MiB takes at least 21 to 26 ms. A put sends three copies from one thread: 63 to 78 ms.
They took about 45 and 120 ms ([client-transfers.md](client-transfers.md)).

## Checksum passes

A profile of puts and gets of 64 MiB (loaded machine) had the CRC at a quarter of the client's time in `sendmsg`, and at half
of the node's time in `recvmsg`. The same bytes were read again for each checksum that covers them. But the CRC of a
concatenation follows from the CRCs of its parts, by one multiplication modulo the polynomial for each bit of the length.

| Passes over each byte | Before | After |
|---|---|---|
| Client, put | 5: chunk, object, and a frame for each voter | 1 |
| Node's loop, put | 3: frame, chunk, object | 2 |
| Node's loop, get | 1: frame | 0 |
| Client, get | 3: frame, chunk, object | 2 |

Every receiver still reads the bytes to verify them. A chunk that is damaged in the sender's memory now fails the frame's
check and closes the connection; before, it failed the chunk's check and was refused.

`client_benchmark sizes`, C++ client, median ms, three alternating runs on an otherwise idle machine:

| | Before | After | After, with jemalloc in the nodes |
|---|---|---|---|
| Put 1 MiB | 4.5, 4.7, 5.4 | 4.1, 4.3, 4.3 | 4.1, 4.1, 3.8 |
| Put 64 MiB | 107, 129, 127 | 100, 109, 103 | 93, 101, 95 |
| Get 1 MiB | 1.4, 1.6, 1.9 | 1.5, 1.7, 1.6 | 1.8, 1.5, 1.5 |
| Get 64 MiB | 45, 44, 55 | 38, 46, 44 | 48, 41, 46 |

The host disturbed the third run before. The other two pairs give 6% and 15% on a put of 64 MiB; gets did not change beyond
the noise. The gains of the frame checksum and of the object checksum were not measured apart. jemalloc saves the page faults
on chunk buffers that glibc returns to the kernel, about 7% of a put, and was not linked
([cpu-per-operation.md](cpu-per-operation.md)).

## What remained after that

- A put is at about 70% of the floor. The client's one thread spends most of its time in `sendmsg`.
- A get into memory is at about half. Page faults and the copy into the result lead its profile. A streamed download has
  neither, and costs the client 28 to 29 ms of CPU for 64 MiB, verification included: about 80% of the limit.
- The nodes spend 72 to 75 ms on that get when 8 run at once, in `pread` on a pool thread, two checksums and `sendmsg`. That is
  0.9 GB/s for each core. `sendfile` would save both copies, but the node could not verify the bytes before it sends them.
- A put of 1 MiB is bound by latency: staging, the file's sync, a round of confirmations and the commit follow each other.

## No copies on the node

Ceph was faster on 4 MiB objects. Profiles of `workloads/large-reads.json` and `large-writes.json` (8 cores, ext4) showed why.

- A read took 5.9 ms of node CPU: `pread` into a new buffer, page faults on that buffer, two checksums, `sendmsg` into new socket
  pages, and two thread wake-ups for each chunk.
- A write took 87 to 90 ms, and 53% of the whole machine's time went into clearing new pages for the page cache. On a virtual machine
  that returns free memory to its host, each such page is also a fault in the host. One thread wrote and synced all blobs of a
  node, and the journal's sync thread renamed them and synced their directories.

| For each byte on a node | Before | After |
|---|---|---|
| Read: copies, checksum passes, new pages | 2, 2, 2 | 0, 0, 0 |
| Write: copies, checksum passes, new pages | 2, 3, 2 | 1, 2, 0 |
| Syncs in series before a blob is complete | 3 | 2 |

A chunk of 64 KiB or more now follows its frame as an *attachment*. That solves two problems at once. The receiver knows where the
payload starts, and reads it into an aligned buffer from a pool of huge pages, which direct I/O accepts. And the frame's checksum
does not cover it, so damaged bytes do not close the connection, and a node can send bytes that it has not read. The chunk's checksum
follows from the stored block checksums. The receiver verified it before too; now it also reports a failure, and the node then reads,
verifies and repairs the blob. A peer of release 0.1.0 lacks the feature bit, and gets verified copies.

`sendfile` on the event loop must not wait for the disk. So a pool thread opens the file and sends the range to `/dev/null`, which loads it
and reports read errors. The file stays open for a second, and the loop serves ranges that `mincore` finds resident by itself.

| Step, 8 cores, one client thread, single runs | Read, MB/s | Read, node ms | Write, MB/s | Write, node ms |
|---|---|---|---|---|
| Before | 3,030–3,060 | 5.9 | 280 | 87–90 |
| Attachments, `sendfile`, direct I/O, 8 writer threads | 3,860–4,250 | 3.6–3.7 | 400–510 | 14–16 |
| Open files with `mincore`, and `SO_RCVLOWAT` inside a frame | 4,590–4,640 | 2.7 | 440–470 | 15–16 |

| Step, 18 cores, 8 client threads | Read, MB/s | Read, node ms | Write, MB/s | Write, node ms |
|---|---|---|---|---|
| Before | 6,930, 7,030 | 5.9, 5.8 | 438 | 86 |
| Both steps above | 12,220 | 1.5 | 570 | 17 |
| Chunks of 1 MiB, and block checksums on the receiving thread (runs of 3 s, not 4) | 10,190, 10,500 | 1.7, 1.6 | 582, 582 | 12, 14 |

The changes within one row were not measured apart. The last step helped writes and not reads; shorter runs weigh the first, cold reads
more, which may explain the lower rate. With one client thread that thread is the limit, at 3,820 MB/s.

- Writes are bound by the disk, with most of the CPU idle. Three copies of 582 MB/s are 1,750 MB/s. In the same quarter of an hour 12
  direct `dd` writers got 935 MB/s on new files, and 1,110 to 1,130 when they overwrote them. The disk is shared and its limit moves;
  Ceph's 831 MB/s is from another hour.
- Reusing blob files was not built. Overwriting was only 20% faster than allocating, and a replaced blob must stay readable for 10 s.
- The cost of direct I/O: the first read of a blob comes from the disk. That is the probable cause of a read p99 of 46 to 55 ms, against 21 to 24.
- About a fifth of a read's remaining node time is in timer interrupts, which we attribute to BBR's pacing. Choosing another congestion
  control for loopback would help only benchmarks, and was not tried.
- In `/dev/shm` there is no direct I/O, and writes still pay for new pages. On 8 cores with 4 client threads (single runs, a disturbed
  host), gets of 1 MiB went from 2,570 to 4,310 MB/s and of 64 MiB from 3,260 to 6,310. Puts went from 575 to 568, and from 336 to 503.
- Thumbnails beside clips (15 s without faults, two alternating runs): the p99 of 8 KiB reads was 5.8 and 5.3 ms before, and 5.7 and 4.1
  after; of writes 19.5 and 19.1 before, and 19.8 and 18.7 after. One run of 60 s with a power loss, on a disturbed host, had 14 and 26.
- The pool returns memory after a second or two. Nodes had 23 to 24 MB right after transfers of 50 MB, and 15 to 19 MB after 8 s.

## Refill

`workloads/refill.json`: 6 nodes in `/dev/shm`, and no clients. The time runs from the restart to three copies of everything,
so it includes the boot, the metadata and the voter changes.

| Objects | MB | Seconds | MB/s |
|---|---|---|---|
| 4 KiB | 1,053 | 1.73, 1.73, 1.58 | 610 to 670 |
| 1 MiB | 1,570 to 1,593 | 1.25, 1.32, 1.24 | 1,190 to 1,280 |

That is about 22% and 43% of one core's loopback rate. The test machine's disk takes 270 to 440 MB/s of buffered, synced writes
and 1,550 MB/s of direct ones; a refill onto it was not measured. With small objects the receiver's loop is saturated (loaded
machine: 8 µs an object, flat profile), so a larger window or more peers would not help. jemalloc did not either: 2.25 s against
1.90 s, one disturbed run each.

The work on copies changed this as follows, on a slower machine of 8 cores. Its limits were 2,070 to 3,060 MB/s for loopback, and on ext4 980 to
1,110 for direct writes and 240 to 280 for buffered ones (`scripts/measure_limits.py`).

| MB/s, from the restart until clean | Before | After |
|---|---|---|
| 1 MiB in `/dev/shm`, alternating runs | 747, 768, 794 | 1,373, 1,254, 1,220 |
| 1 MiB on ext4 | 155 | 570, 462 |
| 4 KiB in `/dev/shm` | 337 | 485, 430, 464 |
| 4 KiB on ext4 | 176 | 183 |

None reaches 80% of its limit.

- On ext4 the sources read their blobs from the same disk that the receiver writes, so that row understates separate disks, which were not measured.
- With 1 MiB in `/dev/shm`, the boot and the metadata take 0.1 to 0.2 s of about 1.2, and the rest is spread over the receiver's loop and its 8 writer
  threads, with many wake-ups. A refill of 2.3 GB was slower, at 955 MB/s on a disturbed host, so fixed costs do not explain the gap.
- With 4 KiB the receiver's loop is the limit, at about 2 µs for a record and 6 for its payload, in a flat profile. The limit allows 1.7 µs for
  both. That needs records and payloads in one pass, written directly to a segment by another thread. [refill.md](refill.md) continues from here.

## The command line

`kaskade --version` takes 10 ms of CPU on a loaded machine, where `/bin/true` takes 1.7. The dynamic loader is 46% of it (8,000
symbol relocations in 13 libraries), the kernel 40% and the program 5%. A separate, static program for the object commands would
remove most of that. It was not built: it needs its own copy of OpenSSL, and a caller who cares about 8 ms has the library.
[command-line.md](command-line.md) continues from here.

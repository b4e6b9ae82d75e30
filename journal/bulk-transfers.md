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

## What remains

- A put is at about 70% of the floor. The client's one thread spends most of its time in `sendmsg`.
- A get into memory is at about half. Page faults and the copy into the result lead its profile. A streamed download has
  neither, and costs the client 28 to 29 ms of CPU for 64 MiB, verification included: about 80% of the limit.
- The nodes spend 72 to 75 ms on that get when 8 run at once, in `pread` on a pool thread, two checksums and `sendmsg`. That is
  0.9 GB/s for each core. `sendfile` would save both copies, but the node could not verify the bytes before it sends them.
- A put of 1 MiB is bound by latency: staging, the file's sync, a round of confirmations and the commit follow each other.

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

## The command line

`kaskade --version` takes 10 ms of CPU on a loaded machine, where `/bin/true` takes 1.7. The dynamic loader is 46% of it (8,000
symbol relocations in 13 libraries), the kernel 40% and the program 5%. A separate, static program for the object commands would
remove most of that. It was not built: it needs its own copy of OpenSSL, and a caller who cares about 8 ms has the library.
[command-line.md](command-line.md) continues from here.

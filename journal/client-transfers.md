# Client: large transfers and the cost of each interface

Figures are from an otherwise idle 32-core machine, with 12 nodes, data in `/dev/shm` and no injected delay, by
`client_benchmark`. They are medians of one request at a time unless a rate is given.

## Limit

Loopback TCP moves 2.6 to 3.2 GB/s for each core on this machine, so 64 MiB takes 21 to 26 ms. A put sends three copies from
one thread.

## Page faults

The first 64 MiB get took about 75 ms on a loaded machine, and its profile was led by page faults and page clearing in the
result buffer, not by the network. The C API also copied the whole payload before a put. Three alternating runs, in ms:

| 64 MiB | Before | After |
|---|---|---|
| C++ get; buffer on huge pages | 66.7, 58.8, 74.9 | 44.7, 46.7, 40.6 |
| C get; the same | 62.2, 62.7, 92.1 | 42.3, 40.1, 45.8 |
| C put; copied chunk by chunk | 130, 160, 204 | 119, 109, 121 |
| C++ put; unchanged, shows the noise | 110, 297, 87 | 86, 102, 122 |

The C API hands out the client's own buffer, through a registry that `kaskade_free` consults, so its get makes no extra
copy. Its put must copy: a connection to a stalled voter may refer to the bytes long after the call has returned.

A get is still at half of the limit. Each byte is received, checksummed three times (frame, chunk, whole object), and copied
into cleared pages, all on one thread. Combining the chunk checksums would save one pass, about 2 ms of 42 at the measured
CRC rate, and was not built. Receiving straight into the result would save more, but needs the transport to know the buffer.

Huge pages still have to be cleared, and on a virtual machine that returns free memory to its host, each is also a fault there. In a later profile of puts and gets of 64 MiB,
those faults were 37% of the client's samples, and `recvmsg` 11%. That was the gap between the C API and the command, which streams. A client now keeps freed result
buffers for a second or two, up to 256 MiB, and `mremap` fits one to the next size. A second thread populates new pages from the buffer's end while the first fills it from the start.
On a machine with a load of 70, single runs of the C++ get went from 373 and 377 ms to 101, and of the C get from 202 and 164 to 123. The two parts were not measured apart.

## Chunk size and window

One run each, C++ client, in ms:

| Chunk, window | 1 MiB put | 1 MiB get | 16 MiB put | 16 MiB get |
|---|---|---|---|---|
| 128 KiB, 32 | 2.85 | 1.28 | 21.1 | 7.8 |
| 256 KiB, 16 | 3.01 | 1.15 | 25.2 | 7.5 |
| 512 KiB, 4 | 3.60 | 1.58 | 28.4 | 8.3 |
| 512 KiB, 16 | 3.71 | 1.57 | 20.7 | 8.9 |
| 1 MiB, 8 | 3.10 | 1.31 | 20.0 | 10.7 |

No setting wins by more than repeated runs differ. 512 KiB with 8 in flight stays: a get of up to one chunk takes one round
trip, and a transfer holds 4 MiB. It later became 1 MiB with 4 in flight, for the nodes' CPU
([bulk-transfers.md](bulk-transfers.md)).

## Inline limit

The same puts sent inline and as blobs, 32 in flight, one run each:

| Size | As a blob | Inline |
|---|---|---|
| 32 KiB | 13,900/s | 25,100/s |
| 128 KiB | 4,740/s | 9,080/s |
| 512 KiB | 1,410/s | 3,240/s |

The expected crossover near 128 KiB does not exist in memory-backed storage: inline is about twice as fast at every size.
The limit stays at 128 KiB all the same, because of costs that this test cannot show. An inline payload sits in the node's
one journal ahead of every small write, stays in the log in memory, and is copied by garbage collection. Those costs were not
measured, so a higher limit may well be right; it needs a run of the clips workload on real disks.

That run came later: `workloads/medium-objects.json` on ext4 with 8 cores, at 51 MB/s of writes for 4 s, with builds that differ in the
limit. Cells are two alternating runs; latencies are the p99 in ms.

| Inline limit | 8 KiB read | 8 KiB write | 96 KiB write | 512 KiB write | Node CPU, µs a request | Node memory, MB |
|---|---|---|---|---|---|---|
| 32 KiB | 0.9, 1.3 | 3.3, 3.3 | 9.0, 10.3 | 12.6, 13.1 | 513, 573 | 23, 25 |
| 128 KiB | 1.0, 1.4 | 3.4, 5.0 | 4.7, 8.4 | 15.0, 26.0 | 558, 627 | 26, 26 |
| 1 MiB | 0.7, 0.8 | 3.3, 3.7 | 3.7, 4.4 | 6.4, 6.2 | 461, 483 | 43, 46 |

The guess that thumbnails would suffer was wrong at this load, and the highest limit is the fastest. The limit stays for the costs that a
run of 4 s cannot show: garbage collection writes inline bytes about 3 times on a full store and blobs once, and a group's log in memory
holds only four entries of 512 KiB, after which a lagging member needs a catch-up. A cluster with free space would gain from a higher one.

## The command

For small objects the command takes 14 ms or more against the library's 0.2 to 0.6. Nearly all of that is the start of the
process: `kaskade --version` alone used 11 ms of CPU on a loaded machine, half in the kernel and 40% in the dynamic loader.
Only a smaller or statically linked program would close that gap, and none was built.

## Bugs

| Bug | Found by |
|---|---|
| A node's staged size counts chunks that still wait for its disk. Trusting it let each reply release a whole window. | Reading the node's code |
| A transfer queued behind the client's other transfers looked stalled, and would have been sent again elsewhere. | Review |
| `put` of a regular file failed when every voter lost its staged bytes, although the file could be read again. | The fault campaign |

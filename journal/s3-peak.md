# S3 against the peers at every size

This follows [s3-throughput.md](s3-throughput.md). The targets were 8 times the best of Garage, MinIO and SeaweedFS at 4 KiB, 4 times for a GET of 256 KiB, twice for the other sizes, and 500 MB/s for one PUT
of 64 MiB in every run; or 85% of the disk's or MD5's limit. [docs/performance.md](earlier-figures.md#s3-gateway) has the result, and [a patch](patches/s3-comparison.patch) the harness, which is no part of the product.

"Quiet" figures are from a virtual machine with AMD EPYC cores without AVX-512, on 18 cores. "Busy" ones are from one with AVX-512 and a load average of 60 to 350, where only CPU times compare. Both have ext4 without a
journal on one virtio disk, and a kernel that zeroes each page that it allocates and uses BBR.

## The two modes of a PUT of 64 MiB are the disk's

Release 0.2.0 had reached 110, 545 and 126 MB/s. I suspected the client's transfer window after the overload of the phase before, its small chunks, the 200 ms probe timer of TCP, and first touches of memory.
On the busy machine 7 single puts around such an overload all took 100 to 124 ms. So I recorded the counters of the disk and of TCP on the quiet one, and right after the puts had three plain threads write
64 MiB each with direct I/O and a sync.

| Run | Signed; unsigned, MB/s | Each plain writer, MB/s | The disk was busy for, of 6 puts, ms | TCP timeouts and probes |
|---|---|---|---|---|
| 0.2.0 | 151; 156 | 180 | 2,556 | 0 |
| 0.2.0 | 556; 571 | 1,321 | 408 | 0 |
| 0.2.0 | 150; 147 | 176 | 2,608 | 0 |
| Now | 460; 590 | 1,130 | 640 | 0 |
| Now | 153; 152 | 170 | 2,552 | 0 |
| Now | 141; 144 | 175 | 2,692 | 0 |

The disk has two rates, about 3.5 GB/s and 525 MB/s. The earlier phases write about 9 GB, after which it was slow in four of the six runs, and fast again once the cluster was deleted; I could not see the host's reason.
A slow put gets 81 to 90% of the plain writers' rate, and a fast one 69 to 89% of MD5's 665 MB/s. The same switch falls into the phase of 8 MiB PUTs, and explains their range of 44 to 81 a second.
Plain writers alone show it too: in consecutive phases of up to 4.8 and then 2.4 GB they allowed 109, 113, 27, 19 and 19 PUTs of 8 MiB a second. On a new cluster the single PUT took 573, 511 and 569 MB/s.
The disk can recover within a second: once the writers right after a slow put got 988 MB/s. The comparison now measures the disk in the same order, and also runs the large PUTs first on a new cluster. A slow put also makes three times as many disk requests, probably because the client takes the delay for a slow link and sends chunks of 256 KiB.

## What each change gains alone

Busy machine, data in memory, three alternating runs.

| Change | Load | CPU | Before | After |
|---|---|---|---|---|
| MD5 in lanes, with the body received in place | Unsigned PUT of 8 MiB, 16 connections | Gateway, user time, ms | 18.3, 18.4, 16.9 | 8.9, 10.0, 10.3 |
| CRC64NVME by carry-less multiplication | PUT of 64 MiB | Gateway, ms more than with CRC32 | 50, 60, 35 | -10, 10, 15 |
| A copy reuses the source's digests | CopyObject of 64 MiB | Gateway, ms | 180, 190, 180 | 70, 70, 65 |
| Unaligned ranges by `sendfile` | Range of 1 MiB | Nodes, µs | 1,379, 1,461, 1,433 | 623, 637, 576 |
| `MSG_MORE` for TLS records | GET of 1 MiB, one thread | Gateway, µs | 1,675, 2,077, 1,989 | 1,470, 1,492, 1,260 |
| Cached blocks by `vmsplice` | GET of 256 KiB | Gateway, µs | 192, 181, 213 | 155, 140, 159 |
| | GET of 8 MiB | Gateway, ms | 4.2, 4.3, 4.2 | 3.9, 3.8, 4.0 |
| | The same with Reno, two runs | Gateway, ms | 3.8, 3.5 | 2.1, 2.1 |

The copy that receiving in place removes was 3% of the gateway's profile; I did not time it alone. Bodies with `aws-chunked` or HTTP chunks are still copied. The preference for AES-128 (3.0 GB/s against 2.5 in `openssl speed`)
was lost in the noise: with AES-256 and without `MSG_MORE` that GET took 1,482, 1,941 and 1,591 µs, less than "before" above. A streamed part now syncs while its upload is checked, which should save a round trip and was not timed.

### MD5

Debian 12 has no multi-buffer MD5, so `md5.cc` has one round function for scalars and for vectors of 8 lanes, and the tests compare it with OpenSSL.

| | OpenSSL | Scalar | AVX2 | AVX-512 |
|---|---|---|---|---|
| MB/s for each stream | 764 | 803 | 565 | 635 |
| For one core | 764 | 803 | 4,520 | 5,080 |

A lone stream is scalar, since a lane is slower. A second thread starts only for a ninth stream, so two concurrent uploads each hash a fifth to a third slower than they would on two idle cores. A worker stays with
its streams; before, each chunk was a new task and woke another thread. CRCs no longer go to the pool: a wake-up costs more than they do. Bodies up to 256 KiB are still hashed on the loop, where at the disk's rate they would rarely meet a second stream.

### TLS

The plan was a buffer of 256 KiB for records. A slow reader would keep that memory, since records that the socket refuses cannot be made again, and it is one more copy. The cost of a record was its own trip through TCP and
the wake-up, not the system call, so `MSG_MORE` removes it without a buffer. I did not build the buffer. A read buffer of 128 KiB gained nothing for a PUT of 1 MiB (3.2 to 3.7 ms against 3.0 to 3.3).
What remains of a GET is the kernel's copies and OpenSSL 3.0's AES-GCM, which lacks VAES.

### Sending without a copy

`MSG_ZEROCOPY` copies on loopback, and needs its completions to be read. After `vmsplice` nothing tells when the kernel has finished with a page; an acknowledgement does not, since a local receiver still refers to it.
So a cached block is written once, and `MADV_DONTNEED` detaches its pages before the allocator gets them back. The two tests of `PageSender` fail without that, and without the discarding of a pipe's rest.
Uncached chunks are still copied: they would need new pages and a TLB shootdown each.

The busy machine misled me about small bodies. On the quiet one, GETs of 256 KiB fell from 41,900 to 43,400 a second with the copy to 35,000 to 40,900 without it, in separate series that agreed without the cache. The generator's time rose from
130 µs to 230, probably because it now reads cold pages. Ranges of 1 MiB were unchanged, and GETs of 8 MiB rose from 1,240 to 1,390, or 1,765 with Reno. So only bodies over 1 MiB should be sent that way. That raised GETs of 256 KiB by 12%, and the servers' CPU time for each by 17% ([runs](final-measurements.md#small-objects-through-s3)). With clients on other machines the copy may be a plain loss; that was not measured.

With BBR and no `fq`, TCP paces by timers, whose interrupts were 21% of the gateway's time; that hides most of this gain at 8 MiB. With Reno, uncached GETs of 8 MiB also rose from 781 and 863 a second to 1,023 and 1,039.
Cubic, Debian's default, was not permitted in the test's namespace. The product leaves the algorithm to the administrator.

## Rooflines, and what was not changed

**4 KiB.** Eight times the best peer leaves about 110 µs of 18 cores for a GET, of which the generator takes 40. The servers take 140 to 160. In the gateway's profile 29% are wake-ups and task switches, 30% the rest of the kernel,
and no function of its own exceeds 1.7%. By callgrind a GET has about 80,000 instructions beside SHA-256, so their 45 µs are mostly cold caches after a task switch. Formatting, hexadecimal, dates and digest contexts together are about a tenth of those instructions,
under 2% of the request, so I left them. What would help is several requests for each wake-up, but 128 connections over 16 threads and 12 nodes leave nothing to batch. Quiet machine, thousands a second, three runs:

| Variant | GET | PUT |
|---|---|---|
| Default, first and last of each run | 86, 89, 93; 93, 82, 94 | 30, 30, 30; 35, 33, 35 |
| No cache | 90, 88, 85 | 32, 33, 32 |
| 8 threads | 75, 78, 76 | 32, 31, 32 |
| `SCHED_BATCH` for the gateway | 86, 92, 88 | 33, 34, 32 |
| And for the nodes | 98, 96, 94 | 31, 35, 30 |
| Huge pages for the heap | 96, 89, 90 | 34, 32, 32 |
| 32 arenas that retain their memory | 91, 90, 94 | 32, 30, 31 |

None is clearly outside the default's range, and `SCHED_BATCH` for nodes raised the p99 of PUTs from 7 or 8 ms to 9 or 10.

**PUT of 256 KiB.** The disk bounds it, by its requests more than by its bytes. The provisional entries of [cold-paths.md](cold-paths.md) had already removed the syncs that the earlier roofline counted: 3,000 PUTs, or 9,000 copies, caused 2,825 syncs of packs and
3,154 of journals, 0.7 for each copy. They wrote 5,100 runs of data, 3,150 table pages, 3,570 journal pages and sync marks, and 7,600 blocks of ext4's metadata, because packs and the first segments grow. Only blocks that were written before avoid the last
([packed-blobs.md](packed-blobs.md)), and only a new format the table pages. Opening a pack for each use is 1.4% of a node's time and is how the store notices a lost file, so it stays. No sync changed.

**UploadPart of 256 KiB** takes 51 ms with 1 ms messages and 8 ms syncs (busy), against a target of 42. In series are the read of the upload, the staging, the data's entry and the part's entry: 15 messages and 3 syncs, 39 ms of injected delay before any work.
A cache of open uploads would save at most 2 messages, and holders that confirm a blob unasked 2 more. The target needs both, and the second changes a safety rule. Only the last part of an upload can be that small, so neither was built.

## Bugs on the way

`const auto*` dropped the attribute that makes a vector load unaligned, and the first CRC64 crashed on an odd address. Its test had one.

# S3 throughput for clips

This follows [s3-speed.md](s3-speed.md), which tuned 4 KB requests.

## Problem

At 256 KiB and 8 MiB the gateway was no faster than MinIO and SeaweedFS. Its default of 4 threads halved the GET rates, and one signed PUT
ran at 40% of a core's MD5 rate. The goal was twice the best peer at every size.

All figures are from quiet virtual machines with AMD EPYC cores without AVX-512. 12 nodes, the gateway and the generator share 18 cores,
over loopback TCP. Different calls got different hosts, so only figures within one table compare.

## Roofline

One core hashes 640 MB/s with MD5 and 1,550 MB/s with SHA-256. By the profiles, one pass through a loopback socket costs the sender
about 0.4 ms a MiB and the receiver 0.2. Four parallel direct writers reach 1,640 MB/s on the disk.

| Request | Floor of server CPU | Generator | Bound |
|---|---|---|---|
| PUT 256 KiB | Hashes 0.58 ms, one receive and three hops 0.5: 1.1 ms before any disk or message | 0.35 ms | Disk: 2,080 a second |
| PUT 8 MiB | Hashes 18.5 ms, one receive and three hops 16: 34.5 ms | 10 ms | Disk: 65 a second. 18 cores: 400 |
| GET 256 KiB | A node's `sendfile` 0.06 ms, the gateway's hop and checksum 0.16 | 0.13 ms | 18 cores: 51,000 a second |
| GET 8 MiB | 2 ms and 5.2 ms | 5 ms | 18 cores: 1,480 a second |
| One PUT of 64 MiB | MD5, 105 ms | | 640 MB/s; the disk allows 550 |

So a PUT of 8 MiB cannot take 34 ms of such a core while MD5 is scalar, and the generator takes 40% of the cores that a GET could use.

## What was built

**A thread for each core, at most 16.** One run each, in memory:

| Threads | PUT 4 KiB | GET 4 KiB | PUT 256 KiB | GET 256 KiB | PUT 8 MiB | GET 8 MiB | Gateway µs for a PUT of 4 KiB |
|---|---|---|---|---|---|---|---|
| 8 | 30,158 | 55,001 | 3,660 | 19,563 | 185 | 878 | 141 |
| 16 | 30,366 | 70,579 | 3,751 | 24,054 | 195 | 840 | 174 |

More threads batch less, and each has a connection to every node, hence the limit. A new connection goes to the thread with the fewest,
since round robin leaves two large transfers on one thread while another is idle.

**Hashing beside the I/O.** Chunks over 256 KiB are hashed on a pool, MD5 and SHA-256 each on one thread, while the loop receives the next
chunk and sends the last. One signed PUT of 64 MiB, to the disk:

| Build | ms | Of the MD5 rate |
|---|---|---|
| On the pool; the loop still sends three copies, and is the limit | 140 | 75% |
| And the nodes forward the chunks | 121 | 87% |

It gains nothing when all cores are busy: 206 against 195 PUTs of 8 MiB a second, in favour of the loop but within the noise. Sending
256 KiB to the pool as well cost 130 µs a request, and lowered the rate from 3,751 to 3,365.

**One checksum pass and one copy less** for a get of up to one chunk. The download computed again what the read had verified, and a large
reply on the control connection landed in the read buffer first. In the profile of 256 KiB GETs, the checksum fell from 6.3% to 2.5% of the
gateway's time, and `memmove` from 4.3% to 1.6%.

**One cache of checked versions for all threads.** I had not foreseen this cost of 16 threads. Each checked the bucket for any version newer
than those that it had read from that group, so with 1 ms of network delay the median GET took 5.3 ms, twice the native 2.7. The threads
now share the cache, and a PUT adds its own version, so an object that came through this gateway needs no check. A test counts the reads; the latency was not measured again.

**jemalloc**, as in the nodes. `malloc` and `free` fell from about 8% of a 4 KiB GET to 3%.

## Result

One run to the disk, before the shared cache and the limit on unsent bytes. The peers' figures and those of 0244dab are older medians from another
machine, which seems to have faster cores, so the comparison is rough. docs/performance.md has later alternating runs of both commits on one machine.

| Request | Now | Server CPU | 0244dab, 16 threads | Best peer | Goal |
|---|---|---|---|---|---|
| PUT 256 KiB | 2,527 | 3.3 ms | 1,360 | 1,841 | Above the disk's bound; 2 ms is missed |
| PUT 8 MiB | 123 | 64 ms | 82 | 65 | Above the disk's bound; 34 ms is missed |
| GET 256 KiB | 28,510 | 0.44 ms | 36,785 | 9,700 | 2.9 times, not 4 |
| GET 8 MiB | 1,041 | 9.9 ms | 1,279 | 872 | 1.2 times, not 2 |
| One PUT of 64 MiB, MB/s | 554 | | 277 | 299 | 87% of MD5: met |

The PUT rates exceed the disk's measured rate, which came from another host, and a run of 1.2 s may fit the host's cache.

## What was tried and dropped

| Idea | Result |
|---|---|
| Multi-buffer MD5 from a library | Debian 12 has no isa-l_crypto, and its ipsec-mb offers MD5 in jobs only as an HMAC |
| Two to four scalar MD5 streams interleaved in one loop | 832, 693 and 610 MB/s in all, against 658 for one. On a newer core, 1,137 against 621 |
| Vector lanes for MD5 (not built) | At the disk's 65 to 120 PUTs a second only 1 to 2 streams are being hashed at a time, so most lanes would be empty |
| MD5 and SHA-256 alternating block by block, to overlap in the core | 2.1 ms a MiB against 2.4 on a loaded machine. It needs OpenSSL's deprecated interface, and slows a single stream |
| `TCP_NOTSENT_LOWAT` of 256 KiB, to keep the bytes in the cache | 743 against 840 GETs of 8 MiB a second. It is 1 MiB now, for the sake of memory |
| Receiving a body straight into its chunk (not built) | The copy is 1.6 ms of the 38 that a PUT of 8 MiB cost the gateway, and half of it would move into `recv` |
| `splice` from a node's socket to the client's (not built) | It would remove most of a GET's cost, and also the check of the bytes before they leave |

A PUT of up to 1 MiB was already one native put. The check of the bucket after it is shared by the concurrent requests of a thread.

## The single run in detail

Commit 7058a59: larger objects with the default threads, on 12 nodes and 18 cores. A closed loop signs each payload, writes new keys, reads cached ones and verifies
every byte. **One run** of 1.2 s for each row, on cores that compute MD5 at 640 MB/s; no other store ran on that machine.

| Request | Connections | Rate | Gateway CPU, ms | Nodes' CPU, ms |
|---|---|---|---|---|
| PUT 256 KiB | 64 | 2,527 a second | 1.3 | 2.0 |
| GET 256 KiB | 64 | 28,510 a second | 0.30 | 0.14 |
| PUT 8 MiB | 16 | 123 a second | 32 | 32 |
| GET 8 MiB | 16 | 1,041 a second | 7.0 | 2.9 |
| PUT 64 MiB | 1 | 554 MB/s | 222 | 150 |
| GET 64 MiB | 1 | 1,957 MB/s | 31 | 17 |

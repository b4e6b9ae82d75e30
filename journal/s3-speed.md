# The gateway's CPU time

## Problem

The goals were 10 times radosgw's rate for 4 KB objects, under 100 µs of gateway CPU a request, and 1 GB/s for a 64 MB
GET. By estimate a signed 4 KB PUT needs about 15 µs of hashing (MD5, SHA-256, HMAC) and four socket calls, so I
expected the first version to pass. It took 142 µs for a PUT and 117 µs for a GET (loaded machine).

All later figures are from a quiet 32-core machine, with the method of docs/performance.md, three runs each.

## Threads

The first version ran HTTP on Asio threads, each with a client that has a thread of its own. A request crossed between
the two threads two or four times. In its profile 57% of the time was in the kernel, led by wake-ups and task switches.

The second puts the HTTP sockets on the client's own event loop, with OpenSSL called directly. Beast's parser stays.
The Asio version is the parent of the commit "Serve S3 connections on the client's event loop".

| 96 connections | Threads in all | PUT/s | PUT µs | GET/s | GET µs |
|---|---|---|---|---|---|
| Asio, 2 pairs | 4 | 20,575, 20,135, 22,347 | 144, 145, 135 | 37,286, 35,413, 36,887 | 89, 93, 91 |
| Asio, 4 pairs | 8 | 21,346, 22,404, 23,495 | 196, 194, 187 | 52,642, 57,085, 52,161 | 116, 111, 115 |
| One loop, 2 | 2 | 16,722, 18,712, 18,181 | 112, 103, 105 | 28,545, 31,340, 29,080 | 69, 64, 68 |
| One loop, 4 | 4 | 23,080, 24,242, 18,734 | 145, 140, 158 | 46,541, 46,992, 33,027 | 86, 85, 109 |

The third run of the one-loop version had 19 s of waiting for the host's CPUs. For the same number of clients the change
saves a quarter of the CPU, less than I had guessed, and it lowers the GET rate, since half as many threads work. The
price is that hashing a large body now delays the client's replies, so a connection reads 256 KiB at most in one turn.

## What remained

Sends were 31% of a PUT and 54% of a GET (loaded machine): on this virtual machine a loopback send that wakes its
receiver is expensive. malloc and free were about 9%. Three changes went in together, so their separate gains are
not known:

- Reads of a busy bucket's record start 1 ms apart. A lone request still reads at once.
- A GET skips that read once the object is 1 s older than the last one, instead of 5 s.
- HMAC comes from Nettle, which takes no lock and allocates nothing.

| 4 threads | PUT/s | PUT µs | GET/s | GET µs |
|---|---|---|---|---|
| 96 connections | 19,251, 20,072, 22,534 | 135, 132, 122 | 47,572, 51,934, 55,183 | 83, 76, 72 |
| 384 connections | 41,547, 42,543, 40,771 | 86, 85, 88 | 67,445, 69,731, 69,529 | 59, 57, 57 |

At 96 connections they saved about a tenth of the CPU. The PUT rate probably fell, since a closed loop pays for the
pacing; the ranges overlap. The pacing stays because it also bounds the load on the bucket's group. This run used
another machine of the same type and newer node code than the one above, so the comparison is rough.

## Result

At 384 connections, where both systems are saturated or nearly so, all goals are met. At 96 the ratios are 9.7 for PUT
and 8.6 for GET, and a PUT takes 132 µs: three misses. There the rate is bound by latency, and messages to nodes are
hardly batched. Not tried: another allocator, reusing coroutine frames, and reading a cold key from one node.

The 64 MiB GET passed 1 GB/s in every run of every version (1,021 to 1,476 MB/s). A single 64 MiB PUT reaches only
158 MB/s, the same as radosgw. The load generator hashes the body before it sends it, and the gateway then runs SHA-256
and MD5 on one thread. SDKs upload parts in parallel, so I left it, until [s3-throughput.md](s3-throughput.md).

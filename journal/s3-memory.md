# The gateway's memory budget

## Problem

The only bound was `--max-connections`. A transfer held up to 10 MiB, and 8,192 could be open, so a few hundred slow viewers ended a
gateway in a small container with `bad_alloc`. At the descriptor limit, clients took the descriptors that it needed to reach the nodes.

## Options

| Option | Why not |
|---|---|
| Count each chunk, and wait for room before the next | A stalled upload would hold 2 MiB in place of 7. But uploads that each hold a part of their window can deadlock, unless the gateway knows how few chunks the client library needs to make progress |
| Count each chunk, and only stop admitting | No bound: every admitted upload can still grow |
| One budget for each thread | No lock, but 1 GiB over 16 threads is 4 uploads each, and 4 slow ones block a thread while the others are idle |
| One queue with priority for small requests | Priority does not help once slow bulk transfers hold all memory |
| One reservation for each request, and a share and a queue for each class (chosen) | A stalled upload keeps its whole reservation |

Only the last was built. A request holds nothing while it waits, and a copy reserves for its read and its write at once, so waits cannot
deadlock.

A GET does not know its size before its first read, which brings up to 1 MiB. Reserving that in advance would put every thumbnail in the bulk
class, and requests for unavailable groups would fill it. So it reads first, and reserves afterwards. If there is no room it drops the bytes,
waits, and reads again. While the bulk queue is not empty, first reads ask for 128 KiB only.

Uploads for unavailable groups do hold memory: 100 puts of 8 MiB a second with 3% of the groups down would take 1.1 GB within the request
timeout. Cancelling whatever has stalled for some seconds is wrong on a slow link, where 128 healthy uploads at 50 MB/s each wait 8 s for
their next chunk. But such a queue is served in order. If a request that started 2 s later has already succeeded, the stalled one is
waiting for something else. It is cancelled then, if its class is over half full.

## What I got wrong

- Every connection had a buffer of 32 KiB, and reserved 64. With 400 MB of free address space, 1,000 slow readers used up the
  connections' share, and a probe was dropped. A connection now starts with 8 KiB, and grows for a long header.
- A third of `RLIMIT_AS` is too much, since 16 stacks alone map 128 MiB. The budget counts from what was mapped at the start. Hashing threads
  start later, and get small stacks. jemalloc runs without `retain`, which maps ahead in growing steps. That now holds [only under such a limit](gateway-heap.md).
- I reserved for a download only once its range was known, after the check of the bucket. A burst of GETs held its first chunks uncounted
  until then. And the client library sized its read-ahead once, at the start. With 400 MB of free address space and 1,000 slow readers, the
  gateway reached 416 MB and lived only because a failed buffer merely closes a connection to a node. With both fixed it reaches 215 MB.

Beyond the budget, each thread keeps a pool of about 8 MB for chunks that are arriving. Hence the default of one thread for each 128 MiB.

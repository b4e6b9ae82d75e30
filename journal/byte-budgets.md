# The client's budgets in bytes

## The problem

[admission.md](admission.md) counted reads and inline writes. Each transfer had a window of 4 chunks, and nothing bounded the number of transfers.

| Load | What happened |
|---|---|
| 100 gets of 64 MiB with 1.5 GB of address space | Each allocated its buffer at once, and the program aborted |
| Thousands of transfers on one link | A chunk waited longer than the 150 ms after which its node counts as lagging, and was requested again |
| Thumbnails and clips in one client, on 400 Mbit/s | The first 1 MiB of each get came on the control connection, 21 ms each. Thumbnail p99 was 2.6 s. |
| Overload with objects of 4 KiB to 3 MB | Large puts bypassed the window: their p99 was 3 s, and that of small ones 27 s |

## Chunks

| Option | Verdict |
|---|---|
| Count chunks in the window of requests | Not built. Small requests would queue behind them, and one latency would have to describe both. That window also serves the newest first, which starves started transfers. |
| Admit whole transfers | Not built. A slow consumer or producer holds its share without using the link. |
| A window of bytes for each direction, with a lease for each chunk | Chosen |

- **Size.** Each chunk moves the limit towards a latency of 250 ms plus that of a small request. It needs no "normal" latency of its own, which several clients would ratchet upwards.
  The first target was 75 ms, half of the time after which a node lags. But a forwarded chunk needs 63 ms on three idle links of 400 Mbit/s, which by arithmetic leaves a client
  2 chunks and 20 MB/s. Now that timeout grows instead while the window is full. The runs below had 75 ms.
- **Order.** Oldest transfer first would put a clip of 300 kB behind one of 5 GiB. So transfers take turns. In a long overload that alone starts all of them and completes none,
  so a started transfer that has waited a quarter of its timeout goes before new ones.
- **Stuck transfers.** A lease expires after 0.4 s and twice the latency. That doubles while nothing at all arrives, since a very slow link would otherwise get a new window of chunks every 0.4 s.

## The first chunk of a get

A client does not know an object's size before the first reply.

| Option | Verdict |
|---|---|
| Always read the record first | A second round trip for every object over 128 KiB, also where the link is idle and fast |
| Always ask for only 128 KiB | The same, and 4,000 gets would put 500 MB on the control connections and hold it while they wait |
| Send large read replies on the bulk connection | A read is overdue after 3 ms, and would be hedged, with its payload |
| All or nothing, up to what takes 3 ms at the measured rate | Chosen |

A new message type would have had to pass through every queue of reads in a node. The request has no spare field, so certain lengths carry the meaning. That is safe in both directions
between releases: a reply may always lack its chunk, and an old node's partial chunk is valid. After a restart for a replaced object, a get asks for its first chunk unconditionally.
A busy key could otherwise be replaced between the two requests for ever.

The rate counts a delivery's time only beyond 2 ms, so that a round trip does not look like a slow link.

## Memory

A field in `ClientOptions` would break compiled programs, and few would set it. So the budget is half of the process's limit, shared by all its clients. One pool for all uses
would let paused downloads block all large gets; each use has a fixed part. A budget does not help a program that keeps its results until the address space is full, so under such a
limit the library checks now and then that an eighth is still free, and fails gets otherwise. A failed *small* allocation on the client's thread still ends the process.

The simulator runs with budgets of a few hundred bytes, and found two bugs of this change. A put that the full queue failed started again at once, inside the loop that was shedding the queue, and allocated
without end. And shedding came before admission, so an unavailable group never got a probe.

## Results

One run each, on 32 cores with a load average of 45 to 75.

| | Before | After |
|---|---|---|
| 100 gets of 64 MiB with 1.5 GB | Abort | All complete, with 139 MB resident |
| Gets of 1 MiB, thousands at once, on 2 Gbit/s | 233 MB/s, 1.07 times the bytes | 249 MB/s, 1.002 times, with 15 MB resident |
| Thumbnails beside clips in one client: read p99; write p99 (alone: 9; 23 ms) | 2,621; 2,703 ms | 73; 109 ms |

[short-queues.md](short-queues.md) removes most of the rest of the last row.

# A node's budget for its clients

## The problem

Every limit of a node was for one connection, and back pressure saw only the replies that were already queued. A read of the primary path
waits for a barrier, and a read from a cold disk for a thread, so a client's whole queue was admitted before its first reply existed. The
replies then came together, up to the 256 MiB at which the connection closed. Connections, abandoned uploads and the cache of 1,024 open blob
files could each use up the descriptors, and the next failed `open` in the store ends the process. All replicas see the same load, so all ended together.

All figures are single runs on 32 cores with a load average above 120, of 3 nodes in tmpfs with objects of 128 KiB.

| Load | Before | Budget | Budget and shared time slice |
|---|---|---|---|
| 16 clients request 2,000 objects each and read nothing: growth of the node; false down marks | 996 MB; 1 | 159 MB; 1 | 126 MB; 0 |
| The same with 128 clients | 1,085 MB; 1 | 521 MB; 1 | 541 MB; 0 |
| 8 clients with 4,096 gets in flight are paused: growth | 1,778 MB | 1 MB | |

The last row also includes a change of the client's admission that came at the same time, so it does not show what the budget gains by itself.

## Memory

| Option | Verdict |
|---|---|
| Reserve each request's `length` when it is read | A get of unknown size asks for a whole chunk, so 4 KiB reads would reserve 256 times their size. Not built. |
| Count unanswered requests, and stop reading at a limit | Requests that one failing group holds would block the client's requests for all other groups, and a request without a reply would leak. Not built. |
| The budget divided by the number of clients | Idle clients take shares, so it needs a definition of "active". Not built. |
| Count the bytes in buffers, and limit each connection to a fraction of what is free | Chosen. It needs one sum and no table of requests. |

This is the dynamic threshold of shared-memory switches. A connection is read while its output is below an eighth of the free bytes, so N steady
clients get 1/(N + 8) of the budget each, and a new one finds room. I expected equal shares from the start, and a test's bound failed:
in a burst each client takes its share of what the earlier ones left, and the shares even out only as the queues drain.

Delay alone cannot bound replies to requests that were admitted earlier, so these are refused with `kOverloaded`, which every client retries.
My first version refused only when the reply was queued. That bounds the memory, but still reads every payload. The check now also comes before
the read, at 10 MiB of output. That is above the 4 MiB of back pressure plus one batch of 32 replies, so reads that run at once are only delayed.

A paused client that has sent half of a frame holds its buffer for ever, since its kernel answers keepalives. So stalled connections are closed, but only
while the budget is scarce. File extents are not counted: they use no memory of the process, and downloads would otherwise delay small requests.

## Time

With the memory bounded, the node was still marked down. I had blamed the burst of reads. But each connection had a slice of 4 ms, so 128 of them
could make one iteration last half a second, and a probe has 70 ms. Now the clients of a channel share 8 ms in rotation, and servers are read in every iteration.

## Descriptors

A counter for each kind of descriptor would have to follow files through reference counts and threads. The kernel assigns the lowest free number,
so the number itself is the count: blob files stay open for replies only in the lowest quarter, and clients' connections only in the lower half.
Staging files have a count already, which is now at most an eighth of the limit, and segments had a quarter. With a limit of 1,024, the peak was 151
descriptors under 1,074 abandoned uploads, 259 under reads of 6,000 blobs, and 513 under 1,074 connections, and no write of another client failed.

## Not in the budget

Staged chunks, uncommitted entries and the requests that a group holds during a failover have fixed bounds of their own. The last two are for each group,
so their sum grows with the number of groups. The kernel's socket buffers are not counted either.

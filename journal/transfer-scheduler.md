# Transfers: a window for each node

## The problem

[byte-budgets.md](byte-budgets.md) gave a client one window for all chunks of a direction, sized by their latency. That is right if the client's link is the limit. If three nodes are, their chunks
fill the window and shrink it, and every other transfer waits for a whole turn of them. And a download always started at the voter that had answered its read, mostly the primary.

The measure is 128 readers of one object of 4 MiB, whose voters have links of 1 Gbit/s, through a gateway without a cache, beside gets of 2 MiB from other nodes. The limits are 375 MB/s, and the 4 ms of an idle gateway.

## Options

| Option | Verdict |
|---|---|
| Only windows for nodes | Not built. With 1,000 nodes, their smallest sizes add up to 2 GB in front of the client's link. |
| Groups take turns in the one window | Not built. Another transfer would still wait for the 250 ms that the hot chunks hold the window. |
| Credits that nodes grant | Not built. They need a new message and a node that knows its link's rate, and they do not protect the client's own link, so its window would stay. |
| A window for each node inside the client's, with half its target latency | Chosen. A busy node never reaches the latency at which the client's window shrinks, so neither needs to know which link is the limit. |

- **An upload has three nodes.** Waiting for each in turn moves every ticket for every chunk in a small cluster, and would make the slowest voter set the rate, which today is dropped. So it waits for the second busiest.
- **Which holder.** A download leaves its voter only for one whose load is lower by half a window, since that one may have to read its disk. Load is this client's bytes over the window, plus the recent latency over its target, which is all that shows other clients.
- **A ticket keeps its room at the node** while it waits for the client's window. Otherwise one free slot would pass the node's whole queue.

**Wrong guess:** "the busiest of three nodes may always be overrun". A ticket that had queued there earlier then never found room, and 3 of 48 uploads timed out in `test_upload_queue.py`. With 12 uploaders, the slowest took
18 to 21 s where the old window took 15 to 17. A node that has a queue now stops later tickets: 12 to 14 s.

## One deadline

The client's timeout ran on while any bytes moved on the connection. The gateway's could not, since those bytes may be another request's, so a chunk that took longer than the timeout failed. The scheduler knows the order of the
chunks on each node. Received bytes count for a download until a later chunk has completed; sent bytes count for an upload while more are unacknowledged than later chunks explain. Both timeouts now follow that one rule.

## Results

Two alternating runs each, on a machine with a load average of about 200.

| | Before | After |
|---|---|---|
| The hot object | 173, 148 MB/s | 352, 327 MB/s |
| Its busiest voter's share | 71%, 56% | 34%, 36% |
| Median of the other gets (through another gateway: 4 to 5 ms) | 1,463, 1,544 ms | 6.5, 7.8 ms |

## What remains of the five windows

The review proposed one scheduler in place of five controllers. One class, `ByteWindow`, now serves the client's and the nodes' windows. I left the others:

| Controller | Why it stays |
|---|---|
| `RequestWindow` | It must find a normal latency beside other clients, and serves the newest request first. Either would starve transfers ([byte-budgets.md](byte-budgets.md#chunks)). |
| `BulkWindow` | It keeps a link's queue at milliseconds, in steps of 8 KiB, and also between nodes. A scheduler of 1 MiB chunks cannot. |
| `PullWindow`, `PageWindow` | They run in nodes, and yield to clients' latency. A primary that slows down for its replica changes the protocol, which needs the model. |

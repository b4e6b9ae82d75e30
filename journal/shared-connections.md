# Connections that a gateway's threads share

## Problem

Each of up to 16 threads has a control and a bulk connection to every node, and the background client has two more: 81,600 descriptors at 2,400 nodes. The packaged unit allows 524,288. Under a lower limit the gateway ran out of them.

## Options

| Option | Judgement |
|---|---|
| Connect lazily, and close idle connections | A busy gateway uses every node within seconds. |
| Fewer threads in a large cluster | Lowers the gateway's throughput for a reason that its operator cannot see. |
| Send each request to the thread that owns its nodes | A request needs two or three nodes, which no partition keeps together. |
| Fewer clients than HTTP threads | A request's cancellation scope and its client must share a thread. |
| Each HTTP thread owns some nodes' connections | Not built. A thread that hashes a body would delay the pings of all others, and cause takeovers. |
| A pool of threads that own the connections; each client keeps its state | Built: `ConnectionPool` |

Six bits of each tag name the client, and a `MapUpdate` goes to the oldest requester. The pool's threads share one identity, because the nodes of a forwarded upload answer the client directly.
A client changes to the pool when it learns of one node too many, which is like a reconnection without loss. So a gateway needs no restart when a pilot grows.

## Results

I expected no gain from batching, since a gateway at 70,000 requests a second sends each of 2,400 nodes 60 messages a second, and up to four more wake-ups for each request.

8 threads serve 20,000 requests a second on 4 KiB objects. The first two rows are one commit on 480 nodes, in two alternating runs of 6 s on a host that withheld CPU time. The others are one run each on 960 nodes,
and their commits differ in more than the pool.

| Connections | Descriptors, with HTTP | Memory, MB | CPU for a request, µs | Median read, ms |
|---|---|---|---|---|
| Own | 5,330; 5,336 | 106; 106 | 225; 227 | 5.8; 5.6 |
| Shared | 1,501; 1,500 | 105; 106 | 259; 237 | 7.7; 5.4 |
| Own, ff3421f4 | 10,859 | 205 | 185; at 4,000 a second 225 | 5.1 |
| Shared, ea10ca66 | 1,250 | 300, with the new cache | 252; at 4,000 a second 406 | 5.6 |

So sharing costs 5 to 36% more CPU time under load, and saves no memory in the process. The kernel's memory was not measured.

**Sharing costs CPU time, so it begins only when the connections would exceed half of the descriptor limit.** My first default, 16,384 connections, was a guess from before these figures. `--max-node-connections` lowers it.

## Known effects

- A node's limits for one client now apply to the whole gateway.
- An upload extends its timeout while bytes move on its connection and it cannot tell that its own have arrived. On a shared connection the other threads' bytes count too.
- Connections from before the change stay open.

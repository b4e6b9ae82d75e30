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

GATEWAY_TABLE

**Sharing costs CPU time, so it begins only when the connections would exceed half of the descriptor limit.** My first default, 16,384 connections, was a guess from before these figures. `--max-node-connections` lowers it.

## Known effects

- A node's limits for one client now apply to the whole gateway.
- An upload extends its timeout while bytes move on its connection and it cannot tell that its own have arrived. On a shared connection the other threads' bytes count too.
- Connections from before the change stay open.

# CPU for a request when nothing batches

## Problem

In a large cluster each node gets about 1,350 requests a second, from many clients, so each message arrives alone. A request then cost the nodes 64 to 140 µs, where
[12 saturated nodes need 19](cpu-per-operation.md). The target is 35 µs.

## Floor

A read is two messages that a node receives and answers. A write is five: the request, two appends and two acknowledgements. With 5 reads for each write, that is 2.5 for each request.

A program of 20 lines measured what one costs: 40 processes that each wait in `epoll_wait`, call `recv` and `send`, and do nothing else, at the same rate of 135,000 Poisson-distributed messages a second over loopback TCP.
It alternated with `bench` on 40 nodes at 54,000 requests a second, with 4 KiB objects on tmpfs, 8 clients and no injected delay. Both had priority on a 32-core virtual machine that was busy with other work.

| Run | Echo server, µs a message | Times 2.5 | Kaskade, µs a request |
|---|---|---|---|
| 1 | 26.4 | 66 | 152 |
| 2 | 27.5 | 69 | 135 |
| 3 | 23.9 | 60 | 133 |

So **on this machine a server that does nothing costs nearly twice the target.** The store's writes, reads and checksums add about 10 µs to that floor, and Kaskade is at 1.8 to 2 times the sum. Its profile is 68% kernel: 23% in sends, which on
loopback include the receiver's TCP, 21% in task switches, and 8% in futexes for the syncs. No function of the node reaches 0.5%.

## Options

| Option | Node µs, three alternating runs | Median read; write, in ms, in the third run | |
|---|---|---|---|
| Unchanged | 147, 154, 141 | 0.42; 0.72 | Kept |
| An idle loop sleeps until 0.5 ms after its last batch | 131, 128, 125 | 0.69; 1.7 | |
| 1 ms | 111, 90, 104 | 1.1; 2.4 | |
| 2 ms | 102, 75, 84 | 1.8; 3.9 | [Patch](patches/paced-node-loop.patch) |
| A read that asks one voter, under a lease | Not built. It saves 0.83 of the 2.5 messages. | | A failover would wait for the lease |

Sleeping makes the batches that the traffic does not. I expected half the CPU at 1 ms, since it removes most wake-ups by the network; it saves 29%, probably because each message still has its own connection and so its own two system calls.
Even 2 ms stays above twice the target, and makes a write five times slower. A takeover has several hops that would each wait. The stall matters more than CPU, and 140 µs are a fifth of a core for each node, so no variant is kept.

**What stands in the way** of 35 µs is the cost of one wake-up and one TCP segment. It needs hardware on which those take under 10 µs together, or a transport that sends to many peers in one call.

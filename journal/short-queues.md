# Short queues in a slow link

## The problem

Bulk messages have a connection of their own, but share the link. With [byte-budgets.md](byte-budgets.md), thumbnails beside clips on 400 Mbit/s still had a p99 of 73 to 198 ms, against 9 to 30 ms alone.
One chunk takes 21 ms there, and TCP lets each connection keep a good part of it in the link's queue.

The fault `limit-link` cannot show this, since its connections take turns. Nor does a qdisc on the loopback, whose queue the sender's kernel sees and limits. `scripts/measure_client_link.py` puts a FIFO on
the receiving side, as a switch has it.

## Options

| Option | Verdict |
|---|---|
| Mark packets with a priority | Not built. It helps only where each switch is configured for it. |
| Smaller chunks, paced by the client | Not built. Chunks also wait for disks, so their window must exceed the link's, and nodes forward and recover without a client. |
| `SO_MAX_PACING_RATE` | Not built. It needs the link's rate, and several connections that start together exceed it. |
| `SO_SNDBUF` | Not built. It ends the kernel's autotuning, and `wmem_max` caps it. |
| A window in front of each bulk socket, sized by the kernel's round-trip time | Chosen. It covers gets, puts, forwarding and recovery, needs no setting and changes no message. |

The window aims at 0.7 ms of queue, as LEDBAT does at 100. No event reports an acknowledgement, so a full window is polled every 0.2 ms. A connection without a queue soon has no limit, and pays
one `getsockopt` for each write.

The danger is a long round trip that is no queue of ours:

| Cause | Rule |
|---|---|
| A late process, or a delayed acknowledgement | A queue drains gradually. If all bytes were acknowledged at once, the window grows. |
| A receiver that waits for a second segment | Writes have equal sizes, and one more follows after a round trip of silence |
| A new route, or traffic that does not yield | At least 1 MB/s. A delay of 8 times the target that lasts 2 s becomes the minimum for 30 s. |

## Wrong guesses

- **"The kernel's delivery rate gives the window's floor."** While a window limits the sender, the kernel keeps the highest rate that it has seen: 1,930 MB/s, from a token bucket's burst. Windows stayed at 100 to 200 KB
  and the queue at 10 ms. The rate is now only an upper bound.
- **"No limit until there is a queue."** Each process then began with 600 ms of a 40 ms queue. A window now starts at 64 KiB and doubles.
- **"A floor of 4 MB/s is harmless."** Thirteen connections at that floor exceed the link, and the queue then enlarges their windows.
- **"Smaller is better."** Writes of 4 KiB and a minimum of 12 KiB gained nothing that the runs could show, for twice the system calls.
- **"The directions are independent."** Requests for chunks waited on the bulk connection behind the chunks of uploads. They now take the control connection then. That and the return to 8 KiB raised a closed
  loop of gets and puts from 30 to 32–41 MB/s each way; without the window, from 37 to 41.

## Results

On an idle machine of 32 cores, three alternating runs. "Before" has neither this window nor those of [byte-budgets.md](byte-budgets.md). Alone, the p99 is 3.1 to 3.8 ms for reads and 21 ms for writes.

| p99 of 8 KiB, ms | Before: reads; writes | After: reads | After: writes |
|---|---|---|---|
| `clips-on-client-link`, one client | 8,290 to 9,700; the same | 11.8, 10.8, 8.8 | 26.6, 27.3, 24.2 |
| The same, 4 clients | 5,930 to 6,980; 6,090 to 7,240 | 19.1, 22.5, 28.0 | 35.8, 41.7, 46.6 |
| `clips-on-node-links` | 189 to 918; 350 to 922 | 9.1, 9.3, 9.0 | 29.7, 29.8, 29.1 |

The target was twice the p99 without clips. Writes meet it, except in one run with 4 clients. Reads miss it: they have only 3 ms to spare, and cross two queues. Each active connection keeps at least 24 KiB,
or 0.5 ms, in the link, so the queue grows with the number of connections. No run had a false down mark. One of the nine had takeovers, 14 on the nodes' links, against six of nine before.

On an unlimited loopback, gets of 256 KiB ran at 13.5 to 14.0 GB/s (before: 11.8 to 13.6), of 4 MiB at 6.4 to 6.7 (5.8 to 6.3), and puts at 2.0 to 2.4 as before.

What this window gains by itself was measured only at a load average of 45 to 130, with one client. The queue, by the round-trip times, was 1 to 3 ms.

| p99 of 8 KiB, ms | Reads | Writes | Clips |
|---|---|---|---|
| Alone | 9 to 13 | 24 to 30 | |
| Without the window, 2 runs | 121, 174 | 122, 198 | Writes of 8 MiB took up to 2.3 s |
| With it, one cluster at a time | 24 | 37 | Up to 2.8 s |
| With it, beside two other clusters, at a load average of 85 | 42 | 53 | Up to 3.3 s |
| With it, 2 or 3 clusters in one scheduling group, 4 runs | 89 to 114 | 77 to 103 | 21 to 23 of 39 MB/s |

The last row is the price. A process that gets no core for 20 ms has only a window's bytes in its socket, and the link idles. Since those runs, a window doubles after such a pause. With the window,
a client also spends about 1.7 times the CPU on a slow link.

A link of 2 Gbit/s still carries 233 MB/s of gets, against 249.

## Separate machines

On virtual machines behind tunnels the window collapsed to its minimum: puts through S3 ran at 7 MB/s on links of 50. Their usual round trip is several times their minimum, and the window took that for its own queue.
These are three puts and gets of 32 MiB each by the command line, on links of 400 Mbit/s, in seconds:

| Target | Put | Get |
|---|---|---|
| 0.7 ms and 1.5 times the minimum | 3.7, 2.9, 3.9 | 1.4, 2.8, 3.4 |
| 3 times | 1.4, 2.5, 2.0 | 0.9, 0.9, 0.8 |
| 5 times | 1.2, 2.0, 1.6 | 0.9, 0.9, 0.9 |
| 1.5 times, and 16 times the part above 0.1 ms, at most 12 ms (chosen) | 1.3, 1.5, 1.7 | 0.9, 0.9, 1.4 |
| No window | 1.2, 1.0, 1.1 | 0.9, 0.9, 0.9 |

The minimum is only a proxy for the jitter. On such a network small messages may now wait 12 ms behind a chunk, and puts are still up to half slower than without the window.

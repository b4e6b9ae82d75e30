# Latency at low load: busy polling

## Problem

At 300 requests a second (`workloads/low-load.json`) the target for a read is a third of Ceph's latency on a quiet host: 0.22 ms at p50, and
0.6 ms at p99. It took 0.55 to 0.70 ms, and 0.9 to 1.2 ms.

A trace of scheduler events and system calls on the 32-core virtual machine, read for two requests, shows where the time goes:

| Step | µs |
|---|---|
| From the client's timer interrupt until its thread runs | 50 |
| Each of its two `send` calls, mostly the interrupt to an idle core | 40 |
| From that interrupt until the node runs | 80 to 150 |
| The node, from `epoll_wait` to `send`: confirmation; payload | 25 to 55; 100 to 170 |
| Its `send`, until it wakes the client | 30 to 50 |
| Until the client runs | 45 to 60 |

The time before the timer interrupt is not in the trace; the generator's lag p99 was 0.32 ms. The three wake-ups and their interrupts alone exceed the
target, so no work on the node's own code can reach it on this machine.

## Design

With `busy_poll_ms`, the transport asks for the next batch at once until that time has passed since the last frame. The loop then calls `epoll_wait`
with a timeout of zero, and its pollers stay in the cache. Monitors never poll.

## Measurements

12 nodes, 2.5 s a run, `busy_poll_ms = 200`; one series. A p99 rests on about 620 reads or 125 writes.

| Polling | Read p50, p99, ms | Write p50, p99, ms | Cores |
|---|---|---|---|
| None | 0.55, 0.92 | 1.25, 1.82 | 0.4 |
| Clients | 0.38, 0.62 | 1.01, 1.43 | 3.3 |
| Clients and nodes, two runs | 0.18, 0.36; 0.19, 0.35 | 0.65, 1.01; 0.68, 1.08 | 15 |

Polling meets the target, at a core for each process, so it is off by default. A client that polled only while it awaited a reply had gained nothing
([batching.md](batching.md)); the gain here includes the generator's own timer.

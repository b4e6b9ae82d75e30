# Probes, controls and slow links

A stall is each group's longest wait, so it is never 0: a run without a fault gives 22 to 24 ms at 1,000 nodes. On separate
machines the probes of a rack, 30,000 requests a second from one generator, raised that floor from 37-122 to 124-309 ms. So the
test bed needed a control, probes that disturb less, and the faults that slow a node without silencing it.

All figures below are from 60 nodes in 12 racks with 1,200 groups (`scripts/measure.py workloads/stall-rack.json --small`, one `none`
on a rack), on a machine that was running builds and other clusters (load average 27 to 90 on 32 cores). Variants alternated.
**They do not show whether the control of a rack at 1,000 nodes is within 1.5 times that of sparse probes. That needs a quiet machine.**

## Cheaper probes

The number of probes is fixed, so only their size, their phases and their origin can change.

| Variant, 3 runs | Write stall p99 of the control, ms | Node CPU for each request, µs | Load average |
|---|---|---|---|
| Writes of 4 KiB | 85, 94, 90 | 231, 214, 208 | 37 to 42 |
| Writes of 64 bytes (chosen) | 72, 67, 100 | 218, 198, 180 | 39 to 42 |
| 4 KiB, a tenth as dense | 28, 45, 24 | 493, 452, 425 | 40 to 43 |
| 64 bytes, random phases | 25, 51, 60 | 266, 208, 215 | 28 to 32 |
| 64 bytes, even phases in the order of the target's nodes (chosen) | 24, 37, 55 | 255, 237, 216 | 27 to 29 |

- I expected the payload to matter more. It is a tenth of the cost. A request costs twice as much at a tenth of the rate, which points to
  wake-ups as the rest.
- Even phases were lower in each pair, but by less than the noise, and saved no CPU time. I kept them because they make the longest wait
  independent of the draw. Sending all probes at one instant would share more wake-ups, but would miss up to one interval of every stall.
- The control follows the free CPU time: 24 ms in the best run with dense probes, as with sparse ones, and three times that on a saturated machine.

## Sharing the probes among generators

| Option | Verdict |
|---|---|
| Each generator reads the map and derives the same sample | Each needs the admin key, and maps that differ by one epoch give different samples. |
| A connection between the generators | Another port and key. |
| Generator 0 lists the probes in its beacon object until each generator's beacon confirms them | Chosen. They arrive within a write and a read, well inside the lead of 250 ms. If an earlier fault stalls the beacon's group, they start late. |

## Counting takeovers

The map shows a takeover only when it is ratified, and not at all without monitors, so `bench` reads the nodes' counters. A paused node
learns of its deposition after it resumes. So a deposition is false only if the node had no fault during the whole interval between two
readings, or in the second before it. Nodes with a fault are read by a thread of their own: a rack has a node in every batch of 25, and
each would hold its batch for the timeout of 300 ms.

## Slow and limited links

The configured delay is applied by the receiver, or by clients in both directions. For a fault only the target has the switch, so it
applies the added delay to both directions itself, which reaches clients and open connections at no cost to them. `tc netem` would be
more faithful, but needs root and one address for each process.

On a limited link all connections share one rotation. I rejected two alternatives without building them: the transport's usual priority
for control connections would starve transfers, and alternating between the channels would allow one small message for each bulk quantum.

## Through S3

The generator makes and verifies payloads in pieces of 256 KiB on the client threads' loops, and does not hash them. In a closed loop it took
46 µs for each request, where the gateway took 112 and the nodes 112. With the standard probes of one node, 24,000 requests a second, a gateway
with 4 threads fell behind by up to 22 s at 146 µs a request. So through S3 the probes are a quarter as dense. With even phases over the 20 groups
that one node leads, the longest wait is still found to within a few milliseconds.

Repeating a put with the same bytes after a lost connection would be wrong: both attempts may take effect, around another write, and the
checker would report that. Each such attempt is an operation of its own, with its own value and an unknown outcome.

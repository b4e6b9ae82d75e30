# Client latency while groups move

## Problem

One run on a loaded machine showed a write p99 of 68 ms during a rack's drain, against a target of 50. The guess was that a quiet
machine would meet it. It was worse: 123, 148 and 166 ms on an idle 8-core VM, with reads at 77 to 96
(`tests/measure_operations.py`).

The timeline showed one burst of about 0.5 s. All 24 remaining nodes receive at once, and each opened its full window, which
together asks for a third of all the data. Adding the rack again moves as much to 6 receivers, at 32 to 42 ms. In the profile the
largest entry was the first touch of new pages, which is slow in this VM.

## Options

| Option | Drain: write p99, time to clean | Verdict |
|---|---|---|
| Unpaced | 123 to 166 ms, 2.9 to 3.8 s | |
| `throttle 2MB` | 36 ms, 4.9 s | Proves the cause. But adding the rack then took 16 s, and no fixed rate suits all hardware. |
| A window that follows the replies' delay | 28 and 29 ms, 2.8 and 3.4 s | Chosen |

A reply that takes longer than 6 ms has waited in a queue, of the source, the network or the receiver, in which client requests
wait too. With client traffic the window therefore starts at 1, grows with each fast reply, and is halved by a slow one, which also
pauses the pulls. The time to clean did not change, since most of it is voter changes and handoffs. The slow start and the pause
were not measured apart.

The cost: where every reply is slow, as from a rotating disk or over a long link, a busy node keeps one request in flight and
pauses up to 200 ms after each. An idle node is not paced. [recovery-pacing.md](recovery-pacing.md) removes that cost for long links.

## What still misses

On 10 or 15 cores of a larger machine, five runs of every change met the targets (docs/performance.md). On the 8-core VM, in five
runs, every drain did, but replacing a rack missed in three (writes 51 to 55 ms, reads 41 to 53) and adding one in one (120 and 110).
That is not diagnosed. The new rack's processes have touched no memory yet, which is a guess at the first.

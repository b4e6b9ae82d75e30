# Publishing an epoch to 1,000 nodes

This is the design from before takeovers. `down-marks.md` tells which parts were deleted, and why.

## Problem

A failover starts when a voter has the new row. For one failed node that is about 40 recipients, and one batch. For a rack it is
nearly every node.

All figures: 1,000 nodes in 25 racks on one 32-core machine that ran nothing else, 1 ms and 8 ms injected, 4,000 operations a
second plus the benchmark's probes, debug logging on.

A send to an idle node cost the monitor about 33 µs (128 in 4.2 ms), mostly for waking it. During a rack failure the same batch
took 5 to 27 ms, and in two failures the last node got the map 188 and 212 ms after the first commit. The batches also delayed the verdicts and
the next commit, since they run on the same thread.

## Changes

- Batches of 32 instead of 128, and a strict priority for the nodes whose groups changed.
- Among those, the voters that are not the new primary go first: their report carries the row to it.
- All other nodes get the epoch after 100 ms instead of 20 ms, which merges the epochs of one rack failure.
- If an epoch affects over 96 nodes, each monitor sends it to a third of them. The leader still sends it to all after 100 ms, so a
  standby that fails needs no handling.

The first two were not measured by themselves. Map to write, p99 in ms, for three successive rack kills in each run:

| Variant | 1st | 2nd | 3rd |
|---|---|---|---|
| Leader alone, others after 20 ms | 132 | 193 | 195 |
| Leader alone, others after 100 ms | 93 | 237 | 232 |
| Shared, others after 100 ms | 130 | 169 | 194 |
| Leader alone, 100 ms, monitors and etcd at nice -15 | 146 | 252 | 330 |
| Shared, 100 ms, monitors and etcd at nice -15 | 99 | 270 | 220 |

**No variant is distinguishable from another here, and all miss the target of 60 ms.** The 2nd and 3rd kills came 2.8 s after a
rack restart, whose probes were still running. Profiles of two runs showed why: the probes alone kept 55 to 65% of the machine
busy, and the failure took that to about 90% for 300 ms. The leader got only 30 to 60% of a core in that time, and 41% of its samples
in such periods were in `send`. The guess that the monitors were the bottleneck was half right: raising their priority changed
nothing, presumably because the nodes then wait for a core instead.

Sharing stays on for a reason that one machine cannot show. A rack's epoch is about 28 KB, so 1,200 copies are 34 MB, or 27 ms
of a 10 Gbit/s link. That is a calculation, not a measurement.

## A rack is not one epoch

40 processes that are killed together were detected over 65 to 160 ms, and committed in 3 to 5 epochs, such as 1, 17, 15, 3 and 1
nodes. Each epoch holds every verdict that exists when the previous commit returns. Waiting for more would delay the first
groups and not help the last.

## Not built

Relaying through nodes would cut the monitors' sends to about 32. A relay in the failed rack that is not yet marked down would
lose the epoch for its 30 nodes, in exactly the case for which relaying is meant.

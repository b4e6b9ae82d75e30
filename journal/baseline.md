# The baseline

The tag `baseline` marks the first commit that ran the main job end to end. Later versions are measured against it.
It is commit `d3caba18d4824fe7959d7a0990710d57db809ca9`.

## Against commit 0950645

The two commits ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine, with data in `/dev/shm`. Each run
was the workload of "Node failures at 1,000 nodes" in docs/performance.md, and then the load of `workloads/peak-mix.json` for 6 s. Cells list
runs 1, 2 and 3. The host withheld 15 s of CPU during the baseline's first run, and under 2 s during each other run. No run had a violation,
a failed request or a false down mark.

| 1,000 nodes; ms, and p99 except for fault to map | `baseline` | 0950645 |
|---|---|---|
| Kill: fault to map | 22, 20, 23 | 20, 19, 19 |
| Kill: map to write | 24, 24, 23 | 22, 24, 27 |
| Kill: write stall | 49, 48, 52 | 46, 48, 49 |
| Kill: read stall | 13, 26, 17 | 24, 19, 27 |
| Power loss: fault to map | 158, 119, 120 | 127, 126, 127 |
| Power loss: map to write | 34, 24, 25 | 25, 25, 25 |
| Power loss: write stall | 193, 144, 146 | 153, 153, 152 |
| Power loss: read stall | 28, 26, 26 | 25, 26, 41 |
| Stop: fault to map | 18, 18, 21 | 17, 19, 18 |
| Stop: map to write | 31, 26, 25 | 27, 26, 28 |
| Stop: write stall | 44, 35, 52 | 46, 67, 41 |
| Stop: read stall | 48, 20, 41 | 25, 26, 30 |
| Worst of 3 restarts: write stall | 34, 45, 30 | 36, 52, 41 |
| Worst of 3 restarts: read stall | 64, 29, 29 | 27, 34, 31 |
| Writes before the first fault | 18.6, 18.4, 18.3 | 18.3, 18.3, 18.3 |
| Writes to unaffected groups, worst fault | 20.6, 19.1, 19.1 | 19.1, 19.2, 19.2 |
| Reads before the first fault | 16.3, 16.1, 16.1 | 4.3, 4.4, 4.4 |
| Generator lag | 0.65, 0.26, 0.27 | 0.25, 0.25, 0.25 |

| Cost | `baseline` | 0950645 |
|---|---|---|
| 1,000 nodes: start, s | 4.9, 3.5, 3.8 | 3.1, 3.1, 3.1 |
| 1,000 nodes: node CPU for each operation, µs | 326, 289, 287 | 282, 282, 284 |
| 1,000 nodes: mean memory of a node, MB | 17.2, 17.0, 17.1 | 17.2, 17.2, 17.2 |
| Peak mix: thousand operations a second | 730, 730, 716 | 802, 739, 751 |
| Peak mix: node CPU for each operation, µs | 19.1, 18.6, 19.3 | 17.3, 18.7, 18.3 |

The one large gain is the read p99 without faults, which fell to 27% of the baseline's. The start is about a fifth shorter. The medians of
CPU and peak rate moved by 3 to 4%, which is less than the peak rate varies between runs. The stalls did not improve. A power loss reaches the
map about 7 ms later than in the baseline's two undisturbed runs, and the worst write stall of a restart was higher in each pair of runs;
neither has been diagnosed.

## Commit fa3787e

Three alternating runs again. The host took CPU time from the machine during the first two pairs, and the generator's lag made both of those baseline runs void.

| p99 in ms | `baseline`: void, void, valid | fa3787e |
|---|---|---|
| Kill: map to write | 27, 35, 34 | 23, 23, 24 |
| Kill: write stall | 47, 908, 55 | 46, 46, 46 |
| Power loss: write stall | 154, 147, 146 | 159, 150, 147 |
| Graceful stop: write stall | 48, 38, 35 | 36, 34, 39 |
| Worst restart: write stall | 195, 28, 42 | 28, 36, 38 |
| Worst restart: read stall | 208, 30, 63 | 27, 27, 28 |
| Node CPU for each operation at 1,000 nodes, µs | 323, 300, 290 | 251, 258, 255 |
| Peak mix: thousand operations a second | 648, 666, 819 | 814, 876, 881 |
| Peak mix: node CPU for each operation, µs | 24.9, 21.2, 17.7 | 19.0, 16.7, 16.4 |

Only the third pair had a quiet host. There the peak mix gained 7%, much less than the medians suggest.

## Commits a9d4f9f and 4acca42

Two more series of three alternating runs. The first cut off its own figures for the kill, so those of the newer commit come from the second, whose middle run was void.

| p99 in ms | `baseline` | Now |
|---|---|---|
| Kill: map to write | 28, 25, 24 | 31, 31, 23 |
| Kill: write stall | 52, 45, 42 | 51, 73, 43 |
| Power loss: map to write | 49, 45, 25 | 32, 32, 31 |
| Power loss: write stall | 248, 168, 144 | 157, 156, 155 |
| Power loss: read stall | 43, 38, 26 | 11, 11, 15 |
| Graceful stop: write stall | 42, 36, 36 | 30, 32, 30 |
| Worst restart: write stall | 35, 29, 54 | 23, 28, 25 |
| Worst restart: read stall | 33, 30, 35 | 16, 16, 17 |
| Node CPU for each operation at 1,000 nodes, µs; also from different series | 327, 306, 298 | 217, 264, 215 |
| Peak mix: thousand operations a second | 496, 548, 700 | 799, 692, 854 |
| Peak mix: node CPU for each operation, µs | 35.5, 25.1, 20.4 | 20.9, 18.9, 17.5 |

Again only the third pair of the peak mix had a quiet host; it shows a gain of 22%.

## Commit ee7e8a2

Three alternating runs of each workload, in order. The node faults and the pure loads ran on one machine, and the racks and the mix on another. During the node faults the host
withheld 10, 53 and 50 s of CPU from the baseline, and 1, 30 and 140 s from the new commit. The baseline's second run is void for its generator's lag.

| One of 1,000 nodes; p99 in ms | `baseline` | ee7e8a2 |
|---|---|---|
| Kill: map to write | 31, 42, 28 | 26, 31, 33 |
| Kill: write stall | 59, 7,277, 67 | 45, 53, 55 |
| Kill: read stall | 27, 7,277, 26 | 6, 18, 59 |
| Power loss: map to write | 24, 34, 29 | 33, 37, 32 |
| Power loss: write stall | 155, 451, 214 | 160, 164, 167 |
| Power loss: read stall | 41, 439, 31 | 16, 23, 27 |
| Graceful stop: write stall | 40, 49, 50 | 33, 39, 128 |
| Worst restart: write stall | 30, 13,417, 71 | 30, 29, 44 |
| Worst restart: read stall | 38, 13,502, 185 | 16, 30, 52 |
| Node CPU for each operation, µs | 345, 372, 366 | 219, 288, 323 |

Map to write after a power loss is worse than the baseline's in every pair; [first-append.md](first-append.md) is a failed attempt at that. The stop that stalled for 128 ms was in the most disturbed run, and
unaffected groups were slow then too (35 ms against 19), but I did not trace it.

| A rack of 40; p99 in ms | `baseline`, all void | ee7e8a2 |
|---|---|---|
| Kill: write stall | 5,800, 2,138, 3,178 | 87, 79, 87 |
| Return after 15 s: write stall | 6,291, 3,686, 3,735 | 33, 35, 34 |
| Power loss: write stall | 4,868, 3,144, 2,325 | 214, 195, 225 |
| Return after 40 s: write stall | 8,290, 3,140, 2,765 | 54, 153, 54 |
| Node CPU for each operation, µs | 435, 362, 356 | 239, 240, 238 |

Each commit ran under its own test bed. The baseline's generator lagged by 2 to 5.5 s, so these rows overstate the product's gain: part of it is the test bed's
core partition ([wake-ups.md](wake-ups.md)).

| 12 nodes, 4 KiB | `baseline` | ee7e8a2 |
|---|---|---|
| Mix: thousand operations a second | 612, 736, 715 | 770, 762, 918 |
| Mix: node CPU, µs | 24.5, 19.5, 20.0 | 19.7, 18.4, 16.8 |
| Writes: node CPU, µs | 63.4, 71.0, 65.5 | 49.2, 50.0, 45.7 |
| Reads: node CPU, µs | 7.9, 7.8, 7.4 | 6.1, 6.8, 5.1 |

Two older figures did not reproduce. Uncached reads reached 37,000 to 43,000 a second, where 79,000 to 92,000 were documented. In three alternating runs,
fe821d6 was just as slow (38,000, 37,500 and 37,200 against 38,300, 36,500 and 37,500), so no change since then is the cause. The disk or the number of objects may be.
And at 300 nodes a silent rack now caused 5 to 7 epochs instead of 2, with a write stall of 172 to 197 ms instead of 169. That is not diagnosed.

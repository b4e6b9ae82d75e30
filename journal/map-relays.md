# 2,400 nodes on one machine: relays, beacons and starts

## Mechanisms

This entry has the measurements only. The options that were considered for these mechanisms were not recorded, and none was measured alone.

- An update for more than 128 nodes goes to one node of each rack, which relays it (`src/monitor/epochs/map_publisher.h`).
- The leader timeout follows the group count and the delays of beacons, and a cold start collects boots into one epoch while they arrive (`src/monitor/options.h`).
- Rows are held in [pages](map-pages.md).

## Before and after

The targets are a clean cluster within 30 s of a cold start, and stalls of a rack's failure and return within twice the control.
The first run after these changes had a control stall of 338 ms, against 30 ms at ff3421f4, on a host that withheld 70 CPU-seconds. So the comparison was repeated.

`kaskade bench workloads/target-size.json --directory /dev/shm/c --clean-timeout-s 25` ran on 32 cores, alternately with ff3421f4 (before) and 8b8b1130 (after).
The time until clean ends when a concurrent `kaskade wait-clean` returns. Cells list the three runs in order. Stalls are the p99 over the affected groups, in ms.

| Figure | ff3421f4 | 8b8b1130 |
|---|---|---|
| CPU-seconds that the host withheld | 107; 4; 2 | 39; 1; at most 12 |
| Generator lag p99, ms (void above 10) | 32; 14; 12: **all void** | 7.8; 3.9; 2.1 |
| Cold start until clean, s | 50.1; 20.5; 21.2 | 20.4; 14.4; 13.1 |
| Write stall: control | 64; 39; 24 | 25; 22; 22 |
| Write stall: kill | 177; 100; 74 | 104; 102; 96 |
| Write stall: restart | 700; 122; 119 | 346; 78; 83 |
| Write stall: pause | 1,499; 179; 128 | 226; 514; 206 |
| Write stall: resume | 153; 33; 41 | 89; 67; 80 |
| Read stall: control | 53; 20; 14 | 15; 11; 6 |
| Read stall: kill | 153; 84; 33 | 83; 65; 65 |
| Read stall: restart | 631; 76; 88 | 247; 53; 49 |
| Read stall: pause | 1,475; 134; 75 | 205; 375; 116 |
| Read stall: resume | 107; 17; 18 | 68; 39; 59 |
| False takeovers | 1,428; 196; 163 | 830; 436; 258 |
| False down marks | 1; 0; 0 | 0; 0; 0 |
| Cores used by the nodes | 14.4; 10.6; 10.3 | 13.3; 11.7; 11.1 |
| Resident memory of the largest node, MB | 46; 32; 32 | 17; 17; 17 |

No run had a violation or a failed request. The first run of ff3421f4 was not clean after its restart, nor in its last health sample.

- The cold start meets its target, and the control stall of 338 ms did not recur.
- **Every fault misses its target**: write stalls are 3.0 to 23 times the control.
- Against the two undisturbed runs of ff3421f4, the stalls of a pause and of a resume are longer in all three runs, and false takeovers are more frequent. That may be a regression. The baseline runs are void, the commits
  differ by more than the map, and the cause was not investigated.

## Only whole maps are relayed

It was a regression, and also at 1,000 nodes: a paused rack stalled writes for 38 to 57 ms against 34 to 36 in release 0.2.0, with 154 to 402 false takeovers against 21 to 31.
I suspected the [pages](map-pages.md#the-cost-in-a-racks-failure) first, and they were the smaller cause. A build with switches separated the two.

The workload is `stall-rack` shortened to 29 s: a control, then a pause, a power loss and a kill of a rack, each with its return 4 s later. All variants have the merged application of foreign rows.
Cells are the write stall p99 in ms of three alternating runs. The host withheld 40 and 10 CPU-seconds from the first runs of the first two columns, which also ran under `perf`, and at most 6 from the others.

| Figure | 0.2.0 | Relays, encoded pages | No relays | Also decoded pages | Also no index servers |
|---|---|---|---|---|---|
| Control | 72, 23, 23 | 36, 26, 23 | 24, 23, 29 | 29, 23, 23 | 48, 23, 23 |
| Pause | 174, 36, 35 | 56, 46, 55 | 47, 42, 41 | 40, 38, 38 | 41, 39, 40 |
| Resume | 115, 49, 36 | 87, 58, 59 | 91, 58, 62 | 50, 41, 49 | 47, 50, 38 |
| Power loss | 171, 44, 38 | 87, 49, 50 | 40, 38, 39 | 39, 37, 36 | 36, 34, 37 |
| Its restart | 47, 40, 80 | 65, 104, 87 | 72, 53, 79 | 56, 47, 70 | 60, 56, 62 |
| Kill | 105, 62, 65 | 98, 88, 90 | 86, 78, 81 | 77, 67, 85 | 76, 69, 76 |
| Its restart | 65, 39, 42 | 91, 62, 60 | 42, 45, 99 | 48, 40, 49 | 42, 37, 42 |
| False takeovers | 161, 6, 12 | 93, 67, 61 | 21, 40, 15 | 6, 9, 24 | 14, 5, 5 |
| Node CPU for an operation, µs | 287, 257, 258 | 302, 290, 286 | 288, 277, 278 | 285, 268, 277 | 283, 265, 263 |

Why relays hurt was not isolated. There are three candidates. A relay sends 39 copies on the loop that serves its groups. All nodes get an epoch within a few milliseconds, where the monitor's own sends spread that work and merge successive epochs,
and the probes already keep 25 to 28 of the 32 cores busy. And a relay in a failed rack loses the epoch, which is why [an earlier design](map-publication.md#not-built) had none.

So **only an update with as many rows as the map is relayed**: a snapshot, or the first placement. The price is the monitor's link: by calculation, a rack's epoch takes 27 ms of 10 Gbit/s at 1,200 nodes, and about four times that at 2,400. Takeovers do not wait for it.

`target-size` in three alternating runs, with the merged foreign rows in both. The host withheld 12, 14 and 1 CPU-seconds from the first column's runs, of which the first is void by a lag of 243 ms, and 2, 1 and 3 from the second's.

| Write stall p99, ms | All updates relayed | Whole maps relayed |
|---|---|---|
| Control | 135, 25, 22 | 22, 22, 22 |
| Kill | 165, 134, 108 | 106, 98, 91 |
| Restart | 124, 130, 67 | 95, 69, 91 |
| Pause | 159, 221, 213 | 371, 97, 211 |
| Resume | 82, 77, 107 | 81, 49, 40 |
| False takeovers | 318, 221, 265 | 164, 74, 100 |

A paused rack of 2,400 nodes is no better, and every fault but one run's resume still misses twice the control.

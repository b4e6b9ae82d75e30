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

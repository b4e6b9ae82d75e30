# Final measurements

The last commits beside release 0.2.0 (34df209) and other systems. Every run is listed, in order, and the programs of one table alternated.

The machines are 32-core AMD EPYC virtual machines that ran nothing else. Tables may come from different ones, so compare only within a table. Their hosts have other tenants: "withheld" is the steal time of a run in CPU-seconds.
All settings are the defaults unless noted, so the newer commits run index servers and 0.2.0 has none. No run had a violation, a failed request or a false down mark.

## Stalls at 1,000 nodes

```sh
scripts/measure.py workloads/stall-node.json  # Also stall-rack and stall-no-monitors
```

1,000 nodes in 25 racks, 20,000 groups, 40,000 operations a second, 1 ms messages and 8 ms syncs. A write takes 12 to 20 ms, so the floor of a write stall is its control of 22 ms, plus one failure timeout for a silent node ([takeover.md](takeover.md)).

### The final code

Commit 4ba8b7d9. **The first run of 0.2.0 is void**: 131 to 338 CPU-seconds were withheld from its workloads, and the generator lagged by 14 to 44 ms. The next section has three quiet ones.
At most 1 was withheld from any other run, and no lag exceeded 0.7 ms. Cells are the p99 over the affected groups, in ms. The baseline d3caba1 ran once, with `heal` as its control, since it lacks `none`.

| Fault | Write, final | Write, 0.2.0 | Read, final | Read, 0.2.0 | d3caba1: write; read |
|---|---|---|---|---|---|
| None, a node | 28, 25, 24 | (100), 23, 22 | 14, 9, 8 | (159), 7, 9 | 35; 30 |
| Node killed | 31, 32, 33 | (209), 31, 29 | 11, 12, 12 | (187), 18, 20 | 46; 19 |
| Node paused | 39, 38, 37 | (148), 37, 38 | 12, 12, 11 | (132), 10, 15 | 145; 34 |
| Node isolated | 36, 41, 39 | (119), 37, 39 | 16, 19, 11 | (95), 11, 11 | 147; 26 |
| Node loses power | 41, 40, 39 | (167), 38, 39 | 15, 11, 16 | (168), 11, 11 | 147; 26 |
| It returns; the worst of 4 | 30, 28, 26 | (198), 45, 24 | 17, 17, 15 | (221), 30, 18 | 46; 32 |
| None, a rack | 23, 24, 24 | (137), 23, 23 | 9, 8, 10 | (102), 6, 6 | (26; 12) |
| Rack killed | 84, 84, 79 | (289), 67, 74 | 50, 44, 36 | (245), 41, 34 | (467; 473) |
| It restarts | 40, 39, 39 | (156), 43, 39 | 19, 17, 16 | (111), 22, 21 | (1,434; 1,737) |
| Rack paused | 41, 40, 39 | (104), 37, 38 | 14, 13, 14 | (71), 12, 13 | (330; 146) |
| It resumes | 42, 46, 39 | (139), 49, 36 | 21, 28, 17 | (111), 42, 23 | (95; 223) |
| Rack isolated | 39, 40, 38 | (236), 36, 44 | 16, 14, 14 | (144), 15, 18 | (326; 334) |
| It is healed | 42, 34, 35 | (108), 36, 33 | 15, 14, 14 | (74), 13, 14 | (249; 473) |
| Rack loses power | 48, 63, 42 | (125), 40, 38 | 19, 27, 20 | (109), 24, 14 | (242; 228) |
| It restarts | 46, 136, 44 | (64), 47, 54 | 19, 136, 19 | (34), 19, 20 | (1,446; 1,663) |
| No monitors: none, a node | 26, 23, 30 | (122), 38, 22 | 10, 9, 20 | (136), 30, 7 | |
| No monitors: node paused | 36, 42, 42 | (86), 38, 37 | 13, 22, 18 | (72), 11, 15 | |
| No monitors: none, a rack | 24, 23, 23 | (276), 26, 23 | 9, 6, 7 | (257), 9, 8 | |
| No monitors: rack loses power | 51, 65, 45 | (36), 38, 38 | 20, 28, 16 | (13), 13, 15 | |

Figures in parentheses are void. The baseline's rack run is void by a lag of 954 ms, although only 1 CPU-second was withheld.

| Figure | Final | 0.2.0, the two valid runs | d3caba1 |
|---|---|---|---|
| Time to clean after a node's return, s | 0.54 to 0.70 | 0.56 to 0.80 | 0.54 to 0.96 |
| After a rack's | 1.2 to 1.8 | 1.1 to 1.6 | (0.9 to 1.9) |
| Node CPU for an operation, with probes, µs: `stall-node` | 229, 232, 229 | 221, 205 | 291 |
| `stall-rack` | 279, 279, 277 | 258, 266 | (329) |
| False takeovers: `stall-node` | 1, 1, 0 | 0, 0 | |
| `stall-rack` | 55, 59, 38 | 46, 47 | |

A node's faults, and a rack's pause, isolation and returns, are within a few ms of 0.2.0, apart from one restart with 136 ms. **A killed rack stalls writes about 12 ms longer, and a rack without power 5 to 25 ms longer**, with monitors or without.
That was not explained. The probes keep the machine over 80% busy, and the nodes use 7% more CPU time than in 0.2.0. The killed rack misses its target of 50 ms in both versions.

### Before the fix of the relays

Commit ed87a5d3. At most 2 CPU-seconds were withheld from a run, and no lag exceeded 2 ms. Cells are the p99 over the affected groups, in ms.

| Fault | Write, 0.2.0 | Write, ed87a5d3 | Read, 0.2.0 | Read, ed87a5d3 |
|---|---|---|---|---|
| None, a node | 23, 22, 22 | 25, 23, 24 | 6, 5, 4 | 6, 7, 8 |
| Node killed | 31, 37, 29 | 29, 32, 26 | 12, 22, 11 | 11, 11, 9 |
| Node paused | 39, 37, 33 | 38, 35, 38 | 16, 11, 10 | 16, 11, 14 |
| Node loses power | 39, 38, 33 | 47, 39, 38 | 21, 12, 11 | 34, 11, 15 |
| None, a rack | 23, 23, 23 | 24, 23, 27 | 5, 6, 7 | 11, 9, 17 |
| Rack killed | 63, 69, 68 | 79, 75, 77 | 27, 33, 57 | 44, 38, 39 |
| It restarts | 40, 54, 38 | 53, 63, 66 | 20, 70, 16 | 30, 26, 25 |
| Rack paused | 36, 34, 36 | 52, 38, 57 | 13, 11, 15 | 34, 21, 32 |
| It resumes | 35, 34, 33 | 70, 88, 60 | 15, 17, 13 | 34, 72, 26 |
| Rack isolated | 40, 41, 105 | 84, 46, 44 | 14, 13, 112 | 65, 31, 35 |
| Rack loses power | 74, 44, 40 | 108, 75, 77 | 81, 42, 14 | 92, 51, 60 |
| It restarts | 52, 40, 45 | 100, 72, 80 | 26, 17, 17 | 71, 53, 57 |
| Node paused, no monitors | 38, 39, 38 | 40, 40, 37 | 16, 16, 10 | 16, 14, 13 |
| Rack loses power, no monitors | 37, 38, 34 | 47, 38, 40 | 12, 12, 13 | 19, 11, 11 |

`stall-rack` had 31, 30 and 21 false takeovers with 0.2.0, and 402, 154 and 172 with ed87a5d3. The causes were [relays](map-relays.md#only-whole-maps-are-relayed) and [encoded pages](map-pages.md#the-cost-in-a-racks-failure), and both were changed.
The first entry also has the runs at 2,400 nodes.

A repetition right after that change was disturbed: 62, 59 and 3 CPU-seconds were withheld from 0.2.0's runs, and 5, 75 and 2 from the others, and one run of each is void. A paused rack stalled writes for 129, 95 and 36 ms with 0.2.0, and for 47, 68 and 41.

## Time back to 3 copies

```sh
scripts/measure_refill.py --sizes-kib 4,1024 --total-mb 2000 load.duration_s=7
scripts/measure_refill.py --sizes-kib 1024 --total-mb 4000 --lost cluster.nodes=12 cluster.racks=4 cluster.groups=256 load.duration_s=7
```

"New" is commit 780c503a here and in the next two sections, before its rebase onto 25 minutes of other changes. Each case copies about 1 GB in `/dev/shm` beside 3,000 requests a second, with 1 ms messages and 8 ms syncs. Cells are seconds until the cluster is clean.

| Case | 0.2.0 | New | MB/s, new | Read; write p99 meanwhile, new, ms (normal 3; 21) |
|---|---|---|---|---|
| One of 6 nodes is wiped, 4 KiB | 3.60, 3.50, 3.59 | 3.84, 3.78, 3.86 | 270 | 4.3 to 4.6; 22 |
| The same, 1 MiB | 1.02, 1.03, 1.11 | 1.37, 1.13, 1.32 | 730 to 870 | 4.1 to 4.6; 23 |
| One of 12 nodes is lost and drained at once, 1 MiB | 1.85, 1.90, 1.89 | 2.03, 1.92, 1.97 | 490 | 4.6 to 4.8; 21 to 23 |

**A wiped node is clean about 0.25 s later than in 0.2.0.** `kaskade locate`, polled through such a refill, shows why: the former store stays a past member for one more epoch of 200 ms, since it may be a disk that is not mounted (rule O).
The third voter is added by the same epoch in both. The 0.08 s for a lost node were not investigated.

One thread receives 2.5 to 3.5 GB/s over loopback, so the copy alone would take 0.3 to 0.4 s, and three or four epochs add 0.6 to 0.8 s. Objects of 4 KiB reach a tenth of that rate beside clients ([recovery-pacing.md](recovery-pacing.md)).

## CPU for each operation

```sh
scripts/measure.py workloads/peak-mix.json load.duration_s=4  # Also peak-writes and peak-reads; cluster.index_servers=0
scripts/measure.py workloads/low-load.json cluster.nodes=40 cluster.racks=10 cluster.groups=1280 load.ops_per_s=54000 load.duration_s=4 --clients 8
```

Objects of 4 KiB in `/dev/shm`, without injected delay. The first three loads saturate 12 nodes. In the last, each message arrives alone. At most 2 CPU-seconds were withheld from a run.

| Load | Figure | 0.2.0 | New | New, no index servers |
|---|---|---|---|---|
| 5 reads to 1 write | Thousand ops/s | 784, 790, 851 | 689, 700, 675 | 714, 728, 742 |
| | Node CPU, µs | 18.1, 18.0, 16.9 | 20.3, 20.0, 20.7 | 19.7, 19.2, 19.0 |
| | Client CPU, µs | 10.1, 9.9, 9.5 | 11.7, 11.1, 11.6 | 11.4, 11.0, 11.0 |
| Writes | Thousand ops/s | 277, 285, 298 | 238, 264, 242 | 275, 285, 281 |
| | Node CPU, µs | 62.8, 55.8, 54.1 | 65.0, 59.2, 64.4 | 59.5, 56.3, 56.5 |
| | Client CPU, µs | 16.7, 16.2, 15.5 | 18.9, 16.5, 18.6 | 17.3, 16.2, 16.8 |
| Reads | Thousand ops/s | 1,676, 1,658, 1,638 | 1,477, 1,710, 1,439 | |
| | Node CPU, µs | 6.3, 6.2, 6.2 | 6.7, 6.0, 7.0 | |
| | Client CPU, µs | 5.8, 5.9, 6.0 | 6.6, 5.7, 6.8 | |
| Unbatched, 40 nodes | Node CPU, µs | 147, 150, 149 | 151, 151, 151 | |
| | Read; write p50, ms | 0.28; 0.62 | 0.28; 0.62 | |

**The saturated mix is 13% slower than in 0.2.0, and costs the nodes 13% more CPU time**; without index servers, 8% and 7%. The index servers use another 1.7 cores in the mix and 2.4 under writes, on the same machine.
The rest has no single cause in a profile at 1,000 nodes: apart from the map's pages, the largest new items are `LeafTable::FindPage` with 0.55% of the nodes' time, and the space credits with 0.65%. It was not fixed.

The targets of 15 and 48 µs are missed, and that of 8.5 for reads is met ([their floors](cpu-per-operation.md)). Unbatched, an echo server alone costs 60 to 69 µs, against a target of 35 ([unbatched-cpu.md](unbatched-cpu.md)).

## Beside Ceph

Commit 4ba8b7d9 and Debian's Ceph 16.2.15, tuned as in [the earlier comparison](stalls-before-takeovers.md#beside-ceph). Each has 12 storage processes on one ext4 disk, and shares 18 cores with its generator. Ceph's is not in this repository.
The closed loops last 3 s, with 512 requests in flight on 25,600 uniform keys of 4 KiB. The host withheld 5, 0 and 21 CPU-seconds from Ceph's whole runs, and at most 2 from each of Kaskade's loads.

```sh
taskset -c 0-17 scripts/measure.py workloads/peak-mix.json --directory DIR --clients 3 load.duration_s=3 load.concurrency=512 \
  load.preload_objects=25600 load.popularity={} 'load.mix={"get":5,"overwrite":1}'  # Reads alone have 6 clients
taskset -c 0-17 scripts/measure.py workloads/low-load.json --directory DIR load.duration_s=3 load.preload_objects=2000
taskset -c 0-17 scripts/measure.py workloads/ceph-comparison.json --directory DIR load.duration_s=10 \
  'faults=[{"at_s":1,"action":"none","target":"node:1"},{"at_s":5,"action":"pause","target":"node:5"}]'
```

| Load | Figure | Kaskade | Ceph | Ratio of the medians |
|---|---|---|---|---|
| 5 reads to 1 write | Thousand ops/s | 258, 265, 237 | 53, 59, 62 | 4.4; the target is 10 |
| | CPU of the nodes or OSDs, µs | 36, 36, 38 | 230, 223, 216 | 6.2 |
| Writes | Thousand ops/s | 94, 99, 87 | 17, 20, 20 | 4.7 |
| | CPU, µs | 108, 103, 110 | 752, 712, 716 | 6.6 |
| Reads | Thousand ops/s | 606, 730, 652 | 132, 121, 123 | 5.3 |
| | CPU, µs | 10.2, 9.3, 10.0 | 65, 72, 69 | 6.9 |
| 300 operations a second | Read p50, ms | 0.28, 0.24, 0.26 | 0.59, 0.64, 0.66 | 2.5; the target is 3 |
| | Write p50, ms | 1.20, 1.05, 1.10 | 2.6, 2.6, 2.9 | 2.4; the target is 3 |
| A node is paused, 3,000 a second | Write stall, ms | 12, 11, 11 (control 7, 9, 12) | 1,307, 1,341, 1,260 | |
| | Read stall, ms | 5, 4, 5 (control 6, 4, 7) | 1,294, 1,333, 1,234 | |

Kaskade's stall is the p99 over about 64 groups of each group's longest wait, and Ceph's is the longest wait. Kaskade's CPU omits its index servers, which add 3 µs in the mix and 17 µs to a write. Ceph's time back to 3 copies was not measured.

## Listings

Commit 4ba8b7d9. Release 0.2.0 has no index servers, and was not run; [listing-cost.md](listing-cost.md) has the cost of listings without them.

```sh
scripts/measure.py workloads/listings-rack.json
python3 tests/measure_listings.py --interface native  # Also s3
```

| 300 nodes, 300 pages of 1,000 keys a second beside 10,000 other requests, 1 ms messages, 8 ms syncs | Three runs, ms |
|---|---|
| CPU-seconds withheld | 1, 20, 1 |
| Page p50; the whole run | 24, 24, 24 |
| Page p99; the target is 150 | 45, 103, 44 |
| A rack loses power: write stall | 36, 77, 36 |
| Its read stall | 16, 64, 17 |
| It restarts: write stall | 32, 66, 31 |

| One client pages through 500,000 keys on 12 nodes | Thousand keys a second; the median of three passes in each run |
|---|---|
| C API | 732, 825, 757 |
| S3 | 253, 192, 268 |

The second run through S3 reached its limit of 35 s, preload included, after one pass. The peers were not run again: with 100,000 keys on a busy machine, SeaweedFS had listed 37,000 a second and MinIO 11,000 to 12,000.

## S3

```sh
git apply journal/patches/s3-comparison.patch && cd compare
g++ -O3 -march=native -std=c++20 -pthread s3_load.cc -lssl -lcrypto -o s3_load
taskset -c 0-17 python3 run.py results.jsonl --suites throughput --data-directory DATA --binary-directory ../build/release/bin --binary-directory PEERS/bin
```

Each system has 12 storage processes on one ext4 disk, and shares 18 cores with the generator. [s3-peak.md](s3-peak.md) has the bounds.

### Small objects through S3

Only the first phases of the suite `throughput`, for 2 s each. Five runs, with at most 1.6% of steal time. "Copied" adds the copy of cached bodies of up to 1 MiB, which the final code has. It differs from "new" only for those, so the rows of 4 KiB show the noise.

| Request | Figure | 0.2.0 | New | Copied |
|---|---|---|---|---|
| PUT 4 KiB | Thousand a second | 19.1, 20.0, 20.5, 20.6, 22.0 | 27.8, 27.2, 28.8, 27.6, 27.6 | 28.9, 25.4, 27.3, 29.4, 27.6 |
| | Median CPU of all servers, µs | 588 | 447 | 449 |
| GET 4 KiB | Thousand a second | 84.7, 87.3, 85.1, 88.5, 84.0 | 80.9, 84.3, 86.1, 82.3, 79.1 | 79.1, 79.3, 82.1, 81.1, 86.2 |
| | Median CPU, µs | 156 | 161 | 164 |
| GET 256 KiB | Thousand a second | 28.5, 29.6, 29.5, 28.9, 28.3 | 36.6, 37.0, 36.9, 37.9, 35.9 | 42.1, 41.6, 41.2, 39.3, 40.8 |
| | Median CPU, µs | 438 | 237 | 277 |

Small PUTs are 35% faster than in 0.2.0, and GETs of 256 KiB 43%. **GETs of 4 KiB are 4% slower**, over the ten runs, against a limit of 3% for the new access checks and features. The ranges overlap.

### Beside MinIO and SeaweedFS

MinIO 2025-01-20 and SeaweedFS 4.18, three runs of the suite `throughput`. **The first two are void**: the host withheld up to 58% and 28% of the cores. In the third, 0.2.0 and MinIO ran at a third to a half of their usual rates although the steal time was
under 1%, so only its last four columns are usable. Cells are requests a second.

| Request | 0.2.0 | MinIO | SeaweedFS | New | Copied | Disk |
|---|---|---|---|---|---|---|
| PUT 4 KiB | 20,355, 5,403, 5,918 | 207, 539, 554 | 4,549, 2,237, 5,774 | 7,273, 10,361, 28,861 | 27,608, 15,342, 29,657 | |
| GET 4 KiB | 67,770, 34,530, 28,407 | 1,216, 2,331, 4,303 | 17,917, 8,412, 20,865 | 15,898, 31,137, 85,487 | 53,281, 43,613, 85,433 | |
| PUT 256 KiB | 671, 734, 1,060 | 113, 375, 398 | 1,896, 987, 1,967 | 1,048, 1,018, 2,114 | 754, 731, 1,725 | 2,134, 1,158, 2,590 |
| GET 256 KiB | 4,576, 11,572, 13,257 | 770, 1,839, 2,283 | 9,207, 3,488, 9,420 | 10,856, 13,311, 39,018 | 12,147, 22,081, 42,543 | |
| PUT 8 MiB | 38, 53, 43 | 45, 86, 39 | 28, 41, 60 | 52, 35, 56 | 37, 27, 62 | 83, 73, 124 |
| GET 8 MiB | 288, 385, 572 | 177, 413, 338 | 392, 343, 585 | 580, 1,223, 1,423 | 633, 887, 1,453 | |
| One PUT of 64 MiB, MB/s | 160, 349, 370 | 168, 212, 206 | 179, 132, 214 | 383, 533, 146 | 152, 376, 139 | |

The usable cells agree with three quiet runs of commit 747afa0d, which remain the comparison with the peers. Their medians, in the order of these rows: Kaskade 30,281, 87,254, 2,224, 35,342, 50, 1,394 and 147;
MinIO 1,260, 6,014, 906, 3,845, 93, 565 and 292; SeaweedFS 5,585, 20,706, 2,062, 9,907, 82, 646 and 198.

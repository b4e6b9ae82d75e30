# What the fixes of the `bug-` files cost in speed

`kaskade bench workloads/peak-mix.json` ran on release 0244dab and on commit ec31b22 alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. No run had a violation or a failed request.

| Figure | 0244dab | ec31b22 | Change of the median |
|---|---|---|---|
| Thousand operations a second | 702, 850, 872 | 758, 806, 789 | −7% |
| Node CPU for each operation, µs | 27.5, 17.9, 16.5 | 19.5, 18.0, 18.3 | +3% |

Both medians lie within the release's range. The comparison includes takeover and the other changes of commit 2e7c44d, which had measured −7% and +7% by themselves. So the later fixes cost nothing that these runs can show.

## Later fixes

The same workload, and `kaskade bench workloads/low-load.json --interface s3`, ran on fda548c and on f78ddc9 in the same way, without a violation or a failed request. The host was less steady: the virtual CPUs waited for up to 53 s in a run.

| Figure | fda548c | f78ddc9 | Change of the median |
|---|---|---|---|
| Thousand operations a second | 585, 713, 653 | 694, 760, 672 | Within the range |
| Median S3 read at low load, ms | 0.58, 0.55, 0.69 | 0.63, 0.51, 0.60 | Within the range |
| Median S3 write at low load, ms | 1.18, 1.14, 1.35 | 1.50, 1.30, 1.48 | +25% |

A small S3 put and an S3 delete each make one more native read, which fits the 0.3 ms.

## Failures at 1,000 nodes

`kaskade bench workloads/node-rack-and-flapping.json` ran on 0244dab and on fda548c in the same way: 20,000 groups, 1 ms messages, 8 ms syncs. No run had a violation, a failed request or a false down mark.
Cells list the p99 over the affected groups in each run, in ms.

| Event | Write stall, 0244dab | Write stall, fda548c | Map change to first write, 0244dab | The same, fda548c |
|---|---|---|---|---|
| A node is killed | 48, 44, 61 | 29, 29, 30 | 28, 23, 42 | 29, 30, 33 |
| It returns | 25, 24, 23 | 22, 26, 26 | | |
| A rack loses power | 233, 205, 195 | 36, 35, 36 | 56, 39, 43 | 42, 39, 53 |
| It returns | 40, 33, 32 | 41, 42, 40 | | |
| A flapping node loses power, the worst of 3 | 188, 155, 163 | 35, 36, 33 | 29, 29, 37 | 23, 24, 24 |
| It returns, the worst of 3 | 29, 24, 29 | 27, 35, 53 | | |

The promise of 1 s after the map change holds with a margin of 18 times. The processes used 5% more CPU time, within the release's range. A silent node is in the map after 1.1 to 1.2 s instead of 0.1 to 0.2 s,
because takeovers let the monitors wait for more evidence.

## All fixes up to commit a12011a

Both workloads ran on 0244dab and on a12011a in the same way. No run had a violation or a failed request.

| Figure | 0244dab | a12011a | Change of the median |
|---|---|---|---|
| Thousand operations a second | 754, 832, 857 | 776, 795, 776 | −7% |
| Node CPU for each operation, µs | 22.0, 17.7, 16.8 | 18.9, 18.2, 18.7 | +6% |
| Write stall when a node is killed, p99, ms | 60, 57, 46 | 30, 29, 34 | −47% |
| The same when a rack loses power | 222, 202, 291 | 38, 38, 36 | −83% |
| The same when it returns | 100, 38, 36 | 133, 45, 44 | +18% |

From the map change to the first write, the p99 was at most 51 ms.

## All fixes up to commit b2e1c10

The same comparison. No run had a violation, a failed request or a false down mark.

| Figure | 0244dab | b2e1c10 | Change of the median |
|---|---|---|---|
| Thousand operations a second | 671, 898, 900 | 750, 784, 773 | −14% |
| Node CPU for each operation, µs | 28.3, 17.5, 16.0 | 20.1, 18.3, 18.6 | +6% |
| Write stall when a node is killed, p99, ms | 48, 56, 56 | 30, 31, 32 | −45% |
| The same when a rack loses power | 196, 193, 200 | 36, 37, 37 | −81% |
| The same when it returns | 37, 34, 36 | 43, 55, 44 | +22% |

The release ran faster than in the comparison before, and b2e1c10 about as fast as a12011a. From the map change to the first write, the p99 was at most 65 ms.

## All fixes up to commit 09b8a3f

The same comparison. No run had a violation, a failed request or a false down mark.

| Figure | 0244dab | 09b8a3f | Change of the median |
|---|---|---|---|
| Thousand operations a second | 673, 871, 927 | 748, 799, 823 | −8% |
| Node CPU for each operation, µs | 28.1, 17.6, 15.8 | 20.1, 18.0, 17.5 | +2% |
| Write stall when a node is killed, p99, ms | 48, 51, 49 | 44, 29, 30 | −39% |
| The same when a rack loses power | 190, 189, 187 | 37, 35, 35 | −81% |
| The same when it returns | 61, 33, 35 | 40, 42, 42 | +20% |

From the map change to the first write, the p99 was at most 42 ms.

## The fixes of full disks, transfers and witnesses, up to commit b087744

Three alternating runs of each commit on a quiet machine with 32 cores. No request failed, and no difference exceeds the spread.

| Figure | a774113 | b087744 |
|---|---|---|
| `peak-mix`: thousand operations a second | 446, 623, 601 | 549, 672, 540 |
| Node CPU for each operation, µs | 37.2, 22.9, 23.0 | 25.8, 21.0, 24.8 |
| `large-writes`: MB/s | 1,933, 2,231, 1,869 | 2,079, 2,274, 2,055 |
| `stall-hot-key`: the worst write stall, ms; its control | Not run | 95, 95, 145; 80, 83, 70 |
| `stall-large-overwrites`: the same | Not run | 150, 85, 126; 59, 53, 81 |

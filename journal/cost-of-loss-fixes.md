# What the fixes of lost data cost

Release 0.3.0 and commit 54940713 ran alternately, three times each, on an otherwise idle machine with 32 cores. Cells are the ranges. The machine became faster from run to run, so compare nothing finer.

| `kaskade bench` workload | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `peak-mix.json` | Operations a second | 523,000 to 702,000 | 620,000 to 697,000 |
| | Node CPU for each, in µs | 20.1 to 33.5 | 20.3 to 23.9 |
| `stall-node.json`, 1,000 nodes | Node CPU for each operation, in µs | 226 to 242 | 230 to 243 |
| | Longest write stall after a kill, in ms | 31 to 34 | 31 to 33 |
| | After a pause, an isolation or a power loss | 37 to 42 | 37 to 40 |

No difference shows. S3, large objects and the time back to 3 copies were not measured in this way; each bug's file has what is known of them.

# Hot keys that are also written

## Problem

`client_benchmark` fell from 1.65 million operations a second to 0.47 million when 17% of the operations overwrote the same Zipf keys. Two
causes add up, and only the first is inherent.

1. A write costs the nodes six to eight reads. With 17% writes, twelve saturated loops can serve only about half as many operations.
2. The hottest of 20,000 keys gets 9% of all operations, and always has a write in flight. Replicas can rarely prove its newest entry, so all
   its reads go to the primary ([client-hedging.md](client-hedging.md)). By arithmetic, that node then has about twice the mean load. In a closed
   loop the requests collect there, and the other nodes run small batches at a high cost for each operation.

## Design

The hot key's load cannot move, but that of the node's 63 other groups can. The client counts its unanswered reads for each node. If one
voter has 8 more than twice those of each other voter, a read uses the other two: as a pair of replicas if the busy one is the primary. A
group whose replicas have just failed to prove an entry stays with its primary.

A count was chosen over a latency estimate. It is exact without samples, it is zero at low load, where a pair of replicas would risk a
second round trip for nothing, and it is not inflated for ever by replies that waited for a commit. It also helps around a slow node, before
any request is overdue. The margin of 8 and the factor of 2 are the first values tried.

## Measurements

32 cores, 2 s of load, one build with a switch, single runs in one series. Thousand operations a second, with node µs in brackets:

| Load | Without | With |
|---|---|---|
| 83% gets and 17% overwrites of 20,000 Zipf keys, 12 nodes | 640 (23.8) | 728 (21.4) |
| `peak-mix.json`, 12 nodes | 813 (17.8) | 858 (16.8), 866 (16.9) |
| `peak-mix.json`, 20 nodes, 5,000 in flight, 8 clients | 1,183 (16.9) | 1,260 (15.9) |

The read p99 of the first row fell from 12.5 to 10.6 ms. The simulator runs the rule with margins of 1 to 4.

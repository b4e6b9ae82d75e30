# When groups split by themselves

**Problem.** A node should hold about 100 copies: with few, its share of the bytes is coarse and its rebuild has few sources; with thousands, a failover takes seconds. So the count must follow the nodes.

| Question | Options | Choice |
|---|---|---|
| From when? | Always 33 for each node; **only once the cluster has more nodes than it was created with** | Otherwise each new cluster, with its default of 17, would at once split all groups, and `--groups G` would mean nothing. An operator who never wants more sets `auto_split = false`. |
| Which group is the largest? | By reported bytes; **by the width of its range** | Hashes are uniform, so width predicts size. By bytes, an empty cluster splits at random, and a group with one 5 GB object is the largest until it has the greatest depth. |
| When is it done? | At the count; **when each group has the depth that the count implies** | At the count alone, a group that is degraded meanwhile loses its turn to narrower ones, and stays 8 times as wide for ever. |
| When does one hash dominate? | It has half the objects; **the others are at most half the limit** | A group with 10 million objects of one hash and 9 million others should still shed the others. This also ends after a few splits. |
| How fast? | A count for the cluster; **time for each node** | 100 ms for a split and 20 µs for an object, about twice the design's estimate of the separation's CPU time. A cluster-wide rate would suit only one cluster size. |

A group is split only after its primary has counted it, so a child waits for its first report. The policy runs once a second and puts up to 256 splits into one epoch, since each such epoch costs every
change stream and index server a pass over its groups.

The limit of 500 copies needs no coupling to the balancer. After a large addition the old nodes split until they reach it, moves take copies away, and splits follow. The balancer skips only the groups
of the current epoch's splits.

It was off by default (`kDefaultAutoSplit`) until an independent fault campaign with splits on real processes had found no lost write and no wrong answer. The setting is written to a new file only if it differs from the default, since release 0.2.0 refuses unknown settings.

# Balancing bytes, and hosts as failure domains

## Problem

The [first balancer](placement.md) counted groups. Splits make groups differ twofold and more, and a disk four times as large got the same share unless its node was restarted with another `--weight`.
With 2 racks of 2 machines, one machine's death made 26 of 256 groups unavailable while `status` had said clean.

The floor for moved bytes is the sum of what each node's share rises by. The floor for a fill is half a group: 1.2% on the smallest of disks of 1:2:4, which holds about 43.

## Where sizes come from

The store had no size of a group. Its writes are blind: a record's predecessor is found only at the next checkpoint.

| Option | Judgement |
|---|---|
| Exact counters in the store | Not built. They need a stored format, a correction from each checkpoint, and a recount after an upgrade, a fork and a salvage. So they need the scan below anyway. |
| Samples of pages by log index | Not built. A bulk load between long periods of churn is a narrow, dense range of indexes that most samples miss and a few hit, so equal groups would differ thirtyfold. |
| Range width alone | Right for many small objects, and wrong for versions of one key, which share a hash, or for few large objects |
| A paced scan of the keys by the primary | Chosen. It uses only `Store::ScanKeys`, stores nothing, and also yields the largest run of one hash for the split policy. |

A scan visits 512 keys in each 10 ms, and repeats after writes to 3% of a group's objects, or after 10 ms for each object. At the target size that is an estimated 500 s for all groups of a node, about once an hour.
The price is that sizes are unknown for that long after a restart of the site. Only repairs run until 95% of the hashes are counted.

## The balancer

Shares are divided down a tree of racks, hosts and nodes, each with its limit. A move must lower the sum of excess² / share even if the group were a quarter larger, and one of its two nodes must be over 2% off.
The first ends all moves for fixed sizes, and the margins keep a drift from reversing them.

The emptiest node takes from the fullest. Three details keep the moves near the minimum:

- If a better source or destination only has to wait, for its host's limit or for a running move, no other node is carried past its share.
- If none has to wait, a node at its share may give to one far below, and is refilled later. That replaces a search for chains, and ends [the stuck third node](bugs/added-node-below-share.md).
- While splits are pending, no move carries a node past its share.

Primaries are balanced by range width, and only once no host is at its limit. A move takes the preferred primary with it, so earlier swaps would be undone, each with a handoff.

[performance.md](earlier-figures.md#growth) has the figures. In the simulation, sizes that oscillate by 3% moved 0.2% of the replicas in the last 100 of 200 rounds.

### A step's time

The first version took up to 110 ms at 41,000 groups. It scanned all groups of sources that were too near their share to give anything, and searched each source for a copy that the destination still held.
Both now end at once, and a step stops after 200,000 checks in place of a million. Together that gave 18 ms; they were not measured apart. The passes over all groups take about 8 ms at 80,000.

## What went wrong: counts from different times

The first run on real processes preloaded 30,000 objects, and the monitors changed 100 to 400 rows in each epoch for 10 s, on a cluster that nobody had changed.
Each primary counts at its own time, and leads a third of its node's groups, so during fast growth the node that counted last looks fullest.

1. A tolerance that follows the change of the cluster's total failed its unit test. The first report of a sweep changes the total by little, and its node by much.
2. Each group now carries its change of about the last 5 s, and a node's tolerance is the larger of its groups' sum and its share of the total. A node also counts all due groups together, and reports at once.

The cost: while the data grew by 2% a second, new nodes stopped 5% below their share, and the cluster counted as clean. They get the rest when the growth slows.
Calling such a cluster unclean was rejected, since `wait-clean` would never return beside steady churn on small disks.

## What missed: the clients' p99

I had expected the limit of each host to pace a growth. It does for large groups. Small ones move 64 at a time for each host, so hundreds of hosts ran at the monitor's limit of 1,000 moves a second.
In the runs from 12 to 600 nodes on 32 cores, the p99 followed the rate of row changes:

| Nodes | Rows a second, over 10 s | Median read and write p99 of 200 ms steps, ms |
|---|---|---|
| Any | Under 100 | 3–4, 19–21 |
| 36 | 300 | 5, 21–23 |
| 108 | 1,200–1,400 | 5–7, 22–23 |
| 300 | 1,800–3,700 | 40–160, 50–170 |
| 600 | 2,100–4,400 | 150–300, 130–300 |
| 300 or 600 | About 500 | 4–6, 19–22 |

The generator itself lagged by 100 ms in the slow phases, and there were 2,000 to 2,900 false takeovers, so the one machine was saturated; I did not profile by what.
The monitor now starts 100 optional moves in each step, which should give about 700 rows a second. In the simulation that moved 0.99 to 1.02 times the minimum, took at most 13 ms for a step, and lowered the peers at 320 nodes from 81 to 53.
Moves of real groups take minutes, so the limit does not slow them.

`workloads/growth.json` then ran once with the limit, at 8b8b1130, with `--clean-timeout-s 25`. The two runs without it used a workload half as long. All three are void, the last by a generator lag of 10.4 ms at p99.

| Step | Time of the moves, s: without; with the limit | Read p99, ms | Write p99, ms |
|---|---|---|---|
| 12 to 36 | 20, 20; 15 | 5.2, 5.1; 5.5 | 21, 21; 22 |
| 36 to 108 | 35, 34; 45 | 9.9, 8.6; 7.0 | 28, 26; 23 |
| 108 to 300 | 43, 47; 111 | 205, 133; 32 | 213, 140; 47 |
| 300 to 600 | 61, 60; unknown | 375, 260; 50 | 375, 260; 60 |

The limit lowered the p99 of the last two steps 3 to 7.5 times, but not to the 4–6 and 19–22 ms that the first table suggested. False takeovers did not fall: 2,439, with no false down mark. The host withheld at most 12 CPU-seconds.
The cluster was **not clean** 210 s after the last addition, when the shortened timeout expired, so the run does not show that this step ends. Its moved bytes and the fills describe the assigned targets.
In all, 1.001 times the minimum moved, with no violation and no failed request. The write stall p99 was 33 ms for the killed node and 43 ms for the rack's power loss.

Reads still miss 1.25 times in every step. My unverified explanation is that a client's first request after a change of a row takes another round trip, so the p99 rises once rows change at over 1% of the request rate.

## An empty cluster

With few objects, the relative sizes swing with each put and delete. A cluster below a fill of 5% is therefore planned as if the missing bytes were spread evenly over the hashes, as the data to come will be.
A deviation then matters only above 0.1% of a disk. Trusting sizes from some object count on was rejected: 1,500 objects on a node still differ by 2.6%, which would move groups in every benchmark.
The cost is that fills of a nearly empty cluster are only as even as the hashes.

## Garbage

The balancer counts live bytes. `used_bytes` includes garbage, which a store with space tolerates up to its live bytes, and a node that has given groups away has much of it.
After the growth to 600 nodes, the used bytes of the worst disk were 2.4 times the mean. Balancing `used_bytes` would move data because of space that the store can free at will.

## Weights

A weight is now a percentage of what the disk's size gives. An absolute weight in MiB was rejected, since an old `--weight 100` beside it would empty a node.
Old weights stood for sizes and would count twice, so version 3 resets them. `--weight` overrides `reweight` only when it differs from the previous boot's, so an unchanged unit file undoes nothing.

## Hosts

Rule V's limit applies to racks and then hosts. A host counts within its rack, which keeps the limits nested, so a greedy choice always completes a group. The report of risks compares hosts by name alone, and so finds a machine that claims three racks.
It lists a domain with two voters of a group, and ignores nodes that are down: with them, one failed node would name dozens of racks and hosts.

The default is the host name. The machine ID is shared by cloned images and absent in many containers, and nobody can type it in `drain host:NAME`.

A host takes part in 8 moves at once, and a small group counts as an eighth, since its move is mostly waiting for epochs. Rebuilds do not wait. The limit is a guess that has not been tuned on real disks.

# Copysets: fewer peers for each node

## Problem

A rack's crash missed its targets at 1,000 nodes, and I had blamed the load: the nodes use 22 of their 24 cores. That was half of it. At a
thirteenth of the load, with 20 idle cores, the crash still took 76 ms to the map and 72 ms more to the first writes. A profile in steps of 50 ms showed 2.2
core-seconds of work for the failover itself, and about 7 for the rack's return.

The largest part followed the number of connections. With independently placed groups a node has about 115 peers, so 40 dying processes close 4,600
connections, each of which wakes a node. The return repeats that with a handshake of 3 messages. And 800 new primaries with their voters are on 80% of all nodes,
each of which needs the epoch at once.

## Options

| Option | Judgement |
|---|---|
| Connect two replicas only when one becomes primary | Not built. It saves a third of the connections, and adds a handshake to every failover. |
| Fewer groups | The target size has 20,000 |
| Several groups on the same three nodes, in the same order | Built |

With the same primary and successor, the reports, appends and syncs of those groups also share their system calls. One run each, on a disturbed host, with an earlier form of
the test bed's core partition ([wake-ups.md](wake-ups.md)); all three were void for generator lag. Stalls are p99 in ms.

| Groups for each copyset | Peers | Crash: map to write | Write stall | Return: write stall | Time to clean, s |
|---|---|---|---|---|---|
| 1 | 115 | 83 | 166 | 170 | 2.0 |
| 3 | 40 | 82 | 152 | 159 | 1.5 |
| 6 | 20 | 70 | 117 | 89 | 1.3 |

At the low load, 3 groups a copyset together with the delayed release of memory ([crash-detection.md](crash-detection.md)) halved the failover's work. Fault to map
fell from 76 to 54 ms, map to write from 72 to 37, and the read stall from 41 to 13. Those two changes were not measured apart at that load. CPU for each operation did not change.

## Why 3

The cost is in replacing a lost node. Its 60 groups go to 60 different nodes, and are read from the 2 survivors of each copyset. With 3 groups a copyset each source serves 1.5 groups,
and with 6 it serves 3. If sources and receivers are equally fast, that copy therefore takes 1.5 or 3 times as long as before. This is a calculation. Refilling the node itself is
bound by that one node either way. A successor inherits 3 primaries instead of 1, beside its own 20.

There are also a third as many sets of three nodes whose joint loss destroys data, and each such loss is three times as large.

A cluster with no more nodes than groups for each node keeps independent placement, since all its nodes are peers anyway. A node keeps at least 16 copysets.

Only the first placement makes copysets. The balancer moves single groups, so that it still moves the minimum, and a cluster drifts toward independent placement as it grows.
A replaced node takes over its predecessor's groups, and keeps them together.

## A cost that I had not expected

After one node's power loss at 1,000 nodes, map to write p99 went from 25–33 ms to 31–40, and its median is now near 30 too. The probable cause is that a successor now sends the held probes of
three groups, about 300 KB, over one connection, so that they miss the follower's first sync. An experiment later spoke against that ([first-append.md](first-append.md)). The write stall is 155 to 157 ms, against 147 to 159.

## A mistake that a test caught

At 1,200 nodes the share is 50 replicas, and whole copysets give 48 or 51. My first version evened that out only to the balancer's tolerance, 49 to 51. Adding one node then lowered the share to 49.96,
all nodes with 51 were out of tolerance, and 399 replicas moved instead of 50. The first placement now uses none of the tolerance.

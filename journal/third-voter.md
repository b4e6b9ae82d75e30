# A metadata-only third voter

## Problem

After 30 s a group drops a dead voter, and its data moves only after 15 minutes. In between it has 2 voters. If one of them
dies, the group cannot commit until the monitor picks a new target and that node has copied the metadata of every object. So
the stall grows with the group.

## Design

A voter with a missing set already votes without its payloads, so the protocol needs nothing new. The monitor names a
`stand_in` in the row (`src/monitor/placement/stand_in_policy.cc`), the primary treats it as a learner, and payload recovery skips it.

- Rejected: making the stand-in a target, with a flag. The row would forget where the group belongs, and every test for
  "clean" and for releasing past members would need an exception. With the targets unchanged, none does.
- The stand-in pulls payloads after all once fewer than 2 targets are live voters, since they then have one live copy.
- The flag stays until a target has replaced the voter. Clearing it when the node returns would start a useless copy.
- There is one stand-in for each group, and none is assigned in maintenance, or with over 10% of the nodes down apart from one rack.

## Measurements

`workloads/second-failure.json` with `--stand-in-voters true` and `false`: 4 nodes, 4 groups, 1 ms delay, 8 ms syncs, 1,000
operations a second, objects of 256 bytes, eviction after 2 s. One node is killed, which affects 3 groups, and another 7 s later.
For the large groups `preload_objects` is 200,000. Three alternating runs on a machine with other load (load average 22 to 45); no
violation and no failed request. The report excuses groups with one usable member, so the stall here is the longest wait in its
timeline after the second kill.

| Objects in a group | | Without | With |
|---|---|---|---|
| 100 | Write stall, ms | 647, 612, 654 | 63, 29, 29 |
| | Read stall, ms | 631, 595, 636 | 28, 20, 20 |
| | Recovery traffic after the first failure, KB | 0 | 45, 41, 44 |
| | After the second, KB | 123, 114, 103 | 34, 40, 39 |
| 50,000 | Write stall, ms | 3,550, 1,626, 2,192 | 37, 43, 41 |
| | Read stall, ms | 3,523, 1,602, 2,167 | 27, 30, 19 |
| | Recovery traffic after the first failure, MB | 0 | 10.0, 10.0, 10.0 |
| | After the second, MB | 35.5, 35.5, 35.4 | 28.6, 28.7, 28.8 |
| | Longest write between the failures, ms | 48, 23, 38 | 37, 35, 47 |

One more run with 100,000 objects in a group and a stand-in stalled writes for 45 ms.

The guess was that small groups would gain nothing. They gain 0.6 s, probably because the monitor looks for lone voters only every
500 ms and promotes in a later epoch. That part could be cut without stand-ins; the part that grows with the group could not.

## Decision

On by default. It costs 67 bytes of traffic for each object of a node that stays down for 30 s, which is 1.6% of a 4 KB object,
and it restores the third copy of new writes. It makes the second stall an ordinary failover at both sizes.

Not measured: the extra round trip of a read of an old object that asks the stand-in for the payload.

## Rack outages

At first a failed rack got no stand-ins, since all nodes would copy metadata at once. But at 1,200 nodes another node dies during most rack outages, and its groups then
stalled for a whole catch-up. What changed:

- **Placement.** The search for a substitute took the next suitable node ID, so with consecutive IDs the node after a rack would get that rack's share. It now takes the node with the fewest
  stand-ins, avoids slow ones, and assigns 500 in an epoch. A stand-in that fails before it votes is replaced at once.
- **Racks.** At first the stand-in had to be in a rack of no other target, so a cluster of 3 racks got none (see below). Two voters in one rack could hold the only copies of an acknowledged write,
  and their rack's failure would leave no blocking set, while one voter of two is one. That trades a stall for a loss.
- **Pacing.** A node pulls one page of 128 records every 3 ms for all its stand-ins. Pages that only match the group's new entries are free, or a busy group would never be caught.
  The first version paced only a node with client traffic, but the source may be busy when the stand-in is not.
- **A second failure before that has finished.** The pacing ends when one of the 2 voters is down or flagged slow, since writes then wait for the stand-in.
- **The return** is as for one node: the targets catch up from their old positions, and the stand-ins are dropped without having pulled a payload.

`workloads/failure-in-rack-outage.json`, one run each on a loaded machine, without a violation or a failed request. The last column has 8 nodes in 4 racks, 4 groups and 2 million objects.

| Longest write stall, ms | 20,000 objects in a group | The same through S3 | 500,000 |
|---|---|---|---|
| Control without a fault | 36 | 28 | 36 |
| A further node dies | 35 | 36 | 40 |

The cluster was clean about 1 s after the rack's return. At 500,000 objects a stand-in voted after 20 s: with one group on a node, the round trip of each page limits it before the pacing does. The median
p99 of 100 ms steps was 7.4 ms for reads and 21.3 ms for writes before the outage, 10.5 and 24.3 ms during the copy, and 6.7 and 21.1 ms after it. So reads miss the target of 1.2 times.
The run does not separate the copy's cost from that of having only 2 voters, which leaves no third to ask.

At 1,200 nodes in 10 racks, an outage affects 6,120 groups, or 5.7 for each remaining node. At 42,000 records a second that takes about 70 s, after the eviction at 30 s.

## Only two racks left

With 3 racks a rack outage gave no stand-ins, so a further failure stalled its groups for a whole copy of their metadata.

| Option | Verdict |
|---|---|
| Let the stand-in vote | For the whole outage, a third of the pairs lie in one rack |
| Count only pairs in two racks | It changes the commit rule, the blocking sets and the model |
| Let it follow the log, and promote it when a voter fails or is slow | Chosen. The further failure costs a down mark and one voter change, whatever the size of the group. It leaves the voters again when that voter has caught up. |

After the further failure the pair may be in one rack, as it could before. The monitors no longer give such a group a new target, which would void the voter change and copy all its payloads.

## Reads with two voters

The read p99 rose during the copy, but the same rise appears without any recovery ([recovery-pacing.md](recovery-pacing.md)). With 2 voters a commit waits for the slower disk, and while only the follower has
the entry, a read of that key must ask again. That rule exists because two followers may have shown the entry to another client. With 2 voters there is no such pair, so the primary now answers at once with the
committed value. Entries from before the term or the last voter change are excluded. The simulator's probes check this; the Spin model does not have it.

## Checks

Seven simulator seeds in ten allow stand-ins, and a third of all seeds assign one. The changed random choices exposed one unrelated
livelock in 20,000 seeds: a primary whose wall clock was behind kept refusing a renewed timestamp as too far ahead, because the client
had waited a second for a held attempt. It needs a result retention of about 2 s or less. The allowed lead is now at least twice the hold time.

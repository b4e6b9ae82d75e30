# A metadata-only third voter

## Problem

After 30 s a group drops a dead voter, and its data moves only after 15 minutes. In between it has 2 voters. If one of them
dies, the group cannot commit until the monitor picks a new target and that node has copied the metadata of every object. So
the stall grows with the group.

## Design

A voter with a missing set already votes without its payloads, so the protocol needs nothing new. The monitor names a
`stand_in` in the row (`src/monitor/stand_in_policy.cc`), the primary treats it as a learner, and payload recovery skips it.

- Rejected: making the stand-in a target, with a flag. The row would forget where the group belongs, and every test for
  "clean" and for releasing past members would need an exception. With the targets unchanged, none does.
- The stand-in pulls payloads after all once fewer than 2 targets are live voters, since they then have one live copy.
- The flag stays until a target has replaced the voter. Clearing it when the node returns would start a useless copy.
- There is one stand-in for each group, and none is assigned in maintenance, for a whole rack, or with over 10% of the nodes down.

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

Not measured: the loss of a rack, where all nodes would copy metadata at once (hence the exceptions), and the extra round trip of a
read of an old object that asks the stand-in for the payload.

## Checks

Seven simulator seeds in ten allow stand-ins, and a third of all seeds assign one. The changed random choices exposed one unrelated
livelock in 20,000 seeds: a primary whose wall clock was behind kept refusing a renewed timestamp as too far ahead, because the client
had waited a second for a held attempt. It needs a result retention of about 2 s or less. The allowed lead is now at least twice the hold time.

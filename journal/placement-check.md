# An independent check of the balancer, hosts, map relays and probation

Someone who did not write these read their code, and ran them on real processes at a load average of 60 to 85 on 32 cores.
No run had a violation, a crash, or a failed request of its verified load. The scripts were not kept.

| Case | Runs | Result |
|---|---|---|
| Growth from 8 to 16 nodes with disks of 1:2:4 and splits, in 2, 3 and 4 racks. Each run had 6 node faults during moves, each with a kill of the leader or all monitors, and a `reweight`. | 3 | Clean; fills within about 3% of their shares. A later restart of all monitors changed no node's group count. |
| 25 random `reweight`s from 1 to 1,000 without waiting, in 1, 2 and 4 racks | 3 | In 358 samples of `status` all groups served, and none had two voters on a host |
| Disks of 1:2:4 filled to the first refusal, then doubled; a weight of 2,000 on the smallest | 1 | 86% of the space held payloads, and all were read back. The moves ended. |
| 16,000 overwrites at a fill of 75% | 1 | No lowered share, and the moves ended |
| The upgrade from 34df209 with weights of 1 to 400, and `finish-upgrade` while a node is down | 1 | Even shares |
| 2 racks of 2 hosts with 3 disks; each host is killed, paused, isolated or without power | 4 faults | All 256 groups served |
| Nodes restart on other hosts | 8 | Clean; `status` named the hosts once only 2 were left |
| 6 odd host names; 15 argument lists of `reweight`; 5 extreme options of `node` | 1 | Clear errors, and the first bug below |
| 140 nodes: 1 to 3 nodes with their rack's highest IDs, which the monitor prefers as relays, fail during splits, 5 times with another node or the leader | 6 faults | All groups served after 0.5 to 2.1 s. The load was only 60 requests a second. |
| 5 pauses of 0.2 to 3 s on 4 of 9 nodes, then a drain | 1 | Clean at once; all primaries were back after 97 s |

## Bugs, both fixed

- A host name that is not UTF-8 went raw into the label of `groups_at_risk`, which made the monitor's whole page invalid.
- The upgrade's steps say to remove `--weight` and use `reweight`. The node's next restart then saw a changed `--weight`, the default, and silently undid the `reweight`.

## Weaknesses that remain

- Counts from different times still move groups needlessly when a cluster fills within a few count intervals. In 3 of 3 fills from 0 to 75% in 5 s, some disks got 25% more than their share, and were back within 20 s.
  The tolerance follows the last change of a group, which is too small if it has not been counted since the load began. That cause is read from the code, not proven.
- A cluster that has been full keeps the lowered shares of its nodes when it grows: fills were 38% on the old nodes and 48% on the new ones. `add` resets them, as the manual says, but `status` does not suggest it.
- With exactly 3 hosts in under 3 racks, each host holds a copy of everything, as each of 3 racks does. So a third host with one disk got all 48 groups, against 9 on the other disks.
- One pause of 200 ms cost a node all 28 primaries for a minute. With 4 of 9 nodes on probation, the others led up to 1.7 times their share.

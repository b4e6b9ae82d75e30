# A second dead disk filled the remaining disks

**Found by** an independent model tester of full disks.

**Symptom.** Six nodes in three racks are 70 to 80% full. Two disks in different racks die, 12 s apart. Without any command, one node fills up and about half of the puts give code 6.
After a `drain` of both dead nodes, two nodes fill up and all groups refuse puts, while the two others have 30% free. Reads continue. One dead disk fills no node.
The manual promises that no move takes a disk past 90%.

**Cause.** `ChooseSubstitute`, which chooses stand-ins and the targets of `RetargetLoneVoters`, tests only `CanTakeGroups`, not whether the group fits. A stand-in pulls all payloads once fewer than two targets are live, until it is full. The next node then replaces it, and fills up too.
With `stand_in_voters = false`, a node still fills up after `drain` or `declare-lost`.

**Fix.** The limit is on the node, which alone knows its fill exactly, so it holds for stand-ins, lone voters, `drain` and `declare-lost` alike. A copy that has not yet been complete, in a group with a past member that is down,
pulls no payloads past 93% (`HasReachedFillLimit`). It still has every record and takes new writes. `status` names such nodes, and the copies continue after deletes. `ChooseSubstitute` prefers nodes below 90%.

| Rejected | Why |
|---|---|
| The monitor assigns only groups that fit whole | A lone voter needs a second member to serve at all, and a part of the second copies is better than none |
| The limit for all pulls | A voter of long standing could not repair a damaged payload, nor a replaced disk regain its own share |
| 90%, as for planned moves | An error of the monitor's estimate would leave a planned move unfinished |

**Cost.** Up to 7% of each disk is kept for puts instead of second copies, which would not all fit anyway. A voter above 93% that restarts while it lacks payloads and a member is down counts as new.

**Test.** `tests/promises/test_two_dead_disks_in_filled_cluster.py`.

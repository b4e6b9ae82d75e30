# A second dead disk fills the remaining disks (open)

**Found by** an independent model tester of full disks.

**Symptom.** Six nodes in three racks are 70 to 80% full. Two disks in different racks die, 12 s apart. Without any command, one node fills up and about half of the puts give code 6.
After a `drain` of both dead nodes, two nodes fill up and all groups refuse puts, while the two others have 30% free. Reads continue. One dead disk fills no node.
The manual promises that no move takes a disk past 90%.

**Cause.** `ChooseSubstitute`, which chooses stand-ins and the targets of `RetargetLoneVoters`, tests only `CanTakeGroups`, not whether the group fits. A stand-in pulls all payloads once fewer than two targets are live, until it is full. The next node then replaces it, and fills up too.
With `stand_in_voters = false`, a node still fills up after `drain` or `declare-lost`.

**Why it is open.** No change was attempted. These copies are the second ones of their objects, so a fix must find space for them, not merely refuse them.

**Test.** `tests/promises/test_two_dead_disks_in_filled_cluster.py`.

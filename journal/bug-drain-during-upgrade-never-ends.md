# A drain of nodes of the last release never ended

**Found by** an independent model tester of the operator's tools. With upgraded monitors and nodes of 0244dab, a drain in two or three racks never became clean, and the monitors committed
5 epochs a second. The monitors of 0244dab finished it in 3 s.

**Cause.** The [rack rule](bug-voters-share-a-rack.md) for voters. An old primary requests itself and the first two targets, even if one of them is its successor in the same rack. The monitor refused that set
and raised the row's version, so the primary asked again. The handoff to a target skips rows that an epoch has edited, and so never ran. With all three voters drained, no target was a voter, so it could not have helped.

**Fix.** When it refuses such a set, the monitor appoints another voter: a target if one votes, and otherwise the voter whose rack the two requested targets leave free.

**Options that were rejected.** Accepting the set would put two voters in one rack again. Accepting a part of it is unsafe, since the primary's barrier and joint quorums hold only for the whole set.

**Cost.** At most one more peering for such a group.

**Test.** `tests/promises/test_drain_during_upgrade.py`, which is the finder's script. Untried: a group with only two voters, both drained, in the racks of its first two targets.

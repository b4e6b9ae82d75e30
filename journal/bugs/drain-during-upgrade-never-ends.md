# A drain of nodes of the last release never ended

**Found by** an independent model tester of the operator's tools. With upgraded monitors and nodes of 0244dab, a drain in two or three racks never became clean, and the monitors committed
5 epochs a second. The monitors of 0244dab finished it in 3 s.

**Cause.** The [rack rule](voters-share-a-rack.md) for voters. An old primary requests itself and the first two targets, even if one of them is its successor in the same rack. The monitor refused that set
and raised the row's version, so the primary asked again. The handoff to a target skips rows that an epoch has edited, and so never ran. With all three voters drained, no target was a voter, so it could not have helped.

**Fix.** When it refuses such a set, the monitor appoints another voter: a target if one votes, and otherwise one outside the rack of the first target. If its rack has the second target, that one and the third change places.

**Failed attempt.** The first fix only looked for a voter in the third target's rack. An independent model tester of that fix found no such voter if one drained node is down, or if the group has two voters.

**Options that were rejected.** Accepting the set would put two voters in one rack again. Accepting a part of it is unsafe, since the primary's barrier and joint quorums hold only for the whole set.

**Cost.** At most one more peering for such a group.

**Test.** `tests/promises/test_drain_during_upgrade.py`, from the scripts of both finders. The case of two voters takes a minute, and was rerun only from its script.

**A target is down.** A third independent model tester found that the 5 epochs a second continue while a new target is down, and end when it returns. Choosing the primary by the targets that are up
did not help, and was undone: where that target is the only voter of its rack, no live voter fits beside the other two.
The monitors now leave such a request unanswered while the group has a live pair, since the primary would only repeat it. It keeps serving, and aborts after 5 s or at a failure. That gave 3 to 5 epochs in 8 s
(`test_monitors_commit_few_epochs_while_a_target_is_down`).

**Many groups.** Each group still cost an abort every 5 s, so many such groups can reach the old rate with fewer rows, and a valid change can start 5 s later.
An independent model reviewer counted 17 and 36 epochs in 8 s with 1,024 groups, and under 10 with 256 and 512.

**Closed.** Nodes of 0244dab can no longer join, and current ones request no such set. `test_many_groups_cause_few_epochs_while_a_target_is_down` was ported to current nodes and still failed, for another reason: it counted
the epochs of the two drains that are not blocked. A log of all rows showed no loop. Each group changed 1 to 13 times, always toward its targets, and the limits on moves and handoffs spread that over 70 s, at the
background rate of 5 epochs a second. The test now waits until those two nodes are drained and a second passes without an epoch, and then applies the same limit. Waiting only for their last change of targets failed
in 3 of 3 runs, since hundreds of handoffs follow it.

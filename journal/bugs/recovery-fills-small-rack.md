# The recovery from one dead disk filled its rack

**Found by** an independent model tester in the role of a new user. Nine nodes in three racks were 70% full, and one died. After the runbook's `drain`, or 15 minutes, the two other nodes of its rack filled, and every group refused puts.

**Cause.** The balancer knew only shares, so it gave those nodes targets of 105% of their disks.

**Fix.** Each node has spare bytes: 90% of the space that other programs leave it, less the groups that it holds or is a target of. Every move of the balancer must fit them, whether it replaces a target or evens out.
A group that fits nowhere keeps its old target. `status` counts those groups, and `explain` names the cause. They move once objects are deleted or nodes added.

| Tried | Result |
|---|---|
| Sizes from the primaries' counts alone | The test still filled both nodes. The counts were up to 5 s old, and omit most of the index. |
| The used bytes of the status | Rejected by reading: garbage can be half of them, and stays until space is short, so a half empty disk would get no recovery |
| Used bytes less the garbage, which a node reports from cluster version 4 | Chosen. What the disks hold beyond the counts is added to the groups by their widths. |
| A refusal of `drain` | Rejected: the copies that fit should be restored, and the monitors' own timer needs the same rule |

**Not limited.** A stand-in, and the new target of a group with a lone voter, are chosen without regard to space, since the group needs them to serve. A disk that is replaced under the same ID is refilled as far as it can be.
Neither stops puts [any more](full-voter-stops-puts.md).

**Cost.** In a cluster over 90% full, nothing moves among the old nodes, and a replacement of equal size takes only that much. The balancer makes two more passes over the groups, and repeats an idle step every 5 s. No request's path changed.

**Tests.** `tests/promises/test_recovery_into_small_rack.py`; `DrainMovesOnlyWhatFits` and `BalancingLeavesTheSpaceOfAnotherProgram` in `TargetPolicyTest`.

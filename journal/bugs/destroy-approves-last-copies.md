# `safe-to-destroy` and `remove` approved nodes with the last copies of acknowledged writes

**Found by** an independent model tester of the operator's tools, in two ways.

| How it showed | Cause |
|---|---|
| A node that was declared lost returned while a member of the restarted group was down. It reported 0 quarantined versions, and both commands approved it. | A former member compared its copy with the history only once the primary had released it, which needs all targets. Nothing told the monitors that the comparison was outstanding. |
| After SIGTERM, or SIGKILL and a restart of the monitors, `status` showed no quarantine, and both commands approved the holder. | The count came in a message before each status, and its absence meant 0. The last status and a relayed one lacked it, and it was only in memory. |

**Fix.** From cluster version 4 the count is a field of the status, beside the number of *unchecked* copies: those of another lineage, diverged ones, and those that no row names unless this process has seen their log in the group's term.
The leading monitor records both in the node's ledger. The boot of a store that was given up records one unchecked copy, since it may fail before its first status. Both commands wait for a running node that has unchecked copies or has not reported, and refuse a stopped one.
`declare-lost` gives it up. An unchecked former copy is compared at once, with a primary that has committed in its term.

| Rejected | Reason |
|---|---|
| Refuse every node that is down | The runbook removes nodes that never return |
| Count every former copy as unchecked | A node that is stopped right after its drain would be refused for a comparison that cannot find anything |
| Repeat the comparison after each change of the row, as before | It would bring back the versions that an operator has restored while the release is withheld |

**What remains.** Below cluster version 4 only the last status is repaired, since the ledger cannot change. A node that fails within about a second of its
first quarantined version, together with the monitors, has no record unless its store was declared lost.

**Cost.** About 22 bytes in each status, and one epoch for each pass of the policy in which a count has changed. No request's path changed.

**Tests.** `test_former_member_quarantines_its_writes_while_a_target_is_down` and `test_quarantine_of_a_stopped_node_outlives_the_monitors` in `tests/cluster/test_quarantine_evidence.py`.

**Follow-up.** [A start without the disk cleared the count](unmounted-disk-clears-quarantine.md).

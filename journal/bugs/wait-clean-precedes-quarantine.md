# `wait-clean` returned before a returning node had filled its quarantine

**Found by** an independent model tester of the operator's tools, as a lead, and by the recovery campaign, in 4 of its first 80 rounds.

**Symptom.** A destroyed node's disk returned, and `wait-clean` succeeded. `quarantine list` stayed incomplete for over a second, so `restore --all` exited with 0, and the runbook's `discard` erased the objects that had arrived in between.

**Cause.** No group names a former member, so its copies count in no group's health. It compares each with the group's history only before it deletes it.

**Fix.** If any group has been restarted, `wait-clean` asks the running nodes for copies of such groups that have another lineage, and waits until none is left. A node that does not answer counts as having one. The runbook has that step.

A listing that is unchanged for a second was the campaign's first attempt, and is what failed.

**Test.** `test_parts_of_live_objects_are_restored_and_never_discarded` and the campaign, which list the quarantine directly after `wait-clean`.

**Cost.** `wait-clean` fetches the map once. With restarted groups it also sends one request to each node, and waits for the deletion of those copies.

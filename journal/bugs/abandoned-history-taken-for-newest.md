# `rebuild-map` took an abandoned history for the newest map

**Found by** an independent model tester of the operator's tools.

**Symptom.** A cluster was restored from a cold backup while one monitor machine was down, and moved to new nodes. That monitor returned, `rebuild-map` stored its backup without asking, and every object was gone.

**Cause.** The highest epoch counted as the newest. Skips are random, so an abandoned history is often the higher one. The list of skipped ranges (`map-rebuild.md`) caught the simplest case,
but a rebuild cleared that list, and it was compared only with etcd's map. So the loss remained if the abandoned history had had a rebuild, if etcd was empty, if the abandoned history came as a snapshot of etcd,
or if one running node had it and no backup existed.

**Fix** (`map_history.h`, `candidate_states.h`).

- A rebuild keeps the skipped ranges. It is a merge: it removes from them only the runs of epochs that it has accounted for.
- The leader fetches the state and the backup of every running monitor, and reads what etcd holds even if that does not follow its own state. It starts from the candidate that most nodes are in.
- A candidate that the chosen one does not descend from is named, with its source, and needs the confirmation.
- Without any candidate, the map comes from the run of epochs that most running nodes are in, and not from the highest.
- A group whose lineage no store has, not even its source, is listed as at risk.

| Rejected | Why |
|---|---|
| A random ID for each history | A restore copies it, and the released encodings of claims cannot carry it |
| Ignore an abandoned backup | It proves that etcd has lost epochs, and its nodes may only be late |
| Let a monitor withdraw its backup when the nodes contradict it | Whether the operator is asked would depend on who reports first |

**Cost.** One new message between monitors. A node that was named as destroyed, and returns with the epochs of a leader that no other machine saw, stops the monitors again.

A rebuild from a node's map alone, or by release 0244dab, knows no older ranges. That has [its own fix](late-nodes-join-after-rebuild.md).

**Tests.** `ForkedMapTest` in `src/monitor/replaced_store_test.cc`; `test_the_backup_of_an_abandoned_history_is_named_and_not_continued`. The tester's script waited for an epoch above 2^34, which every epoch now is,
so its abandoned history was the lower one. The test restores that trigger.

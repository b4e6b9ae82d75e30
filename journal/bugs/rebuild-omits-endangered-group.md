# `rebuild-map` omitted groups that it rolled back

**Found by** an independent model tester of other testers' leads.

**Symptom.** One node was named and another had returned on an older copy of its disk. The command said that 0 groups may lose writes, and all returned old values.

**Cause.** Only named nodes counted as lost holders of a write.

**Fix.** A group is at risk if any two of its voters cannot show their logs: they are named, were replaced, hold a damaged copy beside an absent one, or boot now with an empty store or with a lower boot count or sequence than was seen.

**A second case.** A rollback within one boot shows only in the sequences, which are lost if etcd and all monitor processes are. A rollback to a graceful stop shows only in the boot count, which an old map lacks.
Sequences in the backups would cost a sync each second, lag by as much, and be lost with them. The command now also lists a group if one holder is lost and another has restarted without a proof file for all its groups.

**A third case,** found by reading. The named node was the source of a lineage that the second voter had not copied yet. One of two voters is a blocking set, so the group was not listed, although its only copy was given up.
A group of two voters that loses its source is now listed, even if the other has finished copying (`tests/cluster/test_rebuild_without_lineage_source.py`).

**Cost.** If all nodes were stopped or rebooted, all groups of a destroyed node are listed, although none loses a write if the other disks are intact. Nothing more is given up.
An empty disk counts as lost too, and an outdated map does not say which groups it had, so then all are listed. `RestoredSnapshotTest`, which expects no confirmation, therefore gives its nodes proof files.

**Tests.** `RolledBackDiskTest` in `src/monitor/replaced_store_test.cc`, with the rollback noticed before the loss of etcd and after it, and `tests/cluster/test_rebuild_after_rollback.py`.

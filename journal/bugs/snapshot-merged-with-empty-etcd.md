# A restored snapshot was merged with the epochs of an empty etcd

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node with a new disk registered in an empty etcd, and the operator then restored a current snapshot. The monitors placed all groups anew, and 39 of 100 objects were deleted.

**Cause.** Every history began with the same epoch, and a record was matched to the map in memory by the number of its predecessor alone.

**Fix.** The first epoch is a random skip like any other, and lists the range below it as skipped. `EpochLog` traces the records back from etcd's head. If they do not lead to its own state, it applies none,
reports lost epochs, and loads what etcd holds as a candidate for `rebuild-map` (`abandoned-history-taken-for-newest.md`). A map without groups never wins. A compaction now needs its epoch in etcd,
so that it cannot overwrite a restored history.

I considered committing nothing until the groups can be placed. That hides from `status` which nodes have started, and does not help once `initial_node_count` new disks start first.

**Cost.** The operator restarts the node that registered, and runs `rebuild-map`. Terms of a new cluster take one more byte.

**Tests.** `RestoredSnapshotTest` in `src/monitor/replaced_store_test.cc`; `test_a_snapshot_is_not_merged_with_the_epochs_of_an_empty_etcd`.

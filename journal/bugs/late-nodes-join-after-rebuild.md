# Nodes of an abandoned history joined after a rebuild from a node's map

**Found by** reading, as a [limit of an earlier fix](abandoned-history-taken-for-newest.md). An independent model tester reproduced it on real processes.

**Symptom.** A cluster is restored to a time before three nodes were added. Later etcd and all backups are lost, and the map is rebuilt from a node's. The three nodes return with a write of the abandoned history, and join without a confirmation.

**Cause.** Only a skipped range proved that an epoch below the current one was lost, and a node's map lists none.

**Fix.** A node gets no epoch before its first boot, and the map keeps the generation of a removed node. So where the ranges are unknown, any epoch claimed by a node that has never had a generation is a lost one (`IsLostEpochClaim`).

| Rejected | Reason |
|---|---|
| Count all epochs before the node's map as skipped | Every removed node, older disk and monitor with an old state would stop the monitors, and old terms in sound logs would pass for lost ones |

**Reused IDs.** An independent model tester of this fix showed the same loss with IDs that `remove` had freed before the restore point. An epoch with ballots that a removed ID claims now also counts as lost where the ranges are unknown.
The next tester showed the same with epochs of 0244dab. Counting all of those passed its test, but 0244dab records no ranges, so a node that it had removed stopped the monitors when it restarted after an ordinary upgrade.
They now count only if the map also lacks the range that the upgrade skipped, as after a rebuild without backups. `tests/cluster/test_late_nodes_of_old_release.py` has both cases.

**Cost.** The map does not say when a node was removed, so its own old disk looks like a late node. If that disk restarts after a rebuild without backups, or by reading after thousands of changes of the leader, the monitors stop until `rebuild-map`.
`test_a_removed_node_that_restarts_stops_no_monitor` is expected to fail for the first case. Storing the epoch of the removal would tell the two apart; it changes the map, and was not built.
Ignoring the claim of a removed ID whose store holds no group was considered by reading, and rejected: a drained node keeps its copies for a while after `wait-clean`, and an empty late node may be the only witness that is present (P59).

**Limits.** By reading, a late node is still missed if the continued history has given its ID to another machine, where it counts as a replaced disk, or if it has a removed ID and the rebuild preceded the end of the upgrade.

**Test.** `tests/cluster/test_late_nodes_after_rebuild.py`, which now also rebuilds the map and reads the write.

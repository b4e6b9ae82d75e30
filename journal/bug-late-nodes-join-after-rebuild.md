# Nodes of an abandoned history joined after a rebuild from a node's map

**Found by** reading, as a [limit of an earlier fix](bug-abandoned-history-taken-for-newest.md). An independent model tester reproduced it on real processes.

**Symptom.** A cluster is restored to a time before three nodes were added. Later etcd and all backups are lost, and the map is rebuilt from a node's. The three nodes return with a write of the abandoned history, and join without a confirmation.

**Cause.** Only a skipped range proved that an epoch below the current one was lost, and a node's map lists none.

**Fix.** A node gets no epoch before its first boot, and the map keeps the generation of a removed node. So where the ranges are unknown, any epoch claimed by a node that has never had a generation is a lost one (`IsLostEpochClaim`).

| Rejected | Reason |
|---|---|
| Count all epochs before the node's map as skipped | Every removed node, older disk and monitor with an old state would stop the monitors, and old terms in sound logs would pass for lost ones |

**Cost.** None was found. By reading, a late node is still missed if the continued history has given its ID to another machine. It then counts as a replaced disk.

**Test.** `tests/cluster/test_late_nodes_after_rebuild.py`, which now also rebuilds the map and reads the write.

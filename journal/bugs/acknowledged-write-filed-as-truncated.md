# An acknowledged put was filed as `truncated`, and would have expired

**Found by** the fork campaign, and listed in the fault model. An independent model tester of the history reproduced it on real processes.

**How it showed.** Two of three machines returned to snapshots with their memory, and the operator confirmed `rebuild-map`. The third node had the put in its log's tail. `status`, `quarantine list` and `restore --all` ignored it.

**Cause.** The holder had seen no abandoned epoch and its group kept its lineage, so the truncation looked like that of any failover. The only evidence of the fork was the override, which nothing recorded.

**Fix.** From cluster version 4 the monitors' state has the epoch of the latest override. A monitor sends it to a node before any map from that epoch on, and the node reports each truncated entry of an earlier term as `forked`.

| Rejected | Reason |
|---|---|
| A field of the map | Clients of 0.3.0 still decode it at version 4 |
| Report an entry if both other voters have booted since its term, or a new leader has skipped epochs | That holds after ordinary crashes too, and each false report blocks `remove` |
| Mark the absent nodes as diverged | An override beside an intact etcd would cost their copies |

**What remains.** A restore of machines with their memory that needs no override leaves no evidence at all.
A relay could also bring a running node the map before a monitor's notice, so no update across an override is relayed (`LargeClusterTest.UpdateAcrossAnOverrideIsNotRelayed`). Other peers supply no epoch after a skip. A booting node still has that race with its relay.

**Cost.** After an override, entries that never committed can be reported too, once for each term that began before it.

**Test.** `test_entry_from_before_an_override_is_reported` in `tests/cluster/test_quarantine_evidence.py`.

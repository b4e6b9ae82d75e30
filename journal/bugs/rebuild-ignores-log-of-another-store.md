# A rebuild ignored the highest log if the map named another store of its node

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node's disk had been replaced after the snapshot of etcd, or its backup preceded the replacement. That store had the highest log, and `rebuild-map` lost the writes that no other store held, without a prompt.

**Cause.** The row's member of that node was an absent voter, and a node has only one vote. So `RecoverRow` skipped the highest log, and the two lower ones peered. The store then
[joined with its diverged log](returned-store-keeps-lost-commits.md).

**Fix.** Such a group restarts from that log by rule X, unless a second log ends at the same position. The check for a lost lineage source also compared nodes instead of members, and now requires the same store.

**Cost.** That of rule X for those groups: the other holders compare all their records, and a retry of an earlier write gets "outcome unknown".

**Tests.** `tests/cluster/test_rebuild_from_node_backups.py`, and `GroupRestartsFromTheHighestLogOnAnotherStoreOfAVoter`.

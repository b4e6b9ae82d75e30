# An etcd snapshot from before the upgrade locked out intact nodes

**Found by** an independent model tester that checked recorded histories.

**Symptom.** The monitors' machine was restored from a backup of 0.2.0, and two of three nodes started once without their disks. The monitors extended the old map, and no node then booted on its intact disk.

**Cause.** A state without witnesses is confirmed once most nodes have stated no later epoch, and empty stores counted for that.

**Failed attempt.** In `EpochLog::HandleNodeClaim`, a node counted only if it stated an epoch, or booted with the store that the state knows. The test then passed.
But 2 of 4,000 simulator seeds hung: half or more of the nodes had really lost their disks before the first witnesses, and the restarted monitor waited for an operator. That was undone.

**Fix.** The same rule, and a second way to confirm: every node has started, and at least one has a store with history. An unmounted disk then matters only if all nodes that ran after the upgrade start without theirs, beside one that did not.
If half of the disks are lost and a further node stays down, the monitors wait for it or for `rebuild-map`. They also wait if all disks are lost, which 1 of 30,000 seeds reached; the simulator's operator now overrides then.

**Tests.** `tests/cluster/test_etcd_snapshot_from_before_upgrade.py`; `UpgradeTest.NewStoresConfirmTheStateOnlyOnceAllNodesHaveStarted`.

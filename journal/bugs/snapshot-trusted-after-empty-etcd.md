# Monitors that started on an empty etcd trusted a later snapshot

**Found by** an independent model tester of the operator's tools.

**Symptom.** With 2 of 6 nodes started after the restore, `status` reported no problem and a read returned a replaced value.

**Cause.** An empty map needs no witness, and the verdict "verified" was never withdrawn.

**Fix.** When a read of etcd brings groups that do not provably descend from the monitor's map, the monitor asks all witnesses again, reloads the saved sequences, and takes a long skip, as after its start.
A beacon confirms only a map that is no newer than the sender's. Two more mistakes of that kind: a monitor with an empty map overwrote its restored sequences, and `rebuild-map` reported success for an etcd without groups.

**Tests.** `ReplacedStoreTest.MonitorsThatStartedOnAnEmptyStoreWaitForEveryNodeAfterARestore`; `test_monitors_that_started_on_an_empty_etcd_wait_for_every_node_after_a_restore`.

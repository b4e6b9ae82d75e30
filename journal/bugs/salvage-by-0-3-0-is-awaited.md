# During an upgrade, a salvage by a node of 0.3.0 stops a group whose three voters run (open)

**Found by** an independent model tester of the replication rules. The monitors and a group's primary were upgraded, and another voter was not. After a power cut that voter had one damaged journal batch. The group served no read for 40 s, and `explain` asked for the previous disk of a node that ran on it. It passes with that voter upgraded, and with no node upgraded.

**Cause, inferred.** A salvage by 0.3.0 takes a store ID that `IsRenewedStoreId` does not recognize. So the monitors take the store for an unmounted disk, and the upgraded primary waits for the former one.

**Fix.** None was attempted. No data is lost: `trust-disks` ends the wait with the right value.

**Test.** `tests/cluster/test_salvage_during_upgrade.py`, marked as expected to fail.

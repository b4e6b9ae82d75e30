# During an upgrade, a salvage by a node of 0.3.0 stopped a group whose three voters ran

**Found by** an independent model tester of the replication rules. The monitors and a group's primary were upgraded, and another voter was not. After a power cut that voter had one damaged journal batch. The group served no read for 40 s, and `explain` asked for the previous disk of a node that ran on it. It passes with that voter upgraded, and with no node upgraded.

**Cause.** A salvage by 0.3.0 takes a store ID that `IsRenewedStoreId` does not recognize. So the monitors take the store for an unmounted disk, and the upgraded primary waits for the former one.

**Fix.** An unmounted disk boots without a log. So below cluster version 4, a boot with an unknown origin and a log supersedes the node's latest store, and a group that waits for that store stops waiting, as it does in 0.3.0.
It does not count as a renewal, which would make it the voter: a node of 0.3.0 does not stay untrusted as a learner.

**Test.** `tests/cluster/test_salvage_during_upgrade.py`.

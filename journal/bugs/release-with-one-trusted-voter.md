# `trust-disks` was reported not to release a group with one trusted voter (not reproduced)

**Found by** an independent model tester of the core, on commit fda548c: with one trusted and one untrusted restarted voter, a group stayed unavailable, and `trust-disks` did not help. The report pointed at
`FindWaitingCopy` in `group_release.cc`. Its script is lost, and this description is from memory.

**Tried.** 86 runs on real processes, of code in which the release is unchanged. They varied the order and spacing of the faults, how the trusted voter failed (kill, stop, pause or not at all), whether the monitors restarted,
3 to 6 nodes, eviction of the absent voter, and load. `trust-disks` succeeded in each, and every group then served. In 60,000 simulator seeds, a voter with the current row failed the checks of lineage and term 7 times,
each time in a group that had finished its peering. Reading found no state in which those checks fail for good.

Nothing was changed, and the bug may still exist.

**Test.** `test_release_with_one_voter_that_has_a_proof` in `tests/promises/test_rollback.py` has the reported case, and passes.

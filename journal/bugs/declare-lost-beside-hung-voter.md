# One hung disk makes `declare-lost` refuse all groups during the upgrade

**Found by** an independent model tester of the change that keeps terms without ballots within one era, which caused it. Still open.

**Symptom.** During the upgrade from 0244dab, in era 2 or later, the monitors restart, two nodes are destroyed, and the syncs of a third hang while it stays up. `declare-lost` exits with 4, so groups without the hung node stay unavailable too.

**Cause.** A term without ballots may only begin once two voters of its group have recorded the preceding era. `KeepUnrecordedHolds` fails the whole change at the first group whose running voters have not.

**No fix was built.** Without the check, a lost term can replace a later write, which is worse than this outage. A fix must give up the stores and postpone the restart of only the affected groups, which changes rule X, the model and the simulator.
Skipping only the refusal is not enough: `DeclareLost` has by then edited the rows of the restarted groups, and keeping their holds would not stop those terms. The command also promises to change all or nothing.

**Test.** `tests/cluster/test_declare_lost_beside_hung_old_voter.py`, expected to fail.

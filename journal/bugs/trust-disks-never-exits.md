# `trust-disks` did not exit during the upgrade

**Found by** an independent model tester of the change that keeps terms without ballots within one era, which caused it.

**Symptom.** During the upgrade from 0244dab, in era 2 or later, two voters of a held group are down. `trust-disks` released the other groups, and then ran without end.

**Cause.** The monitor accepts the release but keeps that group's hold (`KeepUnrecordedHolds`). The command repeats until nothing waits, and checked its timeout only after a refusal.

**Fix.** A round that begins after the timeout and changes nothing ends the command with code 4, and names the absent nodes.

**Cost.** None. The group has only one running voter, and cannot serve in any case.

**Test.** `tests/cluster/test_trust_disks_with_kept_holds.py`.

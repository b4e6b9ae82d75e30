# `trust-disks` succeeds too early

**Found by** an independent model tester.

**Symptom.** Run right after the surviving nodes had booted, the command said that no group waits and exited with 0, while the groups stayed unavailable.

**Cause.** A group names an absent node only once that is marked down. The command waited a second for reports, and ignored the failure of that wait.

**Fix.** It waits, within its timeout, until every node has reported or is marked down. If groups are then unavailable and none waits for a proof, it fails and says so.

**Test.** `tests/promises/test_early_trust.py`.

# `trust-disks` failed during a failover

**Found by** a run of the gate on a loaded machine, in `test_release_with_intact_disks_loses_nothing[1-2]`.

**Symptom.** Right after `wait-clean`: `12 groups are unavailable, but no group waits for a proof of an intact disk`.

**Cause.** The command decided from one `status`, a second after fresh reports. Groups also count as unavailable during a failover, before a new leading monitor has their reports, and before their primary reports a wait.
The logs of that run were not kept, so which of these it met is unknown. `--dry-run` had the same gap.

**Fix.** While groups are unavailable and none waits, it repeats the query for 10 s, or until its timeout.

**Beside a slow etcd.** Repeating the gate under load showed a second case, in `test_a_group_that_a_rollback_endangers_needs_a_second_confirmation`: that `status` met one probe of 868 ms, and the command failed with `the map cannot change now`.
It now returns to its wait for reports, which gives etcd 5 s. No other command ends on one such report.

**Cost.** The error for a lasting outage comes 10 s later.

**Test.** `tests/promises/test_trust_beside_short_outage.py`.

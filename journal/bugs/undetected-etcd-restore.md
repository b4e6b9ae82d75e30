# A running monitor set no holds after some restores of etcd

**Found by** an independent model tester of the monitors' trust in etcd, on real processes, after [the sessions](running-monitor-trusts-restored-etcd.md) were added.

**Symptom.** A restore erases a voter change, all servers that saw it are down, and a get returns a replaced value (P1, P2).

| Trigger | Cause | Fix | Cost while a monitor is absent |
|---|---|---|---|
| An append from before the restore arrives just before the holds | Any record verified the session | Only the monitor's own holds do, or another's offer to lead at a later epoch | A standby that hears no beacon of the leader stays unverified, and sets holds when it takes over |
| The monitor was cut off with one member of etcd, which keeps running | Serializable reads of that member kept the session | Half of the endpoints must answer, and a linearizable response must follow within 6 s | A longer loss of etcd's quorum causes holds |
| The cut, the change and the restore fit into 2 s | The session outlasted them | A revision below one that was seen before the request ends it. The monitors' probes raise the revision every second. | None |

| Attempt | Why it failed |
|---|---|
| Only the limit of 6 s for an isolated member | The test's restore sometimes finishes sooner. The limit remains for a single endpoint that is a proxy. |
| A new raft term ends the session | It notices a fast restore of a data directory, but an election looks the same. One failed machine then held groups until `trust-disks` (`test_holds_after_etcd_election.py`), so it was undone. |
| A monitor of 0244dab suppresses the holds only with a beacon from the last 0.5 s | It covered one that was killed behind a cut link, but caused the first regression below, so it was undone. |

**Regressions during the upgrade of the monitors,** found by another independent model tester (`test_sessions_during_monitor_upgrade.py`):

| Symptom | Cause |
|---|---|
| After a partition of 4 s of the only upgraded monitor, both old ones stood by for good | etcd responded before their beacons arrived, so it committed holds, which they cannot read |
| Long after a pause of etcd, the old leader failed with a primary, and that group was held | An old monitor never confirms an epoch, so the upgraded standbys had stayed unverified |

A monitor now remembers each monitor whose latest connection was of 0244dab, and takes every session for verified while there is one. The cost is the last open case below.

**Still open,** each with a test that is expected to fail:

- The restore fits into 2 s, and its copy has every revision that the monitor has seen. Cluster ID, revision and raft term then equal those after an election.
- A monitor of 0244dab keeps running beside the stale one. It cannot read a record with holds, so setting them would disable it after each interruption of etcd in a rolling upgrade. That was not built.
- That monitor has failed instead. The stale one cannot distinguish this from a partition.
- A monitor that has not connected to an old one since its own start takes it for absent, since that list is only in memory. After an interruption of etcd it sets holds that the old one cannot read, and if it then fails, no group fails over (P19, P60).
  A model found this by reading, and another reproduced it (`test_monitor_restart_during_upgrade.py`). Two fixes were rejected without being built: to store the list, and to take an unheard monitor for an old one
  until the epochs reach 2^48. Both suppress the holds after a restart, so the lost write of the previous case would outlast that restart, which now ends it.

**By reading only.** The revision is not noticed if other writers have raised it again before the monitor's next request, and is noticed too late if that request is an append. Behind a single endpoint, an isolated member extends the 2 s to 6 s.
A delayed append that itself starts a term takes effect before the holds; two runs did not reproduce a loss from it.

The revision also reveals some restores of etcd together with all backups, so `test_a_get_after_a_restore_with_the_backups_returns_no_replaced_value` now passes in some runs. That bug stays open.

**Tests.** `tests/cluster/test_undetected_etcd_restore.py` and `EtcdSessionTest`. The simulator has one session per monitor, and does not cover this code.

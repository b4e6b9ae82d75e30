# A running monitor took a restored etcd for the one that it had left

**Found by** reading, as [two limits of an earlier fix](stale-monitor-verifies-restored-etcd.md). An independent model tester reproduced both on real processes.

**Symptom.** A monitor is cut off and keeps running. etcd is restored to its epoch, and the other monitors stay down. A get returned an overwritten value in two cases.

| Case | Cause |
|---|---|
| An HTTP proxy answers 503 during the cut and the restore | The monitor detected a possible restore only by a new TCP connection, and so accepted the proof of an older disk |
| A voter change was lost, and all nodes that saw it are down | Only a monitor that had restarted set holds, so this one gave the former voters a new term |

**Fix.** A *session* with etcd ends when a response has another cluster ID, or after 2 s without one (`EtcdSession`). A restore stops all members. During an election the others still answer
serializable reads, which the monitor sends when its requests fail.

- Proofs are questioned after each new session, connection or failed request.
- No attempt of an append starts outside the session of the read on which its epoch was planned. Appends have their own connection, and the compare-and-swap succeeds on a restored etcd.
- Unless all other monitors reply within 0.5 s that they know no later epoch, the next epoch holds every group (`SessionVerifier`). Only a status that shows this epoch ends a hold, since an earlier one may have waited in a socket since before the restore.

| Rejected | Reason |
|---|---|
| Holds after each new connection | A read that takes 75 ms opens one, so load alone would hold moving groups |
| Repeat the verification of a starting monitor | It commits nothing without a majority of the nodes, and takes a delayed status for a current one |
| Holds in memory only | A monitor that restarts takes the map for verified from the other's beacon |
| A watch as evidence of one etcd process | It is a connection again, and a buffering proxy never answers it |

**Cost.** None while all monitors run and have their backups, except that an operator's command whose commit is in flight during an interruption of etcd can end with an unknown outcome. While a monitor is absent, an interruption
of all members delays the next epoch by 0.5 s, and takes a few epochs for the holds. Takeovers continue. A group that is not settled and has a silent voter or learner then keeps its row until that node reports, or until `trust-disks`, as after a restart of all monitors.

**Repairs,** found by independent model testers of the first two versions:

| Symptom | Repair | Test |
|---|---|---|
| One machine failed with a node, a monitor and the leader of etcd. The new raft term ended the session, so groups of old nodes, and those with a stand-in, were held until `trust-disks`. | The term no longer counts, and the serializable reads were added | `test_holds_after_etcd_election.py` |
| Replacement monitors took the restored map for verified from the stale monitor's beacon, and committed a term without holds | A monitor offers to lead only in a current session that it has verified | `test_new_monitor_after_restore.py` |
| With one monitor down, none offered to lead after an outage of etcd. The first one led although it did not reach etcd, so commands failed. | A monitor with a current, unverified session takes over after 1.5 s without an offer | `test_leader_without_etcd.py` |

**Later finds:** [four ways past the holds](undetected-etcd-restore.md), and what remains of them.

**Tests.** `tests/cluster/test_restore_beneath_running_monitor.py`, `HeldGroupsTest`, `EtcdSessionTest`. The setup of the lost voter change restarted etcd beside the absent monitor, which now holds the group before the change.
It now delays the change by cutting the primary off from the monitors, and still fails without the fix.

# A monitor that was cut off vouched for a restored etcd

**Found by** an independent model tester of the [fix for proof files](former-machine-is-not-listed.md).

**Symptom.** Monitor 2 is cut off. Node 0 moves to another machine, and takes a write with node 1. Then node 1 fails, node 0 returns to its former machine and disk, the other monitors are replaced, and etcd is restored to
the epoch of the cut. A get returned the old value. If etcd was then lost, `rebuild-map node:1` listed no group. The same happened if the other monitors stayed down, or if monitor 2 restarted.

**Cause.** Node 0 has a valid proof file, and only the lost epochs record its boot elsewhere. Monitor 2 finds its own epoch in etcd, and took that for evidence that no boot was lost.

**Fix.** No connection outlives a restore of etcd. After each new connection, a monitor therefore accepts a node's proof only once it has heard that node run, or every other monitor has replied that it knows no
later epoch (`BootHistory`). A monitor that started without its backup cannot say so for the nodes that it has not heard. Otherwise the node discards its proof, and its groups wait for their absent voters by rule O.
A boot with a proof also waits for one read of etcd, which reveals a new connection.

| Rejected | Reason |
|---|---|
| Ask for the witnesses again after a monitor has lacked etcd, another monitor and most nodes at once | Built. A cut of 3 s fails no read, and a shorter timeout only needs a shorter cut. |
| Ask for the witnesses again after each new connection while a monitor is absent | Two witnesses release this group. The loss of a site would also hold all moving groups. |
| etcd's cluster ID and raft term | A restore can repeat both |

**Cost.** If a monitor is absent or has lost its backup, a node that has been down since the leader's latest connection to etcd boots as after a power cut, and up to 2.7 s later. A read that times out opens a new connection too.
The monitors have two new message types. A model tester found that the groups of one absent voter, which served at once before, now wait for it or for `trust-disks` in these cases:

- After a planned stop, one monitor stays away or starts 6 s after the nodes.
- One monitor is replaced, and the others restart, while a second voter is stopped.
- etcd pauses for 2.2 s while a monitor is down and a second voter is stopped.

**Two repairs,** found by an independent model tester of that fix:

| Symptom | Repair | Test |
|---|---|---|
| The new monitors wrote backups, all three restarted before the nodes booted, and the get returned the old value | A backup lists the nodes for which a lost backup leaves a doubt | `test_restart_of_replaced_monitors.py` |
| With one monitor down, a node that only the leader could not reach never booted, since each repeated request made the standby wait for that monitor again | A standby keeps a request whose proof it would discard | `test_boot_beside_cut_leader.py` |

**Still open:** the other monitors return with backups from the time of the cut. [No rule can fix that](restore-with-backups.md). The return of node 1 after the boot of the others has [its own fix](rebuild-prefers-shorter-log.md).

Two more cases, a proxy in front of etcd and a lost voter change, have [their own fix](running-monitor-trusts-restored-etcd.md).

An independent model tester of the fix found a cost. A monitor that misses a node's boot keeps the doubt in its backup, so that node discards a valid proof after a later planned stop
(`tests/cluster/test_outdated_doubt_in_backup.py`, expected to fail).
A fix was built and rejected: at the first load, end the doubt about each node whose incarnation is above the backup's epoch. That boot need not follow the doubt, since etcd may have been restored again, to a later snapshot
that still lacks the node's last boot. A get then returned the old value in 9 of 18 runs, and in none of 18 without that change (`tests/cluster/test_second_restore.py`).

**Tests.** `tests/cluster/test_restore_beside_stale_monitor.py`, where the open case is expected to fail, and `BootHistoryTest`.

# A monitor that was cut off vouches for a restored etcd

**Found by** an independent model tester of the [fix for proof files](bug-former-machine-is-not-listed.md). Still open.

**Symptom.** Monitor 2 is cut off. Node 0 moves to another machine, and takes a write with node 1. Then node 1 fails, node 0 returns to its former machine and disk, the other monitors are replaced, and etcd is restored to
the epoch of the cut. A get returns the old value. If etcd is then lost, `rebuild-map node:1` lists no group.

**Cause.** Monitor 2 finds its own epoch in etcd, so it stays verified, and its beacon verifies the others. Node 0 has a valid proof file.

**Failed attempt.** A monitor that lacked etcd, another monitor and most nodes at once asked for the witnesses again. The tests still failed, since their cut of 3 s fails no read of etcd. A shorter timeout would only need a shorter cut.
It would also have to wait for every node, as two witnesses release this group. One dead node would then freeze the map after any outage of the whole network.

All surviving state equals that of a cluster in which node 1 and the two monitors failed at the cut, and that cluster should serve. A fix needs evidence of node 0's move that survives all of this.

**Tests.** `tests/cluster/test_restore_beside_stale_monitor.py`, expected to fail.

# A running node stayed down if the leading monitor could not hear it

**Found by** independent model testers of the operator's tools, and of scenarios from public bug reports.

**Symptom.** After the leader had moved to a new address, or while one link to it was cut, a paused node never came up again. With the cut link `status` also called its serving groups unavailable.

**Cause.** Only a datagram made a monitor probe a node that is down. A standby took over for boots and failures, but not for returns. Monitors do not share reports.

**Fix.** A status starts that probe too, which also covers a network that blocks UDP. A return counts as work for which a standby takes over. So that this cannot undo the backoff of a partitioned node,
each monitor applies it to any node that is marked down while that monitor still reaches it and peers report it.
A monitor that has lacked the reports of an up node for 7.5 s offers to lead only while no other does.

That handover fails if every monitor is cut off from some node: 32 groups took puts, and `status` had 28. So a monitor also asks the others twice a second for the status of each up node whose heartbeats or reports it misses (`StatusRelay`).
They request a new status and forward it, so it is as fresh as a direct one and takes the same path. A cached status would need an age, and could predate a restore of etcd. Forwarding every status would triple that traffic in a healthy cluster.

**Tests.** `CutLinkTest` in `src/monitor/epochs/replication_test.cc`, and `test_status_is_correct_if_each_monitor_is_cut_off_from_one_node`.

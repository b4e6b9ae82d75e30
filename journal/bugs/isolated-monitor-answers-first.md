# An isolated monitor answered for the cluster

**Found by** a model developer, from a test whose setup failed in most runs.

**Symptom.** One monitor reached only the operator. `status` showed its outdated map with `THE MAP CANNOT CHANGE`, and `trust-disks` failed, although the other monitors led the cluster.

**Cause.** A monitor that hears no other one leads, and reports a failed etcd at once. The real leader first confirms etcd, and the command took the first reply.

**Fix.** A monitor that can neither use etcd nor hear all others marks its reply as provisional. The command then waits a second for another leader's.

**With etcd.** An independent model tester of the operator's tools left that monitor its etcd. It called all groups unavailable, which also fired the alert. Its reports also approved `ok-to-stop`
beside a hung voter, since the command had checked their age with the other leader. A monitor that hears fewer than half of the nodes now counts as isolated too, the alert rules prefer another leader,
and an approval carries the age of its own reports.

**Beside nodes of 0244dab.** They forward no beacons, so a monitor that lacked the other monitors and only one node kept leading, and called that node's groups unavailable. A monitor that lacks another one now also
counts as isolated while a node that is up is `silent`, which is the state that causes that report. If every leader lacks some node, none has a better view, and `status` names the silent nodes of one.

**Cost.** While a monitor is down together with etcd, most nodes or a node that is still marked up, each query takes a second longer. A leader that needs longer still loses, and the report then says that it may be outdated.

**Tests.** `test_status_comes_from_the_monitor_that_reaches_etcd`, `tests/cluster/test_isolated_monitor_answers.py`, `test_partly_isolated_monitor_in_upgrade.py` and `test_ok_to_stop_by_isolated_monitor.py`.

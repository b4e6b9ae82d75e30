# An isolated monitor answered for the cluster

**Found by** a model fixer, from a test whose setup failed in most runs.

**Symptom.** One monitor reached only the operator. `status` showed its outdated map with `THE MAP CANNOT CHANGE`, and `trust-disks` failed, although the other monitors led the cluster.

**Cause.** A monitor that hears no other one leads, and reports a failed etcd at once. The real leader first confirms etcd, and the command took the first reply.

**Fix.** A monitor that can neither use etcd nor hear all others marks its reply as provisional. The command then waits a second for another leader's.

**Cost.** While etcd and a monitor are both down, each query takes a second longer. A leader that needs longer still loses, and the report then says that it may be outdated.

**Test.** `test_status_comes_from_the_monitor_that_reaches_etcd`.

# An isolated monitor answered before a slow leader

**Found by** a run of the gate on a loaded machine, in `test_clean_cluster_is_not_reported_unavailable`.

**Symptom.** `status` reported 24 unavailable groups in a clean cluster.

**Cause.** The [earlier fix](isolated-monitor-answers-first.md) waited a second for another leader, and otherwise took the last provisional reply. The real leader lacks the isolated monitor, so a slow probe of etcd or a
silent node made its reply provisional too. The isolated monitor therefore won whenever the leader was slow.

**Fix.** A provisional reply lists the monitors that its sender does not hear, and the shorter list wins. If the best reply is from a minority, and the command is connected to one of the other monitors that has not answered, it waits 5 s.
The list is the value of the existing field, which earlier programs only test for presence.

**Cost.** None for monitors that are dead, paused or unreachable, since they complete no handshake. Beside a reachable standby that a provisional minority does not hear, a query takes 5 s.

**Test.** `tests/cluster/test_isolated_monitor_beside_slow_leader.py`.

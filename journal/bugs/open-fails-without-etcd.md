# No client could open while a restarted monitor had no etcd

**Found by** an independent model tester, as a lead.

**Symptom.** With the only running monitor restarted beside an etcd without quorum, or an empty one, every new client timed out although all groups served.

**Cause.** A monitor answered map requests only from etcd's map.

**Fix.** While etcd fails or is behind, a monitor without a map gives a new client its backup. The client catches up from the nodes. Nodes never get the backup, since they delete by their map.

**Test.** `test_a_client_opens_through_a_monitor_that_has_only_its_backup`.

# Commands answered from the map of an empty etcd

**Found by** an independent model tester of the operator's tools.

**Symptom.** Before `rebuild-map`, with restarted monitors, `declare-lost` succeeded with "0 groups cannot recover by themselves", and `drain` and `safe-to-destroy` said that the node does not exist.

**Cause.** These commands first read the monitor's map, which was empty, and ended before any request that the monitor would have refused.

**Fix.** Reading the map fails with the monitor's cause while the map cannot change. Only `locate` accepts an outdated one, as the manual says.

**Cost.** `declare-lost --dry-run` needs a healthy etcd too.

**Test.** `test_commands_name_the_cause_before_the_rebuild`.

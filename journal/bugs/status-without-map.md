# `status` printed nothing before the first map

**Found by** an independent model tester who installed the system as a new user.

**Symptom.** With index servers in the configuration and one initial node absent, `status` timed out instead of saying that the groups are not placed.

**Cause.** The line on index servers needs the map, and its failure discarded the whole report.

**Fix.** `AddIndexStatus` cannot fail: it waits for no map before the placement, and otherwise puts the error into its own line. No cost.

**Test.** `tests/cluster/test_status_before_first_map.py`.

## Three smaller finds of the same tester

| Symptom | Fix |
|---|---|
| With etcd down and the monitors restarted, `status` failed instead of saying `THE MAP CANNOT CHANGE` | A monitor whose load has failed answers `status`, which calls the groups unknown |
| Before the placement it said "0 of 0 nodes up" although 5 of 6 ran | It names the nodes that wait for the first epoch |
| While a rack was down and no data moved, it estimated thousands of seconds of recovery | The estimate omits what stand-ins do not pull. That has no test, since the rate decays within seconds |

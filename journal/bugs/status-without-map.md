# `status` printed nothing before the first map

**Found by** an independent model tester who installed the system as a new user.

**Symptom.** With index servers in the configuration and one initial node absent, `status` timed out instead of saying that the groups are not placed.

**Cause.** The line on index servers needs the map, and its failure discarded the whole report.

**Fix.** `AddIndexStatus` cannot fail: it waits for no map before the placement, and otherwise puts the error into its own line. No cost.

**Test.** `tests/cluster/test_status_before_first_map.py`.

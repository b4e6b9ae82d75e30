# `bench` charged an excused outage to a later fault

**Found by** an independent model tester of histories, who traced an apparent stall of 16 s after a rack's return.

**Symptom.** All nodes were down for 6 s. A fault `none`, 10 ms after their restart, reported a write stall of 6.2 s.

**Cause.** The report knew only whether a group was excused directly before and after the fault, and only for the groups that this fault affected. So a wait from an earlier outage counted in full.
For the same reason a group that another fault had excused counted as available and as unaffected, and a wait that the next fault began counted for this one's available groups.

**Fix.** `FaultAnalysis::ReplayOutages` applies all faults so far, and keeps for each group whether it is excused and when it last was. Every figure of a window uses the same wait, from that time at the earliest until the window's end at the latest.

**Cost.** None for the cluster.

**Tests.** `ExcusedOutageCountsForNoLaterFault` and `GroupThatAnotherFaultExcusesIsNeitherAvailableNorUnaffected` in `tools/bench/report_test.cc`; `tests/cluster/test_bench_after_excused_outage.py`.

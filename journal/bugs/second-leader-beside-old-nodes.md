# Beside old nodes, a second leader calls serving groups unavailable

**Found by** an independent model tester of the [fix for isolated monitors](isolated-monitor-answers-first.md). One upgraded monitor lost the other monitors and 1 to 3 of 6 old nodes.
About 4 in 10 runs of `status` then reported unavailable groups, although all served.

**Cause.** Old nodes relay no beacons, so that monitor leads too. It hears most nodes, so its replies are not provisional.

**Fix and cost.** See "Beside nodes of 0244dab" in [isolated-monitor-answers-first.md](isolated-monitor-answers-first.md).

**Test.** `tests/cluster/test_partly_isolated_monitor_in_upgrade.py`.

# Beside old nodes, a second leader calls serving groups unavailable

**Found by** an independent model tester of the [fix for isolated monitors](bug-isolated-monitor-answers-first.md). One upgraded monitor lost the other monitors and 1 to 3 of 6 old nodes.
About 4 in 10 runs of `status` then reported unavailable groups, although all served.

**Cause.** Old nodes relay no beacons, so that monitor leads too. It hears most nodes, so its replies are not provisional.

**Open.** No fix has been built. A reply could be provisional whenever a node that is up is unheard. But a real leader that is cut off from one node would then
rank no higher than a monitor that hears nothing. Replies would have to carry the number of unheard nodes, for the command and the alert rules to compare.

**Test.** `tests/cluster/test_partly_isolated_monitor_in_upgrade.py`, expected to fail.

# Stopped, drained nodes made `ok-to-stop` refuse

**Found by** an independent model tester of the [fix for isolated monitors](isolated-monitor-answers-first.md), which caused it. With 4 of 7 nodes drained and stopped, and one monitor down,
`ok-to-stop` refused every node of a clean cluster.

**Cause.** The leader counted the stopped nodes as unheard, and so took itself for isolated.

**Fix.** Nodes that are both down and out do not count.

**Test.** `tests/cluster/test_ok_to_stop_beside_drained_nodes.py`.

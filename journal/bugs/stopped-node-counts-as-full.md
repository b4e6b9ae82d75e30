# `KaskadeNodesFull` fired for a drained and stopped node

**Found by** an independent model tester of the operator's tools.

**Cause.** Only a node's own status clears its marks `full` and `slow`, and the metric counted the marks of nodes that are down.

**Fix.** It counts only nodes that are up. `KaskadeNodesDown` covers the others.

**Test.** `tests/cluster/test_stopped_full_node.py`.

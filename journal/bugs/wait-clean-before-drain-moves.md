# `wait-clean` succeeded after a `replace` that had moved nothing

**Found by** an independent model tester of the operator's tools, with new nodes that had crashed.

**Cause.** The balancer keeps a drained target if no node can receive its copy, and "no target changed" counted as balanced.

**Fix.** A group with a drained target is not clean, and `explain` names that node.

**Test.** `test_a_drained_node_whose_groups_cannot_move_is_not_clean`.

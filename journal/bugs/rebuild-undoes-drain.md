# `rebuild-map` undid the drain of a destroyed node

**Found by** an independent model tester of the monitors, in 14 of 60 random rebuilds.

**Cause.** So that rule X can choose a destroyed node's new disk, the rebuild marks the node as up and in. It took back only the first.

**Fix.** A node that was drained is out again once the voters are chosen. If it became a voter, its groups move off it as in any drain.

**Cost.** None.

**Test.** The case `drained_node_destroyed` in `tests/promises/test_rebuild_with_drained_survivor.py`.

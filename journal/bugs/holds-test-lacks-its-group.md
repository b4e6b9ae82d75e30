# A test's cluster had no group on the nodes that it needed

**Found by** a model developer, in a repeated run of `tests/cluster/test_holds_of_old_nodes.py`.

**Cause.** Its setup looks for a group with three given voters. The first placement is random, and now and then has none.

**Fix.** The setup then starts the cluster again from empty directories. The faults and assertions are unchanged.

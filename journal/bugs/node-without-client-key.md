# A node without the client key joined and led groups

**Found by** an independent model tester of crashes, the transport, keys and limits. Puts to its groups timed out with an unknown outcome, while the cluster was clean.

**Cause.** Servers authenticate each other with the cluster key alone, and nothing compared their other two keys.

**Fix.** Two servers exchange digests of the client key and the admin key in their handshake. In its address check before the boot, a node counts a monitor that holds a key which it lacks as a failed check, and
logs the setting. It does not join until one monitor agrees with it.

**Rejected.** Refusing the connection itself, or letting other nodes judge the keys, would split a cluster while a key is being replaced.

**Test.** `test_a_node_joins_only_with_the_keys_of_the_monitors` in `tests/cluster/test_process_environment.py`.

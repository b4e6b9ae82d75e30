# Two new nodes made `rebuild-map` demand a restart of all nodes

**Found by** an independent model tester of the operator's tools.

**Symptom.** etcd was lost while two nodes waited for their first registration. `rebuild-map` failed with `restart all nodes`, although every node of the map ran.

**Cause.** It counted each empty store as one that may have forgotten a newer epoch, also if the map had no such node.

**Fix.** It counts only nodes of the map. A lost voter change starts at those, and all of them have reported.

**Cost.** None.

**Test.** `tests/cluster/test_rebuild_beside_new_nodes.py`.

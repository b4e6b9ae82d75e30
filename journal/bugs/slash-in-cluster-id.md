# A `cluster_id` with a slash left every node without a proof

**Found by** an independent model tester of the core, by reading; a test on real processes then confirmed it. With `cluster_id = "production/..."`, two voters crashed and one
restarted. The group waited for the third, as after a power cut.

**Cause.** The name of the default proof file contains `cluster_id`, so its path led into a directory that did not exist. The node only logged a warning.

**Fix.** Slashes in that name become underscores. Other IDs keep their names. If two IDs now share a name on one machine, a proof still counts only for the store and boot that wrote it.

**Test.** `tests/cluster/test_proof_file_name.py`.

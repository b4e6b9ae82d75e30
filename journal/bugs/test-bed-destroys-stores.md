# The test bed destroyed the stores of a real cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** `bench --directory` or `cluster start` in a deployment's directory overwrote each store's `identity`. A second `bench` deleted the stores.

**Cause.** Both use the name `node-N/`, and the test bed refused only a foreign `kaskade.toml`.

**Fix.** It marks each directory that it creates, and deletes only marked ones. It writes only into one that is marked, holds its own record of a process, or has no file.
The second case resumes the clusters of the previous release, and the third admits prepared mount points. Refusing every directory that is not empty would have broken both.

**Cost.** `bench` does not replace an unmarked cluster, such as one of the previous release.

**Tests.** `tests/cluster/test_testbed_directories.py`.

# A start after splits copied the old request results to every leaf

**Found by** an independent model tester of recorded histories.

**Symptom.** One group takes 150,000 overwrites of one small object, and a node stops. After the results of those requests have expired, the group is split into 256. The node then needs 2,385 MB of memory to start. The two others peak at 37 and 460 MB.

**Cause.** A fork copied all request results of the parent to each child, expired ones included, and a start forks every leaf at once.

**Fix.** Before a fork the node expires its results. If it has missed splits, it also drops the oldest until all leaves together inherit no more than two children would. Rule D allows any trim, since that raises the result horizon.
A checkpoint copies only the untrimmed part of an inherited chunk.

**Not done.** Both children of one split still get each unexpired result [that fits](splits-fill-disks-with-results.md). Dividing them needs the key's hash in the results of the store, of snapshots and of catch-up pages, and a node with results from an older release or a snapshot would need the trim anyway.

**Cost.** If such a node becomes a leaf's primary before it has caught up, a retry whose result it has dropped gives code 5. With 256 leaves it keeps the newest 128 to 1,152 results.

**Tests.** `ForkTest.NodeThatMissedSplitsGivesItsLeavesNoMoreResultsThanTwoChildren`, `tests/promises/test_start_after_splits.py`.

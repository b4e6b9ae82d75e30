# A test of a rebuild raced with a slow disk

**Found by** a full test run, in which `test_rebuild_keeps_the_blob_of_a_truncated_put_for_its_retry[True-True]` timed out once. It passed 75 repetitions.

**Cause.** The test killed a node directly after a put, which the two other voters can commit alone. It then restarted that node with less capacity than it uses. Such a store
[installs no record that it lacks](full-replica-deadlocks.md), so the node never voted again. With syncs of 150 ms on that node the test timed out in 2 of 2 runs.
The log of the first failure is gone, so it is inferred that this was its cause.

**Fix.** The test waits until the node has written the put, and then passes with that slow disk. Its checks and the product are unchanged.

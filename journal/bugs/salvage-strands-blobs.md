# After a lost index, the last copies of blobs stayed in `damaged/`

**Found by** an independent model tester of the core. The other two voters were still pulling, and 6 of 6 large objects stayed unreadable with their bytes intact.

**Cause.** Once garbage collection has removed the segments with a group's first operation and a blob's record, nothing names the blob's group. Only the salvage looked among such blobs, and the rebuild did not.

**Fix.** A missing record that names one of them registers it, moves it back in the background, and uses it once it is verified. A pass over the missing records repeats that after a restart.

The first version caused two further bugs, which an independent model tester of the fix found. It registered a blob again right after its record had taken it, so that the only copy would have expired as unused.
And it counted each blob both as its group's and as part of `damaged/` until the next audit, so a node that was 55% full was marked as full.

**Cost.** The node holds the ID of each file in `damaged/blobs` in memory.

**Tests.** `test_rebuild_keeps_the_last_payloads` in `tests/promises/test_salvaged_last_copy.py`, `SalvageTest.BlobsOfAnUnknownGroupReturnToTheirRecordsAndCountOnce`.

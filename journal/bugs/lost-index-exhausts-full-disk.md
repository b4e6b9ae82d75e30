# A nearly full node that loses its index exhausts its file system

**Found by** an independent model tester of the fixes, in 4 of 4 runs on 32 MiB ext4 file systems with keys of 1,500 bytes. The node applied no deletes, and its groups stayed degraded. No data was lost.

**Cause.** A checkpoint after the salvage gets ENOSPC, and waits for space although the reserve file is released. The index then takes 21 to 23 of 26 MB; why it is that large is unknown.

In one more run, the index had 14 MB before its loss and 15 MB after the salvage, and reached 20 MB within 0.3 s of the start. So the rebuild, not the salvage, takes the last space.

Sampling the directory sizes every 0.1 s then showed two causes.

1. **The salvage wrote its checkpoint as one file.** A merge frees an input only once it has passed all of it, so the first merge needed the size of the index once more. The index grew from 8 to 18 MB, and fell to 10 MB
   in one step. Any salvage of a large part of the index had this cost, at any size of the store.
2. **The quarantine waited for the credit of payloads.** A survivor has no term, so the rebuild cannot prove that one which the source no longer lists was deleted, and must quarantine it before it erases it.
   An exhausted store has no such credit, and only that erasure would free any. In 2 of 14 runs with the first fix alone, the node stopped there for good; in the one that was sampled, 6.3 MB of its reserve file were unused.
   This cause is inferred from the code and from the effect of the fix.

**Fix.** A salvage writes up to 128 files. The quarantine uses the credit of what a group waits for, which reaches into the maintenance reserve. The test then passed 16 of 16 runs.

**Cost.** Up to 128 syncs in a salvage. A quarantined version is about 100 bytes larger than its record, and those bytes can now take half of the maintenance reserve.

**Tests.** The long scenario `tests/promises/test_lost_index_on_full_disk.py`, `LargeIndexSalvageTest.SalvageWritesSmallFilesThatAMergeFreesOneByOne`, and `QuarantineTest.WaitsWithoutSpace`.

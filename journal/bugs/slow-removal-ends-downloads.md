# A slow removal ended the downloads of replaced objects

**Found by** `test_slow_downloads_outlive_the_reuse_of_space[1-False-False]`, once: four downloads ended with "the old version is gone". 12 repetitions passed.

**How it was reproduced.** Exactly four of the test's 14 objects exceed a download's window of 4 MiB, so only those depend on the nodes. All three nodes had therefore dropped blobs that were being read, which they do only when short of space.
That case runs on a real disk, and writes 1 GB through stores of 512 MiB. Delaying the remover's `fdatasync` by up to 6 s showed nothing, because the writers then stalled too. Stalling that thread outside its locks,
for 2 to 10 s, gave the same four errors in 5 of 6 runs.

**Cause.** The blobs that waited for their removal still counted as retained, and their space as used. While the remover lagged, the store thus ended the retention of every other blob, which freed nothing sooner.

**Fix.** The decision uses the space that is available once the started removals have ended. The sum of the available and the released bytes comes from one measurement, since the available bytes alone are
out of date just after a removal. With the same stalls 6 of 6 runs passed. `PackTest.SlowRemovalsEndTheRetentionOfNoFurtherBlob` fails without the fix.

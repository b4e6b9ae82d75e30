# Splits after a burst of writes filled nearly empty disks

**Found by** independent model testers of the limits and of the store. After 180,000 overwrites, five rounds of splits filled disks of 64 MB. One forced split of full disks stopped their deletes.

**Cause.** Each child gets all request results of its parent, a fork needs no credit, and the monitors did not know their size.

**Fix.** From cluster version 4 a primary reports each group's number of results. The monitors split a group only if all results on each voter would then fit half of its free space, or 256 KiB. That holds for `--force` and for automatic splits.
A child that is not reported yet counts with all results of its ancestor, and those on disk count again, so that consecutive commands need no fresh status.

Both children also get the group-local records, and 6 MB of those on full disks of 200 MB stopped all deletes after a forced split. The primary reports their size too, and the same check counts it.

**Not done.** Dividing the results between the children, [for these reasons](start-after-splits-multiplies-results.md). Group-local records that were written after the group's last count are not seen.

**Cost.** A split of nearly full disks waits up to about 2 minutes after a burst of writes. A few bytes for each group in a report.

**Test.** `tests/promises/test_splits_after_write_burst.py`, and `SplitSpaceTest`.

**The check of the results was replaced.** It refused `split --force` on full disks for 2 minutes after the writes that had filled them, which two long tests showed, and it could not see a stopped node. Each node now trims the results before a fork,
to its leaves' share of 1/8 of its free space: at least 256 KiB, and at most 320 MiB, which also bounds the memory after consecutive splits. The monitors check only the group-local records.
Its cost: a retry that is older than the kept results gives code 5. A full node with 96 leaves keeps 68 for each. `ForkTest.FullNodeKeepsOnlyTheResultsThatFit` shows the trim.

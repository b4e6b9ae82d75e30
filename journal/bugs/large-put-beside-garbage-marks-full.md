# A large put beside garbage gets a small store marked full

**Found by** an independent model tester of the store. Stores of 100 MiB with 43 MB live and 36 MB deleted took a put of 30 MiB. They were marked full for a moment, and kept 80% of their share. No request failed.

**Causes**, by reading. After a restart only a checkpoint finds the garbage of deleted records that are not cached, and `SpaceMonitor::UpdateSpaceState` does not wait for it.
Without a restart, the staged chunks probably take the maintenance reserve, which ends the backlog. Both need writes that cross the headroom within about one checkpoint.

**Fix.** [The credits](../space-credits.md) ended both. On ext4 of 110 MiB a third cause was left, in 2 of 33 runs: a store reported itself full with 5 MB free, because it took a failed write for a quota.
It read the free blocks after the failure, when garbage collection may have freed some, and called 128 KiB free although the write was larger. A write now counts as over a quota only if it fails twice with its size free.
48 of 48 runs then passed. Which of the two flaws caused the failures was not separated.

**Tests.** `tests/promises/test_full_mark_with_garbage.py`, and `SpaceTest.OneFailedWriteBesideFreeBlocksIsNoQuota`.

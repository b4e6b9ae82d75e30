# Deleted keys returned after the rebuild of a damaged copy

**Found by** an independent model tester of earlier testers' leads. A member that had missed 3,000 deletes caught up from a rebuilt copy, and up to 2,951 of those keys returned.

**Cause.** A damaged group keeps its snapshot, and so its purge horizon, until its rebuild ends. Its source had a lower horizon, having missed the last increase. The store purged the tombstones that the rebuild had just installed,
and the last page then set the source's horizon. The copy claimed tombstones that it lacked, so a catch-up from it needed no rebuild and missed the deletes.

**Fix.** A store purges no tombstone of a damaged group. The rebuild of an intact copy starts with horizon 0, and so purges none either.

**Rejected.** Keeping the higher horizon: one from another lineage may exceed the commit index of an intact voter, which would then have to give up its position.

**Cost.** A damaged group frees the space of its tombstones only as its rebuild erases them, or afterwards.

**Test.** `tests/promises/test_purge_horizon_after_rebuild.py`. At first it failed without the fix in only 4 of 8 runs: a checkpoint could follow the entry that it damages, and the start then
replayed no damage. It now repeats that entry until no checkpoint follows, and failed without the fix in 16 of 16 runs.
Rule K later refused the repetition, 3 s after the stopped follower's last acknowledgement, and 6 of 10 concurrent runs timed out. The stores now start with a capacity at which they send no credit notice: 10 of 10 runs passed, and 6 of 6 failed without the fix.

# Last-Modified decreased after a tombstone purge

**Found by** model testing of [bug-s3-not-modified-after-clock-step.md](bug-s3-not-modified-after-clock-step.md).

**Cause.** A tombstone passes its time to the key's next put for 65,536 writes, but a shortage of space purges it at once.

**Fix.** Two hidden, replicated records of each group hold the latest second of the tombstones in the last two ranges of 65,536 log
indexes. While the purge horizon is ahead of its normal position, they stand for the tombstone of every absent key.

**Options not built.** The newest timestamp in the result table is a client's, and so no bound. A bound without expiry would also cover
older deletes. But in bounded space it covers all absent keys alike, and nodes cannot tell a step back from the correction of a step
forward: one delete under a clock that is years ahead would misdate every later object. So the documented limit of 65,536 writes stays.

**Cost.** At most one more log entry a second in a group with S3 deletes, and two lookups in each term. While space is short and the clock
is behind a recent delete, new keys get that delete's time too.

**Test.** `tests/s3/test_clock_step_after_purge.py`, also across a restart of all nodes.

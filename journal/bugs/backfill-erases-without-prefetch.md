# A stand-in with a former copy blocked its event loop, and was marked down

**Found by** an independent model tester of the replication rules. A group on the modeled hard disk had 120,000 small objects and 6 clips. A node whose copy predated 20,000 purged deletes became the stand-in. It voted only after 8 to 20 s, and was marked down in 3 of 3 runs.

**Cause.** `Backfill::EraseReplacedRecords` erases the own records that a page does not list, and each erasure read the key's entry of the index on the event loop. [The same mistake in a rebuild](rebuild-erases-in-one-step.md) had been fixed, but its prefetch did not run for a log-only copy.

**Fix.** `PrefetchUnlistedRecords` also runs for the pages of a backfill, until its cursor has passed the former copy. In one run of the tester's case the stand-in voted after 1.2 s and stayed up, and the median `explain` took 0.026 s instead of 0.6 to 1.3 s.

**Cost.** One more scan of the prefetched range for each such page, which was not timed.

**Not fixed.** A backfill over a former copy on a hard disk passes only a few hundred records a second. When another voter failed meanwhile, the median put took 0.9 s in that run, and none failed.

**Test.** `tests/promises/test_stand_in_after_purged_deletes.py`.

# The sweeper's put blocked the deletes of its group

**Found by** an independent model tester of the clients. On file systems that another program kept full, no delete of the group with
`.s3/sweep` committed once a sweep had started.

**Cause.** The primary admitted a put with the entry `.reclaim` whatever the write limit. Followers that take only deletes refused it, and
so everything behind it.

**Fix.** A primary whose store takes only deletes refuses such a put. If only the followers are that full, they take an empty put once it
has kept the group from committing for the hold time.

**Cost.** In that state an abort or DeleteBucket gets 507, where it waited. Object deletes keep the remaining space.

**Test.** `tests/s3/test_sweep_on_filled_disks.py`.

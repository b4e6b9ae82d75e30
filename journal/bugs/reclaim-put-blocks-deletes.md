# The sweeper's put blocked the deletes of its group

**Found by** an independent model tester of the clients. On file systems that another program kept full, no delete of the group with
`.s3/sweep` committed once a sweep had started.

**Cause.** The primary admitted a put with the entry `.reclaim` whatever the write limit. Followers that take only deletes refused it, and
so everything behind it.

**Fix.** A primary whose store takes only deletes refuses such a put. If only the followers are that full, they take an empty put once it
has kept the group from committing for the hold time.

**Cost.** In that state an abort or DeleteBucket gets 507, where it waited. Object deletes keep the remaining space.

**Test.** `tests/s3/test_sweep_on_filled_disks.py`.

**Still open**, as an independent model tester of this fix showed. The records that S3 must change before it frees space compete with deletes
for the little space that is left:

| Symptom and test in `tests/s3` | Cause |
|---|---|
| If only the followers' disks are kept full, the deletes of the group of `.s3/sweep` stop after a few sweeps: `test_sweep_beside_filled_followers.py` | By reading: each pass writes that record of 1.5 KB five times, which uses up a round of deletes, so the followers pause. The primary does not know their write limit |
| If all disks are, aborts and DeleteBucket get 507, and the parts of deleted objects stay: `test_reclaim_on_filled_disks.py` | The primary refuses their puts. Admitting them blocked the group, and a sweep without writes cannot time the grace period |

A sweeper that skips its record on full disks was designed, and not built. In one run of the first test's setup without any gateway, the 36th delete
timed out too. So the sweeper only hastens a limit of the store, and every gateway would sweep at once. An abort could delete its upload's
record instead of rewriting it, but DeleteBucket has no such form, and both would meet that limit.

**The marked test failed a run of CI.** `test_sweep_beside_filled_followers.py` took a node's ENOSPC for a failed setup, but its own filler races with the nodes' writes. It still passes only without such an
error, which now counts as part of the expected failure.

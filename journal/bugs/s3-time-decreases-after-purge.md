# Last-Modified decreased after a tombstone purge

**Found by** model testing of [s3-not-modified-after-clock-step.md](s3-not-modified-after-clock-step.md).

**Cause.** A tombstone passes its time to the key's next put for 65,536 writes, but a shortage of space purges it at once.

**Fix.** The time floor of [group-clock.md](../group-clock.md), which replaced both partial fixes below.

**Partial fix.** A store keeps the tombstones of each group's last entries whatever the purge horizon says: one entry for each MiB that it
holds per group. From 64 GiB per group that is all 65,536; 3 PB in 20,000 groups are 140 GiB each. No format or message changes.

**Cost.** A full store cannot free those tombstones, which are about 0.6% of it if all of those entries delete keys of 2 KiB.

**Second partial fix.** A node remembers the index and the time of each tombstone that it purges early, in memory, under a 64-bit hash of the group and the key. It keeps
the latest 100,000 to 200,000 in 6 MiB, and a node that purges none early needs no memory. Other keys are unaffected, and a full disk has nothing to write.

**That left it open** on smaller stores if the primary has restarted since the purge, or had to catch up across it, or has purged over 100,000 others. No fix covers every size. Suppose that a client puts and deletes `n` random keys at time T, and the clocks
then say T - 10 min. Each of these keys must next get T or later. Every other key must get the clock's time, since T may have been the error.
So the store must answer membership in that set, which takes `n * log2(1 / e)` bits if a fraction `e` of the others may be misdated.
The window is counted in writes, so `n` reaches 65,536 for each group however small the disk is, and refusing puts never ends it. A table of
64-bit fingerprints and seconds would need 768 KiB per group, and so lower the limit to about 100 MiB per group. It is not stored: catch-up
would have to copy it, and a full disk would have to admit it before each purge.

**Failed attempt.** An earlier fix was built and undone. Two hidden, replicated records of each group held the latest second of its recent tombstones, and
after an early purge they stood for the tombstone of every absent key. An independent model tester of the clients found two worse bugs in it:

| Symptom | Cause | Test |
|---|---|---|
| On file systems that another program keeps full, one S3 delete blocked all writes of its group | The record was a put, which followers refused | `tests/s3/test_delete_on_filled_disks.py` |
| After one delete under a clock that was a day ahead and 3 s of a full disk, every new key of the group was dated a day ahead, and `aws s3 sync` skipped a changed file | The bound covered all absent keys, and their deletes renewed it | `tests/s3/test_future_tombstone_time.py` |

The first could be repaired, but not the second: nodes cannot tell a step back from the correction of a step forward. Limiting the bound's
lead to 15 minutes would only shorten the time in which new keys are misdated. Clamping it at the purge fails if the purge comes before the
correction.

**Second failed attempt.** A bound that needs no record: an absent key got at least the highest time that its primary had seen. That fixed the case without a restart, but
`test_future_tombstone_time.py` failed again: a new key was 86,390 s ahead, and `aws s3 sync` kept the old file. Any bound for a whole group has that defect.

**Test.** `tests/s3/test_clock_step_after_purge.py`.

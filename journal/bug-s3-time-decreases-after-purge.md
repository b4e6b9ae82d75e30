# Last-Modified decreased after a tombstone purge

**Found by** model testing of [bug-s3-not-modified-after-clock-step.md](bug-s3-not-modified-after-clock-step.md).

**Cause.** A tombstone passes its time to the key's next put for 65,536 writes, but a shortage of space purges it at once.

**Still open.** A fix was built and undone. Two hidden, replicated records of each group held the latest second of its recent tombstones, and
after an early purge they stood for the tombstone of every absent key. An independent model tester of the clients found two worse bugs in it:

| Symptom | Cause | Test |
|---|---|---|
| On file systems that another program keeps full, one S3 delete blocked all writes of its group | The record was a put, which followers refused | `tests/s3/test_delete_on_filled_disks.py` |
| After one delete under a clock that was a day ahead and 3 s of a full disk, every new key of the group was dated a day ahead, and `aws s3 sync` skipped a changed file | The bound covered all absent keys, and their deletes renewed it | `tests/s3/test_future_tombstone_time.py` |

The first could be repaired, but not the second: nodes cannot tell a step back from the correction of a step forward. Limiting the bound's
lead to 15 minutes would only shorten the time in which new keys are misdated. Clamping it at the purge fails if the purge comes before the
correction. An exact fix keeps a fingerprint and a time for each purged key, which needs a new table in the store, and space on a full disk.

**Test.** `tests/s3/test_clock_step_after_purge.py`, expected to fail.

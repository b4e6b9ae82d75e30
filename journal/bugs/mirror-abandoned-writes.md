# The mirror left deleted objects at the target

**Found by** an independent model tester of the clients. The target's gateway paused, the mirror was killed with puts in flight, and its next run sent deletes of those keys. Some puts took effect last, and the objects stayed for ever. A late delete or put could undo a newer put likewise.

**Cause.** The mirror took its last successful write for the target's state, although a write with an unknown outcome may take effect at any later time. boto3's own retries hid such writes too.

**Fix.** Each write is recorded in the table `writes` before it is sent, and boto3 repeats no put or delete. If a write follows one without a result, the key is compared with the last write's ETag and headers every 2 to 60 s and in each run, and that write is repeated if they differ. That ends with a comparison an hour later: a signature is valid for 15 minutes, the clocks may differ by as much, and the request then has its timeout.

**Rejected.** Conditional writes cannot fence this: after the delete, the late put's `If-None-Match: *` holds again. Repeating the write without a comparison would upload large objects dozens of times.

**Remaining.** The target is wrong between the late write and the next comparison. If the source loses the object within that time, the copy is not repaired, but the key is named.

**Cost.** About 70 heads for each such key. The record shares the commit of the object's row.

**Test.** `test_abandoned_write_is_undone` in `tests/s3/test_second_site_under_load.py`.

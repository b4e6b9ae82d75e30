# The mirror could destroy the last copy, stop at one object, and alter headers

Found by an independent model tester of the change feed, with seven scripts against `examples/mirror_bucket.py`.

**Symptoms.**
- Killed during a batch, the mirror later overwrote the target's only copy of a lost write with the source's older version, and kept for ever objects that the source had deleted and purged.
- After a bucket was recreated and a loss brought the old bucket back, it deleted the last copy.
- One object with a lost part, or with metadata that is not ASCII, ended every run at the same line. Objects whose records survived without their parts were not named.
- `Expires`, `Content-Disposition` and UTF-8 metadata arrived changed or not at all.

**Cause.** The table of copied keys was written after the upload and committed with the cursor, so it could describe an older version than the target held. All decisions after a loss rest on that table. The work of a batch lived in memory, so the only way to fail was to end the process. Rows of different buckets of one name shared the target's keys without knowing of each other. And boto3 parses and recodes headers.

**Fix.** One invariant: the table never shows an older version than the target may hold. A row is committed before its upload, with a null ETag until the upload ends. Changes become rows of a task table, which is committed before the cursor, so a task can fail alone and be retried by any later run. A row in a lost range is replaced only by a change that is proven later: a higher version, a later time, or a version above the one that the source showed in the scan. The last two matter after a restore of the site, where new writes have lower terms than the lost ones. After a loss the mirror reads the first byte of each part. Headers pass around boto3, in a handler that signs their bytes.

**Second round.** An independent model tester of this fix found two gaps. A plain rescan after the loss replaced the refused task of an earlier bucket's object with one that was allowed to run, so a task now keeps that refusal while its version is the same. And a lagging mirror waited for a put of a recreated bucket that the stream never showed, so any delete of that key, and the end of any scan, now retry its delete.

**Rejected.** Committing the table after each upload leaves the same window, only shorter. Skipping a failed object would lose it, since the cursor moves on.

**Tests.** `tests/s3/test_second_site_after_loss.py`.

**Cost.** One SQLite commit for each copied object, and after a loss one get for each part of each multipart object.

# The text of `changes` stalled, or ended with a wrong delete, after a bucket was created again

**Found by** an independent model tester of [the previous fix](ambiguous-text-output.md).

| Symptom | Cause |
|---|---|
| With one group unavailable, `--follow` printed nothing for 19 s, not even puts of healthy groups | A page was printed only after the reads for all its deletes had succeeded |
| After the clocks stepped back by 60 s, the last line of 45 of 100 existing objects was `delete` | The newer bucket was chosen by the objects' modification times |

**Fix.** No clock is used. The cursor holds each bucket ID of a name in which a put was shown, and a delete is omitted if its key exists under any other of them. A read of the bucket's record removes the deleted IDs; nothing but the end of a run waits for it.
Such a delete is deferred while its reads run beside the stream. It is stored in the cursor, and a later change of its name cancels it.

**Cost.** One read of the bucket's record for each new ID of a known name, and the deferred keys in the cursor. At 32,768 deferred deletes the stream waits, which bounds the cursor. Buckets with one ID cost no read.

**Tests.** `tests/s3/test_changes_of_recreated_bucket_under_faults.py`.

# A gateway kept a bucket's record through a quick restore of the site

**Found by** the model that fixed [the fences](gateway-keeps-fences-through-restore.md), by reading. Reproduced on real processes.

**Symptom.** The site was restored in under 10 s. A running gateway acknowledged a put into a bucket that the backup lacked, and gave a version ID in a bucket without versioning.

**Cause.** Only a rising fence invalidated a cached record. A restore lowers the fence or leaves it alone.

**Fix** (`BucketCatalog`).

- No term outlasts a restore, and the random skip of epochs keeps one from being used again. After a write, `ConfirmHistory` reads the bucket again, unless its latest read began after this gateway had seen the write's term.
  If the bucket or its versioning is gone without a deletion, the write gets `InternalError`.
- That check cannot undo an overwrite. So a raise of a fence also takes the time as a lower bound, and exceeds the values that the restore has undone. Two tests of the other rules of a raise now set the clock back, so that the time cannot satisfy them.

| Rejected | Why |
|---|---|
| A cache age of 1 s for all buckets | It costs every bucket a lookup each second, and misses a put that the native client repeats through the restore |
| Skipping `ConfirmHistory` for a record that is under 1 s old | The tests' harness restarts its site in 0.92 to 0.99 s |
| That age only under a raised fence | A write to a re-created bucket is then no longer one native request |
| The term as a part of the fence | Terms of two histories have no order |

**Cost.** At most one more lookup for each bucket, thread and new term. Not timed.

**What remains,** by reading. [Reads needed a further fix](gateway-denies-restored-objects.md), which replaced the terms by epochs. The records of a put that got `InternalError` stay.
The time did not suffice as a lower bound, so writes now [require an equal fence](put-passes-fence-after-restore.md). A policy is cached for 4 s, as after any change.

**Tests.** `RecordRollbackTest.EnablingAfterARestore*`, `tests/s3/test_gateway_through_rollback.py`.

# A gateway denied restored objects, and the mirror skipped them

**Found by** `tests/promises/test_consumer_campaign.py`, in 2 of 25 rounds. The campaign had then been changed to stop its gateway for each loss, which hid the bug. It no longer does.

**Symptom.** A bucket was created again after a snapshot, and the site was restored within 8 s while the mirror and the gateway ran. The target then lacked 7 restored objects, and the mirror named none.

**Causes.**

- The gateway had the abandoned bucket in its cache, and noticed a restore only by the term of a committed write. So an absent record counted as proof: a get gave `NoSuchKey`, a delete gave 204 and left the restored object, `If-Match` failed, and an upload was denied.
- The mirror took each 404 or 412 for a later change, whose line would follow. After a loss none need follow, since the bucket's record is in other groups than its objects.

**Fix.**

- Every reply of a node has its map's epoch, and a restored site uses no epoch again. The client counts the epochs that it has not seen recently (`KeyLocation::reply_epoch_count`), and a cached bucket has the count from before its lookup.
  If the two differ after a write, a miss or a read of the fence, the gateway reads the bucket again. This replaces the table of terms.
- The mirror names and retries a survivor of a loss that the source denies, until it has copied it, a line replaces it, or a rescan omits it.

| Rejected | Why |
|---|---|
| A lookup after each miss and each refused write | It was built first. It adds a round trip to a failed condition and to the delete of an absent key, which `BucketFenceTest.PutsAndDeletesAreOneNativeWrite` forbids |
| Counting lost connections | A power cut closes none |
| Retrying every denied object in the mirror | A run beside ordinary overwrites would exit with 1 |

**Cost.** One lookup for each bucket, thread and new epoch, instead of each new term. One more call of `Locate`, which sends no request, for each write and miss.

**Tests.** `RecordRollbackTest.*Restore*`, `test_get_reads_the_bucket_that_a_restore_has_left`, `test_survivor_that_the_source_denies_is_named_and_retried`.

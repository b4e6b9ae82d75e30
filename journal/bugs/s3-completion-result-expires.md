# A repeated completion got 404 after the upload lifetime

**Found** as the remainder of [s3-repeated-completion-refused.md](s3-repeated-completion-refused.md).

**Cause.** The sweeper deleted the upload's record 7 days after its object, because every pass reads every record.

**Fix.** It first copies the record to `.s3/r/BUCKET/ID/UPLOAD`, which a request reads if the record is absent. A pass skips these keys
bucket by bucket, and deletes those of deleted buckets. On full disks the record stays where it is.

**Cost.** One small record for each multipart object that was ever replaced or deleted, until its bucket is deleted. `NoSuchUpload` takes
one more read.

A later check confirmed that growth: 200 completions of one key left 200 records of about 130 bytes, and DeleteBucket removed them. It stays,
since an expiry would bring this bug back. A repetition must be told from the completion of an aborted upload, which needs state for each.

**Test.** `tests/s3/test_overlapping_requests.py` (`test_completion_can_be_repeated_after_the_upload_lifetime`),
`SweeperTest.KeepsTheResultOfACompletionAfterItsPartsAreCollected`.

The records [now expire](s3-records-leak.md), without a return of the 404.

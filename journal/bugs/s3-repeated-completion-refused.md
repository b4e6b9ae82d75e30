# A repeated completion got 404 after a sweep

**Found by** an independent model tester of the S3 gateway. Once the object was replaced and swept, the repetition got NoSuchUpload.

**Cause.** The sweeper dropped the result with the parts.

**Fix.** The record keeps the result for the upload lifetime (7 days) after the object is gone, or until the bucket is deleted. Keeping it
for ever would make every pass read every upload that was ever completed. Each such record costs a pass three reads.

**Test.** `tests/s3/test_overlapping_requests.py` (`test_completion_can_be_repeated_after_its_parts_were_reclaimed`),
`SweeperTest.KeepsTheResultOfACompletionForTheUploadLifetime`.

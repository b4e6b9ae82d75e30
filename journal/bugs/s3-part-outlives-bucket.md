# UploadPart succeeded after DeleteBucket

**Found by** an independent model tester of the S3 gateway. A part whose body ended a second after the deletion got 200.

**Cause.** The bucket was checked only before the body.

**Fix.** It is checked again after the body, before anything is visible. A check after the part's record would refuse a part that ListParts
may have shown.

**Test.** `tests/s3/test_overlapping_requests.py` (`test_part_is_refused_if_its_bucket_was_deleted_during_its_body`).

# An abort left parts, and a dead gateway a hidden key

**Found by** an independent model tester of the S3 gateway. Of 3,000 parts, 2,000 stayed for an hour.

**Cause.** The abort listed one page, and the sweeper gave aborted parts the readers' grace period. A placeholder that was written after its
upload's record had been swept was named by nothing.

**Fix.** The abort lists all pages, and the sweeper deletes what an interrupted one left at once. Each pass also examines 1,000 objects for
placeholders, in rotation.

**Test.** `tests/s3/test_overlapping_requests.py` (`test_abort_deletes_more_than_one_page_of_parts`),
`SweeperTest.AbortedPartsNeedNoGracePeriod`, `SweeperTest.DeletesAPlaceholderThatNoUploadNames`.

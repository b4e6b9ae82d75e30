# The sweeper erased a bucket whose record was lost

**Found by** an earlier model tester. One lost group took all objects of a bucket.

**Cause.** A missing record counted as a deletion.

**Fix.** Only a tombstone does: [s3-bucket-copies.md](../s3-bucket-copies.md).

**Test.** `BucketTest.ObjectsSurviveTheLossOfEveryRecordAndANewBucketOfThatName`.

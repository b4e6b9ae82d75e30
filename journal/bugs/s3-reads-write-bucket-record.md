# Reads wrote the records of a bucket

**Found by** an independent model tester of the S3 gateway, and independent model testers of keys and limits and of all promises. Listings
with a read-only key cancelled DeleteBucket. Reads got 507 on full disks after a refused DeleteBucket or an interrupted CreateBucket, and
waited for the index of buckets if only the primary record answered.

**Cause.** Every listing cleared the flag of a running deletion, and a lookup finished a creation by writing the index, although a finished
creation looked the same.

**Fix.** An empty listing only checks that the bucket exists. A new bucket exists once its creator, a later one or the sweeper has added it
to the index and changed its state; until then reads answer NoSuchBucket and write nothing. That costs CreateBucket one write. A read that
meets an object during a deletion still clears the flag, as that object's put does: it cannot tell whether the deletion's listing has
passed, and waiting would block it behind a dead gateway. That write does not grow the record, so full disks admit it.

**Test.** `BucketTest.EmptyListingLeavesADeletionAlone`, `BucketTest.InterruptedCreationIsInvisibleUntilTheIndexHasIt`,
`BucketTest.PrimaryRecordAloneServesAFinishedCreation`, `BucketTest.RefusedDeletionKeepsTheCopies`.

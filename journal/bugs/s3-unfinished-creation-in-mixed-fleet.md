# Old and new gateways disagreed about an unfinished CreateBucket

**Found by** an independent model tester of these fixes. A gateway of the previous release stored objects in a bucket for which new ones
answered NoSuchBucket.

**Cause.** The state of the creation ([s3-reads-write-bucket-record.md](s3-reads-write-bucket-record.md)) was in an entry that the
previous release ignores.

**Fix.** Until the creation has finished, the record has another name, on which the previous release answers InternalError.

**Test.** `BucketTest.InterruptedCreationIsInvisibleUntilTheIndexHasIt`.

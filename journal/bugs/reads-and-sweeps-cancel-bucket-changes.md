# Listings of uploads cancelled DeleteBucket, and the sweeper cancelled PutBucketVersioning

**Found by** an independent model tester of versions, and by the independent check of the promises.

**Symptoms.** Four connections polled ListMultipartUploads with a read-only key, and DeleteBucket of the empty bucket got `SlowDown` after over 70 s. With a sweep each second, about 1% of the calls of PutBucketVersioning got `SlowDown` without any fault.

**Causes.** Both cleared the flag of the bucket's record without evidence. The listing did so since a completion that races with the deletion may have removed an upload. The sweeper assumed that the enabling gateway had died.

**Fix.** Such a completion leaves an object, so a listing cancels a deletion only if the bucket has one (`BucketCatalog::RetainUnlessEmpty`). The sweeper waits 10 s for an enabling, with the function that writes use.

**Cost.** Two more listings for a ListMultipartUploads that meets a running deletion. A pass that meets the enabling of a dead gateway takes 10 s longer.

**Tests.** `tests/s3/test_bucket_deletion_beside_upload_listings.py`, `BucketFenceRaceTest.SweeperDoesNotCancelAnEnablingOfVersioning`.

# Records of a deleted bucket returned after a loss

**Found by** an independent model tester of all promises. After `declare-lost` had restarted a group from a stale node, CreateBucket and
puts succeeded under the deleted bucket's ID, and the sweeper deleted the objects. Deletes in a re-created bucket were dropped. A
rolled-back primary record made the sweeper remove the records of its successor.

**Cause.** Any record counted as proof that its bucket exists, even one whose removal had been lost.

**Fix.** A record that is older than its group's lineage proves nothing alone. Lookups skip such a copy and write it anew. Such a primary
record is removed if its bucket has a tombstone, or a copy names a successor. If both are that old and no tombstone is left, the later
creation time wins, which is the only use of a clock. After a loss, reading the primary record also needs the tombstone's group.

**Test.** `BucketTest.RequestsIgnoreRecordsOfADeletedBucketThatARollbackBringsBack`, `tests/s3/test_declare_lost_buckets.py`.

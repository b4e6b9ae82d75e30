# A rolled-back record turned versioning off

**Found by** independent model testers of the operator's tools and of S3 buckets. The case of 9 lost records was known from `../s3-versioning.md`.

**Symptom.** `declare-lost` restarted the group of a bucket's primary record from a voter that had missed PutBucketVersioning. Although most copies were intact, 24 of 94 puts overwrote without a version, and `Expiration`
destroyed up to 65 of 90 objects, all in groups that had never failed. A bucket that was restored from the index was unversioned too.

**Cause.** `ReadPrimary` checked a record from before a loss only for the bucket's deletion. `WriteCopy` spread it to the copies in restarted groups, and the sweeper compared only IDs.

**Fix** (`BucketRecords::WasVersioningEnabled`). Versioning is never suspended, so any trace proves it. A record from before a loss, or one that is being restored, is checked against the copies.
If no intact copy remains, it is checked against 8 markers, which PutBucketVersioning now writes and no deletion revokes, and then against the bucket's versions. Copies are written only from a checked record.
The sweeper repairs records that disagree, as 0.3.0 may have left them. An unversioned write into a group that has restarted since the bucket was read first reads the bucket again, since the fence may be lost.

| Rejected | Why |
|---|---|
| Assume versioning if no intact copy remains | It cannot be turned off, so a loss would make an unversioned bucket grow for ever |
| Wait for the copies instead of writing markers | A refused DeleteBucket revokes them all |
| The fence as a trace | Deletions raise it too, and buckets share it |

**Cost.** PutBucketVersioning takes one more commit, at 5 of 8 markers. An unversioned write consults the client's map once more. A bucket without any intact copy needs every group once, for two listings.

**What remains.** If all 17 records and all versions are lost, the enabling itself is lost. A write that is already waiting for its group when `declare-lost` takes that group's fence, and that began within 10 s of the
enabling, is applied without a version: no native condition names a lineage. That case is reasoned, not reproduced.

**Tests.** `RecordRollbackTest`; `tests/s3/test_bucket_record_rollback.py`; the S3 simulator's `record_rollback.cc`.

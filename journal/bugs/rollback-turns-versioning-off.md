# A rolled-back record turned versioning off

**Found by** independent model testers of the operator's tools and of S3 buckets. The case of 9 lost records was known from `../s3-versioning.md`.

**Symptom.** `declare-lost` restarted the group of a bucket's primary record from a voter that had missed PutBucketVersioning. Although most copies were intact, 24 of 94 puts overwrote without a version, and `Expiration`
destroyed up to 65 of 90 objects, all in groups that had never failed. A bucket that was restored from the index was unversioned too.

**Cause.** `ReadPrimary` checked a record from before a loss only for the bucket's deletion. `WriteCopy` spread it to the copies in restarted groups, and the sweeper compared only IDs.

**Fix** (`BucketRecords::WasVersioningEnabled`). Versioning is never suspended, so any trace proves it. A record from before a loss, or one that is being restored, is checked against the copies.
If no intact copy remains, it is checked against 8 markers, which PutBucketVersioning now writes and no deletion revokes, and then against the bucket's versions. Copies are written only from a checked record.
The sweeper repairs records that disagree, as 0.3.0 may have left them.

A group can also lose the enabling's fence. A gateway that had cached the bucket within the last 10 s then overwrote without a version, and checked only afterwards that the bucket existed. Now each write also requires
that its group's lineage is one that the gateway knew before it read the bucket (`RequireLineageAtMost`), and the check afterwards is gone. My first attempt compared the lineage in the client's map before the write. It failed in 3 of 3 runs, since an idle client's map is stale.

| Rejected | Why |
|---|---|
| Assume versioning if no intact copy remains | It cannot be turned off, so a loss would make an unversioned bucket grow for ever |
| Wait for the copies instead of writing markers | A refused DeleteBucket revokes them all |
| The fence as a trace | Deletions raise it too, and buckets share it |

**Cost.** PutBucketVersioning takes one more commit, at 5 of 8 markers. Each write has one more condition, which is a lookup of an absent key on its primary. In 3 alternating runs of `measure_writes.py` on a busy machine, the median put of 4 KiB took 13.8 to 14.4 ms against 14.1, one of 128 KiB 14.3 to 15.0 against 14.7 to 14.8, and 1,000 deletes 42 to 49 against 41 to 49. Peak throughput was not measured. A bucket without any intact copy needs every group once, for two listings.

**What remains.** If all 17 records and all versions are lost, the enabling itself is lost.

**Tests.** `RecordRollbackTest`; `tests/s3/test_bucket_record_rollback.py`; the S3 simulator's `record_rollback.cc`.

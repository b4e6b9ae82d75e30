# Deletes with side puts used up the reserve

**Found by** an independent model tester of buckets and batches. On full disks of 200 MB, about 4,000 deletes of 100 bytes that each put a side record of 500 bytes left 0 bytes free. No delete worked afterwards, also after a restart.

**Cause.** Every delete had the credit of deletes, which has no level, whatever its batch put. The primary also judged by its own store alone whether to look at a delete at all.

**Fix.** `ClassifySpaceUse` is the one place that gives a write its use. A delete that lacks the credit of new records on two voters is compared with the records that it deletes or replaces. If it adds more, it is refused with code 6.
A payload counts with 1/16 of its size, since garbage collection leaves up to 1/32 of a store uncollected, and the records must fit until it runs.

The same function divides the rest of the reserve. A `.reclaim` put with a payload, such as a lifecycle rule, used to end at half of the reserve, where the empty ones went on to 1/8. So delete markers would have locked out the rule
that removes them. Markers now have the value `bulk` and end at 1/2, and the others end at 1/8, with or without a payload.

**A regression of the fix**, found by an independent model tester: after `--capacity-bytes` was lowered below the used bytes, an S3 delete by ID gave 507, since its pointer copies the metadata of the promoted version.
A delete that copies a record whose version it requires now passes that limit while the file systems have space. On a file system that is really full, those deletes share 3/4 of the reserve. Admitting more had left 0 bytes free in 6 of 6 runs,
and a pointer without the metadata would make gateways of 0.3.0 serve the object without it. Deleting the older version first always works.

**Cost.** One more check of the credits for each delete, and lookups of prefetched records only below a quarter of the reserve.

**Tests.** `FullDiskTest`. `tests/s3/test_undeletes_on_full_disks.py` is expected to fail.

# With 1,024 descriptors, nodes deleted running uploads

**Found by** an independent model tester of large objects. Of 200 concurrent slow S3 puts of 4 MB, 34 to 40 gave 503.

**Cause.** Each incomplete blob kept its file open, so their number was limited to an eighth of `RLIMIT_NOFILE`. Each further upload deleted the one that had been idle longest.

**Fix.** The limit now counts only open files. Beyond it, a file is closed after each chunk. It is synced first, because a descriptor that is opened later may miss an error of the writeback.

**Cost.** One sync for each chunk, only while a node has more incomplete blobs than an eighth of its descriptors.

**Tests.** `DescriptorLimitTest.MoreUploadsThanDescriptorsComplete`, and `tests/s3/test_uploads_with_few_descriptors.py`.

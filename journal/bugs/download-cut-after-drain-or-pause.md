# A download of a replaced object was cut after a drain and restarts, or after a pause

**Found by** an independent model tester of the promises. An S3 object was deleted during a slow download, its nodes were drained, and then restarted in turn. The response ended after 4 of 24 MiB.
`safe-to-destroy` approved those nodes too. A gateway that paused for over 10 s likewise lost the download of a replaced object.

**Cause.** A node kept a replaced blob, and a former member its copy, for 10 s after the last read. That time was only in memory.

**Fix.** The download holds a [lease](../blob-leases.md) on each holder, which has its cost.

**Tests.** `tests/s3/test_download_beside_restarted_former_members.py`, `tests/s3/test_drain.py`, `BlobLeasesTest`, `RetainedBlobTest.ReplacedBlobStaysWhileItIsRetained` and `TransferLeaseTest`.

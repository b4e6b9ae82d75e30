# A node that restarted often kept the blobs of failed puts

**Found by** a model developer's test beside [stalled-catch-up-keeps-unused-blobs.md](stalled-catch-up-keeps-unused-blobs.md). With a restart every 3 minutes, the blobs never reached their 5 minutes.

**Cause.** `StagedBlobs` kept the expiry times only in memory.

**Fix.** From cluster version 4 it saves the wall-clock time at which it first had each blob that stays unused for 9 s. A start continues from that age. It leaves at least 9 s, so a clock that has jumped cannot expire the blob of a running put before its lease is renewed.

**Cost.** One local record and one sync in each second in which the set of such blobs of a group changes.

**Tests.** `BlobLeasesTest.RestartsDoNotPostponeTheExpiryOfAnUnusedBlob`, and `tests/promises/test_blob_expiry_with_restarts.py`.

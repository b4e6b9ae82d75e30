# Uploads to hung disks kept the gateway's memory

**Found by** an independent model tester of the clients. With the file systems of two voters frozen, puts to other groups waited for the
whole request timeout.

**Cause.** Since [s3-queued-uploads-cancelled.md](s3-queued-uploads-cancelled.md), an upload counted as being served while two voters
answered pings.

**Fix.** Two holders must also have answered its chunks, or those of other transfers, within 2 s more than the lag timeout.

**Cost.** None measured. An upload that has left all but one holder may yield its memory although its link is only slow.

**Test.** `tests/s3/test_uploads_to_hung_group.py`.

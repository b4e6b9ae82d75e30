# Uploads for an unavailable group took the memory of downloads

**Found by** an independent model tester of these fixes. With no healthy upload beside them, a GET waited for 23 s.

**Cause.** Since [s3-healthy-uploads-cancelled.md](s3-healthy-uploads-cancelled.md), only a success of the same operation cancelled
a stuck request.

**Fix.** A success of any operation counts again if requests are waiting for memory and the stuck request's whole queue has not moved for 2
s.

**Test.** `tests/s3/test_stuck_uploads_and_downloads.py`.

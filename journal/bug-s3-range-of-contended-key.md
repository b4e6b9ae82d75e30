# A suffix range of a key that was often replaced gave 503

**Found by** an independent model tester of the clients. Beside 16 writers, each get with `Range: bytes=-100` or a stale `If-Range` got `SlowDown`.

**Cause.** Those bytes depend on the object's record, so they took a second read, which was discarded if the version had changed.

**Fix.** A repeated attempt opens the download with its first read, 128 KiB before the last attempt's range, and skips what it does not need.
That margin grows fourfold, so the tenth attempt covers any object.

**Cost.** After a conflict a get may read bytes that it does not send.

**Test.** `tests/s3/test_range_of_contended_key.py`.

# A suffix range of a key that was often replaced gave 503

**Found by** an independent model tester of the clients. Beside 16 writers, each get with `Range: bytes=-100` or a stale `If-Range` got `SlowDown`.

**Cause.** Those bytes depend on the object's record, so they took a second read, which was discarded if the version had changed.

**Fix.** A repeated attempt opens the download with its first read, at the last attempt's range. Later ones start earlier, by a margin that
grows until it covers any object, and skip what they do not need. A model tester showed that a first margin of 128 KiB fails while uploads
wait for memory, since the first read is then cut to that size.

A repeated attempt also read to the end of the object. In that state its first chunk exceeded the request's reservation and was dropped, so `bytes=0-199999` of 300,000 bytes gave 503.
A range with a fixed offset now keeps its length.

A suffix of an object whose size varies still gave 503 in that state, since the nodes have no read of a suffix and the cut read missed it. Its repeated read is no longer cut:
it drops each chunk before the suffix as it arrives, and so reserves only the suffix. A larger range reserves a whole chunk after its second conflict, or each version of a growing object would exceed the reservation for the one before.

**Cost.** After a conflict a get may read bytes that it does not send.

**Tests.** `tests/s3/test_range_of_contended_key.py`, `tests/s3/test_contended_range_beside_uploads.py`.

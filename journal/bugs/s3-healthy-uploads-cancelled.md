# Downloads made the gateway cancel healthy uploads

**Found by** an independent model tester of all promises. On a saturated link, 12 of 16 puts got 503 after 2.6 s, because a GET had
succeeded meanwhile.

**Cause.** A request that a later one of its memory class had overtaken counted as waiting for an unavailable group. But uploads and
downloads, and the clients of two threads, have separate queues.

**Fix.** Only a request of the same operation on the same thread counts.

**Test.** `tests/s3/test_saturated_link.py`.

# Puts starved a completion

**Found by** an independent model tester of the S3 gateway. One client that overwrote a key in a loop made every completion of it fail with
503.

**Cause.** A completion needs the key unchanged for a read and a synced write, and gave up after 16 attempts without a pause.

**Fix.** An unconditional write of the object is no option, since a delayed one could apply twice. Instead a completion without a condition
may count as overwritten at once, by a put that had no condition either; such puts carry a mark. That order is legal only if nobody saw the
upload open after the put, so the second attempt closes the upload before it reads the key. All loops on conflicts of writers now back off
at random, for about 50 s. The cost is 8 bytes for each object, and one write for each repeated attempt. A loop of conditional puts or of
deletes can still delay a completion until its timeout.

**Test.** `tests/s3/test_overlapping_requests.py` (`test_continuous_puts_do_not_starve_a_completion`),
`ConcurrencyTest.ConditionalPutDoesNotSupersedeACompletion`. The simulator now orders ListParts against completions.

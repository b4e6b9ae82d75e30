# DeleteObjects timed out while it made progress

**Found by** reading the code, during model testing of a batch beside slow disks.

**How it showed.** With syncs of 300 ms and a request timeout of 8 s, a batch of 1,000 keys gave errors for 514 of them.

**Cause.** Only chunks of a payload restarted the request timeout.

**Fix.** So does each key that a batch has deleted. A batch has at most 1,000 keys, so it still ends.

**Cost.** A slow batch can outlast the read timeout of its client, which then gets no list of the deleted keys.

**Test.** `test_each_deleted_key_restarts_the_request_timeout` in `tests/s3/test_batch_delete_limits.py`.

# DeleteObjects timed out while it made progress

**Found by** reading the code, during model testing of a batch beside slow disks.

**How it showed.** With syncs of 300 ms and a request timeout of 8 s, a batch of 1,000 keys gave errors for 514 of them.

**Cause.** Only chunks of a payload restarted the request timeout.

**Fix.** So does each key that a batch has deleted. That ends with its first error of status 500 or above.

**Failed attempt.** Without that end, a model review saw a batch beside hung disks run for 7 to 8 timeouts: each timeout of 32 blocked keys freed tasks for a few healthy ones.

**Cost.** A slow batch can outlast the read timeout of its client, which then gets no list of the deleted keys.
Beside an unavailable group, a batch takes up to one timeout more than its first failing key.

The restart only delays a 503 or a 500. A disconnect and the deadline of SIGTERM still cancel the batch, since the watchdog checks those first.

**Test.** `test_each_deleted_key_restarts_the_request_timeout` and `test_blocked_groups_do_not_multiply_the_request_timeout` in `tests/s3/test_batch_delete_limits.py`.

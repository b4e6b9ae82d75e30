# A stalled response outlasts the stall timeout

**Found by** a model review of the manual against the promises of 0244dab.

**Cause.** A response gets one stall timeout for each MiB sent on its connection, up to 6. A Linux receiver reopens its window only when a sixteenth of its buffer is free,
and a fast start grows that buffer to as much as 32 MiB. Until then a slow reader sends the same segments as a stalled one.

**Failed attempt.** With a single timeout the stalled response ended in time. But in 3 of 4 runs a client that read 32 MiB quickly, and then 640 KB in each timeout, lost its download.
With the default timeout that is a player which has filled its buffer and reads 170 kbit/s. A failed download is worse than a connection that stays for 3 minutes, so this was undone.

**Test.** In `tests/s3/test_stalled_response.py`, the stalled reader is expected to fail, and the slow one guards against that attempt.

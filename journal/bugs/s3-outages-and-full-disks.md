# Outages, full disks and slow clients blocked the gateway

**Found by** an earlier model tester and an independent model tester of the S3 gateway. Two dead holders of a bucket's record
stopped the whole bucket. Waiting requests and slow clients exhausted the gateway, a steady slow download was cut, a rolling restart failed
slow uploads, deleted multipart objects never freed a full cluster, and `SlowDown` was missing from the metrics.

**Cause.** One record gated each bucket, nothing cancelled or bounded requests, and the sweeper needed space.

**Fix.** [s3-bucket-copies.md](../s3-bucket-copies.md), [s3-cancellation.md](../s3-cancellation.md), [s3-memory.md](../s3-memory.md) and
[s3-sweeper.md](../s3-sweeper.md). One case is open: on exhausted disks, the abort of an interrupted completion over an existing object gets
507 until that object or anything else is deleted. Its delayed write can be fenced only by changing that object, and finishing it needs room
for the list of parts.

**Test.** `test_outages.py`, `test_waiting_requests.py`, `test_memory.py` and `test_slow_transfers.py` in `tests/s3`.

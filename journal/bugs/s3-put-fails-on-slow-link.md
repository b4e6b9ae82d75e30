# An S3 put failed with "no progress" while its bytes moved

**Found by** an independent model tester of the clients. On a link of 550 kbit/s to the nodes, each put of 4 MiB got 503.

**Cause.** The gateway counted only finished calls for a chunk as progress, but the last call of an upload waits for up to 5 MiB.

**Fix.** Each chunk of a payload that arrives restarts the timeout of its S3 request. So 1 MiB must still move within that timeout.

**Failed attempt.** The final write of an upload did so too, while any bytes moved to a voter. The same tester showed that other uploads
then kept a put to an unavailable group waiting. That write now extends only its own timeout, and only while its group has two live voters.
Another model tester found that each attempt of a large completion restarted the timeout with its list of parts. Only payloads count now.

**Open.** A third model tester showed that puts and gets fail if one chunk takes longer. `tests/s3/test_chunk_slower_than_timeout.py` is expected to fail.

**Cost.** None.

**Tests.** `tests/s3/test_put_on_slow_link.py`, `tests/s3/test_put_timeout_beside_other_uploads.py`.

# An S3 put failed with "no progress" while its bytes moved

**Found by** an independent model tester of the clients. On a link of 550 kbit/s to the nodes, each put of 4 MiB got 503.

**Cause.** The gateway counted only finished calls for a chunk as progress, but the last call of an upload waits for up to 5 MiB.

**Fix.** A native transfer that restarts its own timeout also restarts that of its S3 request.

**Cost.** None.

**Test.** `tests/s3/test_put_on_slow_link.py`.
